package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"sluice/client"
)

// script is a run that stops at its first error.
type script struct {
	ctx context.Context
	*client.Tx
	err error
}

func (s *script) call(tool, key string, n int) (answer any) {
	if s.err == nil {
		answer, s.err = client.Call[any](client.Repeat(s.ctx), s.Tx, tool, client.Args{"key": key, "n": n})
	}
	return answer
}

// refused reports whether the last call was, and lets the run go on.
func (s *script) refused() bool {
	_, refused := errors.AsType[*client.RefusedError](s.err)
	if refused {
		s.err = nil
	}
	return refused
}

func run(t testing.TB, worker *client.Client, w client.Workflow, fn func(*script) any) (client.Result[string], error) {
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	return client.Run(ctx, worker, w, func(ctx context.Context, tx *client.Tx) (string, error) {
		s := &script{ctx: ctx, Tx: tx}
		value := fn(s)
		return fmt.Sprint(value), s.err
	})
}

// commit runs a workflow, which must commit with the value want.
func commit(t *testing.T, worker *client.Client, id, want string, fn func(*script) any) client.Result[string] {
	t.Helper()
	result, err := run(t, worker, client.Workflow{ID: id}, fn)
	if err != nil || result.Value != want {
		t.Fatalf("%s: got %q, %v; want %q", id, result.Value, err, want)
	}
	return result
}

func everyTier(s *script) any {
	s.call("take", "a", 3)
	s.call("delete", "b", 0)
	s.call("charge", "ann", 30)
	s.call("sit", "1", 0)
	seen := []any{s.call("get", "a", 0), s.call("get", "b", 0), s.call("balance", "ann", 0), s.call("seats", "", 0)}
	s.call("note", "1", 0)
	booked := client.Placeholder(fmt.Sprint(s.call("book", "2", 0)))
	s.call("mail", "yours is "+booked.Ref("reference"), 0)
	return seen
}

func TestEveryTierCommitsOnceAndSeesItsOwnWrites(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways...)
	commit(t, worker, "w", "[7 <nil> 70 1]", func(s *script) any {
		defer c.delivered("ann-30", "sit 1", "sit 2") // only what is reversible goes early
		return everyTier(s)
	})
	if again := commit(t, worker, "w", "[7 <nil> 70 1]", everyTier); !again.Repeat {
		t.Error("the id committed twice")
	}
	c.delivered("ann-30", "sit 1", "sit 2", "a=7", "b=null", "note 1", "book 2", "mail yours is ref-2")
}

func TestAnAbortUndoesTheNewestFirstAndLeavesNothingElse(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.regretEveryTier(c.gateways, func() {})
}

func TestAnAbortThroughAnotherGatewayUndoesTheNewestFirstToo(t *testing.T) {
	t.Parallel()
	c := start(t)
	address, switchOver := c.switchboard()
	c.regretEveryTier([]string{address}, sync.OnceFunc(switchOver))
}

// regretEveryTier checks the effects of a workflow that makes every kind of call, and then fails.
//
// A gateway that resumes the attempt cannot know that its read of the seats was the last of its outside answers. To validate
// the failure it reads them again, so it first undoes the later hold, which a repair makes anew. On a busy machine the worker
// may reconnect unasked. Each connection after the first may therefore add one hold and its undo, and nothing else may.
func (c *cluster) regretEveryTier(gateways []string, beforeFailing func()) {
	var connections atomic.Int64
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connections.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), maxWait)
	defer cancel()
	worker, err := client.Dial(ctx, client.Config{Gateways: gateways, Dialer: dial})
	must(c.t, err)
	defer worker.Close()
	connections.Store(1)

	regret, runs := errors.New("on second thought"), 0
	_, err = run(c.t, worker, client.Workflow{ID: "w"}, func(s *script) any {
		runs++
		everyTier(s)
		beforeFailing()
		s.err = errors.Join(s.err, regret)
		return nil
	})
	if !errors.Is(err, regret) {
		c.t.Fatal(err)
	}
	if runs > int(connections.Load()) {
		c.t.Errorf("the function ran %d times on %d connections", runs, connections.Load())
	}
	want := slices.Concat([]string{"ann-30", "sit 1"}, slices.Repeat([]string{"sit 2", "stand 2"}, runs), []string{"stand 1", "ann+30"})
	if got := c.delivered(want...); !slices.Equal(got, want) {
		c.t.Errorf("the order was %q", got)
	}
}

func TestRefusalsComeBeforeTheCommitAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.once("first", "sit", "{'key':'1'}")
	commit(t, c.dial(c.gateways...), "w", "[true true true true]", func(s *script) any {
		var refusals []bool
		for _, call := range [][2]string{{"book", "1"}, {"take", "a"}, {"check", "a"}, {"charge", "ann"}} {
			s.call(call[0], call[1], 101)
			refusals = append(refusals, s.refused())
		}
		s.call("mail", "sorry", 0)
		return refusals
	})
	c.delivered("sit 1", "mail sorry")
}

func TestParallelCallsOnOneRecordSeeEachOther(t *testing.T) {
	t.Parallel()
	c := start(t)
	commit(t, c.dial(c.gateways...), "w", "[1 10]", func(s *script) any {
		call := func(tool, key string, n int) func(context.Context, *client.Tx) error {
			return func(ctx context.Context, tx *client.Tx) error {
				(&script{ctx: ctx, Tx: tx}).call(tool, key, n)
				return nil
			}
		}
		var calls []func(context.Context, *client.Tx) error
		for range 5 {
			calls = append(calls, call("take", "a", 3), call("charge", "ann", 30))
		}
		s.err = client.All(s.ctx, s.Tx, calls...)
		return []any{s.call("get", "a", 0), s.call("balance", "ann", 0)}
	})
	c.delivered("a=7", "a=4", "a=1", "ann-30", "ann-30", "ann-30")
}

func TestOnlyOneBranchLeavesAnything(t *testing.T) {
	t.Parallel()
	c := start(t)
	var seated sync.WaitGroup
	seated.Add(2)
	result, err := run(t, c.dial(c.gateways...), client.Workflow{ID: "w", Branches: 2, MaxAttempts: 1}, func(s *script) any {
		s.call("book", fmt.Sprint(s.Branch()), 0)
		seated.Done()
		seated.Wait()
		return nil
	})
	must(t, err)
	c.delivered("sit 0", "sit 1", fmt.Sprint("book ", result.Branch), fmt.Sprint("stand ", 1-result.Branch))
}

func TestARepairKeepsWhatIsUnchangedAndReplacesTheRest(t *testing.T) {
	t.Parallel()
	c := start(t)
	result := commit(t, c.dial(c.gateways...), "w", `get({"key":"a","n":0}) now returns 4.`, func(s *script) any {
		s.call("charge", "ann", 5)
		left := fmt.Sprint(s.call("get", "a", 0))
		s.call("sit", left, 0)
		s.call("mail", left, 0)
		if s.Run() == 1 {
			c.once("rival", "put", "{'key':'a','n':4}")
			return nil
		}
		return s.Changes()[0].Description
	})
	got := c.delivered("ann-5", "sit 10", "a=4", "stand 10", "sit 4", "mail 4")
	if result.Repairs != 1 || slices.Index(got, "stand 10") > slices.Index(got, "sit 4") {
		t.Errorf("%d repairs, and the order was %q", result.Repairs, got)
	}
}

func TestAnOpaqueReadIsRepairedAfterAPhantom(t *testing.T) {
	t.Parallel()
	c := start(t)
	commit(t, c.dial(c.gateways...), "w", "7", func(s *script) any {
		seats := s.call("seats", "", 0)
		if s.Run() == 1 {
			c.once("rival", "sit", "{'key':'7'}")
		}
		return seats
	})
}

func TestNoUpdateIsLostOnAHotRecord(t *testing.T) {
	t.Parallel()
	c := start(t, "repair_queue = '1h'")
	workers := []*client.Client{c.dial(c.gateways[0]), c.dial(c.gateways[1])}
	var group errgroup.Group
	var want []string
	for i := range 30 {
		want = append(want, fmt.Sprint("a=", 11+i))
		group.Go(func() error {
			_, err := run(t, workers[i%2], client.Workflow{ID: fmt.Sprint(i)}, func(s *script) any {
				read, _ := s.call("get", "a", 0).(json.Number)
				n, _ := read.Int64()
				return s.call("put", "a", int(n)+1)
			})
			return err
		})
	}
	must(t, group.Wait())
	c.delivered(want...)
}

func TestAWorkflowOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	c := start(t)
	// The worker can reach only the first gateway, until that is gone.
	address, switchOver := c.switchboard()
	steps, readsBefore := 0, 0
	result := commit(t, c.dial(address), "w", "[10 1]", func(s *script) any {
		_, _ = client.PureStep(s.ctx, s.Tx, "think", nil, func(context.Context) (int, error) { steps++; return 0, nil })
		s.call("charge", "ann", 5)
		s.call("sit", "1", 0)
		seen := []any{s.call("get", "a", 0), s.call("seats", "", 0)}
		if readsBefore == 0 { // a second run must not move the mark
			_, readsBefore = c.shop.seen() // 2, unless a busy machine made the worker send one again
		}
		switchOver()
		s.call("take", "a", 1)
		s.call("mail", "done", 0)
		return seen
	})
	c.delivered("ann-5", "sit 1", "a=9", "mail done")
	if _, reads := c.shop.seen(); reads != readsBefore || steps != 1 || result.Attempts != 1 || result.Repairs != 0 {
		t.Errorf("%d reads of the shop after the switch, %d steps, %d attempts and %d repairs", reads-readsBefore, steps, result.Attempts, result.Repairs)
	}
}

func TestALongWorkflowOutlivesTheRecordMemory(t *testing.T) {
	t.Parallel()
	c := start(t, "record_memory = '300ms'")
	// forgotten commits a write, and waits until reading it takes a request to the shop again.
	forgotten := func(key string) {
		c.once("write-"+key, "put", "{'key':'"+key+"','n':1}")
		probes := 0
		c.await(key+" is forgotten", func() bool {
			_, before := c.shop.seen()
			probes++
			c.once(fmt.Sprint("probe-", key, probes), "get", "{'key':'"+key+"'}")
			_, after := c.shop.seen()
			return after > before
		})
	}
	worker := c.dial(c.gateways...)
	unaffected := commit(t, worker, "unaffected", "10", func(s *script) any {
		defer forgotten("b")
		s.call("seats", "", 0)
		return s.call("get", "a", 0)
	})
	overtaken := commit(t, worker, "overtaken", "1", func(s *script) any {
		if s.Run() == 1 {
			defer forgotten("a")
		}
		return s.call("get", "a", 0)
	})
	if unaffected.Repairs != 0 || overtaken.Repairs != 1 {
		t.Errorf("they had %d and %d repairs", unaffected.Repairs, overtaken.Repairs)
	}
}

func TestABacklogRefusesOnlyWorkThatNeedsItsService(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/page", http.StatusServiceUnavailable)
	c.once("1", "page", "{'key':'1'}")
	c.once("2", "page", "{'key':'2'}")
	_, err := run(t, c.dial(c.gateways...), client.Workflow{ID: "3", MaxAttempts: 1}, func(s *script) any { return s.call("page", "3", 0) })
	if after, ok := client.Retryable(err); !ok || after == 0 {
		t.Errorf("got %v, to be retried after %s", err, after)
	}
	var refusal response
	polls := 0
	c.await("the gateway refuses at the call", func() bool {
		polls++
		refusal = c.begin(fmt.Sprint("poll", polls)).call("page", "{'key':'4'}")
		return refusal.status != http.StatusOK
	})
	if refusal.fails(http.StatusTooManyRequests, "OVERLOADED", "pager"); refusal.header.Get("Retry-After") == "" {
		t.Error("there is no Retry-After")
	}
	if !c.line().ask(heartbeat(0)).GetLease().GetBacklogged() {
		t.Error("workers are not told to stop taking shortcuts")
	}
	c.once("5", "mail", "{'key':'5'}")
	c.shop.fail("/page", 0)
	c.delivered("page 1", "page 2", "mail 5")
}
