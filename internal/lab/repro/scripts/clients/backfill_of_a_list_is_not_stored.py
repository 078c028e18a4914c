"""A workflow reads an order, and writes each of its lines with currency="EUR". It commits, and no line has a currency.

"EUR" is the field's default, so each item reads as it is written, and keeps its stored JSON. The next release, whose
default is "USD", then reads dollars. --control writes "GBP".
"""

import _rig
import pydantic
from launch import CONTROL

import sluice

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] }), Line = z.object({ cents: z.int(), currency: z.string().default("EUR") });
const orders = app.records("orders", z.object({ lines: z.array(Line) }));
await app.run(async (tx) => {
  const { lines } = await orders.get(tx, "ts");
  await orders.update(tx, "ts", { lines: lines.map(({ cents }) => ({ cents, currency: process.argv[3] })) });
});
await app.stop();
console.log(1);
"""


class Line(pydantic.BaseModel, frozen=True):
    cents: int
    currency: str = "EUR"


class Order(pydantic.BaseModel, frozen=True):
    lines: list[Line]


def trial():
    older, app = sluice.App(gateway := _rig.dev()), sluice.App(gateway)
    raw, orders, currency = older.records("orders", dict), app.records("orders", Order), "GBP" if CONTROL else "EUR"
    older.run(lambda tx: [raw.set(tx, key, {"lines": [{"cents": 500}]}) for key in ("python", "ts")])

    def backfill(tx):
        lines = [Line(cents=line.cents, currency=currency) for line in orders.get(tx, "python").lines]
        orders.update(tx, "python", lines=lines)

    app.run(backfill)
    _rig.output(_rig.node_command(JS), gateway, currency)
    got = older.run(lambda tx: [tx.call("orders.get", {"key": key}) for key in ("python", "ts")]).value
    return [{"lines": [{"cents": 500, "currency": currency}]}] * 2, got


_rig.main(trial)
