package stub

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/codec"
)

// cluster is a running Sluice with the Tidewater configuration, in front of stubs that a test can make misbehave.
type cluster struct {
	*clienttest.Sluice
	t     *testing.T
	admin api.AdminClient
	urls  map[string]string
	load  *workload.Workload

	mu      sync.Mutex
	effects []history.Effect
}

// startCluster takes settings for the workload's [services], and TOML that is merged into the configuration.
func startCluster(t *testing.T, services, changes string) *cluster {
	t.Parallel()
	load := testWorkload(t, "latency = [\"1ms\", \"1ms\"]\n"+services)
	c := &cluster{t: t, load: load, urls: map[string]string{}}
	for _, name := range workload.ServiceNames {
		server := newServer(t, name, load)
		var err error
		server.service, err = NewService(name, Env{Workload: load, Seed: 1, Now: history.Now, Log: c.note})
		c.must(err)
		c.urls[name] = serve(t, server)
	}
	var config, changed map[string]any
	c.must(toml.Unmarshal(Config(load, c.urls, "lazy"), &config))
	for _, name := range workload.ServiceNames { // so that a busy machine does not lose an answer that a stub gives
		section(config, "services", name)["timeout"] = "1m"
	}
	_, port, _ := strings.Cut(strings.TrimPrefix(c.urls[workload.Carrier], "http://"), ":")
	c.must(toml.Unmarshal([]byte(strings.ReplaceAll(changes, "CARRIER_PORT", port)), &changed))
	merge(config, changed)
	// Long leases, so that a busy machine does not replace a relay.
	merge(config, map[string]any{"runtime": map[string]any{"lease": "1m", "relay_lease": "1m"}})
	text, err := toml.Marshal(config)
	c.must(err)
	c.Sluice = clienttest.Start(t, string(text))
	conn, err := codec.Dial(c.Gateway, nil, "")
	c.must(err)
	t.Cleanup(func() { conn.Close() })
	c.admin = api.NewAdminClient(conn)
	return c
}

const anyAnswerIsDone = "services.carrier.done = '2xx'\n"

// briefTimeout is for a test that waits for a service's time-out to pass.
func briefTimeout(service string) string {
	return fmt.Sprintf("services.%s.timeout = '%v'\n", service, Timeout(time.Millisecond))
}

// defaultMailTimeout is for a test that retries a mail which is in doubt. That is refused for a whole time-out.
const defaultMailTimeout = "services.email.timeout = '10s'\n"

// merge takes the value "REMOVE" to remove a key.
func merge(into, from map[string]any) {
	for key, value := range from {
		inner, isTable := value.(map[string]any)
		old, wasTable := into[key].(map[string]any)
		switch {
		case isTable && wasTable:
			merge(old, inner)
		case value == "REMOVE":
			delete(into, key)
		default:
			into[key] = value
		}
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) note(e history.Effect) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.effects = append(c.effects, e)
}

// seen returns the effects of one kind that the stubs have applied.
func (c *cluster) seen(kind history.Kind) []history.Effect {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.effects), func(e history.Effect) bool { return e.Kind != kind })
}

func (c *cluster) want(kind history.Kind, count int) {
	c.t.Helper()
	if got := c.seen(kind); len(got) != count {
		c.t.Fatalf("want %d of %v, got %+v", count, kind, got)
	}
}

func (c *cluster) control(service, command string, body any) {
	c.t.Helper()
	text, err := json.Marshal(body)
	c.must(err)
	response, err := http.Post(c.urls[service]+"/control/"+command, "application/json", bytes.NewReader(text))
	c.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		c.t.Fatalf("%s: %s", command, response.Status)
	}
}

func (c *cluster) misbehave(service string, habits ...Habit) { c.control(service, "habits", habits) }

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatalf("gave up waiting until %s; parked: %v", what, c.parked())
		}
	}
}

func (c *cluster) parked() []*api.Parked {
	list, err := c.admin.ListParked(c.t.Context(), &api.ListParkedRequest{})
	c.must(err)
	return list.Parked
}

// awaitParked waits for an effect of a tool to be parked, and checks a part of the reason.
func (c *cluster) awaitParked(tool, reason string) (parked *api.Parked) {
	c.t.Helper()
	c.await(tool+" is parked", func() bool {
		list := c.parked()
		if i := slices.IndexFunc(list, func(p *api.Parked) bool { return p.Tool == tool }); i >= 0 {
			parked = list[i]
		}
		return parked != nil
	})
	if !strings.Contains(parked.Reason, reason) {
		c.t.Fatalf("it is parked because %q, and not %q", parked.Reason, reason)
	}
	return parked
}

func (c *cluster) resolve(parked *api.Parked, action api.ResolveRequest_Action) {
	c.t.Helper()
	_, err := c.admin.Resolve(c.t.Context(), &api.ResolveRequest{Effect: parked.Effect, Round: parked.Round, Action: action})
	c.must(err)
}

// agent makes one workflow's calls, and keeps the first error.
type agent struct {
	ctx context.Context
	tx  *client.Tx
	err error
}

var errSecondThoughts = errors.New("second thoughts")

func (c *cluster) run(steps func(*agent)) error { return c.runAs(rand.Text(), steps) }

func (c *cluster) runAs(id string, steps func(*agent)) error {
	_, err := client.Run(c.t.Context(), c.Client, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (int, error) {
		a := &agent{ctx: ctx, tx: tx}
		steps(a)
		return 0, a.err
	})
	return err
}

// abort runs steps that must succeed, and then gives the workflow up.
func (c *cluster) abort(steps func(*agent)) {
	c.t.Helper()
	err := c.run(func(a *agent) {
		steps(a)
		a.err = errors.Join(a.err, errSecondThoughts)
	})
	if err == nil || err.Error() != errSecondThoughts.Error() {
		c.t.Fatal(err)
	}
}

func (c *cluster) wantError(err error, words string) {
	c.t.Helper()
	if !strings.Contains(fmt.Sprint(err), words) {
		c.t.Fatalf("got %v, want an error with %q", err, words)
	}
}

func (a *agent) call(tool string, arguments client.Args) (answer client.Answer) {
	if a.err == nil {
		text, _ := json.Marshal(arguments)
		answer, a.err = a.tx.Call(a.ctx, tool, text)
	}
	return answer
}

func (a *agent) book(subject string) client.Placeholder {
	return a.call("book", client.Args{"subject": subject, "memo": subject}).Placeholder()
}

func (a *agent) mail(subject, body string) {
	a.call("email", client.Args{"subject": subject, "memo": subject, "body": body})
}
