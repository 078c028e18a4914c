package delay

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm is [Sleep] for a goroutine in a busy process. It waits in Go's poller, so no thread is handed over for each sleep.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an Alarm that must be closed.
func NewAlarm() *Alarm {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(err)
	}
	file := os.NewFile(uintptr(timer), "alarm")
	raw, _ := file.SyscallConn() // fails only for a nil file
	return &Alarm{file, raw}
}

// Sleep takes a positive duration.
func (a *Alarm) Sleep(d time.Duration) {
	armed := false
	_ = a.raw.Read(func(timer uintptr) (done bool) { // The caller sleeps again if this is cut short.
		if armed {
			return true
		}
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		armed = true
		return errno != 0
	})
}

// Close frees the Alarm's file.
func (a *Alarm) Close() { a.file.Close() }
