package node_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

// startWithWorkers returns a client for each of some tokens, which have the default bounds.
func (c *cluster) startWithWorkers(t *testing.T, names ...string) (workers []api.SluiceClient) {
	file := filepath.Join(t.TempDir(), "tokens.toml")
	var tokens []string
	for _, name := range names {
		token, err := auth.AddToken(file, auth.Caller{Name: name, Role: auth.Worker, Tools: []string{"*"}, MaxOpen: 50_000, MaxStreams: 1000})
		must(t, err)
		tokens = append(tokens, token)
	}
	var err error
	c.token, err = auth.AddToken(file, auth.Caller{Name: "ops", Role: auth.Operator})
	must(t, err)
	c.config.Tokens, err = auth.LoadTokens(file)
	must(t, err)
	c.config.TLS = certify(t)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for _, token := range tokens {
		asWorker := *c
		asWorker.token = token
		workers = append(workers, api.NewSluiceClient(asWorker.connect(c.gateways[0])))
	}
	return workers
}

// Twenty attempts are far fewer than max_open, and each stays within max_calls and max_arguments.
func TestOneTokensOpenAttemptsCannotKeepAllOfAGatewaysMemory(t *testing.T) {
	t.Parallel()
	const attempts, calls, argumentBytes, memory = 20, 8, 8_000, 4 << 20
	c := prepare(t, "idle = '10m'")
	c.config.MemoryBytes = memory
	workers := c.startWithWorkers(t, "hog", "billing")
	hog, other, ctx := workers[0], workers[1], t.Context()
	begin := func(worker api.SluiceClient, id string) error {
		_, err := worker.Begin(ctx, &api.BeginRequest{Workflow: id, Attempt: 1})
		return err
	}
	for i := range attempts {
		must(t, begin(hog, fmt.Sprint(i)))
	}
	var made []*api.MadeCall
	for i := range uint32(calls) {
		made = append(made, &api.MadeCall{Index: i, Tool: "none", ArgumentsJson: strings.Repeat("x", argumentBytes)})
	}
	var open []string
	for i := range attempts {
		id := fmt.Sprint(i)
		response, err := hog.Call(ctx, &api.CallRequest{Workflow: id, Attempt: 1, Run: 1, Index: calls, Made: made, Tool: "get", ArgumentsJson: `{"key":"a"}`})
		must(t, err)
		if reason := response.Outcome.GetError(); reason == nil {
			open = append(open, id)
		} else if reason.Code != api.Error_OVERLOADED || !reason.Retryable {
			t.Errorf("an attempt ended with %v", reason)
		}
	}
	if kept := 2 * len(open) * calls * argumentBytes; kept > memory/2 || kept < memory/5*2 {
		t.Errorf("%d attempts are open, which keep %d bytes", len(open), kept)
	}
	if err := begin(hog, "more"); err == nil || !strings.Contains(err.Error(), "keep") {
		t.Errorf("its next workflow gets %v", err)
	}
	must(t, begin(other, "invoice"))
	for _, id := range open {
		_, err := hog.Abort(ctx, &api.AbortRequest{Workflow: id, Attempt: 1})
		must(t, err)
	}
	must(t, begin(hog, "more"))
}

// Attempts that have begun may grow beyond the token's quarter, but no new one begins there.
func TestATokenBeginsNothingOnceItKeepsNearlyAQuarterOfTheMemory(t *testing.T) {
	t.Parallel()
	const argumentBytes, memory = 32_000, 4 << 20
	c := prepare(t, "idle = '10m'")
	c.config.MemoryBytes = memory
	hog := c.startWithWorkers(t, "hog")[0]
	made := []*api.MadeCall{{Tool: "none", ArgumentsJson: strings.Repeat("x", argumentBytes)}}
	for kept := 0; kept <= memory/4; kept += 2 * argumentBytes {
		id := fmt.Sprint(kept)
		if _, err := hog.Begin(t.Context(), &api.BeginRequest{Workflow: id, Attempt: 1}); err != nil {
			if kept < memory/6 || !strings.Contains(err.Error(), "keep") {
				t.Errorf("with %d bytes kept, its next workflow gets %v", kept, err)
			}
			return
		}
		_, err := hog.Call(t.Context(), &api.CallRequest{Workflow: id, Attempt: 1, Run: 1, Index: 1, Made: made, Tool: "get", ArgumentsJson: `{"key":"a"}`})
		must(t, err)
	}
	t.Error("none of its workflows was refused")
}

// abortedForMemory has attempts begin while they are small, grow to a part of their gateway's memory, and counts those that abort.
func abortedForMemory(t *testing.T, percent int) (aborted int) {
	const attempts, calls, argumentBytes = 20, 8, 8_000
	c := prepare(t, "idle = '10m'")
	c.config.MemoryBytes = int64(2 * attempts * calls * argumentBytes * 100 / percent)
	worker := c.startWithWorkers(t, "billing")[0]
	for i := range attempts {
		_, err := worker.Begin(t.Context(), &api.BeginRequest{Workflow: fmt.Sprint(i), Attempt: 1})
		must(t, err)
	}
	var made []*api.MadeCall
	for i := range uint32(calls) {
		made = append(made, &api.MadeCall{Index: i, Tool: "none", ArgumentsJson: strings.Repeat("x", argumentBytes)})
	}
	for i := range attempts {
		response, err := worker.Call(t.Context(), &api.CallRequest{
			Workflow: fmt.Sprint(i), Attempt: 1, Run: 1, Index: calls, Made: made, Tool: "get", ArgumentsJson: `{"key":"a"}`,
		})
		if must(t, err); response.Outcome != nil {
			aborted++
			if reason := response.Outcome.Error; reason.GetCode() != api.Error_OVERLOADED || !reason.Retryable || i == 0 {
				t.Errorf("attempt %d ends with %v", i, reason)
			}
		}
	}
	return aborted
}

func TestSeveralTokensOpenAttemptsFitInAGatewaysMemory(t *testing.T) {
	t.Parallel()
	tokensFitInMemory(t, 3, 40)
}

func TestManyTokensOpenAttemptsFitInAGatewaysMemory(t *testing.T) {
	t.Parallel()
	tokensFitInMemory(t, 32, 2)
}

func tokensFitInMemory(t *testing.T, tokens, attempts int) {
	const calls, argumentBytes, memory = 8, 8_000, 8 << 20
	c := prepare(t, "idle = '10m'")
	c.config.MemoryBytes = memory
	var names []string
	for i := range tokens {
		names = append(names, fmt.Sprint("token", i))
	}
	workers := c.startWithWorkers(t, names...)
	var made []*api.MadeCall
	for i := range uint32(calls) {
		made = append(made, &api.MadeCall{Index: i, Tool: "none", ArgumentsJson: strings.Repeat("x", argumentBytes)})
	}
	each := func(do func(worker api.SluiceClient, id string) error) {
		for _, worker := range workers {
			for i := range attempts {
				must(t, do(worker, fmt.Sprint(i)))
			}
		}
	}
	for _, attempt := range []uint32{1, 2} { // the second round shows that the first has given its room back
		each(func(worker api.SluiceClient, id string) error {
			_, err := worker.Begin(t.Context(), &api.BeginRequest{Workflow: id, Attempt: attempt})
			return err
		})
		kept := 0
		each(func(worker api.SluiceClient, id string) error {
			response, err := worker.Call(t.Context(), &api.CallRequest{
				Workflow: id, Attempt: attempt, Run: 1, Index: calls, Made: made, Tool: "get", ArgumentsJson: `{"key":"a"}`,
			})
			if response.GetOutcome() == nil {
				kept += 2 * calls * argumentBytes
			}
			return err
		})
		if kept > memory/4*3 || kept < memory/2 {
			t.Errorf("in round %d the open attempts keep %d bytes", attempt, kept)
		}
		each(func(worker api.SluiceClient, id string) error {
			_, err := worker.Abort(t.Context(), &api.AbortRequest{Workflow: id, Attempt: attempt})
			return err
		})
	}
}

func TestAttemptsThatHaveBegunMayGrowBeyondTheirTokensShare(t *testing.T) {
	t.Parallel()
	if aborted := abortedForMemory(t, 40); aborted > 0 {
		t.Errorf("%d attempts were aborted", aborted)
	}
}

// Twenty attempts would take 90% of the memory, of which they may have half. That is room for ten.
func TestOnlyTheAttemptsThatOutgrowAGatewaysMemoryAbort(t *testing.T) {
	t.Parallel()
	if aborted := abortedForMemory(t, 90); aborted != 10 {
		t.Errorf("%d attempts were aborted", aborted)
	}
}

func TestOneTokenCannotTakeAllTheRoomForApprovals(t *testing.T) {
	t.Parallel()
	c := prepare(t, "max_approvals = 3")
	c.text += "\n[records.asked]\napproval = '1h'\n"
	c.configure()
	workers := c.startWithWorkers(t, "hog", "billing")
	waiting := 0
	admitted := func(worker api.SluiceClient, id string) bool {
		_, err := worker.Begin(t.Context(), &api.BeginRequest{Workflow: id, Attempt: 1})
		must(t, err)
		_, err = worker.Call(t.Context(), &api.CallRequest{Workflow: id, Attempt: 1, Tool: "asked.put", ArgumentsJson: fmt.Sprintf(`{"key":%q,"value":1}`, id)})
		must(t, err)
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = worker.Commit(t.Context(), &api.CommitRequest{Workflow: id, Attempt: 1, Calls: new(uint32(1))})
		}()
		before := waiting
		c.await("the request is open or refused", func() bool {
			select {
			case <-ended:
				return true
			default:
				waiting = int(c.status().Get("approvals").Int())
				return waiting > before
			}
		})
		return waiting > before
	}
	var got []bool
	for i, worker := range []int{0, 0, 0, 0, 1, 1, 0} {
		got = append(got, admitted(workers[worker], fmt.Sprint("w", i)))
	}
	if want := "[true true true false true false false]"; fmt.Sprint(got) != want {
		t.Errorf("admitted %v, want %s", got, want)
	}
}

// Each of these calls keeps a quarter of a MiB in the gateway, and has a far shorter answer.
func TestWhatAnAttemptHasLearnedCountsAgainstItsToken(t *testing.T) {
	t.Parallel()
	const memory = 8 << 20
	c := prepare(t, "idle = '10m'\nmax_calls = 512\nmax_arguments = 300000\n[records.small]\n[records.large]\n"+
		"[tools.count]\nrecords = 'large'\nkey = '{key}'\nop = 'add'\nfield = 'n'\namount = 'n'\nmin = 0")
	c.config.MemoryBytes = memory
	workers, ctx := c.startWithWorkers(t, "writer", "searcher", "adder"), t.Context()
	call := func(worker api.SluiceClient, id, tool, arguments string) {
		response, err := worker.Call(ctx, &api.CallRequest{Workflow: id, Attempt: 1, Tool: tool, ArgumentsJson: arguments})
		if response.GetAnswer().GetKind() != api.Answer_OK {
			t.Fatalf("%s gets %v, %v", tool, response, err)
		}
	}
	_, err := workers[0].Begin(ctx, &api.BeginRequest{Workflow: "fill", Attempt: 1})
	must(t, err)
	for i := range 400 {
		call(workers[0], "fill", "small.put", fmt.Sprintf(`{"key":"%d","value":1}`, i))
	}
	call(workers[0], "fill", "large.put", fmt.Sprintf(`{"key":"k","value":{"n":0,"text":%q}}`, strings.Repeat("x", 256<<10)))
	_, err = workers[0].Commit(ctx, &api.CommitRequest{Workflow: "fill", Attempt: 1, Calls: new(uint32(401))})
	must(t, err)

	for i, use := range []struct{ tool, arguments string }{{"small.find", "{}"}, {"count", `{"key":"k","n":1}`}} {
		worker, open := workers[1+i], 0
		for ; open < 20; open++ {
			if _, err = worker.Begin(ctx, &api.BeginRequest{Workflow: fmt.Sprint(open), Attempt: 1}); err != nil {
				break
			}
			call(worker, fmt.Sprint(open), use.tool, use.arguments)
		}
		if open < 5 || open > 8 || !strings.Contains(err.Error(), "keep") {
			t.Errorf("after %d workflows have called %s, the next gets %v", open, use.tool, err)
		}
	}
}
