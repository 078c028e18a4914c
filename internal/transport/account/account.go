// Package account keeps this machine's other accounts away from a node that listens on loopback with no certificate or token.
// A configuration can start commands and read secrets, so whoever can give a gateway one has that gateway's rights. There are three ways:
//
//	call Configure on a gateway     join a replica as a gateway, and log one     take a stopped replica's port, and serve one
//
// The kernel knows whose each socket is, so nobody has a secret to keep. Packages apiserver and link ask. See journal/local-accounts.md.
package account

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
)

const root = 0

var (
	errNoOwner = errors.New("no process has that socket open")
	trustsAll  atomic.Bool
)

// TrustAll turns the checks off for this process, whose operator has said --insecure.
func TrustAll() { trustsAll.Store(true) }

// CheckCaller fails if a connection that was accepted on loopback comes from neither this process's account nor root.
// It goes by the local address, since a caller can reach loopback from any address of the machine.
func CheckCaller(local, remote net.Addr) error {
	if !isChecked(local) {
		return nil
	}
	return check(socket{own: addressOf(remote), peer: addressOf(local)}, "the caller")
}

// CheckListener fails if a loopback address is served by neither this process's account nor root. Call it once that has been dialled.
func CheckListener(remote net.Addr) error {
	if !isChecked(remote) {
		return nil
	}
	return check(socket{own: addressOf(remote)}, "that port")
}

// socket names one of this machine's. A listener has no peer.
type socket struct{ own, peer netip.AddrPort }

func isChecked(address net.Addr) bool {
	return address.Network() == "tcp" && addressOf(address).Addr().IsLoopback() && !trustsAll.Load()
}

// addressOf goes by the text, since servers wrap their addresses.
func addressOf(address net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(address.String())
	return parsed
}

func check(s socket, who string) error {
	switch uid, err := s.owner(); {
	case err != nil:
		return fmt.Errorf("cannot tell which account %s belongs to: %w", who, err)
	case uid != os.Geteuid() && uid != root:
		return fmt.Errorf("%s belongs to another account of this machine (uid %d, and not %d)", who, uid, os.Geteuid())
	}
	return nil
}
