//go:build unix

package socket

import (
	"net"
	"syscall"
)

func silent(conn net.Conn) bool {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	var peeked error
	err = raw.Control(func(fd uintptr) { _, peeked = syscall.Read(int(fd), make([]byte, 1)) })
	return err == nil && peeked == syscall.EAGAIN
}

// FileLimit returns how many files this process may have open.
func FileLimit() int {
	limit := syscall.Rlimit{Cur: plentyOfFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	return int(min(limit.Cur, plentyOfFiles))
}
