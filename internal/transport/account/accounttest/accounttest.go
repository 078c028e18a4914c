// Package accounttest makes sockets that belong to another account.
package accounttest

import (
	"os"
	"syscall"
	"testing"
)

// Nobody is that account.
const Nobody = 65534

// GiveAway returns a Control for a net.Dialer or a net.ListenConfig. Only root can give a socket away, and CI runs as root.
func GiveAway(t testing.TB) func(_, _ string, socket syscall.RawConn) error {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another account")
	}
	return func(_, _ string, socket syscall.RawConn) (err error) {
		if failure := socket.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), Nobody, Nobody) }); failure != nil {
			return failure
		}
		return err
	}
}
