//go:build unix

package account

import (
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// isOwn reports whether this very process has the socket open, as `sluice dev` has both ends of its links.
func (s socket) isOwn() bool {
	dir, err := os.Open("/dev/fd")
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0) // a socket that is missed is only not proved
	return slices.ContainsFunc(names, func(name string) bool {
		fd, _ := strconv.Atoi(name)
		kind, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_TYPE)
		return kind == syscall.SOCK_STREAM && s == socket{own: toAddrPort(syscall.Getsockname(fd)), peer: toAddrPort(syscall.Getpeername(fd))}
	})
}

func toAddrPort(address syscall.Sockaddr, _ error) netip.AddrPort {
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *syscall.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}
