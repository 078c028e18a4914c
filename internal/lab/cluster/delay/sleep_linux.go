package delay

import (
	"syscall"
	"time"
)

// Sleep is time.Sleep for less than a millisecond. A signal may cut it short.
func Sleep(d time.Duration) {
	length := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&length, nil) // The caller sleeps again if a signal cuts this short.
}
