package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice/client"
	"sluice/client/clienttest"
)

func TestARenameChangesOnlyItsMemberAndLeavesAConflictAlone(t *testing.T) {
	t.Parallel()
	s := clienttest.Start(t, "runtime.lease = '1m'\n[records.orders]")
	rows := map[string][2]string{ // before, and after if it changes
		"both":   {`{"stops":{"City":"Oslo","city":"Moss"}}`},
		"twins":  {`{"stops":{"City":"Oslo","city":"Oslo"}}`, `{"stops":{"city":"Oslo"}}`},
		"absent": {`{"City":"Oslo","stops":[]}`},
		"number": {`7`},
	}
	for i := range 40 {
		const order = `{"z":1790112233445566771,"stops":[{"%s":"Oslo","pier":2.50},null,{}],"at":"10:00:00.000Z"}`
		rows[fmt.Sprint(i)] = [2]string{fmt.Sprintf(order, "City"), fmt.Sprintf(order, "city")}
	}
	orders := client.NewRecords[json.RawMessage](new(client.App), client.Collection{Name: "orders"})
	run := func(id string, each func(ctx context.Context, tx *client.Tx, key string, row [2]string) error) {
		_, err := client.Run(t.Context(), s.Client, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (_ any, err error) {
			for key, row := range rows {
				err = errors.Join(err, each(ctx, tx, key, row))
			}
			return nil, err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	run("store", func(ctx context.Context, tx *client.Tx, key string, row [2]string) error {
		return orders.Set(ctx, tx, key, json.RawMessage(row[0]))
	})
	for _, renamed := range []int{41, 0} {
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"records", "rename", "orders", "stops.City", "city", "--gateway", s.Gateway})
		err := cmd.ExecuteContext(t.Context())
		if want := fmt.Sprintf("Records renamed: %d\n\"both\" has both names, with different values\n", renamed); out.String() != want || err == nil {
			t.Errorf("got %q and %v, want %q and an error", &out, err, want)
		}
	}
	run("check", func(ctx context.Context, tx *client.Tx, key string, row [2]string) error {
		got, _, err := orders.Get(ctx, tx, key)
		if string(got) != cmp.Or(row[1], row[0]) {
			t.Errorf("%s has become %s", row[0], got)
		}
		return err
	})
}

func TestARenameReachesBelowAnyKeyAndPassesOverOnlyWhatCannotBeWritten(t *testing.T) {
	t.Parallel()
	const limit, longName = 100 << 10, "crateCountOfThisLineAsTheWarehouseHasLastConfirmedIt"
	s := clienttest.Start(t, fmt.Sprintf("runtime.lease = '1m'\nruntime.max_arguments = %d\n[records.orders]", limit))
	store := func(key string, size int) {
		text := fmt.Sprintf(`{"key":%q,"value":{"lines":{"sku-17.5":{"n":2}},"invoice":"`, key)
		text += strings.Repeat("<", size-len(text)) + `"}}`
		_, err := client.Run(t.Context(), s.Client, client.Workflow{ID: key}, func(ctx context.Context, tx *client.Tx) (any, error) {
			_, err := tx.Call(ctx, "orders.put", json.RawMessage(text))
			return nil, err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	store("full", limit-20)
	for i := range 16 { // more than one search can return
		store(fmt.Sprint("order", i), 80<<10)
	}
	for _, renamed := range []int{16, 0} {
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"records", "rename", "orders", "lines.*.n", longName, "--gateway", s.Gateway})
		err := cmd.ExecuteContext(t.Context())
		if want := fmt.Sprintf("Records renamed: %d\n\"full\" is too large to be written back\n", renamed); out.String() != want || err == nil {
			t.Errorf("got %q and %v, want %q and an error", &out, err, want)
		}
	}
}
