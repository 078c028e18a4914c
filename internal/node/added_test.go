package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/client"
)

type (
	fragileParcel struct {
		Key     string `json:"key"`
		Fragile bool   `json:"fragile,omitempty"`
	}
	wordyParcel struct {
		Key     string `json:"key"`
		Fragile string `json:"fragile,omitempty"`
	}
	weighedParcel struct {
		Key   string `json:"key"`
		Grams int    `json:"grams"`
	}
)

// posted has what each release's workers have been given.
type posted struct {
	mu    sync.Mutex
	calls []string
}

func (p *posted) all() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.calls)
}

func hostPost[T any](c *cluster, p *posted, gateway int) (*client.App, error) {
	app := &client.App{Slots: 1}
	if _, isOld := any(*new(T)).(parcel); isOld {
		app.Slots = 64 // so it is the least busy
	}
	tool := client.Tool{Name: "post", Keyed: true, KeyLifetime: 24 * time.Hour, NeverRefuses: true, Resources: []string{}}
	client.Irreversible(app, tool, func(_ context.Context, arguments T) (any, error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.calls = append(p.calls, fmt.Sprint(arguments))
		return nil, nil
	})
	worker, err := app.Start(c.t.Context(), client.Config{Gateways: c.gateways[gateway : gateway+1], Dialer: fakeDial})
	if err == nil {
		c.t.Cleanup(worker.Close)
	}
	return app, err
}

func TestAFunctionGainsAnOptionalArgumentBesideItsOldWorkers(t *testing.T) {
	t.Parallel()
	c, p := start(t), new(posted)
	started := func(app *client.App, err error) *client.App {
		t.Helper()
		must(t, err)
		return app
	}
	first := started(hostPost[parcel](c, p, 0))
	newer := started(hostPost[fragileParcel](c, p, 1))
	second := started(hostPost[parcel](c, p, 1)) // an old one restarts
	_, err := hostPost[wordyParcel](c, p, 0)
	wantError(t, err, "disagrees with the cluster")
	_, err = hostPost[weighedParcel](c, p, 0)
	wantError(t, err, "disagrees with the cluster")

	c.await("the tool has the argument", func() bool { return strings.Contains(c.curl("ListTools", "{}").Raw, "fragile") })
	for i := range 20 {
		w := c.begin(fmt.Sprint("fragile ", i))
		w.call("post", "{'key':'f','fragile':true}").has("answer.kind", "HELD")
		w.commit().has("outcome.state", "COMMITTED")
	}
	c.drain()
	if got := p.all(); !slices.Equal(got, slices.Repeat([]string{"{f true}"}, 20)) {
		t.Fatalf("the workers got %q", got)
	}

	newer.Stop(t.Context())
	c.once("plain", "post", "{'key':'p'}")
	c.await("an old worker has run it", func() bool { return slices.Contains(p.all(), "{p}") })
	c.drain()

	first.Stop(t.Context())
	second.Stop(t.Context())
	c.await("the argument has gone with the last worker that could share it", func() bool {
		started(hostPost[parcel](c, p, 0)).Stop(t.Context())
		return !strings.Contains(c.curl("ListTools", "{}").Raw, "fragile")
	})
}

func TestARequiredArgumentIsNotAdded(t *testing.T) {
	t.Parallel()
	c, p := start(t), new(posted)
	_, err := hostPost[parcel](c, p, 0)
	must(t, err)
	_, err = hostPost[weighedParcel](c, p, 0)
	wantError(t, err, "disagrees with the cluster")
}

func TestAHeldCallDoesNotOutliveItsAddedArgument(t *testing.T) {
	t.Parallel()
	c, p := start(t), new(posted)
	old, err := hostPost[parcel](c, p, 0)
	must(t, err)
	newer, err := hostPost[fragileParcel](c, p, 0)
	must(t, err)
	c.await("the tool has the argument", func() bool { return strings.Contains(c.curl("ListTools", "{}").Raw, "fragile") })
	w := c.begin("fragile")
	w.call("post", "{'key':'f','fragile':true}").has("answer.kind", "HELD")
	old.Stop(t.Context())
	newer.Stop(t.Context())
	c.await("the release is rolled back", func() bool {
		old.Stop(t.Context())
		old, err = hostPost[parcel](c, p, 0)
		must(t, err)
		return !strings.Contains(c.curl("ListTools", "{}").Raw, "fragile")
	})
	if reply := w.commit().Raw; !strings.Contains(reply, "fail its schema") {
		t.Fatal(reply)
	}
	c.drain()
	if got := p.all(); len(got) > 0 {
		t.Fatalf("the old worker got %q", got)
	}
}
