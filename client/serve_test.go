package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/client"
)

func TestAWorkerWhoseFunctionsAreRefusedHandsWorkflowsBackAndTakesNoMore(t *testing.T) {
	playARefusedWorker(t, func(_ *script, refuse, assign func()) {
		refuse()
		time.Sleep(time.Millisecond)
		assign()
	})
}

func TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted(t *testing.T) {
	playARefusedWorker(t, func(s *script, refuse, assign func()) {
		assign()
		if next := <-s.requests; next.GetTake() == nil {
			s.Fatalf("got %v, want only the next Take", next.Request)
		}
		time.Sleep(time.Second)
		refuse()
	})
}

// playARefusedWorker has a worker reconnect, and expects nothing more of it than that it hands a workflow back.
func playARefusedWorker(t *testing.T, answer func(s *script, refuse, assign func())) {
	play(t, func(s *script) {
		s.client.Close()
		var app client.App
		price := client.Read(&app, client.Tool{Name: "price", Resources: []string{}}, func(context.Context, struct{}) (int, error) { return 5, nil })
		quote := client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (int, error) { return price.Call(ctx, tx, struct{}{}) })
		go func() {
			if c, err := app.Start(s.Context(), s.config); err == nil {
				context.AfterFunc(s.Context(), c.Close)
				_, _ = c.Serve(s.Context(), map[string]client.Handler{"quote": quote}, 1)
			}
		}()
		(<-s.requests).reply(`registered{}`)
		(<-s.requests).reply(`assignments{}`)
		close((<-s.requests).stream.broken)

		register, take := <-s.requests, <-s.requests
		if register.GetTake() != nil {
			register, take = take, register
		}
		answer(s,
			func() { register.reply(`error{code:INVALID message:"a live worker has another contract"}`) },
			func() { take.reply(`assignments{assignments{workflow:"w" name:"quote" grant:1}}`) },
		)
		release := <-s.requests
		if r := release.GetRelease(); r == nil || r.Kind != api.Release_RETRY {
			s.Fatalf("got %v, want the workflow to be handed back", release.Request)
		}
		release.reply(``)
		time.Sleep(time.Second)
	})
}

// serveOne has a worker take one workflow, and returns a function that reads the next request other than a Take.
func (s *script) serveOne(h client.Handler, assignment string) (next func() *request) {
	go s.client.Serve(s.Context(), map[string]client.Handler{"job": h}, 1)
	(<-s.requests).reply(`assignments{}`)
	take := <-s.requests
	if offer := take.GetTake().Offers[0]; offer.Schema == 0 || int(offer.Tries) != h.Tries || int(offer.Branches) != h.Branches {
		s.Errorf("it offers %v", offer)
	}
	take.reply(`assignments{assignments{workflow:"w" name:"job" grant:1 start:1 %s}}`, assignment)
	synctest.Wait() // the next Take races with the workflow, and could come after its release
	for range len(s.requests) {
		if r := <-s.requests; r.GetTake() == nil {
			s.requests <- r
		}
	}
	return func() *request {
		for {
			if r := <-s.requests; r.GetTake() == nil {
				return r
			}
		}
	}
}

// awaitRelease opens and aborts attempts, and returns the release with the attempts that are still open.
func awaitRelease(next func() *request) (release *api.Release, begun int, open map[uint32]bool) {
	for open = map[uint32]bool{}; ; {
		switch r := next(); {
		case r.GetBegin() != nil:
			begun, open[r.GetBegin().Attempt] = begun+1, true
			r.opens()
		case r.GetAbort() != nil:
			delete(open, r.GetAbort().Attempt)
			r.aborts()
		default:
			r.reply(``)
			return r.GetRelease(), begun, open
		}
	}
}

func TestAWorkerSaysWhatKindOfErrorEndedAWorkflow(t *testing.T) {
	outage := client.Retry("the model is busy", time.Second)
	for failure, want := range map[error]api.Release_Kind{
		errors.New("a bug"): api.Release_RAISED,
		fmt.Errorf("order 7: %w", client.Fail(errors.New("no"))): api.Release_FAIL,
		client.Fail(outage):            api.Release_FAIL,
		client.Refuse("sold out", nil): api.Release_FAIL,
		&client.RefusedError{}:         api.Release_FAIL,
		fmt.Errorf("step: %w", outage): api.Release_RETRY,
		&client.CallError{Cause: api.Errorf(api.Error_OVERLOADED, "full")}:  api.Release_RETRY,
		&client.CallError{Cause: api.Errorf(api.Error_UNKNOWN_TOOL, "who")}: api.Release_PARK,
	} {
		play(t, func(s *script) {
			h := client.Handle(func(context.Context, *client.Tx, any) (int, error) { return 0, failure })
			h.Tries = 2
			if release, _, _ := awaitRelease(s.serveOne(h, "")); release.GetKind() != want {
				s.Errorf("after %v it sent %v, want %v", failure, release, want)
			}
		})
	}
}

func TestAnInputThatDoesNotParseWholeIsHandedBack(t *testing.T) {
	for input, words := range map[string]string{`[{"city":"Oslo","pier":2}]`: "pier", `[{"city":7}]`: "city"} {
		play(t, func(s *script) {
			h := client.Handle(func(context.Context, *client.Tx, []place) (int, error) { return 0, nil })
			release, begun, _ := awaitRelease(s.serveOne(h, fmt.Sprintf("input_json:%q", input)))
			if release.GetKind() != api.Release_UNFIT || begun > 0 || !strings.Contains(release.Reason, words) {
				s.Errorf("for %s it began %d attempts, and sent %v", input, begun, release)
			}
		})
	}
}

func TestTheBranchesOfASubmittedWorkflowEndInOneRelease(t *testing.T) {
	type branch = func(context.Context, *client.Tx) (bool, error)
	no := func(context.Context, *client.Tx) (bool, error) { return false, client.Fail(errors.New("no")) }
	bug := func(context.Context, *client.Tx) (bool, error) { return false, errors.New("a bug") }
	ask := func(ctx context.Context, tx *client.Tx) (bool, error) { return client.Pause[bool](ctx, tx, "?") }
	wait := func(ctx context.Context, _ *client.Tx) (bool, error) { <-ctx.Done(); return false, ctx.Err() }
	deadlocked := false
	victim := func(ctx context.Context, tx *client.Tx) (bool, error) {
		if deadlocked {
			return no(ctx, tx)
		}
		deadlocked = true
		return false, api.Errorf(api.Error_DEADLOCK, "it was the youngest")
	}
	for name, row := range map[string]struct {
		assignment string
		branches   []branch
		begun      int
		kind       api.Release_Kind
		of         []uint32 // the branches that it may name
	}{
		"an error outweighs a no":   {"", []branch{no, bug, no}, 3, api.Release_RAISED, []uint32{1}},
		"a pause stops the others":  {"", []branch{wait, ask, ask}, 3, api.Release_PAUSE, []uint32{1, 2}},
		"an adopted one runs alone": {"attempt:8", []branch{bug, bug, no}, 1, api.Release_FAIL, []uint32{2}},
		"a winner runs alone":       {"winner:8", []branch{bug, bug, no}, 1, api.Release_FAIL, []uint32{2}},
		"a victim runs again alone": {"", []branch{no, victim, no}, 4, api.Release_FAIL, []uint32{0, 1, 2}},
	} {
		play(t, func(s *script) {
			time.Sleep(time.Second)
			h := client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (bool, error) {
				time.Sleep(time.Second) // by which time all have begun, on this clock
				return row.branches[tx.Branch()](ctx, tx)
			})
			h.Branches = 3
			release, begun, open := awaitRelease(s.serveOne(h, row.assignment))
			paused := row.kind == api.Release_PAUSE
			if release.GetKind() != row.kind || begun != row.begun || !slices.Contains(row.of, release.Attempt%3) || open[release.Attempt] != paused || len(open) > 1 {
				s.Errorf("%s: it began %d attempts, left %v open, and sent %v", name, begun, open, release)
			}
		})
	}
}

func TestAFunctionThatOutlivesItsGrantKeepsItsSlot(t *testing.T) {
	play(t, func(s *script) {
		started, finish := make(chan string, 3), make(chan struct{})
		defer close(finish)
		hang := client.Handler{Run: func(_ context.Context, _ *client.Client, w client.Workflow) (bool, error) {
			started <- w.ID
			<-finish
			return false, nil
		}}
		go s.client.Serve(s.Context(), map[string]client.Handler{"job": hang}, 1)
		grant := func(take *request, number int) {
			take.reply(`assignments{assignments{workflow:"w%d" name:"job" grant:%[1]d}}`, number)
			synctest.Wait()
		}
		(<-s.requests).reply(`assignments{}`)
		grant(<-s.requests, 1)
		grant(<-s.requests, 2) // the first is past its deadline
		take := <-s.requests
		if len(started) != 1 {
			s.Fatalf("%d functions run in one slot", len(started))
		}
		release := <-s.requests
		if r := release.GetRelease(); r.GetWorkflow() != "w2" || r.Kind != api.Release_RETRY {
			s.Fatalf("got %v, want the second workflow to be handed back", release.Request)
		}
		release.reply(``)
		grant(take, 3)
		if len(s.requests) > 0 {
			s.Fatalf("a worker with no free slot sent %v", (<-s.requests).Request)
		}
		finish <- struct{}{}
		if first, second := <-started, <-started; first != "w1" || second != "w3" {
			s.Errorf("it ran %s and %s", first, second)
		}
		finish <- struct{}{}
		if next := <-s.requests; next.GetTake() == nil {
			s.Errorf("got %v, want a Take for the free slot", next.Request)
		}
	})
}
