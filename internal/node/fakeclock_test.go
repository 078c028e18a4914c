package node_test

import (
	"context"
	"net"
	"testing"

	"sluice/internal/lab/faulttest"
)

// These are set only in the process of a test on the fake clock.
var (
	fakeListen func() net.Listener
	fakeDial   func(context.Context, string) (net.Conn, error)
)

// onFakeClock is for a test of leases, homes or silence, whose outcome must not depend on the machine's speed.
func onFakeClock(t *testing.T, body func(*testing.T)) {
	t.Helper()
	t.Parallel()
	faulttest.OnFakeClock(t, func(t *testing.T, network *faulttest.Loopback) {
		fakeListen, fakeDial = network.Listen, network.Dial
		body(t)
	})
}

func dialTCP(address string) (net.Conn, error) {
	if fakeDial != nil {
		return fakeDial(context.Background(), address)
	}
	return net.Dial("tcp", address)
}
