//go:build !linux

package link

import "net"

// rawSocket exists only on Linux. Elsewhere every write is left to the pump.
type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }

func (*rawSocket) read([]byte) (int, error) { panic("link: no raw socket") }
func (*rawSocket) offer([]byte) int         { panic("link: no raw socket") }
