package httpdriver

import (
	"regexp"
	"strconv"
	"time"
)

// A server closes a connection that has been idle for too long. A request that crosses that on the wire is lost, and nobody can
// tell that it was. So a connection is used for only half of the time that its server announces.

// briefIdle is how long a connection may have been idle for a call that cannot be resent. Not every server announces its
// time-out, and the shortest common one is 2 s.
const briefIdle = 500 * time.Millisecond

var announcedTimeout = regexp.MustCompile(`(?i)\btimeout\s*=\s*(\d{1,6})\b`)

// maxIdle returns how long a connection may be idle, given the header Keep-Alive of its last answer.
func maxIdle(keepAlive []byte) time.Duration {
	if len(keepAlive) == 0 {
		return idleLifetime
	}
	found := announcedTimeout.FindSubmatch(keepAlive)
	if found == nil {
		return idleLifetime
	}
	seconds, _ := strconv.Atoi(string(found[1]))
	return min(time.Duration(seconds)*time.Second/2, idleLifetime)
}
