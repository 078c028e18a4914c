package driver

import (
	"math"
	"net/http"
	"strconv"
	"time"
)

// firstUnixTime, which is in 2001, tells a Unix time from a number of seconds. Some services send one as Retry-After.
const firstUnixTime = 1e9

// RetryAfter reads that header, which has seconds, perhaps with a fraction, or a time by the clock of the Date header.
func RetryAfter(header, date string) time.Duration {
	if header == "" {
		return 0
	}
	seconds, err := strconv.ParseFloat(header, 64)
	isNumber := err == nil && seconds >= 0 && seconds <= math.MaxUint32
	if isNumber && seconds < firstUnixTime {
		return time.Duration(seconds * float64(time.Second))
	}
	at := time.Unix(int64(seconds), 0)
	if !isNumber {
		at, err = http.ParseTime(header)
	}
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(date)
	if err != nil {
		now = time.Now()
	}
	return max(at.Sub(now), 0)
}
