package node_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

// A workflow that is run directly charges a card, and its model is down, so the SDK tries it again. The refund is held
// until the second attempt is seen to wait, or has charged.
func TestARetryDoesNotChargeAgainBeforeItsRefund(t *testing.T) {
	t.Parallel()
	c := start(t)
	var unrefunded, attempts atomic.Int32
	var chargedTwice atomic.Bool
	mayRefund := make(chan struct{})
	app := new(client.App)
	charge := client.Reversible(app, client.Tool{Name: "charge_card", UndoLeavesTrace: new(false), Unkeyed: true, Resources: []string{}},
		func(context.Context, parcel) (bool, error) {
			if unrefunded.Add(1) > 1 {
				chargedTwice.Store(true)
			}
			return true, nil
		},
		func(context.Context, bool, parcel) error { <-mayRefund; unrefunded.Add(-1); return nil })
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	t.Cleanup(worker.Close)
	ended := make(chan error, 1)
	go func() {
		_, err := client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (bool, error) {
			if _, err := charge.Call(ctx, tx, parcel{"ann"}); err != nil || attempts.Add(1) > 1 {
				return true, err
			}
			return false, api.Errorf(api.Error_OVERLOADED, "the model is down")
		})
		ended <- err
	}()
	for len(ended) == 0 && !strings.Contains(c.curl("ListWorkflows", "{}").Raw, "its compensations") {
		time.Sleep(10 * time.Millisecond)
	}
	close(mayRefund)
	if must(t, <-ended); chargedTwice.Load() {
		t.Fatal("the second attempt charged the card before the first had been refunded")
	}
}
