package leaderclient

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
)

const redialAfter = 25 * time.Millisecond

// leaders gathers what every replica says about itself. A paused or isolated
// leader cannot say that it is deposed, but its successor says that it leads.
type leaders struct {
	mu      sync.Mutex
	cluster uint64 // of the first leader; replicas of any other are ignored
	ignored uint64 // the last other cluster that was reported
	current reign
	changed chan struct{}

	seenLeadership, seenPosition uint64                 // the latest wire.Mark in any reply
	terms                        map[uint64]uint64      // the highest that each replica has reported
	latest                       map[uint64]core.Status // what each replica last reported
	rewound                      reign                  // the last that was found to lack confirmed entries
	refused                      chan struct{}          // has a token when that has changed
}

// reign is the newest leadership that was heard of.
type reign struct {
	leader, term uint64
	over         bool
}

func newLeaders() *leaders {
	return &leaders{
		changed: make(chan struct{}), refused: make(chan struct{}, 1), terms: map[uint64]uint64{}, latest: map[uint64]core.Status{},
	}
}

func (l *leaders) hear(s core.Status) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.current
	switch {
	case l.cluster != 0 && s.Cluster != l.cluster:
		if s.Leading && l.ignored != s.Cluster {
			l.ignored = s.Cluster
			slog.Error("a replica leads another founding, restore or recovery of this cluster; restart this gateway to join that", "replica", s.ID)
		}
	case s.Leading && s.Term >= next.term:
		l.cluster, next = s.Cluster, reign{leader: s.ID, term: s.Term}
	case s.ID == next.leader:
		next.over = true
	}
	l.checkTerm(s)
	if next != l.current {
		close(l.changed)
		l.current, l.changed = next, make(chan struct{})
	}
}

// find returns the leader, or 0, and a channel that is closed when that changes.
func (l *leaders) find() (leader, cluster uint64, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current.over {
		return 0, l.cluster, l.changed
	}
	return l.current.leader, l.cluster, l.changed
}

func (l *Link) dial(ctx context.Context, id uint64, role link.Role) (*link.Conn, core.Status, error) {
	greeting := link.Greeting{Role: role, Membership: l.membership, From: l.cfg.Gateway, To: id, Name: l.cfg.Name}
	return link.Dial(ctx, l.cfg.Locate(id), l.cfg.TLS, greeting)
}

func pause(ctx context.Context) {
	select {
	case <-time.After(redialAfter):
	case <-ctx.Done():
	}
}

// follow keeps a channel connected to whoever leads.
func (l *Link) follow(channel *channel) {
	for l.ctx.Err() == nil {
		leader, cluster, changed := l.leaders.find()
		ctx, cancel := context.WithCancel(l.ctx)
		go func() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			cancel()
		}()
		for ; leader != 0 && ctx.Err() == nil; pause(ctx) {
			l.connect(ctx, channel, leader, cluster)
		}
		<-ctx.Done()
	}
}

// connect returns only when nothing more will be written to the connection or delivered from it.
func (l *Link) connect(ctx context.Context, channel *channel, leader, cluster uint64) {
	conn, status, err := l.dial(ctx, leader, channel.role)
	if err != nil {
		return
	}
	var writer sync.WaitGroup
	if status.Cluster == cluster && l.verify(conn, status) {
		channel.rewind()
		writer.Go(func() { channel.write(conn) })
		if channel == l.ordered && l.cfg.OnConnect != nil {
			go l.cfg.OnConnect()
		}
		channel.read(conn, l.leaders.see, l.cfg.OnJobs)
	}
	conn.Close()
	writer.Wait()
}
