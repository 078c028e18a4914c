package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func shellGroup(t *testing.T) (*Group, context.Context) {
	group, ctx, err := NewGroup(t.Context(), "/bin/sh", t.TempDir())
	must(t, err)
	t.Cleanup(group.Close)
	return group, ctx
}

func TestADeathUnaskedEndsTheGroupAndQuotesTheLog(t *testing.T) {
	group, ctx := shellGroup(t)
	must(t, group.Add("gateway-1", Gateway, "-c", "echo out of luck; exit 0").Start())
	<-ctx.Done()
	var death *DeathError
	if !errors.As(context.Cause(ctx), &death) || death.Name != "gateway-1" || !strings.Contains(death.Log, "out of luck") {
		t.Fatalf("cause = %v", context.Cause(ctx))
	}
}

func TestKillsAndFinishedWorkersAreNotDeaths(t *testing.T) {
	group, ctx := shellGroup(t)
	worker := group.Add("worker", Worker, "-c", "exit 0")
	must(t, worker.Start())
	<-worker.Exited()

	sleeper := group.Add("replica-1", Replica, "-c", "exec sleep 600")
	for range 2 {
		must(t, sleeper.Start())
		sleeper.Pause()
		sleeper.Kill()
	}
	must(t, context.Cause(ctx))
}

// connected returns both ends of a connection from a to b.
func connected(t *testing.T, rtt time.Duration) (network *Network, near, far net.Conn) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer server.Close()
	network = NewNetwork(rtt)
	t.Cleanup(network.Close)
	addr, err := network.Route("a", "b", server.Addr().String())
	must(t, err)
	near, err = net.Dial("tcp", addr)
	must(t, err)
	far, err = server.Accept()
	must(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return network, near, far
}

func TestADelayHoldsUpOnlyWhatItsProcessSends(t *testing.T) {
	network, near, far := connected(t, 0)
	cross := func(from, to net.Conn) time.Duration {
		sent := time.Now()
		_, err := from.Write([]byte{0})
		must(t, err)
		_, err = to.Read([]byte{0})
		must(t, err)
		return time.Since(sent)
	}
	undo := network.Delay("b", time.Hour)
	cross(near, far)
	undo()
	network.Delay("b", 100*time.Millisecond)
	if took := cross(far, near); took < 100*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestACutRouteHoldsBytesUntilItHeals(t *testing.T) {
	network, near, far := connected(t, 0)
	for _, name := range []string{"a", "b", "h"} {
		heal := func() { network.Heal(name) }
		if name == "h" {
			heal = network.Hide("b", []string{"a"})
		} else {
			network.Isolate(name)
		}
		_, err := near.Write([]byte(name))
		must(t, err)
		got := make([]byte, 1)
		must(t, far.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := far.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("with %s isolated, a read gave %q, %v; want silence", name, got, err)
		}
		heal()
		must(t, far.SetReadDeadline(time.Time{}))
		if _, err := io.ReadFull(far, got); err != nil || string(got) != name {
			t.Fatalf("after the heal, a read gave %q, %v", got, err)
		}
	}
}

func TestARouteCarriesMoreThanItsWindowWholeAndThenItsEnd(t *testing.T) {
	network, near, far := connected(t, time.Millisecond)
	network.Delay("a", 50*time.Millisecond)
	sent := make([]byte, 5*window)
	rand.Read(sent)
	go func() {
		_, _ = near.Write(sent) // The reader sees any error.
		near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes were sent, and %d others arrived: %v", len(sent), len(got), err)
	}
}

func TestARouteAddsTheRoundTrip(t *testing.T) {
	const rtt = 4 * time.Millisecond
	_, near, far := connected(t, rtt)
	expectRoundTrip(t, near, far, rtt)
}

func TestAnUplinkAddsTheRoundTrip(t *testing.T) {
	const rtt = 4 * time.Millisecond
	server, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer server.Close()
	near, err := NewUplink(t.Context(), rtt).Dial(t.Context(), server.Addr().String())
	must(t, err)
	defer near.Close()
	far, err := server.Accept()
	must(t, err)
	defer far.Close()
	expectRoundTrip(t, near, far, rtt)
}

func expectRoundTrip(t *testing.T, near, far net.Conn, rtt time.Duration) {
	go io.Copy(far, far)
	for range 20 {
		sent := time.Now()
		_, err := near.Write([]byte{0})
		must(t, err)
		_, err = near.Read([]byte{0})
		if took := time.Since(sent); err != nil || took < rtt {
			t.Fatalf("it took %v: %v", took, err)
		}
	}
}

func TestRestoreBringsBackTheOldDisk(t *testing.T) {
	c, replica := &Cluster{options: Options{Dir: t.TempDir()}}, &Process{Name: "replica-1"}
	disk := filepath.Join(c.diskOf(replica.Name), "store")
	must(t, os.MkdirAll(disk, 0o755))
	write := func(name, content string) { must(t, os.WriteFile(filepath.Join(disk, name), []byte(content), 0o644)) }
	write("1.log", "old")
	write("2.sst", "old")
	backup, err := c.Backup(replica)
	must(t, err)
	write("1.log", "new")
	write("3.sst", "new")
	must(t, os.Remove(filepath.Join(disk, "2.sst")))

	must(t, c.Restore(replica, backup))
	for name, want := range map[string]string{"1.log": "old", "2.sst": "old", "3.sst": ""} {
		if got, _ := os.ReadFile(filepath.Join(disk, name)); string(got) != want {
			t.Errorf("%s holds %q, want %q", name, got, want)
		}
	}
}
