"""A deciding function books a pickup whose time must be in the future
(pydantic's FutureDatetime, or with --typescript a Zod refine).
It passes its key to the carrier, and never refuses. Its worker is killed after
the carrier has booked, and is restarted after that time.
With --reversible the function is a reversible one. The control's pickup is an hour ahead."""

import datetime
import sys
import time

from _rig import main, spawn, until

PYTHON = """
import json, sys, time, urllib.request
import sluice
from pydantic import FutureDatetime
gateway, carrier, tier = sys.argv[1:]
app = sluice.App(gateway)
def post(path):
    return json.load(urllib.request.urlopen(urllib.request.Request(carrier + path, b"", {"Idempotency-Key": sluice.idempotency_key()})))["id"]
def book(order: str, pickup: FutureDatetime) -> int:
    return post("/book")
def cancel(result: int, order: str, pickup) -> None:
    post("/cancel")
terms = dict(dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=["order/{order}"])
(app.irreversible(decides=True, **terms) if tier == "decides" else app.reversible(undo=cancel, undo_leaves_trace=False, **terms))(book)
with app:
    print("ready", flush=True)
    time.sleep(600)
"""
TYPESCRIPT = """
import { App } from "sluice-runtime";
import { z } from "zod";
const [gateway, carrier, tier] = process.argv.slice(2);
const app = new App({ gateways: [gateway] });
const post = async (path, { idempotencyKey }) => (await (await fetch(carrier + path, { method: "POST", headers: { "Idempotency-Key": idempotencyKey } })).json()).id;
const input = z.object({ order: z.string(), pickup: z.string().refine((at) => new Date(at) > new Date(), "must be in the future") });
const terms = { dedupe: "key", keyLifetimeMs: 86_400_000, remembersRefusals: true, resources: ["order/{order}"] };
if (tier === "decides") app.irreversible("book", input, (_, call) => post("/book", call), { ...terms, decides: true });
else app.reversible("book", input, (_, call) => post("/book", call), { ...terms, undoLeavesTrace: false, undoSchema: z.object({ order: z.string(), pickup: z.string() }), undo: (_, __, call) => post("/cancel", call) });
await app.start();
console.log("ready");
setTimeout(() => {}, 600000);
"""


def test(rig):
    booked, cancelled, ended = set(), set(), []

    def carrier(r):
        first = not booked
        (booked if r.path == "/book" else cancelled).add(r.headers["Idempotency-Key"])
        if first:
            worker.kill(), worker.wait()
        return 200, {"id": 1}

    client = rig.cluster("[records.orders]\n")
    command = rig.node(TYPESCRIPT) if "--typescript" in sys.argv else [sys.executable, rig.write("worker.py", PYTHON)]
    command += [rig.gateway, rig.serve(carrier), "reversible" if "--reversible" in sys.argv else "decides"]
    worker = rig.start(command, "worker.log")
    assert until(lambda: "ready" in rig.read("worker.log"), 30), rig.read("worker.log")
    pickup = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=3600 if rig.control else 4)

    def ship(tx):
        tx.call("orders.put", {"key": "17", "value": "booked"})
        tx.call("book", {"order": "17", "pickup": pickup.isoformat()})

    def run():
        try:
            client.run(ship, id="order/17"), ended.append("committed")
        except Exception as error:
            ended.append(f"{type(error).__name__}: {str(error)[:170]}")

    spawn(run)
    assert until(lambda: booked, 10), ended
    time.sleep(4.5)
    rig.start(command, "worker.log")
    assert until(lambda: ended or rig.parked(), 60)
    time.sleep(8)
    order = rig.once("orders.get", key="17") if ended else "in doubt"
    standing, parked = len(booked) - len(cancelled), len(rig.parked())
    return (
        standing == (order == "booked") or parked > 0,
        "a booking only with its order, or else something parked",
        f"{standing} booking standing, the order {order!r}, {parked} parked, and the caller told: {ended}",
    )


main(test)
