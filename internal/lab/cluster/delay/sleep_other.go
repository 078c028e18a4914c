//go:build !linux

package delay

import "time"

// Sleep is time.Sleep for less than a millisecond.
func Sleep(d time.Duration) { time.Sleep(d) }
