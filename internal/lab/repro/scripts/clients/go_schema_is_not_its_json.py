"""N47, N48. A Go function's schema does not describe the JSON of its input, so the function cannot be called.

docs/functions.md: "The schema comes from the function's types". But it ignores how encoding/json writes them. So the
worker's own typed call fails the schema if the input has a UUID, a json.Number (which the SDK advises for an exact
amount), a field tagged ",string" or a map that is nil. With a tagged embedded struct, a caller that follows the
schema is accepted, and the function runs with zeros. --control uses plain types for the same values.
"""

import _rig
from launch import CONTROL

GO = """package main
import ("context"; "encoding/json"; "log"; "os"; "github.com/google/uuid"; "sluice/client")
type Money struct { Cents int `json:"cents"` }
type Payment struct { @EMBEDDED@ }
type One[T any] struct { Value T `json:"value"` }
var app client.App
var calls = map[string]func(context.Context, *client.Tx) (string, error){}
func offer[In any](name string, input In) {
	f := client.Read(&app, client.Tool{Name: name, Resources: []string{}}, func(context.Context, In) (string, error) { return "ok", nil })
	calls[name] = func(ctx context.Context, tx *client.Tx) (string, error) { return f.Call(ctx, tx, input) }
}
func main() {
	if id := uuid.New(); os.Args[2] == "True" {
		offer("uuid", One[string]{id.String()})
		offer("number", One[float64]{12.5})
		offer("map", One[map[string]int]{map[string]int{}})
		offer("quoted", One[int64]{5})
	} else {
		offer("uuid", One[uuid.UUID]{id})
		offer("number", One[json.Number]{"12.50"})
		offer("map", One[map[string]int]{})
		offer("quoted", struct { Value int64 `json:"value,string"` }{5})
	}
	client.Read(&app, client.Tool{Name: "embedded", Resources: []string{}}, func(_ context.Context, p Payment) (string, error) {
		if p.Cents != 500 { return "it ran without its amount", nil }
		return "ok", nil
	})
	calls["embedded"] = func(ctx context.Context, tx *client.Tx) (string, error) { // as a model would, by the schema
		if answer, err := client.Call[string](ctx, tx, "embedded", client.Args{"cents": 500}); err == nil { return answer, nil }
		return client.Call[string](ctx, tx, "embedded", client.Args{"price": Money{500}})
	}
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	wrong := map[string]string{}
	for name, call := range calls {
		out, err := client.Run(context.Background(), c, client.Workflow{ID: name}, call)
		if err != nil { wrong[name] = err.Error() } else if out.Value != "ok" { wrong[name] = out.Value }
	}
	json.NewEncoder(os.Stdout).Encode(wrong)
}
"""


def trial():
    source = GO.replace("@EMBEDDED@", "Money" if CONTROL else 'Money `json:"price"`')
    return {}, _rig.output(_rig.go_command(source), _rig.dev(), str(CONTROL))


_rig.main(trial)
