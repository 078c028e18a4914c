package replica

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/mailbox"
	"sluice/internal/replica/store"
	"sluice/internal/transport/wire"
)

const (
	handoverWait = time.Second
	explainEvery = 5 * time.Second
	maxGathered  = 256 // batches in an entry, or messages or queries that are taken together
)

var errStopped = errors.New("stopped")

// server is one run of a replica, on one set of data.
type server struct {
	cfg     Config
	disk    disk
	ctx     context.Context
	fail    context.CancelCauseFunc
	workers sync.WaitGroup
	started time.Time

	ordered, urgent chan proposal
	writes          chan *core.Write
	tasks           chan *core.Task
	importing       chan struct{} // held from a snapshot's first row until it is installed or discarded
	installed       chan struct{}
	peers           []*peer
	gateways        gateways
	pings           pings
	mailbox         mailbox.Box
	diskIsShort     atomic.Bool
	machine         *runner
	waker           waker
	writing         inlineWork
	details         *store.Details
	searching       chan struct{} // held during a search of the history

	mu       sync.Mutex // held for a step, and guards the rest
	broken   bool
	node     *core.Node
	status   Status
	lag      lagGauge
	watchers map[*link.Conn]bool

	gathered      []proposal // for the next entry
	gatheredBytes uint64
	groupCommit   groupCommit
}

// serve returns nil after ctx ends, and otherwise the first failure.
func serve(ctx context.Context, cfg Config, sockets <-chan net.Conn) error {
	d, err := openDisk(cfg)
	if err != nil {
		return err
	}
	if cfg.Vet != nil {
		if err := core.Catch(func() error { cfg.Vet(d.store); return nil }); err != nil {
			return errors.Join(err, d.close())
		}
	}
	if err := bindMembership(cfg, d); err != nil {
		return errors.Join(err, d.close())
	}
	if cfg.Found {
		cfg.Logger.Warn("--found is for throwaway clusters, so use `sluice found` for others: with it, replicas that have " +
			"all lost their disks found a new cluster, in which every workflow id is new and would repeat its effects")
	}
	s, err := newServer(cfg, d)
	if err != nil {
		return errors.Join(err, d.close())
	}
	s.ctx, s.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	s.spawn(func() error { return s.keepTime(ctx.Done()) })
	s.spawn(s.writeLog)
	s.spawn(s.markComplete)
	s.spawn(s.tendDetails)
	s.spawn(s.watchRoom)
	s.spawn(s.machine.serve)
	s.spawn(s.runErrands)
	s.spawn(func() error { return s.serveSockets(sockets) })
	for _, p := range s.peers {
		s.spawn(func() error { return s.dialPeer(p) })
	}
	if !s.awaitWorkers() {
		return errors.Join(context.Cause(s.ctx), store.ErrStillOpen)
	}
	failure, closing := context.Cause(s.ctx), d.close()
	if errors.Is(failure, errStopped) || errors.Is(closing, store.ErrStillOpen) {
		return closing
	}
	return failure
}

// These are how long a replica waits for its goroutines once it has failed, and once it has been told to stop.
const stuckAfter, stuckAfterStop = 5 * time.Second, 20 * time.Second

// awaitWorkers reports false if the replica has failed or stopped, and some goroutine does not end. A Pebble that cannot write
// its manifest keeps its mutex for ever, so any use of it may block, even the closing of an iterator. That may follow a stop.
func (s *server) awaitWorkers() bool {
	ended := make(chan struct{})
	go func() {
		s.workers.Wait()
		close(ended)
	}()
	select {
	case <-ended:
		return true
	case <-s.ctx.Done():
	}
	limit := stuckAfter
	if errors.Is(context.Cause(s.ctx), errStopped) {
		limit = stuckAfterStop
	}
	select {
	case <-ended:
		return true
	case <-time.After(limit):
		return false
	}
}

func newServer(cfg Config, d disk) (*server, error) {
	node, err := core.NewNode(core.Config{
		NotesCommits: true,

		ID:         cfg.ID,
		Voters:     append(slices.Collect(maps.Keys(cfg.Peers)), cfg.ID),
		Found:      cfg.Found && !wasDamaged(cfg),
		Damaged:    wasDamaged(cfg),
		TrustDisk:  cfg.TrustDisk,
		Incomplete: isIncomplete(cfg),
		Limits:     cfg.Limits,
		Rand:       rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:     cfg.Logger,
		Log:        d.recovered, Reader: d.log, Checkpoint: d.checkpoint,
	})
	if err != nil {
		return nil, err
	}
	d.recovered = core.Recovered{}
	s := &server{
		cfg: cfg, disk: d, started: time.Now(), node: node, status: node.Status(),
		ordered:     make(chan proposal, 64),
		urgent:      make(chan proposal, 64),
		writes:      make(chan *core.Write, 1),
		tasks:       make(chan *core.Task, 1),
		importing:   make(chan struct{}, 1),
		installed:   make(chan struct{}, 1),
		gateways:    gateways{sessions: map[sessionKey]*session{}},
		groupCommit: newGroupCommit(),
		watchers:    map[*link.Conn]bool{},
	}
	for id := range cfg.Peers {
		s.peers = append(s.peers, &peer{id: id})
	}
	s.machine, s.waker.errands = newRunner(s), make(chan core.Errand, 1)
	s.details, s.searching = store.NewDetails(cfg.FS, cfg.path("history"), cfg.Logger), make(chan struct{}, 1)
	return s, nil
}

// spawn runs a goroutine whose error stops the server.
func (s *server) spawn(work func() error) {
	s.workers.Go(func() {
		if err := core.Catch(work); err != nil {
			s.fail(err)
		}
	})
}

// put sends on a channel, unless ctx ends first.
func put[T any](ctx context.Context, to chan<- T, v T) bool {
	select {
	case to <- v:
		return true
	default:
	}
	select {
	case to <- v:
		return true
	case <-ctx.Done():
		return false
	}
}

// take receives from a channel, unless ctx ends first.
func take[T any](ctx context.Context, from <-chan T) (v T, ok bool) {
	select {
	case v = <-from:
		return v, true
	case <-ctx.Done():
		return v, false
	}
}

func (s *server) now() core.Time {
	now := time.Now()
	return core.Time{Mono: now.Sub(s.started), WallMs: now.UnixMilli()}
}

// keepTime ticks the Node, and hands over leadership when it is told to stop.
func (s *server) keepTime(stop <-chan struct{}) error {
	ticks, explain := time.NewTicker(core.TickEvery), time.NewTicker(explainEvery)
	defer ticks.Stop()
	defer explain.Stop()
	var giveUp <-chan time.Time
	for {
		select {
		case <-ticks.C:
			if succeeded := s.tick(); succeeded && giveUp != nil {
				return errStopped
			}
		case <-s.groupCommit.alarm.C:
			s.post(func() {})
		case <-explain.C:
			s.post(s.explain)
		case <-stop:
			if !s.check(s.node.Stop) {
				return errStopped
			}
			stop, giveUp = nil, time.After(handoverWait)
		case <-giveUp:
			return errStopped
		case <-s.ctx.Done():
			return nil
		}
	}
}

func (s *server) tick() (anotherLeads bool) {
	s.writing.tick(s.spawn)
	reach := s.pings.tick(s.now().Mono)
	return s.check(func() bool {
		s.node.Reached(reach)
		s.node.Worked(s.machine.applying.read())
		s.node.Tick(s.now())
		return s.status.Leader != 0 && s.status.Leader != s.cfg.ID
	})
}

func (s *server) explain() {
	if s.status.Waiting != "" {
		s.cfg.Logger.Warn("may not vote yet: waiting " + s.status.Waiting)
	}
}

func (s *server) publish() {
	old, now := s.status, s.node.Status()
	s.status = now
	s.lag.observe(now.Committed, now.Applied)
	if now.Leader != old.Leader && now.Leader != 0 {
		s.cfg.Logger.Info("new leader", "leader", now.Leader, "term", now.Term)
	}
	if now.Leading == old.Leading && now.Term == old.Term {
		return
	}
	s.gateways.dropAll()
	for conn := range s.watchers {
		s.tellStatus(conn)
	}
}

func (s *server) tellStatus(conn *link.Conn) {
	status := s.status
	status.Home, status.Level = s.cfg.Home, wire.Level
	status.Busy, status.Lag = s.machine.busy.read(), s.lag.read()
	conn.Put(link.Status, link.JSON(status))
	conn.Flush()
}
