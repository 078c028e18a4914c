package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
)

func TestASubmissionOutlivesAReadFunctionsOutageHoweverItsErrorTravels(t *testing.T) {
	t.Parallel()
	for name, pass := range map[string]func(error) error{
		"wrapped": func(err error) error { return fmt.Errorf("tracking: %w", err) },
		"joined":  func(err error) error { return errors.Join(errors.New("no parcel"), err) },
		"panic":   func(err error) error { return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, app := start(t), new(client.App)
			var back atomic.Bool
			track := client.Read(app, client.Tool{Name: "track", Resources: []string{"parcel/{key}"}}, func(context.Context, parcel) (int, error) {
				if back.Load() {
					return 1, nil
				}
				if name == "panic" {
					panic(errReset)
				}
				return 0, errReset
			})
			worker := c.startApp(app)
			c.submitTo(worker, 0, func(ctx context.Context, tx *client.Tx) (any, error) {
				if _, err := track.Call(ctx, tx, parcel{"1"}); err != nil {
					return nil, pass(err)
				}
				return nil, nil
			})
			c.outlives(worker, func() { back.Store(true) })
		})
	}
}

// Each run charges a card, and then cannot track its parcel. The third charge is made only once the outage is over.
func TestASubmissionDoesNotChargeOnEachPassOfAnOutage(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{
		"it only charges": "", "it has read the card beneath its charge": "read", "it was refused beneath its charge": "refusal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, app := start(t), new(client.App)
			var charges, refunds atomic.Int32
			charge := client.Reversible(app, client.Tool{Name: "bill", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"card/{key}"}},
				func(context.Context, parcel) (int32, error) { return charges.Add(1), nil },
				func(context.Context, int32, parcel) error { refunds.Add(1); return nil })
			owed := client.Read(app, client.Tool{Name: "owed", Resources: []string{"card/{key}"}},
				func(context.Context, parcel) (int32, error) { return charges.Load() - refunds.Load(), nil })
			redeem := client.Reversible(app, client.Tool{Name: "redeem", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"card/{key}"}},
				func(context.Context, parcel) (int, error) { return 0, client.Refuse("the card has no points", nil) },
				func(context.Context, int, parcel) error { return nil })
			var back atomic.Bool
			track := client.Read(app, client.Tool{Name: "track", Resources: []string{}}, func(context.Context, parcel) (int, error) {
				if !back.Load() {
					return 0, errReset
				}
				return 1, nil
			})
			worker := c.startApp(app)
			c.submitTo(worker, 0, func(ctx context.Context, tx *client.Tx) (any, error) {
				if first == "refusal" {
					_, _ = redeem.Call(ctx, tx, parcel{"ann"})
				}
				if first == "read" {
					if before, err := owed.Call(ctx, tx, parcel{"ann"}); err != nil || before != 0 {
						return nil, errors.Join(err, fmt.Errorf("%d charges stand before its own", before))
					}
				}
				if _, err := charge.Call(ctx, tx, parcel{"ann"}); err != nil {
					return nil, err
				}
				return track.Call(ctx, tx, parcel{"1"})
			})
			c.outlives(worker, func() { back.Store(true) })
			if charges.Load() > 4 || refunds.Load() != charges.Load()-1 { // a busy machine may cost it a lease
				t.Errorf("it made %d charges and %d refunds", charges.Load(), refunds.Load())
			}
		})
	}
}

// Another program pays the bill during the third run. The run's own fee stands on that read.
func TestNoReadIsKeptOverAnOutage(t *testing.T) {
	t.Parallel()
	c, app := start(t), new(client.App)
	var runs, paid atomic.Int32
	fee := client.Reversible(app, client.Tool{Name: "fee", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"bill/{key}"}},
		func(context.Context, parcel) (int, error) { return 1, nil },
		func(context.Context, int, parcel) error { return nil })
	read := client.Read(app, client.Tool{Name: "paid", Resources: []string{"bill/{key}"}},
		func(context.Context, parcel) (int32, error) { return paid.Load(), nil })
	track := client.Read(app, client.Tool{Name: "track", Resources: []string{}}, func(context.Context, parcel) (int, error) {
		run := runs.Add(1)
		if run == 3 {
			paid.Store(100)
		}
		if run <= 3 {
			return 0, errReset
		}
		return 1, nil
	})
	worker := c.startApp(app)
	c.submitTo(worker, 0, func(ctx context.Context, tx *client.Tx) (any, error) {
		amount, err := read.Call(ctx, tx, parcel{"ann"})
		if err == nil {
			_, err = fee.Call(ctx, tx, parcel{"ann"})
		}
		if err == nil {
			_, err = track.Call(ctx, tx, parcel{"1"})
		}
		return amount, err
	})
	amount, err := client.Await[int](t.Context(), worker, "w")
	if must(t, err); amount != 100 {
		t.Errorf("it committed on a payment of %d", amount)
	}
}

// As above, but the run that gets past the outage gives up, asks a person, makes another reversible call or has too large a result.
func TestNoRunEndsOnAReadFromBeforeAnOutage(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"declines", "pauses", "books", "returns too much"} {
		c, app := start(t), new(client.App)
		var runs, paid, bookings atomic.Int32
		book := client.Reversible(app, client.Tool{Name: "hire", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"van/{key}"}},
			func(context.Context, parcel) (int32, error) { return bookings.Add(1), nil },
			func(context.Context, int32, parcel) error { return nil })
		fee := client.Reversible(app, client.Tool{Name: "fee", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"bill/{key}"}},
			func(context.Context, parcel) (int, error) { return 1, nil },
			func(context.Context, int, parcel) error { return nil })
		read := client.Read(app, client.Tool{Name: "paid", Resources: []string{"bill/{key}"}},
			func(context.Context, parcel) (int32, error) { return paid.Load(), nil })
		track := client.Read(app, client.Tool{Name: "track", Resources: []string{}}, func(context.Context, parcel) (int, error) {
			run := runs.Add(1)
			if run == 3 {
				paid.Store(100)
			}
			if run <= 4 {
				return 0, errReset
			}
			return 1, nil
		})
		worker := c.startApp(app)
		c.submitTo(worker, 0, func(ctx context.Context, tx *client.Tx) (any, error) {
			amount, err := read.Call(ctx, tx, parcel{"ann"})
			if err == nil {
				_, err = fee.Call(ctx, tx, parcel{"ann"})
			}
			if err == nil {
				_, err = track.Call(ctx, tx, parcel{"1"})
			}
			switch {
			case err != nil:
			case then == "pauses":
				_, err = client.Pause[string](ctx, tx, amount)
			case then == "books":
				_, err = book.Call(ctx, tx, parcel{"1"})
			case then == "returns too much" && amount == 0:
				return strings.Repeat("x", 1<<20), nil
			case amount == 0:
				err = errors.New("shipped, but never paid")
			}
			return amount, err
		})
		if then == "pauses" {
			status, err := worker.Status(t.Context(), "w", maxWait)
			if must(t, err); status.Question.GetValueJson() != "100" {
				t.Fatalf("it is %v", status)
			}
			must(t, worker.Answer(t.Context(), "w", status.Question, "yes"))
		}
		amount, err := client.Await[int](t.Context(), worker, "w")
		if must(t, err); amount != 100 || bookings.Load() > 1 {
			t.Errorf("when it %s, it commits on a payment of %d, after %d bookings", then, amount, bookings.Load())
		}
	}
}

// The workflow needs four fifths of its time-out before its one call, and commits if its service is up.
func TestASubmissionOutlivesAnOutageThatItMeetsLate(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways...)
	c.shop.fail("/records/a", http.StatusServiceUnavailable)
	var back atomic.Bool
	c.submitTo(worker, 2*time.Second, func(ctx context.Context, tx *client.Tx) (any, error) {
		if !back.Load() {
			time.Sleep(1600 * time.Millisecond)
		}
		return client.Call[any](ctx, tx, "get", parcel{"a"})
	})
	c.outlives(worker, func() { c.shop.fail("/records/a", 0); back.Store(true) })
}
