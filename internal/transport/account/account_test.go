package account

import (
	"errors"
	"net"
	"strings"
	"testing"

	"sluice/internal/transport/account/accounttest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connect(t *testing.T, server net.ListenConfig, client net.Dialer) (dialled, accepted net.Conn) {
	listener := must(server.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	dialled, accepted = must(client.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	t.Cleanup(func() { _ = errors.Join(listener.Close(), dialled.Close(), accepted.Close()) })
	return dialled, accepted
}

func wantStranger(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "another account of this machine (uid 65534,") {
		t.Errorf("got %v, want a refusal that names the account", err)
	}
}

func TestAnAccountTrustsItself(t *testing.T) {
	dialled, accepted := connect(t, net.ListenConfig{}, net.Dialer{})
	if err := errors.Join(CheckCaller(accepted.LocalAddr(), accepted.RemoteAddr()), CheckListener(dialled.RemoteAddr())); err != nil {
		t.Error(err)
	}
	caller, listener := socket{addressOf(dialled.LocalAddr()), addressOf(dialled.RemoteAddr())}, socket{own: addressOf(dialled.RemoteAddr())}
	if !caller.isOwn() || !listener.isOwn() || (socket{own: caller.own}).isOwn() {
		t.Error("the process does not know its own sockets")
	}
}

func TestAnotherAccountsCallIsRefused(t *testing.T) {
	_, accepted := connect(t, net.ListenConfig{}, net.Dialer{Control: accounttest.GiveAway(t)})
	wantStranger(t, CheckCaller(accepted.LocalAddr(), accepted.RemoteAddr()))
}

func TestAnotherAccountsPortIsRefused(t *testing.T) {
	dialled, _ := connect(t, net.ListenConfig{Control: accounttest.GiveAway(t)}, net.Dialer{})
	wantStranger(t, CheckListener(dialled.RemoteAddr()))
}

// Its request can still be read, and Linux shows what is left of its socket as root's.
func TestACallerThatHasHungUpIsNotTakenForRoot(t *testing.T) {
	dialled, accepted := connect(t, net.ListenConfig{}, net.Dialer{Control: accounttest.GiveAway(t)})
	dialled.Close()
	if err := CheckCaller(accepted.LocalAddr(), accepted.RemoteAddr()); !errors.Is(err, errNoOwner) {
		t.Errorf("got %v", err)
	}
}

func TestAListenerDoesNotVouchForACallerFromItsPort(t *testing.T) {
	dialled, _ := connect(t, net.ListenConfig{}, net.Dialer{})
	if err := CheckCaller(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}, dialled.RemoteAddr()); !errors.Is(err, errNoOwner) {
		t.Errorf("got %v", err)
	}
}
