package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
)

// The supplier answers a repeated number with the order as it is now, and cancelling it raises its version.
func TestARetryDoesNotCommitOnTheCancelledOrderThatAFunctionReturns(t *testing.T) {
	type order struct {
		Number  string
		Version int32
	}
	onFakeClock(t, func(t *testing.T) {
		c, app := start(t), new(client.App)
		var cancellations atomic.Int32
		client.Reversible(app, client.Tool{Name: "place", UndoLeavesTrace: new(true), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"parcel/{key}"}},
			func(_ context.Context, p parcel) (order, error) { return order{p.Key, 1 + cancellations.Load()}, nil },
			func(context.Context, order, parcel) error {
				cancellations.Add(1)
				return nil
			})
		worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1], Dialer: fakeDial})
		must(t, err)
		defer worker.Close()
		first := c.begin("w")
		first.call("place", "{'key':'1'}").has("answer.value.Version", "1")
		first.send("Abort", "")
		c.await("the order is cancelled", func() bool { return cancellations.Load() == 1 })

		retry := c.named("w")
		retry.id = "'workflow':'w','attempt':2"
		retry.send("Begin", "").has("outcome.state", "OPEN")
		retry.call("place", "{'key':'1'}")
		if retry.commit().Get("outcome.state").Str == "COMMITTED" {
			t.Error("the retry commits on its cancelled order")
		}
	})
}
