package node_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/transport/codec"
)

const orderBookConfig = `
[services.book]
url = "BOOK"
done = "2xx"
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true

[tools]
profile = { service = "book", tier = "read", resources = ["customer/{key}"], request = { path = "/profile" } }
open_order = { service = "book", tier = "reversible", undo_leaves_trace = false, resources = ["customer/{key}/orders"], request = { path = "/open" }, undo = { path = "/cancel" } }
ship = { service = "book", approval = "1h", resources = [], may_refuse = true, schema.additionalProperties = true, request = { path = "/ship" } }
`

// startOrderBook starts a cluster around a service that numbers the orders which it opens. Nobody else uses either.
func startOrderBook(t *testing.T) (s *clienttest.Sluice, opened *atomic.Int64) {
	opened = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = "in good standing"
		if r.URL.Path == "/open" {
			answer = opened.Add(1)
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	return clienttest.Start(t, strings.Replace(orderBookConfig, "BOOK", server.URL, 1)), opened
}

func readAndOpenAnOrder(ctx context.Context, tx *client.Tx) (order int, err error) {
	if _, err := client.Call[string](ctx, tx, "profile", client.Args{"key": "ann"}); err != nil {
		return 0, err
	}
	return client.Call[int](ctx, tx, "open_order", client.Args{"key": "ann"})
}

func submitToOrderBook(t *testing.T, s *clienttest.Sluice, fn func(context.Context, *client.Tx, any) (any, error)) {
	server, err := s.Client.Serve(t.Context(), map[string]client.Handler{"order": client.Handle(fn)}, 0)
	must(t, err)
	t.Cleanup(server.Stop)
	_, err = s.Client.Submit(t.Context(), client.Submission{Name: "order", ID: "w"})
	must(t, err)
}

// A workflow reads a customer, opens an order, and asks to ship it. Nothing changes, and a person says yes to all that is asked.
func TestAWorkflowThatReadsAndThenOpensAnOrderCommitsAfterOneYes(t *testing.T) {
	for _, how := range []string{"run", "submitted"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s, opened := startOrderBook(t)
			ship := func(ctx context.Context, tx *client.Tx) (any, error) {
				order, err := readAndOpenAnOrder(ctx, tx)
				if err != nil {
					return nil, err
				}
				return client.Call[any](ctx, tx, "ship", client.Args{"order": order})
			}
			if how == "submitted" {
				submitToOrderBook(t, s, func(ctx context.Context, tx *client.Tx, _ any) (any, error) { return ship(ctx, tx) })
			}
			ended := make(chan error, 1)
			go func() {
				var err error
				if how == "submitted" {
					_, err = client.Await[any](t.Context(), s.Client, "w")
				} else {
					_, err = client.Run(t.Context(), s.Client, client.Workflow{ID: "w"}, ship)
				}
				ended <- err
			}()
			conn, err := codec.Dial(s.Gateway, nil, "")
			must(t, err)
			defer conn.Close()
			admin, yeses := api.NewAdminClient(conn), 0
			for start := time.Now(); len(ended) == 0 && time.Since(start) < maxWait; time.Sleep(20 * time.Millisecond) {
				list, err := admin.ListApprovals(t.Context(), &api.ListApprovalsRequest{})
				must(t, err)
				for _, asked := range list.Pending {
					_, err := admin.Judge(t.Context(), &api.ApprovalDecision{Workflow: "w", Digest: asked.Digest, Kind: api.ApprovalDecision_APPROVE, By: "ann"})
					must(t, err)
					yeses++
				}
			}
			if len(ended) == 0 {
				t.Fatalf("it has not ended after %d yeses", yeses)
			}
			if err := <-ended; err != nil || yeses != 1 {
				t.Fatalf("after %d yeses and %d orders it ended with: %v", yeses, opened.Load(), err)
			}
		})
	}
}

// The same workflow pauses with a question about its order. Nobody else needs the order's resources, so it must stand.
func TestAPausedWorkflowThatReadAndThenOpenedAnOrderIsAskedOnce(t *testing.T) {
	t.Parallel()
	s, opened := startOrderBook(t)
	submitToOrderBook(t, s, func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
		order, err := readAndOpenAnOrder(ctx, tx)
		if err != nil {
			return nil, err
		}
		return client.Pause[bool](ctx, tx, client.Args{"keep order": order})
	})
	var questions []string
	for len(questions) < 10 {
		status, err := s.Client.Status(t.Context(), "w", maxWait)
		must(t, err)
		if status.State != api.Submission_PAUSED {
			break
		}
		questions = append(questions, status.Question.ValueJson)
		must(t, s.Client.Answer(t.Context(), "w", status.Question, true))
	}
	if len(questions) != 1 {
		t.Fatalf("it has opened %d orders, and after each answer it asks again: %s", opened.Load(), questions)
	}
}
