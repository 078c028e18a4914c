package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

type parcel struct {
	Key string `json:"key"`
}

// hosting starts a worker with one irreversible function.
func (c *cluster) hosting(tool client.Tool, fn func(), gateways ...string) (*client.App, *client.Client, error) {
	app := new(client.App)
	tool.Unkeyed, tool.NeverRefuses, tool.Resources = !tool.Keyed, true, append([]string{}, tool.Resources...)
	tool.KeyLifetime = 24 * time.Hour
	client.Irreversible(app, tool, func(context.Context, parcel) (any, error) {
		fn()
		return nil, nil
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), maxWait)
	defer cancel()
	worker, err := app.Start(ctx, client.Config{Gateways: gateways, Token: c.token, Dialer: fakeDial})
	if err == nil {
		c.t.Cleanup(worker.Close)
	}
	return app, worker, err
}

func (c *cluster) mustHost(tool client.Tool, fn func(), gateways ...string) (*client.App, *client.Client) {
	c.t.Helper()
	app, worker, err := c.hosting(tool, fn, gateways...)
	must(c.t, err)
	return app, worker
}

func callAlone(t *testing.T, worker *client.Client, id, tool string) error {
	_, err := client.Run(t.Context(), worker, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, tool, parcel{id})
	})
	return err
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("got %v, want an error that says %q", err, part)
	}
}

func TestWorkersThatStartTogetherMakeOneVersion(t *testing.T) {
	t.Parallel()
	c := start(t)
	var starting sync.WaitGroup
	for i := range 20 {
		starting.Go(func() {
			if _, _, err := c.hosting(client.Tool{Name: "post"}, func() {}, c.gateways[i%2]); err != nil {
				t.Error(err)
			}
		})
	}
	starting.Wait()
	c.curl("GetConfiguration", "{}").has("version", "1", "declarations.#", "1")
}

func TestOfTwoWorkersThatStartTogetherAndDisagreeOneIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	errs := make(chan error, 2)
	for i := range 2 {
		go func() {
			_, _, err := c.hosting(client.Tool{Name: "post", Keyed: i == 0}, func() {}, c.gateways[i])
			errs <- err
		}()
	}
	first, second := <-errs, <-errs
	must(t, first)
	wantError(t, second, "dedupe is")
}

func TestAnOperatorsEditKeepsTheDeclarations(t *testing.T) {
	t.Parallel()
	c := start(t)
	ran := make(chan bool, 1)
	_, worker := c.mustHost(client.Tool{Name: "post"}, func() { ran <- true }, c.gateways...)
	admin := api.NewAdminClient(c.connect(c.gateways[1]))
	edit := func(replaces uint64, old, now string) error {
		_, err := admin.Configure(t.Context(), &api.ConfigureRequest{Text: strings.Replace(c.text, old, now, 1), Replaces: replaces})
		return err
	}
	wantError(t, edit(0, "[tools.note]", "[tools.post]"), "both in the configuration file and declared by a worker")
	wantError(t, edit(2, "[tools.note]", "[tools.jot]"), "at version 1")
	must(t, edit(0, "[tools.note]", "[tools.jot]")) // the text is still that of version 0
	wantError(t, edit(0, "[tools.note]", "[tools.scribble]"), "somebody has changed it")
	must(t, callAlone(t, worker, "1", "post"))
	<-ran

	_, _, err := c.hosting(client.Tool{Name: "mail"}, func() {}, c.gateways...)
	wantError(t, err, "tools.mail: is both in the configuration file")
	_, _, err = c.hosting(client.Tool{Name: "pack", Resources: []string{"box/{size}"}}, func() {}, c.gateways...)
	wantError(t, err, "tools.pack.resources: {size} is not among the properties")
}

func TestAFunctionIsForgottenOnlyOnceItIsUnused(t *testing.T) {
	t.Parallel()
	c := start(t)
	admin := api.NewAdminClient(c.connect(c.gateways[1]))
	forget := func() error {
		_, err := admin.Forget(t.Context(), &api.ForgetRequest{Tool: "post-v2"})
		return err
	}
	says := func(part string) func() bool {
		return func() bool { return strings.Contains(fmt.Sprint(forget()), part) }
	}
	wantError(t, forget(), "no worker has declared")
	post := client.Tool{Name: "post", Version: 2}
	app, _ := c.mustHost(post, func() {}, c.gateways[0])
	wantError(t, forget(), "a live worker offers")

	open := c.begin("owed")
	open.call("post-v2", "{'key':'1'}")
	_, keeper := c.mustHost(post, func() { <-t.Context().Done() }, c.gateways[0])
	app.Stop(t.Context())
	open.commit().has("outcome.state", "COMMITTED")
	keeper.Close()
	c.await("only the call is in the way", says("still owed"))
}

func TestAnUnusedFunctionIsForgotten(t *testing.T) {
	t.Parallel()
	c := start(t)
	app, _ := c.mustHost(client.Tool{Name: "post"}, func() {}, c.gateways...)
	app.Stop(t.Context())
	c.await("it is forgotten", func() bool { return c.curl("Forget", "{'tool':'post'}").status == http.StatusOK })
	must(t, c.apply(false, "[tools.note]", "[tools.post]"))
}

func TestATokenSaysWhoMayOfferAndWhoMayCall(t *testing.T) {
	t.Parallel()
	c, file, tokens := prepare(t), filepath.Join(t.TempDir(), "tokens.toml"), map[string]string{}
	for name, caller := range map[string]auth.Caller{"host": {Offers: []string{"post"}}, "agent": {Tools: []string{"*"}}, "poster": {Tools: []string{"post"}}} {
		caller.Name, caller.Role, caller.MaxOpen, caller.MaxStreams = name, auth.Worker, 10, 10
		token, err := auth.AddToken(file, caller)
		must(t, err)
		tokens[name] = token
	}
	var err error
	c.config.Tokens, err = auth.LoadTokens(file)
	must(t, err)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	post, ran := client.Tool{Name: "post", Version: 2}, make(chan bool, 1)

	c.token = tokens["host"]
	_, _, err = c.hosting(client.Tool{Name: "refund"}, func() {}, c.gateways[0])
	wantError(t, err, `token host may not offer "refund"`)
	_, host := c.mustHost(post, func() { ran <- true }, c.gateways[0])
	wantError(t, callAlone(t, host, "1", "post-v2"), "no tool named")

	c.token = tokens["agent"] // or it would be given others' calls, with their arguments
	_, _, err = c.hosting(post, func() {}, c.gateways[0])
	wantError(t, err, `token agent may not offer "post"`)

	c.token = tokens["poster"]
	must(t, callAlone(t, c.dial(c.gateways[0]), "2", "post-v2"))
	<-ran
}

func TestARefusalHasItsServicesStatusAndBody(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways...)
	must(t, callAlone(t, worker, "7", "sit"))
	_, err := client.Run(t.Context(), worker, client.Workflow{ID: "again"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "sit", parcel{"7"})
	})
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Status != http.StatusUnprocessableEntity || refusal.Body != `"taken"` {
		t.Errorf("got %#v", err)
	}
	c.begin("by hand").call("sit", "{'key':'7'}").has("answer.status", "422", "answer.value", "taken")
}

func TestACallIsNotRunAgainOnceALateAnswerHasSettledIt(t *testing.T) {
	t.Parallel()
	c := start(t)
	var runs atomic.Int32
	late, undone, app := make(chan struct{}), make(chan struct{}), new(client.App)
	client.Reversible(app, client.Tool{Name: "bill", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Timeout: 200 * time.Millisecond, Resources: []string{}}, func(context.Context, parcel) (int, error) {
		if runs.Add(1) == 1 {
			<-late
			return 1, nil
		}
		return 0, errors.New("the first run is still on its way")
	}, func(context.Context, int, parcel) error {
		close(undone)
		return nil
	})
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways})
	must(t, err)
	defer worker.Close()

	w := c.begin("w")
	go http.Post("http://"+c.gateways[0]+"/v1/Call", "application/json",
		strings.NewReader(doubleQuotes("{"+w.id+",'tool':'bill','arguments':{'key':'1'}}")))
	c.await("it has been run again", func() bool { return runs.Load() > 1 })
	w.send("Abort", "")
	close(late)
	<-undone
	c.drain()
	before := runs.Load()
	time.Sleep(3 * time.Second)                 // for several retries, were there any
	if after := runs.Load(); after > before+1 { // one may have been on its way
		t.Errorf("the call was run %d more times after its undo", after-before)
	}
}
