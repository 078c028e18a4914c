package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/client"
)

func (s *script) countStreams() (n int) {
	s.locked(func() { n = len(s.streams) })
	return n
}

func TestAnAttemptResumesOnAnotherGateway(t *testing.T) {
	for name, fail := range map[string]func(*request){
		"broken":      func(r *request) { close(r.stream.broken) },
		"silent":      func(r *request) { r.s.locked(func() { r.stream.silent = true }) },
		"unavailable": func(r *request) { r.reply(`error{code:UNAVAILABLE}`) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				runs := 0
				r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
					runs++
					_, _ = get(ctx, tx)
					return client.Call[int](ctx, tx, "charge", nil)
				})
				s.expect(firstGet).reply(`call{answer{kind:OK tag:70 receipt:"r0"}}`)
				lost, start := s.expect(`call{run:1 index:1 tool:"charge" arguments_json:"{}"}`), time.Now()
				fail(lost)

				begin := s.expect(`begin{lease:1 incarnation:1 receipts:"r0"}`)
				if begin.stream.gateway == lost.stream.gateway || begin.attempt() != lost.attempt() || time.Since(start) > time.Second {
					s.Errorf("attempt %d resumed on %s after %v", begin.attempt(), begin.stream.gateway, time.Since(start))
				}
				close(begin.stream.broken) // an unanswered Begin spends its incarnation too
				s.expect(`begin{lease:1 incarnation:2 receipts:"r0"}`).opens()
				s.expect(`call{run:1 index:1 tool:"charge" arguments_json:"{}" made{tool:"get" arguments_json:"{}" tag:70}}`).
					reply(`call{answer{kind:OK value_json:"3" tag:30 receipt:"r1"}}`)
				fail(s.expect(`commit{run:1 calls:2 result_json:"3"}`))

				s.expect(`begin{lease:1 incarnation:3 receipts:"r0" receipts:"r1"}`).opens()
				s.expect(`commit{run:1 calls:2 result_json:"3"
					made{tool:"get" arguments_json:"{}" tag:70} made{index:1 tool:"charge" arguments_json:"{}" tag:30}}`).commits()
				if r.wantValue(3); runs != 1 {
					s.Errorf("the function ran %d times", runs)
				}
			})
		})
	}
}

func TestWorkflowsFailWhileEveryGatewayRefusesTheToken(t *testing.T) {
	for request, fn := range map[string]workflowFunc{firstGet: get, commitOne: one} {
		play(t, func(s *script) {
			r := s.start(fn)
			first := s.expect(request).stream
			s.locked(func() { s.refusing = map[string]bool{"a:1": true, "b:1": true, "c:1": true, first.gateway: false} })
			close(first.broken)
			s.expect(`begin{lease:1 incarnation:1}`).opens()
			last := s.expect(request).stream
			r.wantStillRunning()

			s.locked(func() { s.refusing[last.gateway] = true })
			close(last.broken)
			err := r.wait()
			if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown != (request == commitOne) || !strings.Contains(err.Error(), "worker or its token") {
				s.Errorf("the open workflow got %v", err)
			}
			err = s.run(client.Workflow{}, one).wait()
			if _, aborted := errors.AsType[*client.AbortedError](err); !aborted || !strings.Contains(err.Error(), "worker or its token") {
				s.Errorf("a new workflow got %v", err)
			}

			s.locked(func() { s.refusing = nil })
			if request == commitOne {
				s.expect(`abort{}`).reply(`abort{state:COMMITTED}`)
			} else {
				s.expect(`abort{}`).aborts()
			}
			r = s.start(one)
			s.expect(commitOne).commits()
			r.wantValue(1)
		})
	}
}

func TestAClientReturnsToItsFirstGatewayAndLeavesOpenAttemptsWhereTheyAre(t *testing.T) {
	for _, thenSilent := range []bool{false, true} {
		play(t, func(s *script) {
			r := s.start(get)
			first := s.expect(firstGet)
			close(first.stream.broken)
			away := s.expect(`begin{lease:1 incarnation:1}`).opens()
			call := s.expect(firstGet)
			time.Sleep(time.Minute)
			r.wantStillRunning()

			next := s.run(client.Workflow{}, func(context.Context, *client.Tx) (int, error) { return 1, nil })
			if begin := s.expect(`begin{lease:1}`).opens(); begin.stream.gateway != first.stream.gateway {
				s.Errorf("a new attempt began on %s, and not on %s", begin.stream.gateway, first.stream.gateway)
			}
			s.expect(commitOne).commits()
			next.wantValue(1)

			if thenSilent {
				s.locked(func() { away.stream.silent = true })
				away = s.expect(`begin{lease:1 incarnation:2}`).opens()
				call = s.expect(firstGet)
			}
			call.reply(`call{answer{kind:OK value_json:"1"}}`)
			commit := s.expect(`commit{run:1 calls:1 result_json:"1"}`)
			if commit.commits(); commit.stream != away.stream {
				s.Error("the open attempt moved")
			}
			r.wantValue(1)

			time.Sleep(time.Second)
			s.locked(func() { s.heartbeats = nil })
			time.Sleep(time.Second)
			s.locked(func() {
				if len(s.heartbeats) > 5 {
					s.Errorf("%d heartbeats in a second: the old stream is still open", len(s.heartbeats))
				}
			})
		})
	}
}

func TestAThinkingAttemptResumesAtItsNextRequestWithTheTimeItHasLeft(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{Timeout: 10 * time.Second}, func(context.Context, *client.Tx) (int, error) {
			time.Sleep(4 * time.Second)
			return 1, nil
		})
		begin := s.expect(`begin{lease:1 timeout_ms:10000}`).opens()
		time.Sleep(time.Second)
		close(begin.stream.broken)
		s.expect(`begin{lease:1 incarnation:1 timeout_ms:6000}`).opens()
		s.expect(commitOne).commits()
		r.wantValue(1)
	})
}

func TestAnUnansweredCommitIsSettledEvenAfterTheLeaseIsLost(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(one)
		commit := s.expect(commitOne)
		s.locked(func() { s.leases++ })
		close(commit.stream.broken)
		s.expect(`abort{}`).reply(`abort{state:COMMITTED attempt:%d}`, commit.attempt())
		r.wantValue(1)
	})
}

func TestAnUnansweredCommitIsNeverCalledAborted(t *testing.T) {
	for name, giveUp := range map[string]func(*running){
		"cancel": func(r *running) { r.cancel(); r.s.expect(`abort{}`) },
		"close":  func(r *running) { r.s.client.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				r := s.start(one)
				s.expect(commitOne)
				giveUp(r)
				if !is[*client.UnknownOutcomeError](r.wait()) || is[*client.AbortedError](r.err) {
					s.Errorf("got %v", r.err)
				}
			})
		})
	}
}

func TestARepairThatNobodyWaitsForIsAborted(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(one)
		commit := s.expect(commitOne)
		r.cancel()
		_ = r.wait()
		commit.reply(`commit{repair{}}`)
		s.expect(`abort{}`).aborts()
	})
}

func TestAnAbortIsResentWithoutABegin(t *testing.T) {
	play(t, func(s *script) {
		mine := errors.New("no")
		r := s.start(func(context.Context, *client.Tx) (int, error) { return 0, mine })
		close(s.expect(`abort{}`).stream.broken)
		s.expect(`abort{}`).aborts()
		if r.wait() != mine {
			s.Errorf("got %v", r.err)
		}
	})
}

func TestALostLeaseFencesItsAttemptsAndTheNextAttemptHasANewOne(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{}, func(ctx context.Context, tx *client.Tx) (int, error) {
			if tx.Attempt().Number == 1 {
				<-ctx.Done()
			}
			return 1, nil
		})
		s.expect(`begin{lease:1}`).opens()
		s.locked(func() { s.leases++ })
		s.expect(`abort{}`).aborts()
		s.expect(`begin{lease:3}`).opens()
		s.expect(commitOne).commits()
		if r.wantValue(1).Attempts != 2 || s.countStreams() != 1 {
			s.Errorf("%d attempts on %d streams", r.result.Attempts, s.countStreams())
		}
	})
}

func TestHeartbeatsAreRegularAndDated(t *testing.T) {
	play(t, func(s *script) {
		time.Sleep(10 * time.Second)
		synctest.Wait()
		s.locked(func() {
			first, last := s.heartbeats[0], s.heartbeats[len(s.heartbeats)-1]
			age := time.Since(time.UnixMicro(last.ClockUs))
			if len(s.heartbeats) != 41 || len(s.streams) != 1 || first.Worker != "worker" || age != 250*time.Millisecond {
				s.Errorf("%d heartbeats on %d streams, from %v to one dated %v ago", len(s.heartbeats), len(s.streams), first, age)
			}
		})
	})
}

func TestABusyGatewayIsLeftLater(t *testing.T) {
	play(t, func(s *script) {
		s.locked(func() { s.busy = true })
		time.Sleep(time.Second + time.Millisecond)
		s.locked(func() { s.streams[0].silent = true })
		time.Sleep(1900 * time.Millisecond)
		early := s.countStreams()
		time.Sleep(200 * time.Millisecond)
		if late := s.countStreams(); early != 1 || late != 2 {
			s.Errorf("%d streams after 1.9 s of silence, and %d after 2.1 s", early, late)
		}
	})
}

func TestWithNoLeaderTheClientCyclesGentlyAndSpendsNoIncarnations(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(one)
		s.expect(commitOne)
		s.locked(func() { s.leaderless = true })
		outcome := make(chan *api.Outcome, 1)
		go func() { o, _ := s.client.Outcome(s.Context(), "w"); outcome <- o }()
		time.Sleep(30 * time.Second)
		r.wantStillRunning()
		if n := s.countStreams(); n < 15 || n > 30 || len(outcome) > 0 {
			s.Errorf("%d streams in 30 s, and %d outcomes", n, len(outcome))
		}
		s.locked(func() { s.leaderless = false })
		s.expect(`begin{lease:1 incarnation:1}`).opens()
		s.expect(commitOne).commits()
		if r.wantValue(1); (<-outcome).GetResultJson() != "w" {
			s.Error("Outcome did not wait for the leader")
		}
	})
}

func TestClientsSpreadOverTheGateways(t *testing.T) {
	play(t, func(s *script) {
		for range 60 {
			c, err := client.Dial(s.Context(), s.config)
			if err != nil {
				s.Fatal(err)
			}
			c.Close()
		}
		used := map[string]bool{}
		for _, stream := range s.streams {
			used[stream.gateway] = true
		}
		if len(used) != 3 {
			s.Errorf("used only %v", used)
		}
	})
}

func TestDialSaysWhyItFailed(t *testing.T) {
	play(t, func(s *script) {
		wrongToken, start := s.config, time.Now()
		wrongToken.Token = "guess"
		want := func(config client.Config, reason string) {
			if _, err := client.Dial(s.Context(), config); err == nil || !strings.Contains(err.Error(), reason) {
				s.Errorf("got %v, want %q", err, reason)
			}
		}
		want(client.Config{}, "Config.Gateways")
		want(client.Config{Gateways: []string{"no-port"}}, "Config.Gateways[0]")
		if want(wrongToken, "wrong token"); time.Since(start) > 0 {
			s.Error("it waited")
		}
		s.locked(func() { s.leaderless = true })
		want(s.config, "no leader")
	})
}

func TestCloseEndsOpenWorkflowsAndLaterOnes(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(hang)
		synctest.Wait()
		s.client.Close()
		if later := s.run(client.Workflow{}, one); !errors.Is(r.wait(), client.ErrClosed) || !errors.Is(later.wait(), client.ErrClosed) {
			s.Errorf("got %v and %v", r.err, later.err)
		}
	})
}

// flood runs a workflow that makes 40 calls of 100 kB at once, which no socket can hold.
func (s *script) flood(gate chan struct{}) *running {
	r := s.run(client.Workflow{MaxAttempts: 1}, func(ctx context.Context, tx *client.Tx) (int, error) {
		var calls sync.WaitGroup
		for range 40 {
			calls.Go(func() { _, _ = client.Call[any](ctx, tx, "get", client.Args{"key": strings.Repeat("k", 100_000)}) })
		}
		calls.Wait()
		return 1, nil
	})
	begin := s.expect(`begin{lease:1}`)
	synctest.Wait()
	s.locked(func() { begin.stream.gate = gate })
	begin.opens()
	return r
}

func TestAGatewayThatStopsReadingIsLeft(t *testing.T) {
	play(t, func(s *script) {
		gate, start := make(chan struct{}), time.Now()
		s.flood(gate)
		for (<-s.requests).GetBegin().GetIncarnation() != 1 {
		}
		if took := time.Since(start); took > time.Second {
			s.Errorf("it moved after %v", took)
		}
		s.locked(func() { s.streams[0].silent = true })
		close(gate)
		synctest.Wait()
		for len(s.requests) > 0 {
			<-s.requests
		}
	})
}

func TestHeartbeatsOvertakeRequestsThatTheSocketCannotTake(t *testing.T) {
	play(t, func(s *script) {
		gate := make(chan struct{})
		defer close(gate)
		s.flood(gate)
		// All of them take 2 s, and those that the socket holds 0.6 s.
		for index := uint32(0); index < 40; time.Sleep(50 * time.Millisecond) {
			if synctest.Wait(); len(s.requests) > 0 {
				if r := <-s.requests; r.GetCall() == nil || r.GetCall().Index != index {
					s.Fatalf("got %.80v, want call %d", r.Request, index)
				}
				index++
			}
			gate <- struct{}{}
		}
	})
}
