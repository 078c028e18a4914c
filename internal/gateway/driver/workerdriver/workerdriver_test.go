package workerdriver

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

var post = &api.Declaration{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "post", Tier: "irreversible"}}}

// rig is one gateway with one worker, on a fake clock.
type rig struct {
	*Workers
	host    *Host
	tool    *catalog.Tool
	invoked chan *api.Invocation
	logged  chan *wire.Command
	hungUp  atomic.Bool
}

func play(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		tools, err := catalog.ParseWith("", nil, []*api.Declaration{post})
		if err != nil {
			t.Fatal(err)
		}
		r := &rig{Workers: New(), tool: tools.Tools["post"], invoked: make(chan *api.Invocation, 9), logged: make(chan *wire.Command, 9)}
		r.Start(t.Context(), Cluster{
			Gateway: 1, Log: fakeLog{logged: r.logged}, Secret: []byte("secret"),
			Catalog: func() *catalog.Catalog { return tools }, Homes: func() uint32 { return 0 },
		})
		r.host = r.Connect(Stream{
			Invoke: func(i *api.Invocation) bool { r.invoked <- i; return true },
			HangUp: func() { r.hungUp.Store(true) }, Lease: func() uint64 { return 5 },
		})
		r.host.Offer([]catalog.Declared{catalog.Describe(post)}, 1)
		test(t, r)
	})
}

type fakeLog struct {
	Log
	logged chan *wire.Command
}

func (l fakeLog) Send(c *wire.Command) { l.logged <- c }

func (l fakeLog) Do(_ context.Context, c *wire.Command) (*wire.Reply, error) {
	l.Send(c)
	return &wire.Reply{}, nil
}

func (r *rig) send(ctx context.Context) chan driver.Answer {
	answered := make(chan driver.Answer, 1)
	call := &driver.Call{Tool: r.tool, Job: &wire.Job{Effects: []*wire.Effect{{Id: 3, Leadership: 7}}}, Sends: 1}
	go func() { answered <- r.Workers.Send(ctx, time.Now().Add(time.Minute), call) }()
	synctest.Wait()
	return answered
}

func TestOnlyARefusalAndARetrySayThatNothingHappened(t *testing.T) {
	for kind, want := range map[api.Return_Kind]driver.Kind{
		api.Return_DONE: driver.Done, api.Return_REFUSED: driver.Refused, api.Return_RETRY: driver.Retry,
		api.Return_ERROR: driver.NoAnswer, 99: driver.NoAnswer,
	} {
		play(t, func(t *testing.T, r *rig) {
			answered := r.send(t.Context())
			if r.host.Return(&api.Return{Invocation: (<-r.invoked).Id, Kind: kind, ValueJson: "{"}) {
				t.Error("a result without a key may be forgotten before it is logged")
			}
			if answer := <-answered; answer.Kind != want || answer.Value != nil {
				t.Errorf("%v gives %+v", kind, answer)
			}
		})
	}
}

func TestASilentWorkerGetsNoMoreCallsAndLeavesItsOwnInDoubt(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		running := r.send(t.Context())
		time.Sleep(2 * time.Second)
		if answer := <-r.send(t.Context()); !answer.NotSent || len(r.Offers().Offers) > 0 || r.hungUp.Load() {
			t.Errorf("after 2 s: %+v, and offers %v", answer, r.Offers())
		}
		if time.Sleep(2 * time.Second); !r.hungUp.Load() {
			t.Error("its stream has outlived its lease")
		}
		r.host.End()
		if answer := <-running; answer.Kind != driver.NoAnswer {
			t.Errorf("got %+v", answer)
		}
	})
}

func TestAWorkersOwnCallsNeedNoSlot(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		for _, ctx := range []context.Context{driver.WithCaller(t.Context(), 6), driver.WithCaller(t.Context(), 5), t.Context()} {
			r.send(ctx)
		}
		if len(r.invoked) != 3 {
			t.Errorf("%d of a stranger's call, the worker's own and a job have started", len(r.invoked))
		}
		if answer := <-r.send(t.Context()); !answer.NotSent {
			t.Errorf("a second job got %+v", answer)
		}
	})
}

func TestOnlyAGenuineTicketSettlesAnything(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.send(t.Context())
		ticket := (<-r.invoked).Ticket
		for i := range ticket {
			forged := append([]byte{}, ticket...)
			forged[i] ^= 1
			if r.Settle(t.Context(), &api.Return{Kind: api.Return_DONE, Ticket: forged}) == nil {
				t.Fatalf("a ticket with byte %d changed is accepted", i)
			}
		}
		for _, kind := range []api.Return_Kind{api.Return_ERROR, api.Return_RETRY, api.Return_DONE} {
			if err := r.Settle(t.Context(), &api.Return{Kind: kind, Ticket: ticket, ValueJson: "1"}); err != nil {
				t.Fatal(err)
			}
		}
		harmless, done := (<-r.logged).GetSend(), (<-r.logged).GetReport()
		if !harmless.GetNoEffect() || done.GetEffect() != 3 || done.GetLeadership() != 7 || len(r.logged) > 0 {
			t.Errorf("it logged %v, %v and %d more", harmless, done, len(r.logged))
		}
	})
}

func TestAForwardedCallRunsOnceHoweverOftenItArrives(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		deadline := time.Now().Add(500 * time.Millisecond)
		arrive := func() {
			r.Forwarded(&wire.Forward{
				From: 2, To: 1, Number: 1, Invocation: &api.Invocation{Name: "post"},
				Contract: r.tool.Service.Contract, DeadlineWallMs: deadline.UnixMilli(),
			})
			synctest.Wait()
		}
		arrive()
		arrive()
		r.host.Return(&api.Return{Invocation: (<-r.invoked).Id, Kind: api.Return_DONE, ValueJson: "1"})
		synctest.Wait()
		arrive() // as if the answer had been lost
		time.Sleep(time.Second)
		arrive() // once it has been forgotten
		if len(r.invoked) > 0 || len(r.logged) != 2 {
			t.Fatalf("it ran %d more times, and was answered %d times", len(r.invoked), len(r.logged))
		}
		for range 2 {
			if f := (<-r.logged).GetForward(); f.To != 2 || f.Answer.ValueJson != "1" {
				t.Errorf("the answer is %v", f)
			}
		}
	})
}

func TestTheRunsOfOneHungCallShareASlot(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.host.Offer([]catalog.Declared{catalog.Describe(post)}, 2)
		starts := func(key string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			function := function{r.tool.Service.Name, r.tool.Service.Contract}
			_, err := r.run(ctx, &request{function: function, invocation: &api.Invocation{Key: key}})
			return err == nil
		}
		for _, key := range []string{"hung", "hung", "hung", "another"} {
			if !starts(key) {
				t.Fatalf("%s found no slot", key)
			}
		}
		if starts("a third") {
			t.Error("three calls run in two slots")
		}
	})
}

func TestACallThatHasHungInOneWorkerGoesToAnotherWithFewerSlots(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.host.Offer([]catalog.Declared{catalog.Describe(post)}, 100)
		healthy := make(chan *api.Invocation, 1)
		r.Connect(Stream{
			Invoke: func(i *api.Invocation) bool { healthy <- i; return true }, HangUp: func() {}, Lease: func() uint64 { return 6 },
		}).Offer([]catalog.Declared{catalog.Describe(post)}, 1)
		for sends := range uint32(2) {
			job := &wire.Job{Effects: []*wire.Effect{{Id: 1, Grants: 1}}}
			r.Send(t.Context(), time.Now().Add(100*time.Millisecond), &driver.Call{Tool: r.tool, Key: "k", Job: job, Sends: sends})
		}
		if len(r.invoked) != 1 || len(healthy) != 1 {
			t.Errorf("the worker in which it hangs was given it %d times, and the other %d times", len(r.invoked), len(healthy))
		}
	})
}

func TestReadsAvoidAWorkerInWhichOneHasHungUntilItAnswers(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		healthy := make(chan *api.Invocation, 1)
		r.Connect(Stream{
			Invoke: func(i *api.Invocation) bool { healthy <- i; return true }, HangUp: func() {}, Lease: func() uint64 { return 6 },
		}).Offer([]catalog.Declared{catalog.Describe(post)}, 1)
		read := func() {
			r.Send(driver.WithCaller(t.Context(), 5), time.Now().Add(100*time.Millisecond), &driver.Call{Tool: r.tool})
		}
		read()
		if read(); len(r.invoked) != 1 || len(healthy) != 1 {
			t.Fatalf("the worker in which it hangs was given %d reads, and the other %d", len(r.invoked), len(healthy))
		}
		r.host.Return(&api.Return{Invocation: (<-r.invoked).Id, Kind: api.Return_DONE, ValueJson: "1"})
		if read(); len(r.invoked) != 1 {
			t.Error("a worker that has answered is still avoided")
		}
	})
}

func TestAWorkerThatCannotFillInDefaultsIsNotAsked(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		completion := &driver.Call{Tool: &catalog.Tool{Service: r.tool.Service, Tier: catalog.Read, Completes: true}}
		ask := func() driver.Answer { return r.Workers.Send(t.Context(), time.Now().Add(time.Minute), completion) }
		if answer := ask(); answer.Kind != driver.Done || string(answer.Value) != "null" || len(r.invoked) > 0 {
			t.Fatalf("got %+v, and the worker would have run its function %d times", answer, len(r.invoked))
		}
		r.host.Completes(true)
		go func() {
			if asked := <-r.invoked; asked.Complete { // in the only slot, which the first has given back
				r.host.Return(&api.Return{Invocation: asked.Id, Kind: api.Return_DONE, ValueJson: `{"day": 1}`})
			}
		}()
		if answer := ask(); string(answer.Value) != `{"day":1}` {
			t.Errorf("got %+v", answer)
		}
	})
}

func (r *rig) check(t *testing.T) driver.Answer {
	check := &driver.Call{Tool: &catalog.Tool{Service: r.tool.Service, Tier: catalog.Read, Completes: true, Checks: true}}
	return r.Workers.Send(t.Context(), time.Now().Add(time.Minute), check)
}

func TestACheckWaitsWhileItsOnlyWorkerIsPaused(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		time.Sleep(2 * time.Second)
		if answer := r.check(t); answer.Kind != driver.Retry || !strings.Contains(answer.Reason, "start one") {
			t.Errorf("got %+v", answer)
		}
	})
}

func TestAWorkerIsGivenArgumentsWithoutTheListOfUnsetFields(t *testing.T) {
	const filled, own = `{"$unset":[[["seat"],["meal"]]],"seat":{"row":12345678901234567890}}`, `{"$unset":{"meal":1}}`
	for _, c := range []struct {
		reads        bool
		logged, want string
	}{{false, filled, `{"seat":{"row":12345678901234567890}}`}, {true, filled, `{"seat":{"row":12345678901234567890}}`}, {false, own, own}} {
		play(t, func(t *testing.T, r *rig) {
			r.host.ReadsUnset(c.reads)
			undo := &api.Invocation{Name: "post", Undo: true, ArgumentsJson: c.logged}
			go r.run(t.Context(), &request{function: function{r.tool.Service.Name, r.tool.Service.Contract}, invocation: undo})
			if given := <-r.invoked; given.ArgumentsJson != c.want || given.Id != undo.Id || undo.ArgumentsJson != c.logged {
				t.Errorf("%+v: the worker is given %v, and the next would be given %v", c, given, undo)
			}
		})
	}
}
