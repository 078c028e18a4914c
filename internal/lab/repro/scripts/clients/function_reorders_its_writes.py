"""N84, N74. A transactional function's writes reach PostgreSQL in an order in which it never made them.

The records are in PostgreSQL, and each line has a foreign key to its order. Every write of these programs is valid when
it is made. But a function keeps one write for each record: Go at the place of the last, and Python and TypeScript at
that of the first. So a line is written before its order, and the commit is refused, every time.
--control makes the same writes outside a transactional function.
"""

import _rig
import psycopg
from launch import CONTROL

import sluice

GO = """package main
import ("context"; "fmt"; "log"; "os"; "sluice/client")
type Order struct { Total int `json:"total"` }
type Line struct { Order string `json:"order"` }
var app client.App
var orders = client.NewRecords[Order](&app, client.Collection{Name: "orders"})
var lines = client.NewRecords[Line](&app, client.Collection{Name: "lines"})
func place(ctx context.Context, tx *client.Tx) error {
	if err := orders.Set(ctx, tx, "go", Order{}); err != nil { return err }
	if err := lines.Set(ctx, tx, "go", Line{"go"}); err != nil { return err }
	return orders.Update(ctx, tx, "go", client.Members{"total": 500})
}
func main() {
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	_, err = client.Run(context.Background(), c, client.Workflow{ID: "go"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if os.Args[2] == "True" { return nil, place(ctx, tx) }
		return nil, client.Transactional(ctx, tx, place)
	})
	if err == nil { fmt.Println(`"committed"`) } else { fmt.Printf("%q\\n", err.Error()) }
}
"""

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] });
const orders = app.records("orders", z.object({ total: z.int() }));
const lines = app.records("lines", z.object({ order: z.string() }));
async function split(tx) {
  await lines.set(tx, "ts", { order: "old" });
  await orders.set(tx, "ts", { total: 0 });
  await lines.update(tx, "ts", { order: "ts" });
}
const whole = app.transactional("split", z.object({}), split);
const told = await app.run((tx) => (process.argv[3] === "True" ? split(tx) : whole(tx, {}))).then(() => "committed", String);
console.log(JSON.stringify(told));
await app.stop();
"""


def trial():
    url = _rig.postgres()
    gateway = _rig.dev("--records", url)
    app = sluice.App(gateway)
    orders, lines = app.records("orders", dict[str, int]), app.records("lines", dict[str, str])

    def split(tx) -> None:
        lines.set(tx, "python", {"order": "old"})
        orders.set(tx, "python", {"total": 0})
        lines.update(tx, "python", order="python")

    whole = app.transactional(split)
    app.run(lambda tx: [orders.set(tx, "old", {"total": 0}), lines.set(tx, "old", {"order": "old"})])
    with psycopg.connect(url, autocommit=True) as database:
        database.execute(
            "ALTER TABLE records_lines ADD order_key text GENERATED ALWAYS AS (value->>'order') STORED "
            "REFERENCES records_orders"
        )
    try:
        told = {"python": app.run(split if CONTROL else whole) and "committed"}
    except sluice.SluiceError as error:
        told = {"python": str(error)}
    told["ts"] = _rig.output(_rig.node_command(JS), gateway, str(CONTROL))
    told["go"] = _rig.output(_rig.go_command(GO), gateway, str(CONTROL))
    return dict.fromkeys(told, "committed"), told


_rig.main(trial)
