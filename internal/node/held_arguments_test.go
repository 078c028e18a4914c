package node_test

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

type ban struct {
	Host netip.Addr `json:"host"`
}

// offerBans starts a worker with the functions "ban" and "banned", whose argument has a type that its schema does not show.
func offerBans(c *cluster, banned chan<- netip.Addr) *client.App {
	tool := client.Tool{Name: "banned", Schema: `{"type":"object"}`, Resources: []string{"host/{host}"}}
	app := new(client.App)
	client.Read(app, tool, func(context.Context, ban) (bool, error) { return false, nil })
	tool.Name, tool.Keyed, tool.KeyLifetime, tool.NeverRefuses = "ban", true, 24*time.Hour, true
	client.Irreversible(app, tool, func(_ context.Context, b ban) (any, error) { banned <- b.Host; return nil, nil })
	worker, err := app.Start(c.t.Context(), client.Config{Gateways: c.gateways})
	must(c.t, err)
	c.t.Cleanup(worker.Close)
	return app
}

func callAbout(c *cluster, tool, host string) error {
	_, err := client.Run(c.t.Context(), c.dial(c.gateways[0]), client.Workflow{ID: tool + host}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, tool, client.Args{"host": host})
	})
	return err
}

func TestAWorkerChecksTheArgumentsOfAHeldCallBeforeTheCommit(t *testing.T) {
	t.Parallel()
	c, banned := start(t), make(chan netip.Addr, 4)
	offerBans(c, banned)
	c.await("the log knows of the worker", func() bool { return callAbout(c, "banned", "::1") == nil })
	for _, row := range []struct{ tool, host, want string }{
		{"ban", "nowhere", "do not fit"}, {"ban", "::AB", `must be spelled "::ab"`}, {"banned", "::AB", `must be spelled "::ab"`},
	} {
		if err := callAbout(c, row.tool, row.host); err == nil || !strings.Contains(err.Error(), row.want) {
			t.Errorf("%s of %s: %v", row.tool, row.host, err)
		}
	}
	must(t, callAbout(c, "ban", "::ab"))
	if host := <-banned; host.String() != "::ab" {
		t.Errorf("%s was banned", host)
	}
}

func TestAHeldCallIsCheckedWhileItsFunctionHasNoWorker(t *testing.T) {
	t.Parallel()
	c, banned := start(t), make(chan netip.Addr, 1)
	offerBans(c, nil).Stop(t.Context())
	bad, good := make(chan error, 1), make(chan error, 1)
	go func() { bad <- callAbout(c, "ban", "nowhere") }()
	go func() { good <- callAbout(c, "ban", "::1") }()
	select {
	case err := <-bad:
		t.Fatalf("it has not waited for a worker, and ends with %v", err)
	case <-time.After(time.Second): // it passes whenever the worker comes
	}
	offerBans(c, banned)
	if err := <-bad; err == nil || !strings.Contains(err.Error(), "do not fit") {
		t.Errorf("the call that cannot be loaded ends with %v", err)
	}
	must(t, <-good)
	<-banned
}

func TestAnIDTellsApartInputsOfTwoTypesWithTheSameJSON(t *testing.T) {
	t.Parallel()
	type approve struct{ Order int }
	type reject struct{ Order int }
	c := start(t)
	worker := c.dial(c.gateways[0])
	run := func(input any) error {
		_, err := client.Run(t.Context(), worker, client.Workflow{ID: "w", Input: input}, func(context.Context, *client.Tx) (any, error) { return nil, nil })
		return err
	}
	must(t, run(approve{1}))
	must(t, run(approve{1}))
	if err, _ := errors.AsType[*api.Error](run(reject{1})); err.GetCode() != api.Error_ID_REUSED {
		t.Errorf("the other input gets %v", err)
	}
}
