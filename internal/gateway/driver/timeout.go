package driver

import (
	"time"

	"sluice/internal/catalog"
)

// Unrepeatable reports whether a call is parked in doubt if one request for it goes unanswered.
func (c *Call) Unrepeatable() bool {
	return c.Tool.Tier != catalog.Read && c.Tool.Dedupe == catalog.DedupeNone
}

// AnswerBy returns until when a driver waits for the answer to an unrepeatable call that leaves now, if it began to prepare that at began.
// The call must still leave by its deadline. But a handshake takes none of its time-out. Otherwise:
//
//	a server needs 9 s to start, and 2 s for a call     the driver hangs up after 10 s, and the call takes effect
func AnswerBy(began, deadline time.Time) time.Time {
	return deadline.Add(time.Since(began))
}

// Unsent returns the answer for a call of which no byte has left the gateway, and which may be tried again.
func Unsent(reason string) Answer { return Answer{Kind: Retry, NotSent: true, Reason: reason} }
