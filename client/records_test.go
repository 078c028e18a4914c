package client_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"iter"
	"reflect"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
)

type place struct {
	City string `json:"city"`
}

type entry struct {
	Detail any `json:"detail"`
}

// longLeases keeps a busy machine from ending a lease, in tests that are not about leases.
const longLeases = "runtime = { lease = '1m', relay_lease = '1m' }\n"

func startApp(t *testing.T, app *client.App) (run func(func(context.Context, *client.Tx) error) error) {
	worker, err := app.Start(t.Context(), client.Config{Gateways: []string{clienttest.Start(t, longLeases, "*").Gateway}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(worker.Close)
	return func(fn func(context.Context, *client.Tx) error) error {
		_, err := client.Run(t.Context(), worker, client.Workflow{ID: rand.Text()}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return nil, fn(ctx, tx)
		})
		return err
	}
}

func TestAValueComesBackAsItWasOrIsRefused(t *testing.T) {
	var app client.App
	entries := client.NewRecords[entry](&app, client.Collection{Name: "entries"})
	details := []any{place{"Oslo"}, []place{{"Oslo"}}, map[string]any{"at": time.Now()}, map[int]string{17: "crate"}, []byte("crate")}
	take := client.Read(&app, client.Tool{Name: "take", Resources: []string{}}, func(context.Context, entry) (bool, error) { return true, nil })
	give := client.Read(&app, client.Tool{Name: "give", Resources: []string{}}, func(_ context.Context, in struct{ Index int }) (entry, error) {
		return entry{details[in.Index]}, nil
	})
	run := startApp(t, &app)
	for i, detail := range details {
		_ = run(func(ctx context.Context, tx *client.Tx) error {
			_, ofArgument := take.Call(ctx, tx, entry{detail})
			_, ofResult := give.Call(ctx, tx, struct{ Index int }{i})
			for _, err := range []error{entries.Set(ctx, tx, "1", entry{detail}), ofArgument, ofResult} {
				if err == nil || !strings.Contains(err.Error(), "would come back from JSON as") {
					t.Errorf("a %T in an interface: got %v", detail, err)
				}
			}
			return nil
		})
	}
	want, got := entry{map[string]any{"stops": []any{"Oslo", json.Number("2.50"), nil}}}, entry{}
	err := run(func(ctx context.Context, tx *client.Tx) (err error) {
		if err = entries.Set(ctx, tx, "2", want); err == nil {
			got, _, err = entries.Get(ctx, tx, "2")
		}
		return err
	})
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func startReturning[Out any](t *testing.T) error {
	var app client.App
	client.Read(&app, client.Tool{Name: "f", Resources: []string{}}, func(context.Context, place) (out Out, _ error) { return out, nil })
	_, err := app.Start(t.Context(), client.Config{})
	return err
}

func TestAResultThatCannotBeSentIsRefusedAtTheStart(t *testing.T) {
	type sendable struct {
		At    time.Time
		Label []byte
		Next  *sendable
		Done  chan bool `json:"-"`
	}
	for words, err := range map[string]error{
		"would never run":           startReturning[iter.Seq[int]](t),
		"result[].count would be":   startReturning[[]hidden](t),
		"result.Problem is a error": startReturning[struct{ Problem error }](t),
		"JSON does not have":        startReturning[chan int](t),
		"the keys of result":        startReturning[map[place]int](t),
		"Config.Gateways":           startReturning[sendable](t),
	} {
		wantError(t, err, words)
	}
}

func TestAReversibleFunctionSaysWhetherItsUndoLeavesATrace(t *testing.T) {
	var app client.App
	client.Reversible(&app, client.Tool{Name: "f"}, func(context.Context, place) (int, error) { return 0, nil }, func(context.Context, int, place) error { return nil })
	_, err := app.Start(t.Context(), client.Config{})
	wantError(t, err, "UndoLeavesTrace")
}

func TestBytesAreAnArgumentToo(t *testing.T) {
	type scan struct{ Image []byte }
	var app client.App
	read := client.Read(&app, client.Tool{Name: "read", Resources: []string{}}, func(_ context.Context, s scan) ([]byte, error) { return s.Image, nil })
	wantError(t, startApp(t, &app)(func(ctx context.Context, tx *client.Tx) error {
		got, err := read.Call(ctx, tx, scan{[]byte{0xfb, 0xff}})
		if string(got) != "\xfb\xff" {
			t.Errorf("got %x", got)
		}
		return err
	}), "")
}

// wantError wants no error if words is empty.
func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if (err == nil) != (words == "") || err != nil && !strings.Contains(err.Error(), words) {
		t.Errorf("got the error %v, want %q", err, words)
	}
}

func TestASearchFollowsItsFieldsTag(t *testing.T) {
	type Owner struct {
		Account int64 `json:"account,string"`
	}
	type order struct {
		Owner
		Shipped bool   `json:"shipped,omitempty"`
		Paid    *bool  `json:"paid,omitempty"`
		Crates  int    `json:"crates,omitzero"`
		Port    string `json:"port,omitempty"`
	}
	var app client.App
	orders := client.NewRecords[order](&app, client.Collection{Name: "orders", Index: []string{"account", "shipped", "paid", "crates", "port", "Port"}})
	run := startApp(t, &app)
	for _, c := range []struct {
		field   string
		equals  any
		refusal string
	}{
		{"account", 7, ""}, {"account", "7", ""}, {"paid", false, ""}, {"port", "Oslo", ""},
		{"shipped", false, "omitempty"}, {"crates", 0, "omitzero"}, {"Port", "Oslo", "no field"},
	} {
		var found []client.Record[order]
		err := run(func(ctx context.Context, tx *client.Tx) (err error) {
			if err = orders.Set(ctx, tx, "a", order{Owner: Owner{7}, Paid: new(false), Port: "Oslo"}); err == nil {
				found, err = orders.Find(ctx, tx, client.Search{Field: c.field, Equals: c.equals})
			}
			return err
		})
		if refused := err != nil && strings.Contains(err.Error(), c.refusal); refused != (c.refusal != "") || err == nil && len(found) != 1 {
			t.Errorf("a search for %s = %#v found %v, %v", c.field, c.equals, found, err)
		}
	}
}

func TestUpdateKeepsAnAddToAnUnknownMember(t *testing.T) {
	const config = `
[records.places]
[tools.visit]
records = "places"
op = "add"
key = "{key}"
field = "visits"
amount = 1`
	places := client.NewRecords[place](new(client.App), client.Collection{Name: "places"})
	got, err := client.Run(t.Context(), clienttest.Start(t, longLeases+config).Client, client.Workflow{ID: "1"}, func(ctx context.Context, tx *client.Tx) (json.RawMessage, error) {
		_, putErr := client.Call[any](ctx, tx, "places.put", client.Args{"key": "k", "value": client.Args{"city": "Moss", "visits": 1}})
		_, _, getErr := places.Get(ctx, tx, "k")
		_, addErr := client.Call[any](ctx, tx, "visit", client.Args{"key": "k"})
		if err := errors.Join(putErr, getErr, addErr, places.Update(ctx, tx, "k", client.Members{"city": "Oslo"})); err != nil {
			return nil, err
		}
		return client.Call[json.RawMessage](ctx, tx, "places.get", client.Args{"key": "k"})
	})
	if err != nil || string(got.Value) != `{"city":"Oslo","visits":2}` {
		t.Errorf("got %+v, %v", got, err)
	}
}
