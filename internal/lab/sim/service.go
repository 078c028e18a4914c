package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// maxLateness is how long a request can wander before it lands.
const maxLateness = 2 * time.Second

// writeLag is over twice the timeout, so a lagging write takes a few attempts.
const writeLag = 700 * ms

// service is an outside service that gives exactly the help that its configuration claims.
type service struct {
	*host
	servicePlan
	world    *world
	lane     lane
	outages  int
	mutings  int                   // it serves requests, and all its answers are lost
	closures int                   // it turns away the purchases of tickets, and serves all else
	answers  map[string]remembered // by key
	void     map[string]bool       // keys that an operator has had it refuse from now on
	versions [leaves]uint64        // of the accounts
	limiter  *rate.Limiter
	taken    int // how many requests its rate has let through
}

type remembered struct {
	driver.Answer
	at time.Duration
}

// caller is a gateway's driver for a service.
type caller struct {
	*service
	from     *host
	sessions *sessions // nil unless the service has old primaries
}

// request has the service answer one request.
func (c caller) request(ctx context.Context, deadline time.Time, repeatable bool, serve func() driver.Answer) driver.Answer {
	if c.sessions != nil {
		return c.requestInSession(ctx, deadline, repeatable, serve)
	}
	return c.carry(ctx, deadline, repeatable, serve)
}

// carry takes a request to its service, and the answer back. In the storm either may be lost,
// and the request may land late or, if that is harmless to the service, twice.
func (c caller) carry(ctx context.Context, deadline time.Time, repeatable bool, serve func() driver.Answer) driver.Answer {
	w := c.world
	patience := deadline.Sub(w.timeOn(c.from))
	if patience <= 0 || ctx.Err() != nil {
		return driver.Answer{Kind: driver.Retry, Reason: "not sent"}
	}
	var answer *driver.Answer
	waiter := w.current
	land := func() {
		served := driver.Answer{Kind: driver.Retry, Reason: "unavailable"}
		if c.outages == 0 {
			served = c.unlessThrottled(serve)
		}
		if c.mutings == 0 && !c.flake("service: an answer was lost") {
			w.after(waiter.owner, c.delay(), func() {
				answer = cmp.Or(answer, &served)
				w.wake(waiter)
			})
		}
	}
	if !c.flake("service: a request was lost") {
		c.dispatch(c.delay(), land)
	}
	if repeatable && c.flake("service: a request was repeated") {
		c.dispatch(w.upTo(maxLateness), func() { serve() })
	}
	if w.awaitFor(ctx, patience, func() bool { return answer != nil }) != nil || answer == nil {
		return driver.Answer{Kind: driver.NoAnswer, Reason: "timed out"}
	}
	return *answer
}

func (s *service) dispatch(delay time.Duration, land func()) {
	s.world.inFlight++
	s.world.after(nil, delay, func() {
		s.world.inFlight--
		land()
	})
}

func (s *service) flake(path string) bool {
	flaked := s.world.stormy() && s.world.chance(s.world.plan.Flakes/3)
	if flaked {
		s.world.count(path)
	}
	return flaked
}

func (s *service) delay() time.Duration {
	if s.flake("service: a request or answer was late") {
		return s.world.upTo(maxLateness)
	}
	return s.world.upTo(s.Latency)
}

// Load implements driver.Driver.
func (c caller) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	leaf, actual := (&call{Path: key}).leaf(), &c.world.actual
	return c.request(ctx, deadline, false, func() driver.Answer {
		shown := *actual
		shown.pins = nil // whose address would differ from run to run
		c.world.trace(c.host, "load %s: %v", key, shown)
		if records.Account {
			return driver.Answer{Kind: driver.Done, Balance: new(actual.funds[leaf]), Version: c.versions[leaf]}
		}
		return actual.stock[leaf].answer(driver.Done, key)
	})
}

func (r record) answer(kind driver.Kind, key string) driver.Answer {
	answer := driver.Answer{Kind: kind, Key: key, Version: r.version}
	if r.present {
		answer.Value = []byte(r.String())
	}
	return answer
}

// Store implements driver.Driver.
func (c caller) Store(ctx context.Context, deadline time.Time, _ *catalog.Records, writes []driver.Write) driver.Answer {
	c.world.promises.releasingWrites(writes)
	c.world.lag(ctx, writeLag)
	// Once for all copies of the request: a refusal says that it had no effect.
	refused := c.flake("service: refused what was owed")
	if writes[0].Key != writes[len(writes)-1].Key {
		c.world.count("service: writes to several records shared a request")
	}
	return c.request(ctx, deadline, true, func() driver.Answer {
		if refused {
			return driver.Answer{Kind: driver.Refused, Reason: "on a whim"}
		}
		return c.store(writes)
	})
}

func (s *service) store(writes []driver.Write) driver.Answer {
	for _, write := range writes {
		leaf := (&call{Path: write.Key}).leaf()
		r := &s.world.actual.stock[leaf]
		if r.version != write.Version {
			s.world.count("service: a write met a newer version")
			return r.answer(driver.Mismatch, write.Key)
		}
		n, _ := strconv.ParseInt(string(write.Value), 10, 64)
		r.set(n, len(write.Value) > 0)
		s.world.trace(s.host, "store %s = %v at version %d", write.Key, *r, r.version)
		s.world.promises.written(leaf, *r)
	}
	return driver.Answer{Kind: driver.Done}
}

// Send implements driver.Driver.
func (c caller) Send(ctx context.Context, deadline time.Time, sent *driver.Call) driver.Answer {
	w, sentAt := c.world, c.world.now
	w.promises.releasing(sent)
	w.options.sending(sent)
	if w.plan.Holds.Crowded && needsOption(sent.Tool) {
		_ = w.awaitFor(ctx, crowdedLag, func() bool { return false }) // the request then sees if ctx has ended
	}
	// A rescue rests on the word that a hold or a purchase had no effect. A second copy of the request could make that sign false.
	repeatable := c.Dedupe == catalog.DedupeKey && c.RemembersRefusals && !isOption(sent.Tool) && !needsOption(sent.Tool)
	stated := deadline
	if !sent.Deadline.IsZero() { // as the HTTP driver says it: by the log's time of day, and not by its gateway's clock
		stated = sent.Deadline
	}
	answer := c.request(ctx, deadline, repeatable, func() driver.Answer {
		first, known := c.recall(sent.Key, sentAt)
		switch {
		case sent.Tool.Tier == catalog.Read:
			return c.perform(sent)
		case c.closures > 0 && needsOption(sent.Tool):
			return driver.Answer{Kind: driver.Retry, Reason: "no tickets are sold now"}
		case c.void[sent.Key] && !(c.Dedupe == catalog.DedupeKey && known): // it cannot take back an answer that it has given
			return driver.Answer{Kind: driver.Refused, Reason: "the key is void"}
		case c.Dedupe == catalog.DedupeLookup && w.timeOn(c.host).After(stated):
			w.count("service: dropped a request that was past its deadline")
			return driver.Answer{Kind: driver.Retry, Reason: "past its deadline"}
		case c.Dedupe == catalog.DedupeKey && known:
			w.count("service: answered a repeated key")
			return first
		case w.meetsPromise(sent):
			return driver.Answer{Kind: driver.Retry, Reason: "a prepared transaction has locked the table"}
		}
		answer := driver.Answer{Kind: driver.Refused, Reason: "on a whim"}
		if owed := sent.Undo || sent.Tool.Held(); !owed || !c.flake("service: refused what was owed") && !w.turnsDown(sent) && !w.refusesForStages(sent) {
			answer = c.perform(sent)
		}
		if answer.Kind == driver.Done || c.Dedupe == catalog.DedupeKey && c.RemembersRefusals {
			c.answers[sent.Key] = remembered{answer, w.now}
		}
		return answer
	})
	if answer.Kind == driver.Refused {
		w.options.refused(sent)
	}
	if sent.Tool.Decides && answer.Kind == driver.Refused {
		var deciding call
		must(json.Unmarshal(sent.Arguments, &deciding))
		w.attemptOf(&deciding).flow.refused = true
	}
	return answer
}

// recall goes by when a request was sent: no relay can help one that wanders for a key's whole lifetime.
func (s *service) recall(key string, sentAt time.Duration) (driver.Answer, bool) {
	first, known := s.answers[key]
	return first.Answer, known && sentAt <= first.at+s.KeyLifetime
}

// Lookup implements driver.Driver.
func (c caller) Lookup(ctx context.Context, deadline time.Time, sent *driver.Call) driver.Answer {
	return c.request(ctx, deadline, false, func() driver.Answer {
		if first, known := c.recall(sent.Key, c.world.now); known {
			c.world.count("service: a lookup found the call")
			return first
		}
		c.world.count("service: a lookup found nothing")
		return driver.Answer{Kind: driver.NotSeen, ServiceClock: c.world.timeOn(c.host)}
	})
}

func (s *service) perform(sent *driver.Call) driver.Answer {
	w, c := s.world, &call{tool: toolNamed(sent.Tool.Name)}
	must(json.Unmarshal(sent.Arguments, c))
	value, ok := "null", true
	if s.refusesUndo(c, sent) {
		w.count("ledger: refused an undo that would overdraw")
		return driver.Answer{Kind: driver.Refused, Reason: outOfBounds, Balance: new(w.actual.funds[c.leaf()]), Version: s.versions[c.leaf()]}
	}
	switch {
	case isOption(sent.Tool):
		value, ok = w.options.perform(c, sent)
	case sent.Undo:
		c.tool.undo(&w.actual, c, sent.Result)
		w.leaveTrace(c)
	default:
		value, ok = c.tool.do(&w.actual, c)
	}
	w.trace(s.host, "%s %s %s undo=%t: %t %s", sent.Key, c.tool.name, sent.Arguments, sent.Undo, ok, value)
	answer := driver.Answer{Kind: driver.Refused, Reason: "the service says no"}
	if ok {
		answer = driver.Answer{Kind: driver.Done, Value: []byte(value)}
		w.promises.performed(c, sent)
	}
	if sent.Account != "" && (ok || !w.plan.Ledger.BareRefusals) {
		if ok {
			s.versions[c.leaf()]++
		}
		answer.Balance, answer.Version = new(w.actual.funds[c.leaf()]), s.versions[c.leaf()]
	}
	return w.disturbScan(c, w.boundSearch(&w.actual, c, answer))
}
