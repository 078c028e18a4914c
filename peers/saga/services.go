package saga

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// services is the workflows' client of the four stubs.
type services struct {
	ledger, carrier, email endpoint
	inventory              *inventory
}

// NewHTTPClient speaks unencrypted HTTP/2, or else HTTP/1.1 over connections that it keeps open.
func NewHTTPClient(http2 bool) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, MaxIdleConnsPerHost: math.MaxInt}
	transport.Protocols.SetUnencryptedHTTP2(http2)
	transport.Protocols.SetHTTP1(!http2)
	return &http.Client{Transport: transport}
}

// newServices speaks to each stub in the version of HTTP that Sluice's gateways use for the same workload.
func newServices(w *workload.Workload, urls map[string]string) *services {
	at := func(name string) endpoint {
		return endpoint{NewHTTPClient(stub.NeedsHTTP2(w, name)), urls[name], stub.Timeout(w.Services[name].Latency.High)}
	}
	return &services{
		ledger: at(workload.Ledger), carrier: at(workload.Carrier), email: at(workload.Email),
		inventory: newInventory(at(workload.Inventory)),
	}
}

// do makes a call that can be undone, or needs no undoing.
func (s *services) do(ctx context.Context, c call) (Reply, error) {
	switch c.tool {
	case "get", "check":
		value, waited, err := s.inventory.read(ctx, c.Key)
		return Reply{Value: strconv.FormatInt(value, 10), Refused: c.tool == "check" && value < c.Qty, Waited: waited}, err
	case "reserve":
		return s.inventory.update(ctx, c.Key, func(v int64) (int64, bool) { return v - c.Qty, v >= c.Qty })
	case "restock":
		return s.inventory.update(ctx, c.Key, add(c.Qty))
	case "put":
		return s.inventory.update(ctx, c.Key, set(c.Value))
	case "charge", "credit":
		return s.enter(ctx, "/entries", c)
	case "balance":
		var account struct{ Balance json.Number }
		answer, err := s.ledger.ask(ctx, request{path: "/accounts/" + c.Account, into: &account})
		return Reply{Value: account.Balance.String(), Waited: answer.waited}, err
	case "quote":
		answer, err := s.carrier.ask(ctx, request{path: "/quote"})
		return Reply{Value: string(answer.body), Waited: answer.waited}, err
	}
	return Reply{}, fmt.Errorf("unknown tool %q", c.tool)
}

// undoOf returns the compensation of a call that was so answered, or nil if it needs none.
func (s *services) undoOf(c call, reply Reply) Step {
	switch {
	case reply.Refused:
		return nil
	case c.tool == "charge" || c.tool == "credit":
		return func(ctx context.Context) (Reply, error) { return s.enter(ctx, "/reversals", c) }
	case c.tool == "reserve" || c.tool == "restock" || c.tool == "put":
		return func(ctx context.Context) (Reply, error) {
			return s.inventory.update(ctx, c.Key, add(takenBack(c, reply)))
		}
	}
	return nil
}

// takenBack returns the add that undoes a write to a record. Unlike restoring the old value, that keeps what others added since.
func takenBack(c call, reply Reply) int64 {
	switch c.tool {
	case "reserve":
		return c.Qty
	case "restock":
		return -c.Qty
	}
	replaced, _ := strconv.ParseInt(reply.Value, 10, 64) // a put is answered with that
	return replaced - c.Value
}

func (s *services) enter(ctx context.Context, path string, c call) (Reply, error) {
	if c.tool == "charge" {
		c.Amount = -c.Amount
	}
	body := fmt.Appendf(nil, `{"account":%q,"amount":%d,"memo":%q}`, c.Account, c.Amount, c.Memo)
	answer, err := s.ledger.ask(ctx, request{path: path, key: c.Memo + path, body: body, refusal: http.StatusPaymentRequired})
	return Reply{Refused: answer.refused, Waited: answer.waited}, err
}

// release sends a booking or a mail.
func (s *services) release(ctx context.Context, c call) (Reply, error) {
	if err := json.Unmarshal(c.arguments, &c); err != nil {
		return Reply{}, err
	}
	service, path := s.email, "/mails"
	if c.tool == "book" {
		service, path = s.carrier, "/bookings"
	}
	var made struct{ Reference string }
	answer, err := service.ask(ctx, request{path: path, key: c.Memo, body: c.arguments, into: &made})
	return Reply{Value: made.Reference, Waited: answer.waited}, err
}

// endpoint is one stub.
type endpoint struct {
	client  *http.Client
	url     string
	timeout time.Duration
}

type request struct {
	path    string
	key     string // for idempotency
	body    []byte // nil for a GET
	refusal int    // the status by which the service may say no
	into    any    // if not nil, a success is decoded into it
}

type answer struct {
	status  int
	body    []byte
	refused bool
	waited  time.Duration // the stub's time, failed attempts included
}

// failedAttemptCap is the most that one failed request takes off the added wait.
const failedAttemptCap = 3 * time.Second

// ask repeats a request until it is answered. It does so itself and at once, since
// an engine's own retry would add a pause, and on Restate a replay.
func (e endpoint) ask(ctx context.Context, r request) (answer, error) {
	var failed time.Duration
	for ctx.Err() == nil {
		sent := time.Now()
		a, err := e.attempt(ctx, r)
		switch {
		case err != nil:
			failed += min(time.Since(sent), failedAttemptCap)
		case a.status == http.StatusServiceUnavailable:
			failed += min(a.waited, failedAttemptCap)
		default:
			a.waited, a.refused = a.waited+failed, a.status == r.refusal
			return a, r.decode(a)
		}
	}
	return answer{}, context.Cause(ctx)
}

func (r request) decode(a answer) error {
	switch {
	case a.refused:
		return nil
	case a.status != http.StatusOK:
		return fmt.Errorf("%s was answered %d: %s", r.path, a.status, a.body)
	case r.into != nil:
		return json.Unmarshal(a.body, r.into)
	}
	return nil
}

func (e endpoint) attempt(ctx context.Context, r request) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, e.url+r.path, bytes.NewReader(r.body))
	if err != nil {
		return answer{}, err
	}
	if r.key != "" {
		req.Header.Set("Idempotency-Key", r.key)
	}
	response, err := e.client.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	a := answer{status: response.StatusCode}
	a.waited, _ = time.ParseDuration(strings.TrimPrefix(response.Header.Get("Server-Timing"), "total;dur=") + "ms") // or 0
	a.body, err = io.ReadAll(response.Body)
	return a, err
}
