package apiserver

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/admission"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/auth"
)

// overloadedServer has an admission controller that has just begun to limit Begins to about 200 a second.
func overloadedServer() *server {
	runner := idleRunner()
	s := &server{admitter: &admitter{started: time.Now()}, gateway: &gateway.Gateway{Runner: runner, Config: gateway.Config{Catalog: runner.View.Catalog()}}}
	s.gateway.Catalog().Runtime.MaxOpen = 1 << 20
	s.gateway.Clock, s.gateway.Relay = relay.SystemClock{}, relay.New(relay.Config{Catalog: s.gateway.Catalog()})
	for now := time.Duration(0); s.admitter.limit() == 0; now += admission.TickEvery {
		for range 5 {
			s.admitter.rules.Begin(now, "", func(time.Duration) {})
		}
		s.admitter.rules.Observe(now, time.Millisecond+now/100)
		s.admitter.rules.Tick(now, 1000)
		s.admitter.started = time.Now().Add(-now)
	}
	return s
}

// answerBegins lets time pass until no Begin waits.
func (s *server) answerBegins() {
	for s.admitter.rules.Waiting() > 0 {
		s.admitter.started = s.admitter.started.Add(-admission.TickEvery)
		s.admitter.observe(30*time.Millisecond, 0)
		s.admitter.tick(1000 + int64(s.admitter.rules.Waiting()))
	}
}

func (s *server) sessionOf(name string, maxOpen int) *session {
	return &session{server: s, caller: &caller{Caller: &auth.Caller{Name: name, Role: auth.Worker, MaxOpen: maxOpen}}}
}

func TestATokenAtItsBoundTakesNoPermitsFromOthers(t *testing.T) {
	synctest.Test(t, tokenAtItsBound) // so that a slow machine earns no permits
}

func tokenAtItsBound(t *testing.T) {
	const asked = 100
	s := overloadedServer()
	eve, ann := s.sessionOf("eve", 1), s.sessionOf("ann", asked)
	for i := range asked {
		eve.reserve(&api.BeginRequest{Workflow: "eve" + strconv.Itoa(i)}, func(error) {})
	}
	admitted := int64(0)
	for i := range asked {
		ann.reserve(&api.BeginRequest{Workflow: "ann" + strconv.Itoa(i)}, func(refusal error) {
			if refusal == nil {
				admitted++
			}
		})
	}
	s.answerBegins()
	if admitted < 10 || admitted == asked {
		t.Errorf("%d of %d were let in", admitted, asked)
	}
	if counted := ann.caller.attempts.Load(); counted != admitted {
		t.Errorf("%d were let in, and %d count against the token", admitted, counted)
	}
}

func TestABeginThatWasOvertakenDoesNotDisplaceTheLaterIncarnation(t *testing.T) {
	d, key, later := overloadedServer().sessionOf("ann", 2), attemptKey{"w", 1}, &openAttempt{Attempt: new(run.Attempt), incarnation: 2}
	d.attempts = map[attemptKey]*openAttempt{key: later}
	d.ctx, later.refresh = t.Context(), time.NewTimer(time.Hour)
	d.gateway.Catalog().Runtime = catalog.Runtime{Idle: time.Hour, RecordMemory: time.Hour}
	if err := d.add(key, &openAttempt{Attempt: new(run.Attempt), incarnation: 1}); err == nil || d.find(key) != later {
		t.Errorf("incarnation %d is open, and incarnation 1 was told %v", d.find(key).incarnation, err)
	}
	if err := d.add(key, &openAttempt{Attempt: new(run.Attempt), incarnation: 3}); err != nil || d.find(key).incarnation != 3 {
		t.Errorf("incarnation %d is open, and incarnation 3 was told %v", d.find(key).incarnation, err)
	}
	d.remove(key, d.find(key))
}

func TestTheEndOfAnEarlierGrantDoesNotRemoveTheAdoptedAttempt(t *testing.T) {
	d, key := overloadedServer().sessionOf("ann", 2), attemptKey{"w", 1}
	d.ctx, d.attempts = t.Context(), map[attemptKey]*openAttempt{}
	d.gateway.Catalog().Runtime = catalog.Runtime{Idle: time.Hour, RecordMemory: time.Hour}
	paused, adopted := &openAttempt{Attempt: new(run.Attempt), grant: 1}, &openAttempt{Attempt: new(run.Attempt), grant: 2}
	if err := errors.Join(d.add(key, paused), d.add(key, adopted)); err != nil {
		t.Fatal(err)
	}
	if d.remove(key, paused); d.find(key) != adopted {
		t.Error("the adopted attempt is gone")
	}
	d.remove(key, adopted)
}

func TestACallerThatWasRefusedAtAGatewaysBoundGoesBeforeLaterOnes(t *testing.T) {
	for name, c := range map[string]struct{ gateway, token int }{"the gateway's": {2, 100}, "a token's": {100, 2}} {
		synctest.Test(t, func(t *testing.T) {
			s := &server{admitter: new(admitter), gateway: &gateway.Gateway{Runner: idleRunner(), Config: gateway.Config{Catalog: new(catalog.Catalog)}}}
			s.gateway.Catalog().Runtime.MaxOpen = c.gateway
			d := s.sessionOf("ann", c.token)
			expect := func(workflow string, want bool) {
				d.reserve(&api.BeginRequest{Workflow: workflow}, func(refusal error) {
					if (refusal == nil) != want {
						t.Errorf("at %s bound, %s was told %v", name, workflow, refusal)
					}
				})
			}
			expect("a", true)
			expect("b", true)
			expect("patient", false)
			d.release()
			expect("rival", false)
			expect("patient", true)

			d.release()
			time.Sleep(5 * time.Second) // the rival is no longer expected
			expect("newcomer", true)
		})
	}
}

// idleRunner is for a gateway that has joined no cluster, and begins no attempt.
func idleRunner() *run.Runner {
	heard := new(view.View)
	heard.Use(new(catalog.Catalog))
	return run.New(context.Background(), run.Config{View: heard})
}
