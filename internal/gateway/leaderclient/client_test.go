package leaderclient_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receive[T any](t *testing.T, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(replicatest.MaxWait):
		t.Fatal("nothing came")
	}
	return v
}

func awaitBacklog(t *testing.T, l *leaderclient.Link, want int) {
	t.Helper()
	for start := time.Now(); l.Backlog() != want; time.Sleep(time.Millisecond) {
		if time.Since(start) > replicatest.MaxWait {
			t.Fatalf("the backlog is %d, not %d", l.Backlog(), want)
		}
	}
}

// playLeader dials a leader whose connections the test serves by hand.
// They outlast a stall of the test's process, which each end would otherwise take for the other's silence.
func playLeader(t *testing.T) (*leaderclient.Link, map[link.Role]chan *link.Conn) {
	ctx := link.WithSilenceLimit(t.Context(), replicatest.MaxWait)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	conns := map[link.Role]chan *link.Conn{}
	for _, role := range []link.Role{link.Watch, link.Ordered, link.Urgent} {
		conns[role] = make(chan *link.Conn, 100)
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if conn, g, err := link.Accept(ctx, socket, nil, 1, link.NewMembership("", 1)); err == nil {
				_ = conn.Write(link.Status, link.JSON(core.Status{ID: 1, Cluster: 1, Term: 1, Leading: true}))
				conns[g.Role] <- conn
			}
		}
	}()
	l := leaderclient.DialWithin(ctx, leaderclient.Config{Gateway: 1, Replicas: map[uint64]string{1: listener.Addr().String()}})
	t.Cleanup(l.Close)
	return l, conns
}

func expect(t *testing.T, conn *link.Conn, names ...string) []*wire.Command {
	t.Helper()
	var batch wire.Batch
	for len(batch.Commands) < len(names) {
		_, payload, err := conn.Read()
		must(t, errors.Join(err, batch.UnmarshalVT(payload)))
		conn.Put(link.Taken, link.Bytes(nil))
	}
	var got []string
	for _, c := range batch.Commands {
		got = append(got, c.GetAttempt().GetWorkflow())
	}
	if !slices.Equal(got, names) {
		t.Fatalf("the leader got %q, want %q", got, names)
	}
	return batch.Commands
}

func goDo(ctx context.Context, l *leaderclient.Link, c *wire.Command) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := l.Do(ctx, c)
		done <- err
	}()
	return done
}

func TestOnlyUnansweredCommandsAreResentAndInOrder(t *testing.T) {
	l, conns := playLeader(t)
	conn := receive(t, conns[link.Ordered])
	l.Send(replicatest.Number("first"))
	answered := goDo(t.Context(), l, replicatest.Number("answered"))
	id := expect(t, conn, "first", "answered")[1].Id
	ctx, giveUp := context.WithCancel(t.Context())
	abandoned := goDo(ctx, l, replicatest.Number("abandoned"))
	expect(t, conn, "abandoned")
	l.Send(replicatest.Number("second"))
	expect(t, conn, "second")
	awaitBacklog(t, l, 0)

	must(t, conn.Write(link.Reply, link.Proto(&wire.Reply{Id: id})))
	must(t, receive(t, answered))
	giveUp()
	if err := receive(t, abandoned); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	conn.Close()
	l.Send(replicatest.Number("new"))
	expect(t, receive(t, conns[link.Ordered]), "first", "second", "new")
}

func TestHeartbeatBatchPassesDataThatTheLeaderIsNotReading(t *testing.T) {
	l, conns := playLeader(t)
	for range 32 {
		l.Send(replicatest.Number(strings.Repeat("x", 1<<20)))
	}
	heartbeatBatch := goDo(t.Context(), l, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}})
	conn := receive(t, conns[link.Urgent])
	must(t, conn.Write(link.Reply, link.Proto(&wire.Reply{Id: expect(t, conn, "")[0].Id})))
	must(t, receive(t, heartbeatBatch))
	awaitBacklog(t, l, 32)
}

func TestWithoutALeader(t *testing.T) {
	l := leaderclient.Dial(leaderclient.Config{})
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	for range 100 {
		if _, err := l.Ask(ctx, replicatest.Peek("a")); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	awaitBacklog(t, l, 0)
	if _, err := l.Do(ctx, replicatest.Number(strings.Repeat("x", link.MaxCommands))); !errors.Is(err, leaderclient.ErrTooLarge) {
		t.Error(err)
	}
	waiting := goDo(t.Context(), l, replicatest.Number("a"))
	awaitBacklog(t, l, 1)
	l.Close()
	if err := receive(t, waiting); !errors.Is(err, leaderclient.ErrClosed) {
		t.Error(err)
	}
}

func TestJobsArePushed(t *testing.T) {
	cluster := replicatest.NewCluster(t, 1)
	cluster.Start(1)
	jobs, connected := make(chan []*wire.Job, 100), make(chan bool, 100)
	l := leaderclient.Dial(leaderclient.Config{
		Gateway: 1, Replicas: cluster.Addrs,
		OnJobs: func(pushed []*wire.Job) { jobs <- pushed }, OnConnect: func() { connected <- true },
	})
	defer l.Close()
	receive(t, connected)
	c := replicatest.Number("")
	l.Send(c)
	if got := receive(t, jobs); got[0].Grant != c.Id {
		t.Errorf("got %v", got)
	}
}

// Each name's number is its place in the log, so a lost or overtaken command shows.
func TestOrderHoldsThroughLeaderChangesAndBlackHoles(t *testing.T) {
	cluster := replicatest.NewCluster(t, 3)
	cluster.Start(1, 2, 3)
	l := leaderclient.Dial(leaderclient.Config{Gateway: 1, Replicas: cluster.Addrs})
	defer l.Close()
	var stop atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	load.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 2*replicatest.MaxWait)
		defer cancel()
		for n := uint64(1); !stop.Load(); n++ {
			time.Sleep(100 * time.Microsecond)
			c := replicatest.Number(fmt.Sprint(n))
			if n%50 != 0 {
				l.Send(c)
			} else if reply, err := l.Do(ctx, c); reply.GetPosition() != n {
				t.Errorf("command %d is at place %d, %v", n, reply.GetPosition(), err)
				return
			}
		}
	})
	for range 2 {
		cluster.CaughtUp(1, 2, 3)
		leader := cluster.Leader(1, 2, 3)
		cluster.Stop(leader)
		cluster.Start(leader)
		cluster.CaughtUp(1, 2, 3)

		leader = cluster.Leader(1, 2, 3)
		cluster.Cut(leader, true)
		must(t, receive(t, goDo(t.Context(), l, replicatest.Number(""))))
		cluster.Cut(leader, false)
	}
	cluster.CaughtUp(1, 2, 3)
}

func TestCommandLeftForTheNextWriteGoesWithoutOne(t *testing.T) {
	l, conns := playLeader(t)
	conn := receive(t, conns[link.Ordered])
	for range 200 {
		goDo(t.Context(), l, replicatest.Number("awaited"))
		expect(t, conn, "awaited")
		for range 2 {
			l.Send(replicatest.Number("piggybacked"))
			expect(t, conn, "piggybacked")
		}
	}
}

// Sends crowd round the moments at which the held ones depart, and no awaited command ever takes them along.
func TestEverySendIsWrittenWithoutLaterTraffic(t *testing.T) {
	l, conns := playLeader(t)
	conn := receive(t, conns[link.Ordered])
	for round := range 250 {
		var unread atomic.Int64
		var senders sync.WaitGroup
		for range 4 {
			senders.Go(func() {
				for start := time.Now(); time.Since(start) < 12*time.Millisecond; unread.Add(1) {
					l.Send(replicatest.Number(""))
				}
			})
		}
		senders.Wait()
		stuck := time.AfterFunc(replicatest.MaxWait, conn.Close)
		for unread.Load() > 0 {
			var batch wire.Batch
			_, payload, err := conn.Read()
			if err = errors.Join(err, batch.UnmarshalVT(payload)); err != nil {
				t.Fatalf("in round %d, %d commands were never written: %v", round, unread.Load(), err)
			}
			unread.Add(-int64(len(batch.Commands)))
			for _, c := range batch.Commands {
				conn.Put(link.Reply, link.Proto(&wire.Reply{Id: c.Id}))
			}
		}
		stuck.Stop()
	}
}

func TestAStartedCommandIsAnsweredBeforeAnyoneWaitsAndOnlyOnce(t *testing.T) {
	l, conns := playLeader(t)
	conn := receive(t, conns[link.Urgent])
	ctx, giveUp := context.WithCancel(t.Context())
	told := make(chan error, 2)
	start := func() (wait func()) {
		return l.Start(ctx, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, func(_ *wire.Reply, err error) { told <- err })
	}
	answered, unanswered := start(), start()
	must(t, conn.Write(link.Reply, link.Proto(&wire.Reply{Id: expect(t, conn, "", "")[0].Id})))
	must(t, receive(t, told))
	giveUp()
	answered()
	unanswered()
	if err := receive(t, told); !errors.Is(err, context.Canceled) || len(told) > 0 {
		t.Errorf("got %v, and %d more", err, len(told))
	}
}

// A patient query may be held for a command that never comes.
func TestPatientQueryGoesWithoutALaterCommand(t *testing.T) {
	l, conns := playLeader(t)
	conn := receive(t, conns[link.Ordered])
	stuck := time.AfterFunc(replicatest.MaxWait, conn.Close)
	defer stuck.Stop()
	for range 50 {
		goDo(t.Context(), l, replicatest.Number("awaited"))
		expect(t, conn, "awaited")
		wait := l.StartQuery(t.Context(), &wire.Query{Patient: true}, nil)
		var query wire.Query
		_, payload, err := conn.Read()
		must(t, errors.Join(err, query.UnmarshalVT(payload)))
		must(t, conn.Write(link.Reply, link.Proto(&wire.Reply{Id: query.Id})))
		_, err = wait()
		must(t, err)
	}
}
