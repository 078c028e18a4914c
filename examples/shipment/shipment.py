"""The whole life of a shipment. Each function is one transaction, which submits the next."""

import json
import os
from wsgiref import simple_server, types

import sluice

app = sluice.App()
unpaid = app.records("unpaid", int)  # what the carrier is owed for each order
PATIENCE = float(os.getenv("PATIENCE_SECONDS", str(7 * 24 * 3600)))


@app.workflow
def apologise(tx: sluice.Tx, order: str, cents: int) -> None:
    tx.call("mail", {"order": order, "text": "We could not take your order."})


@app.workflow(on_failure=apologise)
def ship(tx: sluice.Tx, order: str, cents: int) -> None:
    tx.call("charge", {"order": order, "cents": cents})
    tx.call("book", {"order": order})  # sent after the commit, and the carrier may refuse it
    tx.call("mail", {"order": order, "text": "Your load is booked."})  # dropped if it does
    booked.options(after=sluice.EFFECTS).submit(tx, order, cents)


@app.workflow
def booked(tx: sluice.Tx, order: str, cents: int) -> None:
    if tx.woke.refused("book"):
        tx.call("refund", {"order": order, "cents": cents})
    else:
        settle.options(id=f"delivery/{order}", after=sluice.SIGNAL, timeout=PATIENCE).submit(tx, order, cents)


@app.workflow
def settle(tx: sluice.Tx, order: str, cents: int) -> None:
    if tx.woke.timed_out or not tx.woke.signal["delivered"]:
        tx.call("refund", {"order": order, "cents": cents})
    else:
        unpaid.set(tx, order, cents)


@app.workflow
def nightly(tx: sluice.Tx) -> None:  # sluice.toml has its schedule
    for order, cents in (page := unpaid.find(tx, limit=20)).items():
        tx.call("pay_carrier", {"order": order, "cents": cents})
        unpaid.discard(tx, order)
    if page:
        nightly.submit(tx)


def webhook(request: types.WSGIEnvironment, respond: types.StartResponse) -> list[bytes]:
    news = json.loads(request["wsgi.input"].read(int(request["CONTENT_LENGTH"])))
    result = app.signal(f"delivery/{news['order']}", news)  # it may come early, twice, or too late
    respond("200 OK", [])
    return [result.encode()]


with app:
    simple_server.make_server("127.0.0.1", int(os.getenv("PORT", "8081")), webhook).serve_forever()
