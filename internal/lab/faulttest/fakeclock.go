package faulttest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/lab/testbuild"
	"sluice/internal/transport/socket"
)

const (
	// frozenAfter is how long, in real time, the fake clock may stand still.
	frozenAfter = time.Minute
	inChild     = "SLUICE_FAKE_CLOCK"
	passedMark  = "passed on the fake clock"
)

// OnFakeClock runs the body of a test on a clock that stands still while any goroutine can run. So no lease or limit
// of silence runs out because the machine is slow. The body must use no real socket, and start no subtest.
// It runs in a child process, whose servers and default HTTP client dial through the [Loopback].
func OnFakeClock(t *testing.T, body func(*testing.T, *Loopback)) {
	t.Helper()
	if os.Getenv(inChild) == "" {
		output, err := testbuild.Again(t, inChild+"=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0", "GOMAXPROCS=2").CombinedOutput()
		if err != nil || !bytes.Contains(output, []byte(passedMark)) {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	inBubble(t, func(t *testing.T) {
		returned := false
		t.Cleanup(func() { // it comes last, and does not wait for idle connections as a bubble would
			if returned && !t.Failed() {
				fmt.Println(passedMark)
				os.Exit(0)
			}
			os.Exit(1)
		})
		defer func() {
			if value := recover(); value != nil {
				t.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		l := &Loopback{network: newNetwork(&plan{Latency: time.Millisecond})}
		l.network.install()
		http.DefaultTransport = &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return l.Dial(ctx, address)
		}}
		body(t, l)
		returned = true
	})
}

// Loopback is a network in memory that has no faults. A packet takes up to a millisecond, so that time passes under any load.
type Loopback struct {
	network  *network
	machines atomic.Uint32
}

// Listen listens at a new address.
func (l *Loopback) Listen() net.Listener {
	n := l.machines.Add(1)
	return l.network.listen(&process{machine: net.IPv4(127, 1, byte(n>>8), byte(n)).String()})
}

// Dial is refused unless somebody listens at the address.
func (l *Loopback) Dial(ctx context.Context, address string) (net.Conn, error) {
	return l.network.dial(ctx, address)
}

// install has all servers of this process use the network, and no file descriptor.
func (n *network) install() {
	socket.Dial = func(ctx context.Context, d net.Dialer, address string) (net.Conn, error) {
		if d.Timeout != 0 {
			d.Deadline = time.Now().Add(d.Timeout)
		}
		ctx, cancel := context.WithDeadline(ctx, cmp.Or(d.Deadline, time.Now().Add(time.Hour)))
		defer cancel()
		return n.dial(ctx, address)
	}
	socket.Pipe = func() (io.ReadCloser, io.WriteCloser, error) {
		out, in := io.Pipe()
		return out, in, nil
	}
}

// inBubble is [synctest.Test], and panics with the stack of each goroutine if the clock stops.
func inBubble(t *testing.T, body func(*testing.T)) {
	var ticks atomic.Int64
	go func() {
		for moved := time.Now(); time.Since(moved) < frozenAfter; time.Sleep(time.Second) {
			if ticks.Swap(0) > 0 {
				moved = time.Now()
			}
		}
		debug.SetTraceback("all")
		panic("the fake clock has stopped: look for a goroutine that spins, or that waits for a mutex or a file descriptor")
	}()
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for range time.Tick(pollEvery) {
				ticks.Add(1)
			}
		}()
		body(t)
	})
}
