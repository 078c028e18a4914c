package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
)

// startWithBriefHold launches a cluster whose hold lasts 6 s.
func startWithBriefHold(t *testing.T) *cluster {
	c := prepare(t)
	c.configure(`lifetime = "forever"`, "lifetime = '6s'\nlate_undo = 'send'", `hold = "sit"`, "hold = 'sit'\nmay_refuse = true", `"/sit"`, `"/sit-with-id"`,
		`"/stand", body = { key = "{@result.seat}" }`, `"/stand-by-id", body = { hold = "{@result.hold}" }`)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

// eventually reports whether something comes true within a time.
func eventually(within time.Duration, done func() bool) bool {
	for start := time.Now(); time.Since(start) < within; time.Sleep(20 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return done()
}

// allOrNothing makes calls, as pairs of tool and arguments, and commits. A call may not fail.
// afterCommit may be nil. In the end the shop must have all of want, or nothing that has not been undone.
func (c *cluster) allOrNothing(calls, want []string, afterCommit func()) {
	c.t.Helper()
	w := c.begin("order")
	for call := range slices.Chunk(calls, 2) {
		if r := w.call(call[0], call[1]); !r.Get("answer").Exists() {
			c.t.Fatalf("%s: %s", call[0], r.Raw)
		}
	}
	state := w.commit().Get("outcome.state").Str
	if afterCommit != nil {
		afterCommit()
	}
	var effects []string
	whole := func() bool {
		effects, _ = c.shop.seen()
		if state == "COMMITTED" {
			return !slices.ContainsFunc(want, func(e string) bool { return !slices.Contains(effects, e) })
		}
		held := func(e string) bool {
			return strings.Contains(e, "=") || strings.HasPrefix(e, "mail") || strings.HasPrefix(e, "book")
		}
		return !slices.ContainsFunc(effects, held) && slices.Contains(effects, "ann-5") == slices.Contains(effects, "ann+5")
	}
	if !eventually(15*time.Second, whole) {
		c.t.Fatalf("the workflow is %s and half-applied: the shop saw %q of %q. Parked: %s",
			state, effects, want, c.curl("ListParked", "{}").Get("parked.#.reason").Raw)
	}
}

// The mail is the only call here that can be refused, so it is enough to send it first.
func TestKnownLimitAnIrreversibleCallThatIsRefusedLeavesTheChargeStanding(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.cannotFound("decides = true", mailMayRefuse, mailRequest)
	c.configure(mailMayRefuse, mailRequest+"decides = true\n")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/mail", http.StatusUnprocessableEntity)
	c.refusedWhole("order", "mail", "{'key':'ticket'}")
	c.shop.fail("/mail", 0)
	c.chargeAnd("next", "mail", "{'key':'ticket'}").has("outcome.state", "COMMITTED")
	c.delivered("ann-5", "ann+5", "ann-5", "mail ticket")
}

func TestKnownLimitAWriteThatIsRefusedLeavesTheChargeStanding(t *testing.T) {
	t.Parallel()
	c, store := startWithDecidingStore(t)
	store.refuses.Store(true)
	c.refusedWhole("order", "take", "{'key':'a','n':1}")
	store.refuses.Store(false)
	c.chargeAnd("next", "take", "{'key':'a','n':1}").has("outcome.state", "COMMITTED")
	c.delivered("ann-5", "ann+5", "ann-5", "a=9")
}

// A second workflow reads a record while a write to it is on its way, and is charged by what it read. The store then refuses the write.
func TestKnownLimitAWorkflowCommitsOnAValueThatItsStoreNeverTakes(t *testing.T) {
	t.Parallel()
	c, store := startWithDecidingStore(t)
	store.refuses.Store(true)
	arrived, release := c.shop.stall("/decisions")
	defer release()
	writer, written := c.begin("writer"), make(chan response, 1)
	writer.call("put", "{'key':'a','n':77}").has("answer.kind", "OK")
	go func() { written <- writer.commit() }()
	<-arrived
	reader := c.begin("reader")
	price := reader.call("get", "{'key':'a'}").Get("answer.value").String()
	reader.call("charge", "{'key':'ann','n':"+price+"}")
	release()
	reader.commit().has("outcome.state", "COMMITTED")
	(<-written).has("outcome.state", "ABORTED")
	c.delivered("ann-10")
}

func TestKnownLimitAFunctionThatRefusesLeavesTheChargeStanding(t *testing.T) {
	t.Parallel()
	c := start(t)
	var sent atomic.Int32
	host := func(tool client.Tool) error {
		app := new(client.App)
		client.Irreversible(app, tool, func(_ context.Context, p parcel) (any, error) {
			if p.Key == "7" {
				return nil, client.Refuse("no truck is free", nil)
			}
			return sent.Add(1), nil
		})
		worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
		if err == nil {
			t.Cleanup(worker.Close)
		}
		return err
	}
	wantError(t, host(client.Tool{Name: "truck", Keyed: true, KeyLifetime: 24 * time.Hour}), "must say how it can be refused: decides")
	must(t, host(client.Tool{Name: "truck", Keyed: true, KeyLifetime: 24 * time.Hour, RemembersRefusals: true, Decides: true, Resources: []string{}}))
	c.refusedWhole("order", "truck", "{'key':'7'}")
	c.chargeAnd("next", "truck", "{'key':'8'}").has("outcome.state", "COMMITTED")
	c.delivered("ann-5", "ann+5", "ann-5")
	if sent.Load() != 1 {
		t.Errorf("%d trucks were sent", sent.Load())
	}
}

// The seat is still free when the service is back, and the purchase would be accepted.
func TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpiresInAnOutage(t *testing.T) {
	t.Parallel()
	c := startWithBriefHold(t)
	c.shop.holdsLast = 6 * time.Second
	c.shop.fail("/book", http.StatusTooManyRequests)
	time.AfterFunc(8*time.Second, func() { c.shop.fail("/book", 0) })
	c.allOrNothing([]string{"charge", "{'key':'ann','n':5}", "book", "{'key':'7'}"}, []string{"ann-5", "book 7"}, func() { time.Sleep(8 * time.Second) })
	c.curl("GetOutcome", "{'workflow':'order'}").has("state", "COMMITTED")
}

// The shop does not keep to the lifetime that is declared. No hold is undone after its commit, so the next is refused.
func TestAPurchaseIsParkedAfterAnOutageIfItsServiceNeverEndsItsHold(t *testing.T) {
	t.Parallel()
	c := startWithBriefHold(t)
	c.shop.fail("/book", http.StatusTooManyRequests)
	c.once("order", "book", "{'key':'7'}")
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	c.shop.fail("/book", 0)
	parked := c.curl("ListParked", "{}")
	parked.has("parked.0.tool", "book", "parked.0.in_doubt", "true") // since a proxy may have repeated what got a 429
	c.curl("Resolve", "{'action':'RETRY','without_hold':true,'round':1,'effect':"+parked.Get("parked.0.effect").Raw+"}")
	c.delivered("sit 7", "book 7")
}

// The mail was called first, and its service is down for longer than the hold lasts.
func TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpiresBehindAnotherEffect(t *testing.T) {
	t.Parallel()
	c := startWithBriefHold(t)
	c.shop.fail("/mail", http.StatusTooManyRequests)
	time.AfterFunc(8*time.Second, func() { c.shop.fail("/mail", 0) })
	c.allOrNothing([]string{"charge", "{'key':'ann','n':5}", "mail", "{'key':'confirmed'}", "book", "{'key':'7'}"},
		[]string{"ann-5", "mail confirmed", "book 7"}, func() { time.Sleep(8 * time.Second) })
	c.curl("GetOutcome", "{'workflow':'order'}").has("state", "COMMITTED")
}

// Two people are shown one question. The first says yes, and the workflow ends. The second's no is taken without an error.
func TestKnownLimitAnAnswerThatDidNotCountIsReportedAsTaken(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways...)
	_, err := worker.Serve(t.Context(), map[string]client.Handler{
		"refund": client.Handle(func(ctx context.Context, tx *client.Tx, key string) (bool, error) {
			yes, err := client.Pause[bool](ctx, tx, "may I refund "+key)
			if err == nil && yes {
				_, err = client.Call[any](ctx, tx, "mail", parcel{key})
			}
			return yes, err
		}),
	}, 1)
	must(t, err)
	id, err := worker.Submit(t.Context(), client.Submission{Name: "refund", Input: "order"})
	must(t, err)
	paused, err := worker.Status(t.Context(), id, maxWait)
	must(t, err)
	must(t, worker.Answer(t.Context(), id, paused.Question, true))
	_, err = client.Await[bool](t.Context(), worker, id)
	must(t, err)
	c.delivered("mail order")

	if err := worker.Answer(t.Context(), id, paused.Question, false); err == nil {
		t.Error("the Go SDK reports a no as taken, though the workflow has committed on a yes")
	}
	if r := c.curl("Steer", "{'workflow':'"+id+"','action':'ANSWER','key':'AAAAAAAAAAAAAAAAAAAAAA==','answer':false}"); r.status == http.StatusOK {
		t.Errorf("over HTTP, an answer to a question that was never asked gets 200 %.200s", r.Raw)
	}
}

// Each round declares a tool through one gateway, and once that has returned calls it through the other.
func TestKnownLimitADeclaredToolIsUnknownOnAnotherGateway(t *testing.T) {
	t.Parallel()
	c := start(t)
	caller := c.dial(c.gateways[0])
	const rounds = 20
	var failures []error
	for i := range rounds {
		name := fmt.Sprint("post", i)
		c.mustHost(client.Tool{Name: name}, func() {}, c.gateways[1])
		err := callAlone(t, caller, name, name)
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && !(ok && refusal.Retryable) {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		t.Errorf("%d of %d workflows failed, and not as retryable: %v", len(failures), rounds, failures[0])
	}
}

func TestKnownLimitASubmittedWorkflowFailsForGoodOnAToolThatIsDeclared(t *testing.T) {
	t.Parallel()
	c := start(t)
	caller := c.dial(c.gateways[0])
	_, err := caller.Serve(t.Context(), map[string]client.Handler{
		"use": client.Handle(func(ctx context.Context, tx *client.Tx, tool string) (any, error) {
			return client.Call[any](ctx, tx, tool, parcel{tool})
		}),
	}, 1)
	must(t, err)
	const rounds = 20
	var failures []error
	for i := range rounds {
		name := fmt.Sprint("post", i)
		c.mustHost(client.Tool{Name: name}, func() {}, c.gateways[1])
		id, err := caller.Submit(t.Context(), client.Submission{Name: "use", Input: name})
		must(t, err)
		if _, err := client.Await[any](t.Context(), caller, id); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		t.Errorf("%d of %d submitted workflows have failed for good: %v", len(failures), rounds, failures[0])
	}
}

// "Once the command has returned, no workflow commits under an earlier version." The function goes on
// without a tool that it is told does not exist, as an agent does.
func TestKnownLimitAWorkflowCommitsOnUnknownToolAfterTheToolWasApplied(t *testing.T) {
	t.Parallel()
	c := start(t)
	caller, admin, text := c.dial(c.gateways[0]), api.NewAdminClient(c.connect(c.gateways[1])), c.text
	const rounds = 20
	wrong := 0
	for i := range rounds {
		name := fmt.Sprint("post", i)
		text += "\n[tools." + name + "]\nservice = 'shop'\nresources = []\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/post' }\n"
		_, err := admin.Configure(t.Context(), &api.ConfigureRequest{Text: text, Replaces: uint64(i)})
		must(t, err)
		out, err := client.Run(t.Context(), caller, client.Workflow{ID: name}, func(ctx context.Context, tx *client.Tx) (bool, error) {
			_, missing := client.Call[any](ctx, tx, name, parcel{name})
			_, err := client.Call[any](ctx, tx, "mail", parcel{name})
			return missing != nil, err
		})
		if err == nil && out.Value {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of %d workflows began after their tool was applied, were told that there is none, and committed on that", wrong, rounds)
	}
}

// The mail quotes a record that others change while the person reads. The person says yes to everything.
func TestKnownLimitAWorkflowThatIsAlwaysApprovedNeverEnds(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	worker := c.dial(c.gateways...)
	c.once("stock", "put", "{'key':'a','n':1000}")
	var ended atomic.Bool
	go func() {
		defer ended.Store(true)
		_, _ = client.Run(t.Context(), worker, client.Workflow{ID: "report"}, func(ctx context.Context, tx *client.Tx) (any, error) {
			left, err := client.Call[int](ctx, tx, "get", parcel{"a"})
			if err != nil {
				return nil, err
			}
			return client.Call[any](ctx, tx, "mail", parcel{fmt.Sprint(left, " are left")})
		})
	}()
	const patience = 50
	last := ""
	for yeses := range patience {
		var asked response
		c.await("it asks or ends", func() bool {
			asked = c.oldestApproval()
			return ended.Load() || asked.Exists() && asked.Get("digest").Str != last
		})
		if ended.Load() {
			return
		}
		last = asked.Get("digest").Str
		sold := make(chan struct{})
		go func() {
			defer close(sold)
			_, _ = client.Run(t.Context(), worker, client.Workflow{ID: fmt.Sprint("sale", yeses)}, func(ctx context.Context, tx *client.Tx) (any, error) {
				return client.Call[any](ctx, tx, "take", client.Args{"key": "a", "n": 1})
			})
		}()
		select {
		case <-sold:
		case <-time.After(time.Second): // it may be made to wait
		}
		c.judge("APPROVE", asked)
	}
	t.Errorf("after %d yeses the workflow has neither committed nor been refused", patience)
}
