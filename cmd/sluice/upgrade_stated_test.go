//go:build integration

package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/client"
	"sluice/internal/lab/cluster"
)

// The previous release's example says nothing of how a booking or a mail can be refused, and nor does its worker's function.
func TestWhatThePreviousReleaseStoredGoesOnWorking(t *testing.T) {
	older, newer, source := buildReleases(t)
	var mails atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"id":%d}`, mails.Add(1))
	}))
	defer service.Close()
	for _, name := range []string{"INVENTORY", "LEDGER", "CARRIER", "EMAIL"} {
		t.Setenv(name+"_URL", service.URL)
	}
	d := &deployment{t: t, dir: t.TempDir()}
	var err error
	d.group, _, err = cluster.NewGroup(context.Background(), older, filepath.Join(d.dir, "logs"))
	d.must(err)
	t.Cleanup(d.group.Close)

	oldFile, newFile := filepath.Join(source, "examples/tidewater/sluice.toml"), "../../examples/tidewater/sluice.toml"
	replicas, first, second := "1="+d.freeAddr(), d.freeAddr(), d.freeAddr()
	serve := []string{"serve", "--cluster", "test", "--replicas", replicas, "--config", oldFile, "--listen"}
	node := d.group.Add("node", cluster.Replica, append(serve, first, "--id", "1", "--data", d.data(0), "--found")...)
	gateway := d.group.Add("gateway", cluster.Gateway, append(serve, second)...)
	start := func(p *cluster.Process, binary, address string) {
		if p.Running() {
			p.Stop()
			<-p.Exited()
		}
		p.Replace(binary)
		d.must(p.Start())
		d.must(cluster.AwaitHTTP(t.Context(), "http://"+address+"/ready"))
	}
	apply := func(file string, replaces int) error {
		_, err := sluice(t.Context(), "config", "apply", file, "--replaces", fmt.Sprint(replaces), "--gateway", second)
		return err
	}
	edited := func(comment string) string {
		text, err := os.ReadFile(oldFile)
		d.must(err)
		file := filepath.Join(d.dir, comment+".toml")
		d.must(os.WriteFile(file, fmt.Appendln(text, "#", comment), 0o644))
		return file
	}
	work := func(address string, tool client.Tool) error {
		app := new(client.App)
		client.Irreversible(app, tool, func(context.Context, struct{}) (any, error) { return mails.Add(1), nil })
		worker, err := app.Start(t.Context(), client.Config{Gateways: []string{address}})
		if err != nil {
			return err
		}
		defer app.Stop(t.Context())
		before := mails.Load()
		_, err = client.Run(t.Context(), worker, client.Workflow{ID: fmt.Sprint("order-", before)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			if _, err := client.Call[any](ctx, tx, tool.Name, struct{}{}); err != nil {
				return nil, err
			}
			return client.Call[any](ctx, tx, "email", map[string]string{"subject": "order", "memo": "m", "body": "b"})
		})
		d.must(err)
		d.await("the function has run, and the mail has gone", func() bool { return mails.Load() >= before+2 })
		return nil
	}
	refused := func(err error, part string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Fatalf("got %v, want an error that says %q", err, part)
		}
	}
	silent := client.Tool{Name: "post", Keyed: true}
	deciding := client.Tool{Name: "confirm", Keyed: true, RemembersRefusals: true, Decides: true, Resources: []string{}}

	// Before the switch, nothing new is asked for, and nothing is stored that the old gateway cannot read.
	start(node, older, first)
	start(gateway, newer, second)
	refused(apply(newFile, 0), "sluice upgrade finish")
	refused(work(second, deciding), "sluice upgrade finish")
	refused(work(first, deciding), "tier")
	d.must(apply(edited("before"), 0))
	d.must(work(second, silent))
	d.must(work(second, client.Tool{Name: "stated", Keyed: true, NeverRefuses: true, Resources: []string{}}))
	d.must(work(first, silent))

	start(node, newer, first)
	d.await("the upgrade is finished", func() bool {
		_, err := sluice(t.Context(), "upgrade", "finish", "--gateway", second)
		return err == nil
	})

	// After it, what is stored still works, also for a gateway that starts with the old file. What is new must be stated.
	start(gateway, newer, second)
	d.must(work(second, silent))
	refused(work(second, client.Tool{Name: "other", Keyed: true}), "must say how it can be refused")
	refused(apply(edited("after"), 1), "tools.book: must say how it can be refused")
	d.must(work(second, deciding))
	d.await("the new example is applied", func() bool { return apply(newFile, 1) == nil })
	d.must(work(second, silent))
}
