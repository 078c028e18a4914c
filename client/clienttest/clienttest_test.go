package clienttest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// longLeases keeps a busy machine from ending a lease, in tests that are not about leases.
const longLeases = "runtime = { lease = '1m', relay_lease = '1m' }\n"

const mailConfig = `
[services.post]
url = "%s"
done = "2xx"
dedupe = "key"
key_lifetime = "24h"

[tools.send]
service = "post"
tier = "irreversible"
resources = []
never_refuses = true
request = { path = "/mails" }
schema = { type = "object", additionalProperties = true }
`

// This is how a user tests a workflow against a fake of their own service.
func TestOnlyACommittedMailIsSent(t *testing.T) {
	var mails sync.Map // by idempotency key
	post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mails.Store(r.Header.Get("Idempotency-Key"), string(body))
		fmt.Fprint(w, "{}")
	}))
	defer post.Close()
	sluice := clienttest.Start(t, fmt.Sprintf(mailConfig, post.URL))

	for id, want := range map[string]error{"kept": nil, "dropped": errors.New("second thoughts")} {
		_, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
			if _, err := client.Call[any](ctx, tx, "send", client.Args{"text": id}); err != nil {
				return nil, err
			}
			return nil, want
		})
		if err != want {
			t.Fatalf("%s: got %v, want %v", id, err, want)
		}
	}
	sluice.Drain(t)
	var sent string
	mails.Range(func(_, body any) bool { sent += body.(string); return true })
	if sent != `{"text":"kept"}` {
		t.Errorf("the service got %s", sent)
	}
}

const stubWorkload = `
workers = 1
load = [{ for = "1s", rate = 1 }]
warmup = "0s"
keys.stock = { kind = "record", count = 10, initial = 100 }
keys.customer = { kind = "account", count = 10, initial = 1000 }
services.latency = ["1ms", "3ms"]
shape = [{ name = "any", weight = 1, steps = ["get stock"] }]
`

// tidewater is the SDK, the runtime and the lab's services together.
type tidewater struct {
	*clienttest.Sluice
	urls map[string]string
}

func startTidewater(t *testing.T) tidewater {
	w, err := workload.Parse("stubs", []byte(stubWorkload))
	must(t, err)
	urls, dir := map[string]string{}, t.TempDir()
	for _, name := range workload.ServiceNames {
		service, err := stub.NewServer(name, w, 1, dir)
		must(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		urls[name] = "http://" + listener.Addr().String()
		var serving sync.WaitGroup
		serving.Go(func() { _ = service.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
	}
	return tidewater{clienttest.Start(t, string(stub.Config(w, urls, "lazy"))), urls}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// want checks the final state by asking the services themselves.
func (tw tidewater) want(t *testing.T, stock, balance int) {
	t.Helper()
	tw.Drain(t)
	var got struct{ Value, Balance int }
	for _, url := range []string{tw.urls[workload.Inventory] + "/records/stock/5", tw.urls[workload.Ledger] + "/accounts/customer/9"} {
		resp, err := http.Get(url)
		must(t, err)
		must(t, errors.Join(json.NewDecoder(resp.Body).Decode(&got), resp.Body.Close()))
	}
	if got.Value != stock || got.Balance != balance {
		t.Errorf("the stock is %d and the balance %d, want %d and %d", got.Value, got.Balance, stock, balance)
	}
}

// sell reads the stock, pays 10, thinks, and writes the stock back less one.
func sell(id string, think func()) func(context.Context, *client.Tx) (int, error) {
	return func(ctx context.Context, tx *client.Tx) (int, error) {
		stock, err := client.Call[int](ctx, tx, "get", client.Args{"key": "stock/5"})
		if err != nil {
			return 0, err
		}
		if _, err := client.Call[any](ctx, tx, "charge", client.Args{"account": "customer/9", "amount": 10, "memo": id}); err != nil {
			return 0, err
		}
		if _, err := client.PureStep(ctx, tx, "think", nil, func(context.Context) (any, error) { think(); return nil, nil }); err != nil {
			return 0, err
		}
		_, err = client.Call[any](ctx, tx, "put", client.Args{"key": "stock/5", "value": stock - 1})
		return stock - 1, err
	}
}

func TestContendingWorkflowsAreRepairedAcrossABrokenConnection(t *testing.T) {
	tw := startTidewater(t)
	var socket atomic.Value
	c, err := client.Dial(t.Context(), client.Config{Gateways: []string{tw.Gateway},
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				socket.Store(conn)
			}
			return conn, err
		},
	})
	must(t, err)
	defer c.Close()

	const workflows = 20
	var thinking, running sync.WaitGroup
	var finished, repairs atomic.Int32
	thinking.Add(workflows)
	for i := range workflows {
		running.Go(func() {
			id, thoughts, arrive := fmt.Sprint("sale-", i), 0, sync.OnceFunc(thinking.Done)
			defer arrive()
			out, err := client.Run(t.Context(), c, client.Workflow{ID: id}, sell(id, func() { thoughts++; arrive(); thinking.Wait() }))
			if err != nil || thoughts > out.Attempts {
				t.Errorf("%s thought %d times: %+v, %v", id, thoughts, out, err)
			}
			if repairs.Add(int32(out.Repairs)); finished.Add(1)%5 == 1 {
				socket.Load().(net.Conn).Close()
			}
		})
	}
	running.Wait()
	if repairs.Load() == 0 {
		t.Error("all read the same value, and none was repaired")
	}
	tw.want(t, 100-workflows, 1000-10*workflows)
}

func TestBranchesAndRepeatsTakeEffectOnce(t *testing.T) {
	tw := startTidewater(t)
	w := client.Workflow{ID: "sale", Input: 1, Branches: 3}
	first, err := client.Run(t.Context(), tw.Client, w, sell(w.ID, func() {}))
	must(t, err)
	again, err := client.Run(t.Context(), tw.Client, w, sell(w.ID, func() { t.Error("it ran again") }))
	must(t, err)
	outcome, err := tw.Client.Outcome(t.Context(), w.ID)
	must(t, err)
	if first.Repeat || !again.Repeat || again.Value != 99 || again.Epoch != first.Epoch || outcome.Epoch != first.Epoch {
		t.Errorf("got %+v, then %+v, and the outcome %v", first, again, outcome)
	}
	w.Input = 2
	_, err = client.Run(t.Context(), tw.Client, w, sell(w.ID, func() {}))
	if e, _ := errors.AsType[*api.Error](err); e.GetCode() != api.Error_ID_REUSED {
		t.Errorf("other input got %v", err)
	}
	tw.want(t, 99, 990)
}

func TestBadCallsNameTheirMistakeAndChangeNothing(t *testing.T) {
	tw := startTidewater(t)
	for tool, want := range map[string]string{"teleport": "no tool named .teleport", "get": "qty", "reserve": "reserve was refused"} {
		_, err := client.Run(t.Context(), tw.Client, client.Workflow{ID: tool}, func(ctx context.Context, tx *client.Tx) (any, error) {
			if _, err := sell(tool, func() {})(ctx, tx); err != nil {
				return nil, err
			}
			return client.Call[any](ctx, tx, tool, client.Args{"key": "stock/5", "qty": 100})
		})
		if !regexp.MustCompile(want).MatchString(fmt.Sprint(err)) {
			t.Errorf("%s got %v, want %q", tool, err, want)
		}
	}
	tw.want(t, 100, 1000)
}
