package mcpserver

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"sluice/client"
	"sluice/client/clienttest"
)

func TestAModelIsToldThatAFailedReadNowHasAnAnswer(t *testing.T) {
	t.Parallel()
	type customer struct {
		Name string `json:"name"`
	}
	var ordered atomic.Bool
	app := &client.App{}
	client.Read(app, client.Tool{Name: "find_order", Resources: []string{"customer/{name}"}}, func(context.Context, customer) (int, error) {
		if !ordered.Load() {
			return 0, errors.New("there is no order")
		}
		return 7, nil
	})
	client.Reversible(app, client.Tool{Name: "open_order", Keyed: true, Resources: []string{"customer/{name}"}},
		func(context.Context, customer) (int, error) { ordered.Store(true); return 7, nil },
		func(context.Context, int, customer) error { ordered.Store(false); return nil })
	config := client.Config{Gateways: []string{clienttest.Start(t, "").Gateway}}
	_, err := app.Start(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { app.Stop(context.Background()) })

	url, ann := serveHTTP(t, config), object{"name": "ann"}
	a, b := connect(t, url, ""), connect(t, url, "")
	a.call("begin", nil, statusOpen)
	a.call("find_order", ann, statusFailed, "there is no order")
	b.call("begin", nil, statusOpen)
	b.call("open_order", ann, statusOK)
	b.call("commit", nil, statusCommitted)
	a.call("commit", nil, statusStale, "there is no order", "returned 7")
	a.call("commit", nil, statusCommitted)
}
