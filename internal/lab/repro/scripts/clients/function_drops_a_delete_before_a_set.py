"""N84, B14. A transactional function deletes a record and sets it again, and PostgreSQL never sees the delete.

The records are in PostgreSQL, where an order's lines go with it, by ON DELETE CASCADE. A function starts an order anew
as docs/contract.md advises: it deletes the record, and then sets it. The SDKs keep only a record's last write, so the
workflow commits an empty order that still has its old lines. --control makes the same writes outside a function.
"""

import _rig
import psycopg
from launch import CONTROL

import sluice

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] });
const orders = app.records("orders", z.object({ total: z.int() }));
async function startAnew(tx) {
  await orders.delete(tx, "ts");
  await orders.set(tx, "ts", { total: 0 });
}
const whole = app.transactional("start_anew", z.object({}), startAnew);
await app.run((tx) => (process.argv[3] === "True" ? startAnew(tx) : whole(tx, {})));
console.log("null");
await app.stop();
"""


def trial():
    url = _rig.postgres()
    gateway = _rig.dev("--records", url)
    app = sluice.App(gateway)
    orders = app.records("orders", dict[str, int])

    def start_anew(tx) -> None:
        orders.discard(tx, "python")
        orders.set(tx, "python", {"total": 0})

    whole = app.transactional(start_anew)
    app.run(lambda tx: [orders.set(tx, key, {"total": 500}) for key in ("python", "ts")])
    with psycopg.connect(url, autocommit=True) as database:
        database.execute("CREATE TABLE lines (order_key text REFERENCES records_orders ON DELETE CASCADE, cents int)")
        database.execute("INSERT INTO lines VALUES ('python', 500), ('ts', 500)")
        app.run(start_anew if CONTROL else whole)
        _rig.output(_rig.node_command(JS), gateway, str(CONTROL))
        return [], database.execute("SELECT * FROM lines").fetchall()


_rig.main(trial)
