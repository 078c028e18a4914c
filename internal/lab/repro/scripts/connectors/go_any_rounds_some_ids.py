"""A service gives 64-bit ids. A Go workflow reads one from an `any`, and
handles both documented types: float64 and json.Number.
About one such id in 256 comes as a float64 that is another number, and the
workflow ships that one. The control's id is one higher."""

import subprocess

from _rig import main, until

PROGRAM = """package main
import ("context"; "encoding/json"; "fmt"; "os"; "sluice/client")
func main() {
	c, err := client.Dial(context.Background(), client.Config{Gateways: os.Args[1:]})
	if err != nil { panic(err) }
	_, err = client.Run(context.Background(), c, client.Workflow{ID: "ship"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		order, err := client.Call[map[string]any](ctx, tx, "next_order", nil)
		if err != nil { return nil, err }
		var id int64
		switch n := order["id"].(type) {
		case float64: id = int64(n) // docs/go.md: "one that a float64 cannot hold is a json.Number"
		case json.Number: id, _ = n.Int64()
		}
		fmt.Printf("%T", order["id"])
		_, err = client.Call[any](ctx, tx, "ship", client.Args{"id": id})
		return nil, err
	})
	if err != nil { panic(err) }
}
"""


def test(rig):
    id, shipped = 1790112233445566700 + rig.control, []
    rig.cluster(f"""
[services.shop]
url = "{rig.serve(lambda r: (200, {"id": id} if r.command == "GET" else shipped.append(r.body["id"])))}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.next_order]
service = "shop"
tier = "read"
resources = []
request.path = "/next"
[tools.ship]
service = "shop"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/ship"
""")
    kind = subprocess.run(
        [*rig.go(PROGRAM), rig.gateway], check=True, text=True, stdout=subprocess.PIPE, timeout=30
    ).stdout
    assert until(lambda: shipped, 10)
    return shipped == [id], f"order {id} shipped", f"{shipped}, from a {kind}"


main(test)
