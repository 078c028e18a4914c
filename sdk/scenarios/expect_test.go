//go:build integration || python

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// Only the database knows that the statement has handed the order to Bob.
func TestAPutExpectsWhatItsWorkflowsStatementHasLeft(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	c := dialWithOrders(t, db.URL)
	for i, row := range []struct {
		statement, expected string
		declines, puts      bool
		stored              string
	}{
		{"announce", "ada", false, true, "cy"}, {"hand_over", "ada", false, false, "bob"}, {"hand_over", "bob", false, true, "cy"},
		{"hand_over", "ada", true, false, "ada"},
	} {
		_, err := client.Run(t.Context(), c, client.Workflow{ID: fmt.Sprint("set", i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "orders.put", client.Args{"key": "1", "value": object{"by": "ada"}})
		})
		must(t, err)
		var puts bool
		_, err = client.Run(t.Context(), c, client.Workflow{ID: fmt.Sprint(i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			if _, err := client.Call[any](ctx, tx, row.statement, client.Args{"to": "bob"}); err != nil {
				return nil, err
			}
			_, err := client.Call[any](ctx, tx, "orders.put", client.Args{"key": "1", "value": object{"by": "cy"}, "expect": object{"by": row.expected}})
			if puts = err == nil; row.declines {
				return nil, errors.New("no")
			}
			return nil, nil
		})
		if stored := db.Text(t, "SELECT value->>'by' FROM records_orders"); (err != nil) != row.declines || puts != row.puts || stored != row.stored {
			t.Errorf("%+v: it ends with %v, that it has put is %t, and the order is %s's", row, err, puts, stored)
		}
	}
}
