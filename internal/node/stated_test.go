package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/node"
	"sluice/internal/replica"
)

// These are parts of testdata/sluice.toml.
const (
	mailRequest      = "request = { path = \"/mail\" }\nresources = []\n"
	mailMayRefuse    = mailRequest + "may_refuse = true\n"
	shopsKeyLifetime = "key_lifetime = \"24h\"\n"
	shopMayRefuse    = "may_refuse = true # a test can have the shop refuse anything\n"
)

// cannotFound checks that a new cluster refuses the configuration with some changes, and that its error has a part.
func (c *cluster) cannotFound(part string, changes ...string) {
	c.t.Helper()
	c.configure(changes...)
	listener := c.listen()
	config := c.config
	config.Replicas, config.Listener = map[uint64]string{1: listener.Addr().String()}, c.listen()
	stop := c.serve(func(ctx context.Context) error {
		return node.RunReplica(ctx, replica.Config{
			ID: 1, Peers: config.Replicas, Listener: listener, Found: true, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler),
		})
	})
	defer stop()
	ctx, cancel := context.WithTimeout(c.t.Context(), maxWait)
	defer cancel()
	wantError(c.t.(*testing.T), node.RunGateway(ctx, config), part)
}

// chargeAnd commits a workflow that charges ann, and makes one more call.
func (c *cluster) chargeAnd(workflow, tool, arguments string) response {
	c.t.Helper()
	w := c.begin(workflow)
	w.call("charge", "{'key':'ann','n':5}").has("answer.kind", "OK")
	if r := w.call(tool, arguments); !r.Get("answer").Exists() {
		c.t.Fatalf("%s: %s", tool, r.Raw)
	}
	return w.commit()
}

// refusedWhole is chargeAnd for a call that its service refuses. The workflow must abort, and leave nothing behind.
func (c *cluster) refusedWhole(workflow, tool, arguments string) {
	c.t.Helper()
	outcome := c.chargeAnd(workflow, tool, arguments)
	outcome.has("outcome.state", "ABORTED")
	outcome.has("outcome.error.code", "REFUSED_AT_COMMIT")
	c.delivered("ann-5", "ann+5")
}

// decidingStore decides on the shop's records. It checks no step, so a test must not change a record that another workflow has read.
type decidingStore struct {
	shop     *shop
	refuses  atomic.Bool // every workflow that writes
	verdicts map[string]string
}

func (d *decidingStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		d.shop.ServeHTTP(w, r)
		return
	}
	var decision struct {
		Key   string
		Steps []struct {
			Op, Key       string
			Value, Amount int
		}
	}
	_ = json.NewDecoder(r.Body).Decode(&decision)
	d.shop.linger(r.URL.Path)
	d.shop.mu.Lock()
	defer d.shop.mu.Unlock()
	if d.verdicts[decision.Key] == "" {
		d.verdicts[decision.Key] = "accepted"
		for _, step := range decision.Steps {
			record := d.shop.records[step.Key]
			switch {
			case step.Op != "put" && step.Op != "add":
				continue
			case d.refuses.Load():
				d.verdicts[decision.Key] = "refused"
				continue
			case step.Op == "add":
				step.Value = *record.Value + step.Amount
			}
			d.shop.write([]versioned{{Key: step.Key, Value: &step.Value, Version: record.Version}})
		}
	}
	fmt.Fprintf(w, `{"key":%q,"verdict":%q,"reason":"that value is not allowed"}`, decision.Key, d.verdicts[decision.Key])
}

// startWithDecidingStore checks that a store which says nothing is refused, and then takes the choice that the error names.
func startWithDecidingStore(t *testing.T) (*cluster, *decidingStore) {
	c := prepare(t)
	c.cannotFound("services.shop: must say how its writes can be refused: give it a decide request", shopMayRefuse, "")
	store := &decidingStore{shop: c.shop, verdicts: map[string]string{}}
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	c.text += fmt.Sprintf("\n[services.store]\nurl = %q\ndecide = { path = '/decisions' }\nkey_lifetime = '24h'\n", server.URL)
	c.configure("[records.stock]\nservice = \"shop\"", "[records.stock]\nservice = 'store'", "store = { path = \"/writes\" }\n", "")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c, store
}

func TestWhatIsAppliedOrDeclaredMustBeStated(t *testing.T) {
	t.Parallel()
	c := start(t)
	err := c.apply(false, mailMayRefuse, "request = { path = '/mail' }\n", "dedupe = \"none\"\n", "")
	for _, part := range []string{"tools.mail: must say how it can be refused", "tools.mail: must say what it touches", "services.pager: must say how it deduplicates"} {
		wantError(t, err, part)
	}

	app := new(client.App)
	nothing := func(context.Context, parcel) (any, error) { return nil, nil }
	client.Irreversible(app, client.Tool{Name: "post"}, nothing)
	client.Reversible(app, client.Tool{Name: "pack", UndoLeavesTrace: new(false)}, nothing, func(context.Context, any, parcel) error { return nil })
	_, err = app.Start(t.Context(), client.Config{Gateways: c.gateways})
	for _, part := range []string{
		"tools.post: must say how it can be refused", "tools.post: must say how it deduplicates", "tools.post: must say what it touches",
		"tools.pack: must say how it deduplicates", "tools.pack: must say what it touches",
	} {
		wantError(t, err, part)
	}

	app = new(client.App)
	client.Irreversible(app, client.Tool{Name: "post", Decides: true, Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}}, nothing)
	_, err = app.Start(t.Context(), client.Config{Gateways: c.gateways})
	wantError(t, err, "remembers_refusals")
}
