package node_test

import (
	"context"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// whilePaused submits a workflow, has another program move money on ann's account while
// that is paused, answers its question, and returns its result.
func whilePaused(t *testing.T, c *cluster, amount int, fn func(context.Context, *client.Tx, any) (int, error)) (int, error) {
	ctx, worker := t.Context(), c.dial(c.gateways[0])
	server, err := worker.Serve(ctx, map[string]client.Handler{"buy": client.Handle(fn)}, 0)
	must(t, err)
	defer server.Stop()
	id, err := worker.Submit(ctx, client.Submission{Name: "buy", ID: "w"})
	must(t, err)
	paused, err := worker.Status(ctx, id, maxWait)
	must(t, err)
	if paused.State != api.Submission_PAUSED {
		t.Fatalf("it has not paused: %v", paused)
	}
	c.shop.mu.Lock()
	c.shop.enter("ann", amount, false)
	c.shop.mu.Unlock()
	must(t, worker.Answer(ctx, id, paused.Question, true))
	return client.Await[int](ctx, worker, id)
}

// Ann has 100, and the price is 150. The workflow asks her to top up, and she pays in 900 before she answers.
func TestAResumedWorkflowSeesATopUpThatWasMadeWhileItWasPaused(t *testing.T) {
	if knownbug.Open(t, "balance-kept-over-pause") {
		return
	}
	t.Parallel()
	c := start(t)
	_, err := whilePaused(t, c, +900, func(ctx context.Context, tx *client.Tx, _ any) (int, error) {
		price := client.Args{"key": "ann", "n": 150}
		if _, err := client.Call[any](ctx, tx, "charge", price); err == nil {
			return 0, nil
		}
		if _, err := client.Pause[bool](ctx, tx, "please top up, and then answer"); err != nil {
			return 0, err
		}
		_, err := client.Call[any](ctx, tx, "charge", price)
		return 0, err
	})
	if err != nil {
		t.Fatalf("ann has had 1000 since before the answer, but a charge of 150 ends with: %v", err)
	}
	c.delivered("ann+900", "ann-150")
}

// Ann has 100, and another program pays out all of it before the question is answered.
func TestAResumedWorkflowReadsAFreshBalance(t *testing.T) {
	if knownbug.Open(t, "balance-kept-over-pause") {
		return
	}
	t.Parallel()
	balance, err := whilePaused(t, start(t), -100, func(ctx context.Context, tx *client.Tx, _ any) (int, error) {
		if _, err := client.Call[int](ctx, tx, "balance", client.Args{"key": "ann"}); err != nil {
			return 0, err
		}
		if _, err := client.Pause[bool](ctx, tx, "ship on account?"); err != nil {
			return 0, err
		}
		return client.Call[int](ctx, tx, "balance", client.Args{"key": "ann"})
	})
	must(t, err)
	if balance != 0 {
		t.Fatalf("the workflow committed on a balance of %d that it read after the answer, though ann has had 0 since before it", balance)
	}
}
