package node_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

func submitAndAwaitItsPause(t *testing.T, worker *client.Client, id string) *api.Submission {
	t.Helper()
	_, err := worker.Submit(t.Context(), client.Submission{Name: "buy", ID: id, Input: id})
	must(t, err)
	paused, err := worker.Status(t.Context(), id, maxWait)
	must(t, err)
	if paused.State != api.Submission_PAUSED {
		t.Fatalf("it has not paused: %v", paused)
	}
	return paused
}

// The seat is taken, so the workflow asks a person. Another program frees the seat before the answer. After a yes to an approval
// request, the refused call would be made again. After a pause, the workflow must not commit on the old refusal either.
func TestAResumedWorkflowDoesNotEndOnARefusalFromBeforeItsPause(t *testing.T) {
	if knownbug.Open(t, "refusal-kept-over-pause") {
		return
	}
	t.Parallel()
	for name, fails := range map[string]bool{"it commits": false, "it fails": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t)
			c.shop.mu.Lock()
			c.shop.seats["1"] = true
			c.shop.mu.Unlock()
			worker := c.dial(c.gateways[0])
			server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (string, error) {
				_, refusal := client.Call[any](ctx, tx, "sit", client.Args{"key": "1"})
				if refusal == nil {
					return "seated", nil
				}
				if _, err := client.Pause[bool](ctx, tx, "seat 1 is taken: free it if you can, and then answer"); err != nil || fails {
					return "", cmp.Or(err, refusal)
				}
				_, err := client.Call[any](ctx, tx, "mail", client.Args{"key": "sorry, seat 1 is taken"})
				return "sold out", err
			})}, 0)
			must(t, err)
			defer server.Stop()
			paused := submitAndAwaitItsPause(t, worker, "w")
			c.shop.mu.Lock()
			delete(c.shop.seats, "1")
			c.shop.mu.Unlock()
			must(t, worker.Answer(t.Context(), "w", paused.Question, true))
			result, err := client.Await[string](t.Context(), worker, "w")
			c.drain()
			if seen, _ := c.shop.seen(); result != "seated" {
				t.Fatalf("the seat has been free since before the answer, but the workflow ended with %q, %v, and the shop saw %q", result, err, seen)
			}
		})
	}
}

// Two people answer one question. The second is refused if the workflow has not ended yet, and must be if it has.
func TestAnAnswerThatDidNotCountIsNotConfirmed(t *testing.T) {
	if knownbug.Open(t, "late-answer") {
		return
	}
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways[0])
	server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (bool, error) {
		return client.Pause[bool](ctx, tx, "may it be sold?")
	})}, 0)
	must(t, err)
	defer server.Stop()
	paused := submitAndAwaitItsPause(t, worker, "w")
	must(t, worker.Answer(t.Context(), "w", paused.Question, true))
	sold, err := client.Await[bool](t.Context(), worker, "w")
	must(t, err)
	if err := worker.Answer(t.Context(), "w", paused.Question, false); err == nil {
		t.Fatalf("a no was confirmed, though the workflow had committed with %v", sold)
	}
}

// A paused workflow that has made a reversible call keeps a place among the open attempts for a day.
func TestPausedWorkflowsDoNotKeepOthersOut(t *testing.T) {
	if knownbug.Open(t, "paused-fill-the-cluster") {
		return
	}
	t.Parallel()
	const limit = 8
	c := start(t, fmt.Sprint("max_cluster_open = ", limit))
	worker := c.dial(c.gateways[0])
	server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, seat string) (bool, error) {
		if _, err := client.Call[any](ctx, tx, "sit", client.Args{"key": seat}); err != nil {
			return false, err
		}
		return client.Pause[bool](ctx, tx, "keep it?")
	})}, 0)
	must(t, err)
	defer server.Stop()
	for i := range limit {
		submitAndAwaitItsPause(t, worker, fmt.Sprint("w", i))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := client.Run(ctx, worker, client.Workflow{ID: "other", MaxAttempts: 100}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "put", client.Args{"key": "a", "n": 1})
	}); err != nil {
		t.Fatalf("nothing runs, but an unrelated workflow ends with: %v", err)
	}
}
