package router

import (
	"context"
	"sync"
	"sync/atomic"

	"sluice/api"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
)

// Group is the leader client of one Raft group. Package leaderclient has each method's contract.
type Group interface {
	relay.Log
	Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error)
	Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) (wait func())
	StartQuery(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (wait func() (*wire.Reply, error))
	Backlog() int
	Close()
}

// Config is what a Router works with.
type Config struct {
	Orderer Group
	// Connect returns a client for a home, without blocking. The Router closes it.
	Connect func(home *wire.Home) Group
	Clock   relay.Clock
	// Go starts a task, and must not run it before it returns.
	Go func(task func())
}

// Router is a gateway's leader client for the whole cluster. It is safe for concurrent use.
type Router struct {
	config      Config
	view        atomic.Pointer[view]
	leaving     atomic.Bool
	configuring atomic.Int32 // the changes of configuration that await their replies

	mu     sync.Mutex // is held to replace the view
	closed bool
}

// maxConfiguring bounds a gateway's changes of configuration that await their replies. Each carries the whole text, and
// admission control does not see them. If they came faster than the log takes them, heartbeats would queue behind
// them until workers lost their leases. Of those that replace one version, only one can succeed anyway.
const maxConfiguring = 8

// New returns a Router that knows of no home yet.
func New(config Config) *Router {
	r := &Router{config: config}
	r.view.Store(&view{})
	return r
}

// Do logs a command in its group, and waits for the reply.
//
// If the command is an attempt's, and the orderer needs a newer Lookup for it, Do gets one and leaves it in the
// command. The caller should give that to the same attempt's later commands, and to no other attempt's.
func (r *Router) Do(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	switch q := c.GetQuery(); {
	case c.Attempt != nil:
		return r.doForAttempt(ctx, c)
	case c.GetLeave() != nil:
		return r.leave(ctx, c)
	case q.GetUnlessHomeIsDown():
		return r.unlessHomeIsDown(ctx, q.GetPeek().GetWorkflow()+q.GetOutcome().GetWorkflow(), func(ctx context.Context) (*wire.Reply, error) {
			return r.lookUp(ctx, q, func() (*wire.Reply, error) { return r.config.Orderer.Do(ctx, c) })
		})
	case q.GetPeek() != nil || q.GetOutcome() != nil:
		return r.lookUp(ctx, q, func() (*wire.Reply, error) { return r.config.Orderer.Do(ctx, c) })
	case c.GetConfigure() != nil:
		defer r.configuring.Add(-1)
		if r.configuring.Add(1) > maxConfiguring {
			return &wire.Reply{Error: api.Errorf(api.Error_OVERLOADED, "%d changes of configuration are under way already: wait for them", maxConfiguring)}, nil
		}
	}
	reply, err := r.groupOf(c).Do(ctx, c)
	r.learn(reply)
	return reply, err
}

// Send logs a command in its group without waiting. An attempt's command does nothing if its Lookup is too old.
func (r *Router) Send(c *wire.Command) { r.groupOf(c).Send(c) }

// groupOf returns the home that gave out the job that a command is about, and otherwise the orderer.
func (r *Router) groupOf(c *wire.Command) Group {
	var number uint32
	switch body := c.Body.(type) {
	case *wire.Command_Report:
		number = body.Report.Home
	case *wire.Command_Send:
		number = body.Send.Home
	case *wire.Command_Query:
		number = max(body.Query.GetAssigned().GetHome(), body.Query.GetOwedTo().GetHome())
	}
	if number == 0 {
		return r.config.Orderer
	}
	// A home's new client may connect, and start to recover its jobs, before learn has stored the view that has it.
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.view.Load().homes[number-1].client
}

// Ask puts a query to the orderer without logging it. It leaves a newer Lookup in the query, as Do does in a command.
//
// A peek is also put to the id's homes, unless it has a Lookup. With one it asks only about recent decisions.
func (r *Router) Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	ask := func() (*wire.Reply, error) { return r.config.Orderer.Ask(ctx, q) }
	switch {
	case q.GetPeek() != nil && q.Lookup == nil:
		return r.unlessHomeIsDown(ctx, q.GetPeek().Workflow, func(ctx context.Context) (*wire.Reply, error) {
			return r.lookUp(ctx, q, func() (*wire.Reply, error) { return r.config.Orderer.Ask(ctx, q) })
		})
	case q.UnlessDecided != nil:
		return r.renewing(ctx, q.UnlessDecided, &q.Lookup, ask)
	}
	return ask()
}

// StartQuery puts a query to the orderer alone, and renews no Lookup.
func (r *Router) StartQuery(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (wait func() (*wire.Reply, error)) {
	return r.config.Orderer.StartQuery(ctx, q, heard)
}

// Start is for commands of the orderer that name no attempt. A heartbeat batch also renews the gateway's relay leases in the homes,
// and neither done nor wait ever waits for that.
func (r *Router) Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) (wait func()) {
	wait = r.config.Orderer.Start(ctx, c, func(reply *wire.Reply, err error) {
		done(reply, err)
		r.learn(reply)
	})
	if c.GetHeartbeatBatch() == nil {
		return wait
	}
	for _, h := range r.view.Load().homes {
		h.noteOffers(c.GetHeartbeatBatch().GetOffers())
		r.renewLease(h, c.GetHeartbeatBatch().GetSick())
		h.cancelLookupsIfDown(r.config.Clock.Now())
	}
	return wait
}

// Backlog counts the commands that the orderer has not taken yet.
func (r *Router) Backlog() int { return r.config.Orderer.Backlog() }

// Close closes the clients of the homes, and not the orderer's.
func (r *Router) Close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	for _, h := range r.view.Load().homes {
		h.client.Close()
	}
}
