package node_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
)

// A workflow charges, calls a function that decides, and mails its result. It runs in each way, and waits for a person in each way.
func TestAFunctionDecidesHoweverItsWorkflowRuns(t *testing.T) {
	t.Parallel()
	for _, way := range []struct{ submitted, approval, pause bool }{{}, {approval: true}, {submitted: true}, {true, true, false}, {true, false, true}, {true, true, true}} {
		for _, refuses := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, refuses: %t", way, refuses), func(t *testing.T) {
				t.Parallel()
				c := start(t)
				var runs, raised atomic.Int32
				tool := client.Tool{Name: "truck", Keyed: true, KeyLifetime: 24 * time.Hour, RemembersRefusals: true, Decides: true, Resources: []string{"truck/{key}"}}
				if way.approval {
					tool.Approval = 10 * maxWait
				}
				app := new(client.App)
				client.Irreversible(app, tool, func(context.Context, parcel) (string, error) {
					if raised.Add(1) == 1 {
						return "", errors.New("the line is down")
					}
					if runs.Add(1); refuses {
						return "", client.Refuse("no truck is free", nil)
					}
					return "T7", nil
				})
				worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways})
				must(t, err)
				t.Cleanup(worker.Close)
				order := func(ctx context.Context, tx *client.Tx, _ string) (any, error) {
					if _, err := client.Call[any](ctx, tx, "charge", client.Args{"key": "ann", "n": 5}); err != nil {
						return nil, err
					}
					truck, err := client.Call[string](ctx, tx, "truck", parcel{"7"})
					if err == nil && way.pause {
						_, err = client.Pause[bool](ctx, tx, "shall it go")
					}
					if err != nil {
						return nil, err
					}
					return client.Call[any](ctx, tx, "mail", parcel{truck})
				}
				ended := make(chan error, 1)
				if way.submitted {
					_, err := worker.Serve(t.Context(), map[string]client.Handler{"order": client.Handle(order)}, 1)
					must(t, err)
					id, err := worker.Submit(t.Context(), client.Submission{Name: "order", Input: ""})
					must(t, err)
					if way.pause {
						paused, err := worker.Status(t.Context(), id, maxWait)
						must(t, err)
						must(t, worker.Answer(t.Context(), id, paused.Question, true))
					}
					go func() { _, err := client.Await[any](t.Context(), worker, id); ended <- err }()
				} else {
					go func() {
						_, err := client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) { return order(ctx, tx, "") })
						ended <- err
					}()
				}
				if way.approval {
					c.await("it asks", func() bool { return c.oldestApproval().Exists() })
					if raised.Load() != 0 {
						t.Error("the function has run before the yes")
					}
					c.judge("APPROVE", c.oldestApproval())
				}
				if err := <-ended; refuses {
					wantError(t, err, "no truck is free")
					c.delivered("ann-5", "ann+5")
				} else {
					must(t, err)
					c.delivered("ann-5", "mail T7")
				}
				if runs.Load() != 1 {
					t.Errorf("the function has decided %d times", runs.Load())
				}
			})
		}
	}
}
