package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice/client"
)

// A loop of the user's own runs within a function, which keeps its writes back. So a change need not be a call.
func TestAnyChangePutsARepeatInDoubt(t *testing.T) {
	type step = func(context.Context, *client.Tx) error
	var app client.App
	carts := client.NewRecords[string](&app, client.Collection{Name: "carts"})
	checkout := client.Irreversible(&app, client.Tool{Name: "checkout", Resources: []string{}, NeverRefuses: true, Unkeyed: true},
		func(context.Context, place) (bool, error) { return true, nil })
	run := startApp(t, &app)
	fill := func(ctx context.Context, tx *client.Tx) error { return carts.Set(ctx, tx, "1", "tea") }
	for name, c := range map[string]struct {
		between step
		aborts  bool
	}{
		"nothing": {func(context.Context, *client.Tx) error { return nil }, false},
		"a write": {fill, true},
		"a call": {func(ctx context.Context, tx *client.Tx) error {
			_, err := checkout.Call(ctx, tx, place{"Bergen"})
			return err
		}, true},
		"a submission": {func(ctx context.Context, tx *client.Tx) error {
			_, err := tx.Submit(ctx, client.Submission{Name: "ship"})
			return err
		}, true},
	} {
		loop := func(ctx context.Context, tx *client.Tx) error {
			before := fill(ctx, tx)
			_, first := checkout.Call(ctx, tx, place{"Oslo"})
			between := c.between(ctx, tx)
			if _, found := tx.Repeated("checkout", json.RawMessage(`{"city":"Oslo"}`)); !found {
				t.Errorf("%s: the second call is no repeat", name)
			}
			return errors.Join(before, first, between)
		}
		err := run(func(ctx context.Context, tx *client.Tx) error { return client.Transactional(ctx, tx, loop) })
		if (err != nil) != c.aborts || strings.Contains(fmt.Sprint(err), "a repeat or a new call") != c.aborts {
			t.Errorf("%s: %v", name, err)
		}
	}
}
