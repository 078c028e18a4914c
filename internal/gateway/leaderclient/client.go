package leaderclient

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

var (
	// ErrClosed is returned once the link is closed.
	ErrClosed = errors.New("leaderclient: closed")
	// ErrTooLarge is returned for a message that no leader would take.
	ErrTooLarge = errors.New("leaderclient: the message is too large")
)

// Config describes a gateway's link.
type Config struct {
	Cluster  string // its name. A replica refuses a gateway that has another, or other ids in Replicas
	Home     uint32 // the group to connect to: an added home, or 0 for the orderer
	Gateway  uint64
	Name     string // for operators. Without one it is no gateway, and has no say in who is sick
	Replicas map[uint64]string
	// Locate says where a replica is now, at each dial. By default that is its entry in Replicas.
	Locate func(id uint64) string
	// OnJobs gets the jobs that the leader pushes. Replies wait while it runs.
	OnJobs func([]*wire.Job)
	// OnConnect is called after each new connection to a leader, on its own goroutine.
	OnConnect func()
	// OnDisks, if set, hears when the group becomes short of disk, and when it has room again. It must not block.
	OnDisks func(areShort bool)
	TLS     *tls.Config
}

// Link follows the leader. It holds what is unanswered without a bound of its
// own: the gateway admits work by Backlog.
type Link struct {
	cfg             Config
	membership      link.Membership
	ctx             context.Context
	cancel          context.CancelFunc
	workers         sync.WaitGroup
	leaders         *leaders
	ordered, urgent *channel
	health          ownHealth
	disks           disks
	count           atomic.Uint64
}

// Dial starts looking for the leader, and returns at once.
func Dial(cfg Config) *Link { return dialWithin(context.Background(), cfg) }

func dialWithin(ctx context.Context, cfg Config) *Link {
	if cfg.Locate == nil {
		cfg.Locate = func(id uint64) string { return cfg.Replicas[id] }
	}
	l := &Link{cfg: cfg, leaders: newLeaders(), ordered: newChannel(link.Ordered), urgent: newChannel(link.Urgent)}
	l.membership = link.NewMembership(cfg.Cluster, slices.Collect(maps.Keys(cfg.Replicas))...)
	l.membership.Home, l.health.started = cfg.Home, time.Now()
	l.ctx, l.cancel = context.WithCancel(ctx)
	for id := range cfg.Replicas {
		l.workers.Go(func() { l.watch(id) })
	}
	l.workers.Go(l.tellRewinds)
	l.workers.Go(func() { l.follow(l.ordered) })
	l.workers.Go(func() { l.follow(l.urgent) })
	return l
}

// Do logs a command, and waits through any number of leader changes for its
// first reply. It sets the command's Id. Once ctx has ended the command is never
// sent again, but what was sent may still be applied.
func (l *Link) Do(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	channel, call, err := l.command(ctx, c)
	if err != nil {
		return nil, err
	}
	return channel.await(channel.expect(call))
}

// Start is Do for a command that must not wait for its goroutine's turn. The command leaves
// at once, and done is called as the reply is read, while other replies wait.
// The caller must then call wait, which tells done of a failure instead.
func (l *Link) Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) (wait func()) {
	channel, call, err := l.command(ctx, c)
	if err != nil {
		return func() { done(nil, err) }
	}
	var once sync.Once // a reply may come just as ctx ends
	call.heard = func(reply *wire.Reply) { once.Do(func() { done(reply, nil) }) }
	channel.expect(call)
	return func() {
		if _, err := channel.await(call); err != nil {
			once.Do(func() { done(nil, err) })
		}
	}
}

// Send is Do without waiting: the command is sent until it is answered or the
// link is closed. It may be held for a few milliseconds, to share an entry of the log.
// It panics if the command is too large, as nobody could be told.
func (l *Link) Send(c *wire.Command) {
	channel, call, err := l.command(context.Background(), c)
	if err != nil {
		panic(err)
	}
	channel.submit(call)
	if c.GetVerdicts() != nil { // workflows are waiting for these
		channel.flushPiggybacked()
	}
}

// Ask puts a query to the leader without logging it. It sets the query's Id.
func (l *Link) Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	call, err := l.query(ctx, q, nil)
	if err != nil {
		return nil, err
	}
	return l.ordered.await(call)
}

// StartQuery is Ask in two halves, so that several groups can be asked at once. The caller must call wait.
// heard, if set, gets the reply as it is read, while other replies wait.
func (l *Link) StartQuery(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (wait func() (*wire.Reply, error)) {
	call, err := l.query(ctx, q, heard)
	if err != nil {
		return func() (*wire.Reply, error) { return nil, err }
	}
	return func() (*wire.Reply, error) { return l.ordered.await(call) }
}

func (l *Link) query(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (*call, error) {
	q.Id = l.nextID()
	payload, err := q.MarshalVT()
	if err = errors.Join(err, checkSize(payload)); err != nil {
		return nil, err
	}
	return l.ordered.expect(&call{ctx: ctx, id: q.Id, kind: link.Query, payload: payload, patient: q.Patient, heard: heard}), nil
}

// Leader returns the id of the replica that is thought to lead, or 0.
func (l *Link) Leader() uint64 {
	leader, _, _ := l.leaders.find()
	return leader
}

func (l *Link) nextID() uint64 { return l.count.Add(1) << 1 } // leaves room for link.UrgentID

func (l *Link) command(ctx context.Context, c *wire.Command) (*channel, *call, error) {
	channel := l.ordered
	c.Id = l.nextID()
	switch c.Body.(type) {
	case *wire.Command_HeartbeatBatch, *wire.Command_Grant:
		channel = l.urgent
		c.Id |= link.UrgentID
	}
	payload, err := core.EncodeCommand(c)
	return channel, &call{
		ctx: ctx, id: c.Id, kind: link.Commands, payload: payload,
		patient: onlyWaits(c), isWatch: c.GetWatch().GetWaitMs() != 0, hurried: holdsOthersUp(c),
	}, errors.Join(err, checkSize(payload))
}

// onlyWaits reports whether a command asks to be told of something that is usually yet to happen: a workflow's end, or a worker's next one.
func onlyWaits(c *wire.Command) bool {
	return c.GetWatch().GetWaitMs() != 0 || c.GetTake().GetRequest().GetSlots() != 0
}

// holdsOthersUp reports whether many workflows may wait for a command: a lane's verdicts, or the seal of a repair, which has claims.
func holdsOthersUp(c *wire.Command) bool {
	return c.GetVerdicts() != nil || c.GetSeal().GetNumber() > 1
}

func checkSize(payload []byte) error {
	if len(payload) > link.MaxCommands-batchBytes {
		return ErrTooLarge
	}
	return nil
}

// Backlog counts the commands that the leader has not taken yet, and the queries
// that wait to be written among them.
func (l *Link) Backlog() int { return int(l.ordered.backlog.Load()) }

// Close ends the link. Whoever still waits gets ErrClosed.
func (l *Link) Close() {
	l.cancel()
	l.ordered.close()
	l.urgent.close()
	l.workers.Wait()
}
