package node_test

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
)

// A submitted workflow reserves, and then charges a card with a function that has no key. Its worker dies just after the
// card has been charged, so that call is parked in doubt. Until an operator has resolved it, the workflow must not run again.
func TestASubmissionWaitsForACallInDoubtThatIsNotItsFirst(t *testing.T) {
	t.Parallel()
	for name, reserves := range map[string]bool{"only a charge": false, "a reservation and a charge": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := prepare(t)
			c.configure("\nlease = '1m'", "\nlease = '3s'")
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			var charges, refunds atomic.Int32
			charged := make(chan struct{})
			startWorker := func() *client.Client {
				app := new(client.App)
				reserve := client.Reversible(app, client.Tool{Name: "reserve", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}},
					func(context.Context, parcel) (bool, error) { return true, nil },
					func(context.Context, bool, parcel) error { return nil })
				charge := client.Reversible(app, client.Tool{Name: "charge_card", UndoLeavesTrace: new(false), Unkeyed: true, Resources: []string{}},
					func(context.Context, parcel) (bool, error) {
						if charges.Add(1) == 1 {
							close(charged)
							<-t.Context().Done() // its process dies here
						}
						return true, nil
					},
					func(context.Context, bool, parcel) error { refunds.Add(1); return nil })
				worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
				must(t, err)
				t.Cleanup(worker.Close)
				_, err = worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (bool, error) {
					if reserves {
						if _, err := reserve.Call(ctx, tx, parcel{"seat"}); err != nil {
							return false, err
						}
					}
					return charge.Call(ctx, tx, parcel{"ann"})
				})}, 0)
				must(t, err)
				return worker
			}
			first := startWorker()
			_, err := first.Submit(t.Context(), client.Submission{Name: "buy", ID: "w"})
			must(t, err)
			<-charged
			first.Close()
			s, err := startWorker().Status(t.Context(), "w", 12*time.Second)
			must(t, err)
			if n := charges.Load(); n != 1 {
				t.Fatalf("the card was charged %d times and refunded %d times, and the workflow is %v. Parked: %.400s",
					n, refunds.Load(), s.State, c.curl("ListParked", "{}").Raw)
			}
		})
	}
}

// A submitted workflow takes a seat and charges 30, and its model is down, so it is tried again. The bank takes charges
// but fails refunds. The next attempt must wait for the refund.
func TestASubmissionDoesNotChargeAgainWhileItsRefundIsFailing(t *testing.T) {
	t.Parallel()
	for name, sits := range map[string]bool{"only a charge": false, "a seat and a charge": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := prepare(t)
			url := regexp.MustCompile(`http://[0-9.:]+`).FindString(c.text)
			c.configure("[tools.sit]\nservice = \"shop\"", "[tools.sit]\nservice = \"hall\"", "[tools.book]\nservice = \"shop\"", "[tools.book]\nservice = \"hall\"",
				"[services.shop]\n", "[services.hall]\nurl = '"+url+"'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\n\n[services.shop]\nretry_timeout = '1s'\n")
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			c.shop.fail("/reversals", http.StatusServiceUnavailable)
			worker := c.dial(c.gateways[0])
			server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
				if sits {
					if _, err := client.Call[any](ctx, tx, "sit", client.Args{"key": "1"}); err != nil {
						return nil, err
					}
				}
				if _, err := client.Call[any](ctx, tx, "charge", client.Args{"key": "ann", "n": 30}); err != nil {
					return nil, err
				}
				return nil, api.Errorf(api.Error_OVERLOADED, "the model is down")
			})}, 0)
			must(t, err)
			defer server.Stop()
			_, err = worker.Submit(t.Context(), client.Submission{Name: "buy", ID: "w"})
			must(t, err)
			_, err = worker.Status(t.Context(), "w", 15*time.Second)
			must(t, err)
			seen, _ := c.shop.seen()
			if charges := slices.DeleteFunc(slices.Clone(seen), func(e string) bool { return e != "ann-30" }); len(charges) != 1 {
				t.Fatalf("one workflow has charged %d times with no refund: %q", len(charges), seen)
			}
		})
	}
}

// Nothing dies. The function that has no key hangs, and the workflow's deadline comes no later than the function's timeout.
func TestASubmissionWaitsForAHungCallThatIsNotItsFirst(t *testing.T) {
	t.Parallel()
	c := start(t, "timeout = '2s'")
	var charges atomic.Int32
	app := new(client.App)
	reserve := client.Reversible(app, client.Tool{Name: "reserve", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}},
		func(context.Context, parcel) (bool, error) { return true, nil },
		func(context.Context, bool, parcel) error { return nil })
	charge := client.Reversible(app, client.Tool{Name: "charge_card", UndoLeavesTrace: new(false), Timeout: 2 * time.Second, Unkeyed: true, Resources: []string{}},
		func(context.Context, parcel) (bool, error) { charges.Add(1); <-t.Context().Done(); return true, nil },
		func(context.Context, bool, parcel) error { return nil })
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	t.Cleanup(worker.Close)
	_, err = worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (bool, error) {
		if _, err := reserve.Call(ctx, tx, parcel{"seat"}); err != nil {
			return false, err
		}
		return charge.Call(ctx, tx, parcel{"ann"})
	})}, 0)
	must(t, err)
	_, err = worker.Submit(t.Context(), client.Submission{Name: "buy", ID: "w"})
	must(t, err)
	s, err := worker.Status(t.Context(), "w", 25*time.Second)
	must(t, err)
	if n := charges.Load(); n != 1 {
		t.Fatalf("the card was charged %d times, and the workflow is %v: %s", n, s.State, s.Reason)
	}
}
