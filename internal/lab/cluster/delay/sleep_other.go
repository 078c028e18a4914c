//go:build !linux

package delay

import "time"

// Sleep is time.Sleep for less than a millisecond.
func Sleep(d time.Duration) { time.Sleep(d) }

// An Alarm is [Sleep] for a goroutine in a busy process.
type Alarm struct{}

// NewAlarm returns an Alarm that must be closed.
func NewAlarm() *Alarm { return new(Alarm) }

// Sleep takes a positive duration.
func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing here.
func (*Alarm) Close() {}
