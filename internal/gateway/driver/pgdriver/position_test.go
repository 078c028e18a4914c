//go:build integration

package pgdriver_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

// lagging is two databases. One of them has a standby in its url, whose stream the test can hold.
type lagging struct {
	*jointRelay
	random           *rand.Rand
	primary, standby *pgtest.Database
	stream           *line
	holdsAt          atomic.Pointer[string] // a request that holds the stream, as it leaves for the primary
}

func startLagging(t *testing.T, other *pgtest.Database, service string, seed uint64) *lagging {
	g := &lagging{random: rand.New(rand.NewPCG(seed, 0)), primary: pgtest.Start(t)}
	g.primary.Run(t, stockSchema)
	all, l := newDatabases(t, other, other), newLab(t, g.primary)
	g.standby, g.stream = g.primary.Standby(t), l.lineTo(g.primary)
	l.follow(g.standby, &pgtest.Database{URL: strings.Replace(g.primary.URL, g.primary.Address, g.stream.address, 1)}, "lagging")
	l.await(func() bool { return g.primary.Text(t, "SELECT application_name FROM pg_stat_replication") == "lagging" })
	tapped := g.primary.Tap(t, func(data []byte, toServer bool) bool {
		if text := g.holdsAt.Load(); text != nil && toServer && bytes.Contains(data, []byte(*text)) {
			g.hold()
		}
		return true
	})
	all[service] = &pgtest.Database{Pool: g.primary.Pool, URL: strings.Replace(tapped, "/postgres?", ","+g.standby.Address+"/postgres?", 1)}
	g.jointRelay = all.awaitingRelay(t)
	for range 1 + g.random.IntN(3) { // so that every session has had a commit which the standby has
		g.await(func() bool { return isConfirmed(g.finish(g.batch(steps{g.add("s/b", 1), g.add("p/b", 1)}))) })
	}
	return g
}

func (all databases) awaitingRelay(t testing.TB) *jointRelay {
	r := all.relay(t, 1, nil, statement("take", "irreversible", "UPDATE stock SET n = n - 1 WHERE k = 'a'", ""), statement("look", "read", "SELECT n FROM stock WHERE k = 'a'", ""))
	for _, d := range r.drivers {
		d.AwaitStandbysIf(func() bool { return true })
	}
	return r
}

func (g *lagging) hold() { g.stream.frozen.Store(g.primary) }

func isConfirmed(verdicts []*wire.Verdict) bool {
	return kinds(verdicts) == "accepted" && len(verdicts[0].Awaited) == 0
}

// request asks for a commit, and reports whether that was confirmed.
type request func(context.Context) bool

// taking returns a request that takes one from the row a of some services.
func (g *lagging) taking(place driver.Place, services ...string) request {
	return func(ctx context.Context) bool {
		var intent steps
		for _, service := range services {
			intent = append(intent, g.add(service+"/a", -1))
		}
		batch := g.batch(intent)
		batch.InLine = place
		verdicts, _ := g.driver.Decide(ctx, soon(), batch)
		return isConfirmed(verdicts)
	}
}

// throughWaiter has another program keep the row a until a waiter is in its queue, and the stream is held.
func (g *lagging) throughWaiter(service string, take request) request {
	l := newLab(g, g.all[service])
	other := l.outsider("UPDATE stock SET n = n WHERE k = 'a'")
	g.await(func() bool {
		g.decide("busy", steps{g.add(service+"/a", -1)})
		return l.db.Text(g, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") != "0"
	})
	g.hold()
	g.must(other.Commit(g.Context()))
	g.await(func() bool {
		return l.db.Text(g, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "0"
	})
	return take
}

func (g *lagging) preparing(r *jointRelay) request {
	return func(ctx context.Context) bool {
		intent := pass(wire.Pass_PROMISE, 1, r.add("s/a", -1))
		return r.driver.Prepare(ctx, soon(), &intent, driver.Floor{}, driver.NothingElse).Kind == wire.Verdict_ACCEPTED
	}
}

const (
	takenSQL      = "SELECT n = 99 FROM stock WHERE k = 'a'"
	isPreparedSQL = "SELECT count(*) > 0 FROM pg_prepared_xacts"
)

// begin returns once the primary has a request's write or another verdict, or the request has ended. end stops it, and reports whether it was confirmed.
func (g *lagging) begin(ask request, written string) (end func() bool) {
	ctx, cancel := context.WithCancel(g.Context())
	confirmed := make(chan bool, 1)
	go func() { confirmed <- ask(ctx) }()
	hasBegun := fmt.Sprintf("SELECT (%s) OR EXISTS (SELECT FROM sluice_progress WHERE lane = '%s' AND decided > %d)", written, jointLane, g.after)
	g.await(func() bool { return len(confirmed) > 0 || g.primary.Text(g, hasBegun) == "t" })
	return func() bool {
		cancel()
		return <-confirmed
	}
}

func TestNoPathConfirmsWhatAFailoverTakesBack(t *testing.T) {
	t.Parallel()
	other := pgtest.Start(t)
	held := func(ask func(*lagging) request) func(*lagging) request {
		return func(g *lagging) request { g.hold(); return ask(g) }
	}
	unfolded := func(ask func(*lagging) request) func(*lagging) request {
		return func(g *lagging) request { g.driver.NeverFold(); return ask(g) }
	}
	alone := func(g *lagging) request { return g.taking(nil, "s") }
	jointly := func(g *lagging) request { return g.taking(nil, "s", "p") }
	secondPhase := func(g *lagging) request { g.holdsAt.Store(new("COMMIT PREPARED")); return jointly(g) }
	paths := map[string]struct {
		lags    string
		arrange func(*lagging) request
		written string
	}{
		"a fold":                  {"s", held(alone), takenSQL},
		"a script":                {"s", unfolded(held(alone)), takenSQL},
		"a waiter":                {"s", func(g *lagging) request { return g.throughWaiter("s", alone(g)) }, takenSQL},
		"a coordinator's waiter":  {"s", func(g *lagging) request { return g.throughWaiter("s", jointly(g)) }, takenSQL},
		"a coordinator's fold":    {"s", held(jointly), takenSQL},
		"a coordinator's script":  {"s", unfolded(held(jointly)), takenSQL},
		"a participant's PREPARE": {"p", held(jointly), isPreparedSQL},
		"a participant's COMMIT":  {"p", secondPhase, takenSQL},
		"a follower": {"s", held(func(g *lagging) request {
			return g.taking(&drawnPlace{random: g.random, meddle: func() {}}, "s")
		}), takenSQL},
		"a recalled verdict": {"s", held(func(g *lagging) request { g.begin(alone(g), takenSQL)(); return alone(g) }), takenSQL},
		"a statement": {"s", held(func(g *lagging) request {
			call := g.call("take", "{}").Call
			call.Key = fmt.Sprint(g.random.Uint64())
			return func(ctx context.Context) bool { return g.driver.Send(ctx, soon(), call).Kind == driver.Done }
		}), takenSQL},
		"a preparation": {"s", held(func(g *lagging) request { return g.preparing(g.jointRelay) }), isPreparedSQL},
		"a takeover": {"s", held(func(g *lagging) request {
			g.begin(g.preparing(g.jointRelay), isPreparedSQL)()
			return g.preparing(g.all.awaitingRelay(g))
		}), isPreparedSQL},
	}
	seeds.Run(t, 1, 1, func(t *testing.T, seed uint64) {
		for name, path := range paths {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				g := startLagging(t, other, path.lags, seed)
				end := g.begin(path.arrange(g), path.written)
				g.standby.Run(t, "SELECT pg_promote()")
				if end() && g.standby.Text(t, "SELECT ("+path.written+") OR ("+takenSQL+")") != "t" {
					t.Fatal("it was confirmed, and the new primary lacks it")
				}
			})
		}
	})
}
