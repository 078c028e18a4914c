//go:build !linux

package load

import "time"

func punctually(d time.Duration) <-chan time.Time { return time.After(d) }
