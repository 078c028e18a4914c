package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/gateway"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
)

// apply gives the running cluster its first text with changes, which are pairs of old and
// new text. If that is accepted, it returns once every gateway uses it.
func (c *cluster) apply(parkUnroutable bool, changes ...string) error {
	c.t.Helper()
	admin := api.NewAdminClient(c.connect(c.gateways[1]))
	c.status()
	before, err := admin.GetConfiguration(c.t.Context(), &api.GetConfigurationRequest{})
	must(c.t, err)
	mark := "version" + strings.Repeat("I", int(before.Version+1))
	text := strings.NewReplacer(changes...).Replace(c.text) + "\n[tools." + mark + "]\nservice = 'shop'\nresources = []\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/' }\n"
	if _, err := admin.Configure(c.t.Context(), &api.ConfigureRequest{Text: text, Replaces: before.Version, ParkUnroutable: parkUnroutable}); err != nil {
		return err
	}
	for i := range c.gateways {
		c.await("a gateway has the new version", func() bool { return strings.Contains(c.curlAt(i, "ListTools", "{}").Raw, mark) })
	}
	return nil
}

func TestACatalogThatWouldStrandAnEffectIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	must(t, c.apply(false, "[tools.note]", "[tools.jot]")) // the guard is not only for the first change
	c.once("mailed", "mail", "{'key':'1'}")
	c.once("written", "put", "{'key':'a','n':1}")
	open := c.begin("open")
	open.call("charge", "{'key':'ann','n':1}")
	for _, refused := range [][]string{
		{"tools.mail", "[tools.mail]", "[tools.post]"},
		{"tools.mail", "[tools.mail]", "[tools.mail]\ndedupe = 'none'"},
		{"tools.mail", "/mail", "/v2/mail"},
		{"tools.charge", "[tools.charge]", "[tools.debit]"},
		{"records.stock", "stock", "goods"},
	} {
		if err := c.apply(false, refused[1:]...); err == nil || !strings.Contains(err.Error(), refused[0]) {
			t.Errorf("%q: got %v, want an error naming %s", refused[1:], err, refused[0])
		}
	}

	// What nothing is owed through may go, and a retired tool takes no calls but is still delivered.
	must(t, c.apply(false, "[tools.mail]", "[tools.mail]\nretired = true", "[tools.note]", "[tools.scribble]"))
	open.send("Abort", "")
	c.begin("late").call("mail", "{'key':'2'}").fails(http.StatusBadRequest, "UNKNOWN_TOOL", "mail")
	c.shop.fail("/mail", 0)
	c.shop.fail("/writes", 0)
	c.delivered("mail 1", "a=1", "ann-1", "ann+1")
}

func TestAGatewayWithAFileThatTheClusterNeverHadChangesNothingAndIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.status()
	c.configure("lease = '1m'", "lease = '1m'\nmax_timeout = '1s'\ntimeout = '1s'\noutcome_memory = '1s'")
	ctx, cancel := context.WithTimeout(t.Context(), maxWait/4)
	defer cancel()
	config := c.config
	config.Listener = c.listen()
	if err := node.RunGateway(ctx, config); !errors.Is(err, gateway.ErrConfiguration) {
		t.Errorf("got %v", err)
	}
	c.curl("GetConfiguration", "{}").has("version", "0", "text", c.text)

	// A file that is only out of date, or none, gets the cluster's.
	must(t, c.apply(false, "[tools.note]", "[tools.jot]"))
	c.configure()
	c.addGateway()
	c.config.Catalog = nil
	c.addGateway()
	for _, i := range []int{2, 3} {
		c.curlAt(i, "ListTools", "{}").has("tools.#(name==jot).name", "jot", "tools.#(name==note).name", "")
	}
}

func TestAnOwedEffectFollowsItsServiceToANewAddress(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusTooManyRequests)
	c.once("mailed", "mail", "{'key':'1'}")
	old, moved := regexp.MustCompile(`http://[\d.:]+`).FindString(c.text), newShop()
	server := httptest.NewServer(moved)
	t.Cleanup(server.Close)
	must(t, c.apply(false, old, server.URL))
	c.shop = moved
	c.delivered("mail 1")
}

// The first copy has landed unanswered, at a service that takes no keys. Under "key" it would be resent.
func TestAnUnroutableEffectIsParkedAndNeverSentOnTheNewTerms(t *testing.T) {
	t.Parallel()
	c := start(t)
	arrived, release := c.shop.stall("/page")
	defer release()
	c.once("paged", "page", "{'key':'1'}")
	<-arrived
	c.once("queued", "page", "{'key':'2'}")
	must(t, c.apply(true, `dedupe = "none"`, `dedupe = "key"`))
	c.stops[0]()
	release()
	for _, action := range []string{"DONE", "RETRY"} {
		c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
		parked := c.curlAt(1, "ListParked", "{}").has("parked.0.in_doubt", fmt.Sprint(action == "DONE"))
		c.curlAt(1, "Resolve", "{'round':1,'action':'"+action+"','effect':"+parked.Get("parked.0.effect").Raw+"}")
	}
	c.delivered("page 1", "page 2")
}

func TestChangesUnderLoadFailNoWorkflowAndRepeatNoEffect(t *testing.T) {
	t.Parallel()
	c := start(t)
	var working sync.WaitGroup
	var count atomic.Int64
	var done atomic.Bool
	for i := range 8 {
		worker := c.dial(c.gateways[i%2])
		working.Go(func() {
			for !done.Load() {
				id := fmt.Sprint(count.Add(1))
				_, err := client.Run(t.Context(), worker, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
					if _, err := client.Call[any](ctx, tx, "sit", client.Args{"key": id}); err != nil {
						return nil, err
					}
					return client.Call[any](ctx, tx, "note", client.Args{"key": id})
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	for i := range 6 {
		before := count.Load()
		c.await("there is load", func() bool { return count.Load() > before+20 })
		if err := c.apply(false, "[services.shop]", fmt.Sprintf("[services.shop]\nconcurrency = %d", 100+i)); err != nil {
			t.Error(err)
		}
	}
	done.Store(true)
	working.Wait()
	var want []string
	for id := range count.Load() {
		want = append(want, fmt.Sprint("sit ", id+1), fmt.Sprint("note ", id+1))
	}
	c.delivered(want...)
	c.status().has("aborted", "0")
}

func TestTheLogHasAVariablesNameAndNotItsValue(t *testing.T) {
	t.Setenv("SHOP_KEY", "hunter2")
	c, limits := prepare(t), core.DefaultLimits()
	limits.CheckpointTime = 100 * time.Millisecond
	c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
	header := func(value string) []string {
		return []string{"[services.shop]", "[services.shop]\nheaders = { Authorization = '" + value + "' }"}
	}
	for _, value := range []string{"hunter2", "${UNSET_SHOP_KEY}"} {
		if c.apply(false, header(value)...) == nil {
			t.Errorf("%s is accepted", value)
		}
	}
	must(t, c.apply(false, header("${SHOP_KEY}")...))
	if state := string(c.backUp()); strings.Contains(state, "hunter2") || !strings.Contains(state, "${SHOP_KEY}") {
		t.Errorf("the state is %q", state)
	}
}

func TestTheSecondOfTwoOperatorsRetriesIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/page", http.StatusInternalServerError)
	c.once("paged", "page", "{'key':'1'}")
	round := func() int64 { return c.curl("ListParked", "{}").Get("parked.0.round").Int() }
	c.await("it is parked", func() bool { return round() == 1 })
	retry := "'action':'RETRY','effect':" + c.curl("ListParked", "{}").Get("parked.0.effect").Raw
	c.curl("Resolve", "{'round':1,"+retry+"}").has("code", "")
	c.await("it is parked again", func() bool { return round() == 2 })
	c.curl("Resolve", "{'round':1,"+retry+"}").fails(http.StatusNotFound, "NOT_FOUND", "retried")
	c.curl("Resolve", "{"+retry+"}").fails(http.StatusBadRequest, "INVALID", "round")
}

func TestAnOwedEffectIsFilledUnderTheSchemaOfItsCommit(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	const tell = "[tools.tell]\n"
	c.text += "\n" + tell + "service = 'shop'\nnever_refuses = true\nschema.additionalProperties = true\nresources = []\nrequest = { path = '/mail' }\n"
	c.text += "[tools.seat]\nservice = 'shop'\nnever_refuses = true\nresources = []\nrequest = { path = '/sit', done.has = ['reference'] }\nschema.additionalProperties = true\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	arrived, release := c.shop.stall("/sit")
	defer release()
	w := c.begin("w")
	w.call("seat", "{'key':'7'}")
	w.call("tell", "{'key':'{{sluice:0.reference}}'}")
	w.commit().has("outcome.state", "COMMITTED")
	<-arrived
	for _, required := range []string{"language", "greeting"} {
		must(t, c.apply(false, tell, tell+"schema.required = ['"+required+"']\n"))
	}
	release()
	c.await("the mail is sent or parked", func() bool {
		seen, _ := c.shop.seen()
		return len(seen) == 2 || c.status().Get("parked").Int() > 0
	})
	c.delivered("sit 7", "mail ref-7")
}

func TestAChangeDoesNotSucceedWhileAWorkflowMayCommitUnderTheEarlierVersion(t *testing.T) {
	t.Parallel()
	c := startWithADecidingCall(t)
	c.shop.fail("/sit", http.StatusTooManyRequests)
	w := c.begin("undecided")
	w.call("ship", "{'key':'7'}")
	var committing sync.WaitGroup
	defer committing.Wait()
	committing.Go(func() { w.commit().has("outcome.state", "COMMITTED") })
	c.await("its deciding call is owed", func() bool { return c.status().Get(`services.#(name=="shop").owed`).Int() > 0 })
	admin := api.NewAdminClient(c.connect(c.gateways[1]))
	request := &api.ConfigureRequest{Text: strings.Replace(c.text, "[tools.ship]", "[tools.ship]\napproval = '1h'", 1)}
	if _, err := admin.Configure(t.Context(), request); err == nil || !strings.Contains(err.Error(), `["undecided"]`) {
		t.Errorf("while the workflow waits for its decider: %v", err)
	}
	c.shop.fail("/sit", 0)
	committing.Wait()
	_, err := admin.Configure(t.Context(), request)
	must(t, err)
}

func TestAStatementThatChangesNothingMayBeAddedWhileEffectsAreOwed(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusTooManyRequests)
	c.once("mailed", "mail", "{'key':'1'}")
	must(t, c.apply(false, "[tools.mail]", "[tools.mail]\ndedupe = 'key'"))
	c.shop.fail("/mail", 0)
	c.delivered("mail 1")
}

func TestARetriedEffectIsFilledUnderTheSchemaOfItsCommit(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	const tell = "[tools.tell]\n"
	c.text += "\n" + tell + "service = 'shop'\nmay_refuse = true\nschema.additionalProperties = true\nresources = []\nrequest = { path = '/mail' }\n"
	c.text += "[tools.seat]\nservice = 'shop'\nnever_refuses = true\nresources = []\nrequest = { path = '/sit', done.has = ['reference'] }\nschema.additionalProperties = true\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/mail", http.StatusBadRequest)
	w := c.begin("w")
	w.call("seat", "{'key':'7'}")
	w.call("tell", "{'key':'{{sluice:0.reference}}'}")
	w.commit().has("outcome.state", "COMMITTED")
	c.await("the mail is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	must(t, c.apply(false, tell, tell+"schema.required = ['language']\n"))
	c.shop.fail("/mail", 0)
	c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+c.curl("ListParked", "{}").Get("parked.0.effect").Raw+"}")
	c.delivered("sit 7", "mail ref-7")
}
