package client_test

import (
	"context"
	"encoding/json"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"sluice/client"
)

type holding[T any] struct{ Value T }

type Price struct{ Cents int }

type scan []byte

// declareEcho returns a call of a new function, which must be given the JSON that want has.
func declareEcho[In any](app *client.App, name string, input In, want string) func(*testing.T, context.Context, *client.Tx) {
	echo := client.Read(app, client.Tool{Name: name, Resources: []string{}}, func(_ context.Context, given In) (json.RawMessage, error) { return json.Marshal(given) })
	return func(t *testing.T, ctx context.Context, tx *client.Tx) {
		if got, err := echo.Call(ctx, tx, input); err != nil || string(got) != want {
			t.Errorf("%s was given %s, with the error %v", name, got, err)
		}
	}
}

func TestAFunctionTakesTheJSONOfItsOwnInput(t *testing.T) {
	type quoted struct {
		ID int64 `json:"id,string"`
	}
	type tagged struct {
		Price `json:"price"`
	}
	var app client.App
	calls := []func(*testing.T, context.Context, *client.Tx){
		declareEcho(&app, "uuid", holding[uuid.UUID]{}, `{"Value":"`+uuid.Nil.String()+`"}`),
		declareEcho(&app, "address", holding[netip.Addr]{netip.IPv6Loopback()}, `{"Value":"::1"}`),
		declareEcho(&app, "number", holding[json.Number]{"12.50"}, `{"Value":12.50}`),
		declareEcho(&app, "big", holding[*big.Int]{big.NewInt(5)}, `{"Value":5}`),
		declareEcho(&app, "bytes", holding[scan]{scan("a")}, `{"Value":"YQ=="}`),
		declareEcho(&app, "raw", holding[*json.RawMessage]{new(json.RawMessage(`[1]`))}, `{"Value":[1]}`),
		declareEcho(&app, "nil_map", holding[[]holding[map[string]int]]{make([]holding[map[string]int], 1)}, `{"Value":[{"Value":{}}]}`),
		declareEcho(&app, "no_map", holding[*map[string]int]{}, `{"Value":null}`),
		declareEcho(&app, "time", holding[time.Time]{}, `{"Value":"0001-01-01T00:00:00Z"}`),
		declareEcho(&app, "quoted", quoted{5}, `{"id":"5"}`),
		declareEcho(&app, "tagged", tagged{Price{500}}, `{"price":{"Cents":500}}`),
	}
	wantError(t, startApp(t, &app)(func(ctx context.Context, tx *client.Tx) error {
		for _, call := range calls {
			call(t, ctx, tx)
		}
		if _, err := client.Call[any](ctx, tx, "tagged", Price{500}); err == nil || !strings.Contains(err.Error(), "schema") {
			t.Errorf("a call whose amount the function would not be given got the error %v", err)
		}
		return nil
	}), "")
}
