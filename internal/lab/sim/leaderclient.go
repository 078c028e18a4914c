package sim

import (
	"context"
	"slices"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/health"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

const watchEvery = 25 * ms

// leaderClient keeps the contract of package leaderclient: commands enter the log in order,
// and on each new connection the unanswered ones are sent again first.
type leaderClient struct {
	*process
	world           *world
	group           *group
	gateway         uint64
	count           uint64
	term            uint64 // of the newest leader that it has heard of
	ordered, urgent channel
	verdict         health.Verdict // on its gateway
	onJobs          func([]*wire.Job)
	onConnect       func()
}

type channel struct {
	peerLink   *peerLink // nil without a leader
	unanswered []*request
}

type request struct {
	ctx     context.Context
	id      uint64
	query   bool
	take    bool // it waits for submitted workflows, which may be for ever
	payload []byte
	waiter  *task
	heard   func(*wire.Reply) // or nil
	reply   *wire.Reply
}

// peerLink is a channel's connection, for one unbroken spell of leadership.
type peerLink struct {
	sessionKey
	connection
	leaderClient *leaderClient
	channel      *channel
	replica      *replica
}

// dial starts a client that follows a group's leader for as long as its process lives.
func (w *world) dial(p *process, g *group, id uint64) *leaderClient {
	u := &leaderClient{process: p, world: w, group: g, gateway: id, onJobs: func([]*wire.Job) {}, onConnect: func() {}}
	p.clients = append(p.clients, u)
	w.every(p, watchEvery, u.watch)
	return u
}

func isUrgent(id uint64) bool { return id&link.UrgentID != 0 }

// watch moves to the newest leader that it can reach. One that it cannot reach
// may have been deposed long ago, and it stays with that one all the same.
func (u *leaderClient) watch() {
	u.wakeCancelled()
	for _, s := range u.group.sites {
		if r := s.replica; r.status.Leading && r.status.Term >= u.term && u.talks(r.process) {
			u.term = r.status.Term
			u.follow(&u.ordered, r)
			u.follow(&u.urgent, r)
		}
	}
}

// wakeCancelled ends the waits that the runtime's own code has cancelled, as the router does a lookup in a home
// that is down. The real client selects on the context, but here nothing else would wake the task.
func (u *leaderClient) wakeCancelled() {
	for _, r := range slices.Concat(u.ordered.unanswered, u.urgent.unanswered) {
		if r.waiter != nil && r.ctx.Err() != nil {
			u.world.wake(r.waiter)
		}
	}
}

func (u *leaderClient) follow(l *channel, leader *replica) {
	if l.peerLink != nil && leader.serves(l.peerLink) {
		return
	}
	l.hangUp()
	s := &peerLink{sessionKey{u.gateway, l == &u.urgent}, u.world.connect(u.process, leader.process), u, l, leader}
	l.peerLink, leader.peerLinks[s.sessionKey] = s, s
	for _, r := range l.unanswered {
		if r.ctx.Err() == nil {
			u.world.count("leader client: sent again on a new connection")
			s.send(r)
		}
	}
	if !s.urgent {
		u.world.trace(u.host, "follows %s", leader.name)
		u.onConnect()
	}
}

// hangUp loses the replies that are on their way. The commands may still arrive.
func (l *channel) hangUp() {
	if l.peerLink != nil {
		l.peerLink.down.broken, l.peerLink = true, nil
	}
}

func (s *peerLink) send(r *request) {
	s.up.send(func() {
		switch {
		case !s.replica.serves(s):
		case r.query:
			q := new(wire.Query)
			must(q.UnmarshalVT(r.payload))
			if q.GetLetter() != nil {
				s.serveLetter(q)
				return
			}
			reply := s.replica.applier.Query(q)
			s.leaderClient.group.audit.asked(s.replica, q, reply)
			s.reply(reply)
		default:
			s.replica.take(proposal{s, r.payload})
		}
	})
}

func (s *peerLink) reply(sent *wire.Reply) {
	payload, err := sent.MarshalVT()
	must(err)
	s.down.send(func() {
		reply := new(wire.Reply)
		must(reply.UnmarshalVT(payload))
		if reply.Id == 0 {
			s.leaderClient.onJobs(reply.Jobs)
		} else if r := s.channel.remove(reply.Id); r != nil {
			r.reply = reply
			s.leaderClient.world.countPermit(reply.Permit)
			if r.heard != nil {
				r.heard(reply)
			}
			if r.waiter != nil {
				s.leaderClient.world.wake(r.waiter)
			}
		}
	})
}

func (l *channel) remove(id uint64) *request {
	i := slices.IndexFunc(l.unanswered, func(r *request) bool { return r.id == id })
	if i < 0 {
		return nil
	}
	r := l.unanswered[i]
	l.unanswered = slices.Delete(l.unanswered, i, i+1)
	return r
}

func (l *channel) submit(r *request) {
	l.unanswered = append(l.unanswered, r)
	if l.peerLink != nil && r.ctx.Err() == nil {
		l.peerLink.send(r)
	}
}

// start submits a request. Any one task may wait for its reply.
func (u *leaderClient) start(l *channel, r *request) (wait func() (*wire.Reply, error)) {
	l.submit(r)
	return func() (*wire.Reply, error) {
		r.waiter = u.world.current
		if err := u.world.await(r.ctx, func() bool { return r.reply != nil }); err != nil {
			l.remove(r.id)
			return nil, err
		}
		return r.reply, nil
	}
}

func (u *leaderClient) nextID() uint64 {
	u.count++
	return u.count << 1
}

func (u *leaderClient) command(ctx context.Context, c *wire.Command) (*channel, *request) {
	l := &u.ordered
	if c.Id = u.nextID(); c.GetHeartbeatBatch() != nil || c.GetGrant() != nil {
		l, c.Id = &u.urgent, c.Id|link.UrgentID
	}
	u.world.announce(c.GetJoin())
	payload, err := core.EncodeCommand(c)
	must(err)
	return l, &request{ctx: ctx, id: c.Id, payload: payload, take: c.GetTake() != nil}
}

// Do implements run.LeaderClient.
func (u *leaderClient) Do(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	if w := u.world; w.onSeal != nil && c.GetSeal() != nil {
		w.onSeal(u, w.attempts[c.Attempt.Attempt-1])
	}
	return u.start(u.command(ctx, c))()
}

// Send implements run.LeaderClient.
func (u *leaderClient) Send(c *wire.Command) {
	l, r := u.command(context.Background(), c)
	l.submit(r)
}

// Ask implements run.LeaderClient.
func (u *leaderClient) Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	return u.StartQuery(ctx, q, nil)()
}

// StartQuery implements router.Group. In a seed that is lagging, the query beside a cold read is held up until after it.
func (u *leaderClient) StartQuery(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (wait func() (*wire.Reply, error)) {
	q.Id = u.nextID()
	payload, err := q.MarshalVT()
	must(err)
	r := &request{ctx: ctx, id: q.Id, query: true, payload: payload, heard: heard}
	if heard != nil {
		u.world.count("gateway: read a service before the leader had answered")
	}
	if heard == nil || !u.world.plan.Lagging {
		return u.start(&u.ordered, r)
	}
	return func() (*wire.Reply, error) {
		u.world.lag(ctx, maxLateness)
		return u.start(&u.ordered, r)()
	}
}

// Start implements run.LeaderClient.
func (u *leaderClient) Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) func() {
	wait := u.start(u.command(ctx, c))
	return func() { done(wait()) }
}

// Backlog implements run.LeaderClient.
func (u *leaderClient) Backlog() int { return len(u.ordered.unanswered) }

func (u *leaderClient) busy() bool {
	return slices.ContainsFunc(u.ordered.unanswered, func(r *request) bool { return !r.take })
}

// Close implements router.Group. A router closes a client only if its home's members change, and here none do.
func (u *leaderClient) Close() { u.world.fail("%s closes its client of %s", u.name, u.group.name) }

// Now implements relay.Clock.
func (u *leaderClient) Now() time.Time { return u.world.timeOn(u.host) }

// Sleep implements relay.Clock.
func (u *leaderClient) Sleep(ctx context.Context, duration time.Duration) error {
	return u.world.sleep(ctx, duration)
}
