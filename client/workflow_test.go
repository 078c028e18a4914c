package client_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

func (r *running) wantAborted(code api.Error_Code) {
	r.s.Helper()
	cause, _ := errors.AsType[*api.Error](r.wait())
	if !is[*client.AbortedError](r.err) || cause.GetCode() != code {
		r.s.Fatalf("Run returned %v (%v), want an abort for %v", r.err, cause.GetCode(), code)
	}
}

func TestAWorkflowCommitsAndIsObserved(t *testing.T) {
	play(t, func(s *script) {
		var seen []string
		note := func(what string) { seen = append(seen, fmt.Sprint(what, " ", len(s.requests))) }
		r := s.run(client.Workflow{Input: 5, Scope: []string{"a/"}, Timeout: time.Second, Observe: client.Observer{
			Beginning: func(client.Attempt) { note("beginning") },
			Begun:     func(client.Attempt) { note("begun") },
			Committing: func(_ client.Attempt, run int) {
				time.Sleep(time.Millisecond)
				note(fmt.Sprint("committing run ", run))
			},
			Ended: func(_ client.Attempt, o *api.Outcome, _ error) { note(o.State.String()) },
		}}, get)
		begin := s.expect(`begin{lease:1 input_json:"5" scope:"a/" timeout_ms:1000}`).opens()
		s.expect(firstGet).reply(`call{answer{kind:OK value_json:"7"}}`)
		time.Sleep(time.Second / 2)
		s.expect(`commit{run:1 calls:1 result_json:"7"}`).commits()
		if got, want := r.wantValue(7), (client.Result[int]{Value: 7, Epoch: 9, Attempt: begin.attempt(), Attempts: 1}); !reflect.DeepEqual(got, want) {
			s.Errorf("got %+v, want %+v", got, want)
		}
		if want := []string{"beginning 0", "begun 0", "committing run 1 0", "COMMITTED 0"}; !slices.Equal(seen, want) {
			s.Errorf("observed %q, want %q", seen, want)
		}
	})
}

func TestARepeatReturnsTheStoredResult(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{}, func(context.Context, *client.Tx) (int, error) { s.Error("it ran"); return 0, nil })
		s.expect(`begin{lease:1}`).reply(`begin{outcome{state:COMMITTED attempt:1 result_json:"42"}}`)
		if !r.wantValue(42).Repeat {
			s.Error("not marked as a repeat")
		}
	})
}

func TestARefusalThatIsReturnedAbortsBeforeRunReturns(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{}, get)
		s.expect(`begin{lease:1}`).opens()
		s.expect(firstGet).reply(`call{answer{kind:REFUSED error{code:REFUSED message:"short"}}}`)
		decline := s.expect(`commit{run:1 calls:1 decline:"get was refused: short"}`)
		r.wantStillRunning()
		decline.reply(`commit{outcome{state:ABORTED declined:true error{code:REQUESTED}}}`)
		if refusal, ok := r.wait().(*client.RefusedError); !ok || refusal.Reason != "short" {
			s.Errorf("got %v", r.err)
		}
	})
}

func TestARefusalIsNotReturnedUnlessItWasValidated(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{MaxAttempts: 1}, get)
		s.expect(`begin{lease:1}`).opens()
		s.expect(firstGet).reply(`call{answer{kind:REFUSED error{code:REFUSED message:"short"}}}`)
		s.expect(`commit{run:1 calls:1 decline:"get was refused: short"}`).reply(`commit{outcome{state:ABORTED error{code:DEADLINE}}}`)
		if _, ok := r.wait().(*client.AbortedError); !ok {
			s.Errorf("got %v", r.err)
		}
	})
}

func TestAPanicAborts(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(context.Context, *client.Tx) (int, error) { panic("boom") })
		s.expect(`abort{}`).reply(`error{code:OVERLOADED retryable:true}`)
		s.expect(`abort{}`).aborts()
		if !is[*client.PanicError](r.wait()) {
			s.Errorf("got %v", r.err)
		}
	})
}

func TestAnAbortMayFindTheIDCommitted(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(context.Context, *client.Tx) (int, error) { return 0, errors.New("no") })
		s.expect(`abort{}`).reply(`abort{state:COMMITTED attempt:1 result_json:"3"}`)
		r.wantValue(3)
	})
}

func TestAReusedIDNeverBorrowsTheOtherCommit(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(one)
		s.expect(commitOne).reply(`error{code:ID_REUSED}`)
		s.expect(`abort{}`).reply(`abort{state:COMMITTED attempt:1 result_json:"3"}`)
		r.wantAborted(api.Error_ID_REUSED)
	})
}

func TestRetriesBackOffAndEnd(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{MaxAttempts: 3}, one)
		first := s.expect(`begin{lease:1}`)
		first.reply(`error{code:OVERLOADED retryable:true retry_after_ms:2000}`)
		start := time.Now()
		if second := s.expect(`begin{lease:1}`).opens(); second.attempt() == first.attempt() || time.Since(start) < 2*time.Second {
			s.Errorf("attempt %d followed attempt %d after %v", second.attempt(), first.attempt(), time.Since(start))
		}
		const deadlock = `commit{outcome{state:ABORTED error{code:DEADLOCK retryable:true}}}`
		s.expect(commitOne).reply(deadlock)
		s.expect(`begin{lease:1}`).opens()
		s.expect(commitOne).reply(deadlock)
		if r.wantAborted(api.Error_DEADLOCK); r.result.Attempts != 3 {
			s.Errorf("%d attempts", r.result.Attempts)
		}
	})
}

func TestSwallowingAnAbortCommitsNothing(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			for range 2 {
				if _, err := get(context.Background(), tx); !is[*client.AbortedError](err) || ctx.Err() == nil {
					s.Errorf("the call got %v and the context %v", err, ctx.Err())
				}
			}
			return 1, nil
		})
		s.expect(firstGet).reply(`call{outcome{state:ABORTED error{code:REQUESTED}}}`)
		r.wantAborted(api.Error_REQUESTED)
	})
}

func TestAnAbandonedCallAbortsTheAttempt(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, _ = get(ctx, tx)
			return 1, nil
		})
		s.expect(firstGet)
		s.expect(`abort{}`).aborts()
		if !is[*client.AbortedError](r.wait()) || !errors.Is(r.err, context.DeadlineExceeded) {
			s.Errorf("got %v", r.err)
		}
	})
}

func hang(ctx context.Context, _ *client.Tx) (int, error) { <-ctx.Done(); return 0, ctx.Err() }

func TestATimeoutCancelsTheFunction(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{Timeout: time.Second}, hang)
		s.expect(`begin{lease:1 timeout_ms:1000}`).opens()
		s.expect(`abort{}`).aborts()
		r.wantAborted(api.Error_DEADLINE)
	})
}

func TestReturningWithACallInFlightAborts(t *testing.T) {
	play(t, func(s *script) {
		leaked := make(chan *client.Tx, 1)
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			go get(ctx, tx)
			time.Sleep(time.Millisecond)
			leaked <- tx
			return 1, nil
		})
		s.expect(firstGet)
		abort := s.expect(`abort{}`)
		if _, err := get(s.Context(), <-leaked); !is[*api.Error](err) {
			s.Errorf("a call after the seal got %v", err)
		}
		abort.aborts()
		r.wantAborted(api.Error_INVALID)
	})
}

func TestAnOversizedCallFailsOnlyItsOwnAttempt(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			_, err := tx.Call(ctx, "put", []byte(strings.Repeat(" ", 17<<20)))
			return 0, err
		})
		if abort := s.expect(`abort{}`); abort.stream == s.streams[0] {
			abort.aborts()
		}
		r.wantAborted(api.Error_TOO_LARGE)
	})
}

func TestTheFirstBranchToCommitWins(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{Branches: 3}, func(ctx context.Context, tx *client.Tx) (int, error) {
			switch tx.Branch() {
			case 0:
				return 0, errors.New("a dead end")
			case 1:
				return hang(ctx, tx)
			}
			time.Sleep(time.Second)
			return 1, nil
		})
		for _, begin := range []*request{s.expect(`begin{lease:1}`), s.expect(`begin{lease:1}`), s.expect(`begin{lease:1}`)} {
			begin.opens()
		}
		s.expect(`abort{}`).aborts()
		commit := s.expect(commitOne)
		commit.commits()
		if result := r.wantValue(1); result.Branch != 2 || result.Repeat {
			s.Errorf("got %+v", result)
		}
		if s.expect(`abort{}`).attempt() == commit.attempt() {
			s.Error("the winner was aborted")
		}
	})
}

func TestABranchThatHearsOfItsOwnWinSecondHandStillWins(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{Branches: 2}, one)
		a, b := s.expect(`begin{lease:1}`), s.expect(`begin{lease:1}`)
		a.opens()
		s.expect(commitOne)
		b.reply(`begin{outcome{state:COMMITTED attempt:%d result_json:"1"}}`, a.attempt())
		if r.wantValue(1).Repeat {
			s.Error("marked as a repeat")
		}
		s.expect(`abort{}`) // which follows any commit that nobody waits for, and changes nothing now
	})
}

func TestOneBranchInDoubtPutsTheWorkflowInDoubt(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{Branches: 2}, func(_ context.Context, tx *client.Tx) (int, error) {
			if tx.Branch() == 0 {
				return 0, errors.New("no")
			}
			time.Sleep(time.Second)
			return 1, nil
		})
		a, b := s.expect(`begin{lease:1}`), s.expect(`begin{lease:1}`)
		a.opens()
		b.opens()
		s.expect(`abort{}`).aborts()
		s.expect(commitOne)
		r.cancel()
		s.expect(`abort{}`)
		if !is[*client.UnknownOutcomeError](r.wait()) {
			s.Errorf("got %v", r.err)
		}
	})
}

func TestAnOperatorsAbortIsNotRetried(t *testing.T) {
	play(t, func(s *script) {
		const aborted = `abort{state:ABORTED error{code:REQUESTED message:"aborted on request: %s"}}`
		r := s.run(client.Workflow{}, func(context.Context, *client.Tx) (int, error) {
			return 0, api.Errorf(api.Error_UNAVAILABLE, "the model is down")
		})
		s.expect(`begin{lease:1}`).opens()
		own := s.expect(`abort{}`)
		own.reply(aborted, own.GetAbort().Reason)
		s.expect(`begin{lease:1}`).opens()
		s.expect(`abort{}`).reply(aborted, "aborted by an operator")
		err := r.wait()
		if _, retryable := client.Retryable(err); retryable || !strings.Contains(err.Error(), "by an operator") {
			s.Fatalf("Run returned %v, want the operator's abort", err)
		}
	})
}
