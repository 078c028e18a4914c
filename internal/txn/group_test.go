//go:build linux

package txn

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gotune/heap"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
	"sluice/internal/txn/table"
)

var profiles = flag.String("profiles", "", "a directory for a CPU profile of each replica in BenchmarkGroup")

// BenchmarkGroup looks for the orderer's own limit. Its three replicas are real processes, with logs on disk. Everything else
// is synthetic and cheap: gateways that play the workflows of BenchmarkSteadyState over the real leader client, whether or not
// the orderer keeps up, and homes that have one replica in memory. Run one rate at a time, with -benchtime 1x.
func BenchmarkGroup(b *testing.B) {
	heap.Prepare()
	for _, tools := range []string{"growth", "opaque"} {
		for _, scale := range []int{4, 7, 8, 9, 10, 14, 20, 33} {
			p := pace{scale: scale, homes: (scale + 2) / 3, opaque: tools == "opaque", warmUpMs: 9_000, measuredMs: 9_000}
			b.Run(fmt.Sprintf("%s/rate=%d", tools, scale*startsPerMs*1000), func(b *testing.B) { driveGroup(b, p) })
		}
	}
}

func driveGroup(b *testing.B, p pace) {
	addresses := startReplicas(b, p)
	dial := func(gateway int) *leaderclient.Link {
		link := leaderclient.Dial(leaderclient.Config{Gateway: uint64(gateway), Replicas: addresses})
		b.Cleanup(link.Close)
		return link
	}
	operator := dial(999)
	_, err := operator.Do(b.Context(), p.join())
	must(b, err)
	ctx, stop := context.WithCancel(b.Context())
	var homes, running sync.WaitGroup
	defer homes.Wait()
	defer stop()
	for n := 1; n <= p.homes; n++ {
		_, err := operator.Do(ctx, addHome(n))
		must(b, err)
		link := dial(1000 + n)
		homes.Go(func() { playHome(ctx, p, n, link) })
	}
	var gateways []*fakeGateway
	ledger := newFakeLedger()
	for n := range streamGateways * p.scale {
		g := &fakeGateway{link: dial(1 + n), number: n}
		g.traffic = newTraffic(p, g, ledger, uint64(n))
		gateways = append(gateways, g)
	}
	start := time.Now()
	for _, g := range gateways {
		running.Go(func() { g.run(start) })
	}
	running.Wait()
	reportGroup(b, p, gateways, time.Since(start))
}

func reportGroup(b *testing.B, p pace, gateways []*fakeGateway, took time.Duration) {
	var waits []time.Duration
	var commits, failures int
	for _, g := range gateways {
		waits, commits, failures = append(waits, g.waits...), commits+g.commits, failures+g.failures
	}
	slices.Sort(waits)
	seconds := took.Seconds() - float64(settleMs+p.warmUpMs)/1000
	b.ReportMetric(float64(commits)/seconds, "commits/s") // a fiftieth of the workflows abort themselves
	b.ReportMetric(float64(failures), "failed")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "command-p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "command-p99-ms")
}

// settleMs is the time for the gateways to get their leases, and for the homes to come into use.
const settleMs = 1000

// fakeGateway is one gateway's share of the traffic, a thousand workflows a second.
type fakeGateway struct {
	*traffic
	link   *leaderclient.Link
	number int

	position, followed uint64 // in the orderer's log: the last that it has seen, and how far it has followed the writes
	commits, failures  int
	waits              []time.Duration

	mu    sync.Mutex
	inbox []func() // for the next millisecond
}

func (g *fakeGateway) run(start time.Time) {
	for range streamWorkers / streamGateways {
		g.log(0, 0, &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{}}}, func(r *wire.Reply) { g.leases = append(g.leases, r.Lease) })
	}
	start = start.Add(time.Duration(g.rand.IntN(1000)) * time.Microsecond)
	for ; g.now < settleMs+g.warmUpMs+g.measuredMs; g.now++ {
		time.Sleep(time.Until(start.Add(time.Duration(g.now) * time.Millisecond)))
		g.mu.Lock()
		inbox := g.inbox
		g.inbox = nil
		g.mu.Unlock()
		for _, handle := range inbox {
			handle()
		}
		if g.now >= settleMs {
			g.start(g.now*997 + g.number)
		}
		g.runDue()
		if g.now%100 == g.number%100 {
			g.tend()
		}
	}
}

// tend does what a gateway does ten times a second.
func (g *fakeGateway) tend() {
	heartbeats := &wire.HeartbeatBatch{}
	for i := g.now / 100 % 5; i < len(g.leases); i += 5 {
		heartbeats.Leases, heartbeats.ClocksUs = append(heartbeats.Leases, g.leases[i]), append(heartbeats.ClocksUs, g.clockUs)
	}
	g.log(0, 0, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: heartbeats}}, nil)
	g.ask(0, &wire.Query{Body: &wire.Query_WrittenAfter{WrittenAfter: g.followed}}, func(r *wire.Reply) { g.followed = r.Position })
}

func (g *fakeGateway) measuring() bool { return g.now >= settleMs+g.warmUpMs }

// hear may be called on any goroutine.
func (g *fakeGateway) hear(reply *wire.Reply, handle func(*wire.Reply)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inbox = append(g.inbox, func() {
		g.position, g.clockUs = max(g.position, reply.SeenPosition), max(g.clockUs, reply.ClockUs)
		handle(reply)
	})
}

func (g *fakeGateway) log(_ int, _ uint64, command *wire.Command, handle func(*wire.Reply)) {
	if handle == nil {
		g.link.Send(command)
		return
	}
	sent := time.Now()
	g.link.Start(context.Background(), command, func(reply *wire.Reply, _ error) {
		waited := time.Since(sent)
		g.hear(reply, func(reply *wire.Reply) {
			if g.measuring() {
				g.waits = append(g.waits, waited)
				g.count(reply.Outcome)
			}
			handle(reply)
		})
	})
}

func (g *fakeGateway) count(outcome *api.Outcome) {
	if outcome.GetState() == api.Outcome_COMMITTED {
		g.commits++
	} else if outcome != nil && outcome.Error.GetCode() != api.Error_INVALID {
		g.failures++
	}
}

// ask takes every id for a new one, without asking its home.
func (g *fakeGateway) ask(group int, q *wire.Query, handle func(*wire.Reply)) {
	if group != 0 {
		handle(&wire.Reply{Lookup: &wire.Lookup{Position: g.position}})
		return
	}
	g.link.StartQuery(context.Background(), q, func(reply *wire.Reply) { g.hear(reply, handle) })
}

func (g *fakeGateway) refused(*api.Error) { g.failures++ }

// fakeHome is a home's machine with its copier, and one relay that delivers all of its effects.
type fakeHome struct {
	*traffic
	network  // of which only log is used
	commands []*wire.Command
}

func (h *fakeHome) log(_ int, _ uint64, command *wire.Command, _ func(*wire.Reply)) {
	h.commands = append(h.commands, command)
}

func playHome(ctx context.Context, p pace, number int, orderer *leaderclient.Link) {
	machine, h, start := home.Load(table.Memory{}), &fakeHome{}, time.Now()
	h.traffic = newTraffic(p, h, nil, uint64(number))
	pull := func(after uint64) *wire.Query {
		return &wire.Query{Body: &wire.Query_Pull{Pull: &wire.Pull{Home: uint32(number), Group: groupOf(number), After: after}}}
	}
	for fed, returned := uint64(0), uint64(0); ; time.Sleep(2 * time.Millisecond) {
		reply, err := orderer.Ask(ctx, pull(fed))
		if err != nil {
			return
		}
		entry := &wire.Entry{Leadership: groupOf(number), WallMs: time.Now().UnixMilli()}
		for ; h.now < int(time.Since(start).Milliseconds()); h.now++ {
			h.runDue()
			entry.ElapsedUs += 1000
		}
		h.log(0, 0, &wire.Command{Lookup: &wire.Lookup{Group: groupOf(number)}, Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, nil)
		if n := len(reply.Chunks.Chunks); n > 0 {
			fed = reply.Chunks.Chunks[n-1].Number
			h.log(0, 0, &wire.Command{Body: &wire.Command_Chunks{Chunks: reply.Chunks}}, nil)
		}
		entry.Batches, h.commands = []*wire.Batch{{Gateway: 1, Commands: h.commands}}, nil
		machine.Apply(entry, func(gateway uint64, reply *wire.Reply) {
			for _, job := range reply.Jobs {
				h.deliver(gateway, job, &wire.Result{}, func() {})
			}
		})
		if returns := machine.Query(pull(returned)).Chunks; len(returns.Chunks) > 0 {
			returned = returns.Chunks[len(returns.Chunks)-1].Number
			orderer.Send(&wire.Command{Body: &wire.Command_Chunks{Chunks: returns}})
		}
	}
}

// startReplicas runs this test program three more times, each as TestServeAsAReplica.
func startReplicas(b *testing.B, p pace) map[uint64]string {
	addresses, sockets := map[uint64]string{}, []*os.File{}
	for id := uint64(1); id <= 3; id++ {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		must(b, err)
		socket, err := listener.File()
		must(b, err)
		addresses[id], sockets = listener.Addr().String(), append(sockets, socket)
		must(b, listener.Close())
	}
	for i, socket := range sockets {
		process := exec.Command(os.Args[0], "-test.run=^TestServeAsAReplica$", "-profiles="+*profiles)
		role := fmt.Sprint(i+1, " ", b.TempDir(), " ", settleMs+p.warmUpMs, " ", addresses[1], " ", addresses[2], " ", addresses[3])
		process.Env, process.ExtraFiles, process.Stderr = append(os.Environ(), replicaRole+"="+role), []*os.File{socket}, os.Stderr
		life, err := process.StdinPipe()
		must(b, err)
		must(b, process.Start())
		b.Cleanup(func() { _, _, _ = life.Close(), process.Wait(), socket.Close() })
	}
	return addresses
}

// replicaRole names a variable of the environment: an id, a directory, the warm-up in milliseconds, and three addresses.
const replicaRole = "SLUICE_BENCHMARK_REPLICA"

// TestServeAsAReplica is a process of BenchmarkGroup. It ends when its standard input does.
func TestServeAsAReplica(t *testing.T) {
	role := strings.Fields(os.Getenv(replicaRole))
	if len(role) == 0 {
		t.Skip("only BenchmarkGroup starts it")
	}
	heap.Prepare()
	id, _ := strconv.ParseUint(role[0], 10, 64)
	warmUpMs, _ := strconv.Atoi(role[2])
	listener, err := net.FileListener(os.NewFile(3, "socket"))
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		panic(replica.Run(context.Background(), replica.Config{
			ID: id, Dir: role[1], Listener: listener, Peers: map[uint64]string{1: role[3], 2: role[4], 3: role[5]}, Found: true,
			Load: func(s replica.Store) core.Machine { return Load(s) }, Logger: slog.New(slog.DiscardHandler),
		}))
	}()
	if *profiles != "" {
		time.Sleep(time.Duration(warmUpMs) * time.Millisecond)
		if file, err := os.Create(filepath.Join(*profiles, role[0]+".prof")); err != nil || pprof.StartCPUProfile(file) != nil {
			t.Fatal("cannot profile: ", err)
		}
		defer pprof.StopCPUProfile()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}
