package workerdriver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The log may lose or repeat a forwarded message. So the gateway that asks chooses one other gateway, and repeats
// its request to that one alone. That gateway runs each request once, and remembers it until its deadline.

const (
	forwardEvery = time.Second
	// keepAnswerFor covers a few repeats. After that only the fact that the request has run is kept.
	keepAnswerFor = 10 * time.Second
)

type forwarding struct {
	mu     sync.Mutex
	last   uint64
	asked  map[uint64]chan *api.Return // by Forward.number
	served map[forwardID]*served
}

type forwardID struct{ gateway, number uint64 }

type served struct {
	deadline, answered time.Time
	answer             *api.Return // nil while it runs
}

var (
	forgotten   = &api.Return{Message: "its answer was lost on the way from another gateway"}
	gatewayLost = &api.Return{Message: "the gateway of its worker did not answer"}
)

// forward is like run, but uses a worker of another gateway (F4).
func (w *Workers) forward(ctx context.Context, deadline time.Time, r *request) (*api.Return, error) {
	if w.cluster.Log == nil {
		return nil, errNotOffered
	}
	reply, err := w.cluster.Log.Ask(ctx, &wire.Query{Body: &wire.Query_OfferedBy{OfferedBy: r.function.service}})
	others := slices.DeleteFunc(slices.Clone(reply.GetGateways()), func(gateway uint64) bool { return gateway == w.cluster.Gateway })
	if err != nil || len(others) == 0 {
		return nil, errNotOffered
	}
	number, answered := w.forwarding.expect()
	defer w.forwarding.forget(number)
	f := &wire.Forward{
		From: w.cluster.Gateway, To: others[rand.IntN(len(others))], Number: number,
		Invocation: r.invocation, Contract: r.function.contract, AddedArguments: r.added, DeadlineWallMs: w.timeOfDay(deadline).UnixMilli(),
	}
	for ctx.Err() == nil {
		if reply, err := w.cluster.Log.Do(ctx, forwardCommand(f)); err != nil || reply.Error != nil {
			break
		}
		select {
		case answer := <-answered:
			return answer, nil
		case <-ctx.Done():
		case <-time.After(forwardEvery):
		}
	}
	return gatewayLost, nil
}

func (w *Workers) timeOfDay(t time.Time) time.Time {
	if w.cluster.TimeOfDay == nil {
		return t
	}
	return w.cluster.TimeOfDay(t)
}

func forwardCommand(f *wire.Forward) *wire.Command {
	return &wire.Command{Body: &wire.Command_Forward{Forward: f}}
}

func (f *forwarding) expect() (number uint64, answered chan *api.Return) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	f.asked[f.last] = make(chan *api.Return, 1)
	return f.last, f.asked[f.last]
}

func (f *forwarding) forget(number uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.asked, number)
}

// Forwarded takes another gateway's request or answer, without blocking.
func (w *Workers) Forwarded(message *wire.Forward) {
	f := &w.forwarding
	f.mu.Lock()
	defer f.mu.Unlock()
	if message.Answer != nil {
		select {
		case f.asked[message.Number] <- message.Answer:
		default: // it is a repeat, or nobody waits any more
		}
		return
	}
	id, now := forwardID{message.From, message.Number}, time.Now()
	deadline := now.Add(time.UnixMilli(message.DeadlineWallMs).Sub(w.timeOfDay(now)))
	switch s := f.served[id]; {
	case s == nil && now.Before(deadline): // after that, an earlier copy may have run and been forgotten
		f.served[id] = &served{deadline: deadline}
		go w.serve(message, f.served[id])
	case s != nil && s.answer != nil:
		go w.reply(message, s.answer)
	}
}

func (w *Workers) serve(message *wire.Forward, s *served) {
	ctx, cancel := context.WithDeadline(w.life, s.deadline)
	defer cancel()
	invocation := message.Invocation
	answer, err := w.run(ctx, &request{
		again:    true, // for all that this gateway knows
		function: function{wire.HostedService(invocation.Name), message.Contract}, invocation: invocation, added: message.AddedArguments,
		awaited: true, unkeyed: len(invocation.Ticket) > 0, // so its result is logged from here too
	})
	if err != nil {
		answer = &api.Return{Kind: api.Return_RETRY, Message: err.Error(), RetryAfterMs: uint32(retryAfter.Milliseconds())}
	}
	answer = trimmed(answer)
	w.forwarding.mu.Lock()
	s.answer, s.answered = answer, time.Now()
	w.forwarding.mu.Unlock()
	w.reply(message, answer)
}

// trimmed leaves out what the gateway that asked would drop, so that the log does not carry it.
func trimmed(r *api.Return) *api.Return {
	value, lost := valueOf(r)
	short := &api.Return{Invocation: r.Invocation, Kind: r.Kind, ValueJson: string(value), Message: reasonOf(r), RetryAfterMs: r.RetryAfterMs, Unrun: r.Unrun}
	if r.Kind == api.Return_DONE {
		short.Message = lost
	}
	return short
}

func (w *Workers) reply(to *wire.Forward, answer *api.Return) {
	w.cluster.Log.Send(forwardCommand(&wire.Forward{From: to.To, To: to.From, Number: to.Number, Answer: answer}))
}

func (f *forwarding) sweep() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, s := range f.served {
		switch {
		case s.answer == nil:
		case time.Now().After(s.deadline):
			delete(f.served, id)
		case time.Since(s.answered) > keepAnswerFor:
			s.answer = forgotten
		}
	}
}
