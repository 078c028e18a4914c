package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/lab/knownbug"
)

const bookingDeskConfig = `
[services.desk]
url = "DESK"
done = "2xx"
dedupe = "key"
remembers_refusals = true

[records.plans]

[tools]
seats = { service = "desk", tier = "read", resources = ["flight/{key}"], request = { path = "/seats" } }
hold = { service = "desk", tier = "reversible", resources = ["flight/{key}"], request = { path = "/hold" }, undo = { path = "/unhold" } }
set_status = { service = "desk", tier = "reversible", resources = ["order/{key}"], request = { path = "/set" }, undo = { path = "/restore", body = { status = "{@result.was}" } } }
`

// bookingDesk has one order. It makes each change at once, and takes a while to answer.
type bookingDesk struct {
	mu      sync.Mutex
	status  string
	changes []string
}

func (d *bookingDesk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct{ Status string }
	_ = json.NewDecoder(r.Body).Decode(&body)
	d.mu.Lock()
	was := d.status
	if r.URL.Path == "/set" || r.URL.Path == "/restore" {
		d.status, d.changes = body.Status, append(d.changes, r.URL.Path[1:]+" "+body.Status)
	}
	d.mu.Unlock()
	time.Sleep(map[string]time.Duration{"/seats": time.Second, "/set": 2 * time.Second}[r.URL.Path])
	_ = json.NewEncoder(w).Encode(map[string]string{"was": was})
}

// A model asks for four calls in one turn, and they are made side by side. The plan changes, so in the repair the hold is
// another. It replaces the old hold, which undoes the first set_status too, while the second is still at the service.
func TestARepairDoesNotUndoACallBeneathOneThatIsInFlight(t *testing.T) {
	if knownbug.Open(t, "undo-beneath-call") {
		return
	}
	for _, ending := range []string{"aborts", "commits"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			desk := &bookingDesk{status: "new"}
			server := httptest.NewServer(desk)
			defer server.Close()
			s := clienttest.Start(t, strings.Replace(bookingDeskConfig, "DESK", server.URL, 1))
			plan := func(flight string) error {
				_, err := client.Run(t.Context(), s.Client, client.Workflow{ID: "plan " + flight}, func(ctx context.Context, tx *client.Tx) (any, error) {
					return client.Call[any](ctx, tx, "plans.put", client.Args{"key": "1", "value": flight})
				})
				return err
			}
			must(t, plan("A"))
			givenUp := errors.New("the model has given up")
			result, err := client.Run(t.Context(), s.Client, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (string, error) {
				flight, err := client.Call[string](ctx, tx, "plans.get", client.Args{"key": "1"})
				if err != nil {
					return "", err
				}
				var turn sync.WaitGroup
				var answers [4]struct{ Was string }
				var errs [4]error
				for i, arguments := range []client.Args{{"key": flight}, {"key": flight}, {"key": "1", "status": "reserved"}, {"key": "1", "status": "on " + flight}} {
					tool := []string{"seats", "hold", "set_status", "set_status"}[i]
					turn.Go(func() { answers[i], errs[i] = client.Call[struct{ Was string }](ctx, tx, tool, arguments) })
					time.Sleep(50 * time.Millisecond) // so that they have this order
				}
				turn.Wait()
				switch err := errors.Join(errs[:]...); {
				case err != nil:
					return "", err
				case flight == "A":
					return "", plan("B")
				case ending == "aborts":
					return "", client.Abandon(givenUp)
				}
				return answers[2].Was, nil
			})
			if err != nil && !errors.Is(err, givenUp) {
				t.Fatal(err)
			}
			s.Drain(t)
			history := fmt.Sprintf("%q", desk.changes)
			if ending == "aborts" && desk.status != "new" {
				t.Errorf("the workflow aborted and all is compensated, but the order is %q and not %q: %s", desk.status, "new", history)
			}
			if ending == "commits" && result.Value != "new" {
				t.Errorf("the committed run was told that the order had been %q, and no serial order gives anything but %q: %s", result.Value, "new", history)
			}
		})
	}
}
