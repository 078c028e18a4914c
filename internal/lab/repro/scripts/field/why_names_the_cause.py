"""An order waits because its worker's one slot is busy, and then because the worker has gone. At last the idle database dies.
`sluice why` and `sluice status` should name each cause. --control asks before each cause has come, and wants none named."""

import threading

from _lab import Nodes, need, until, verdict
from _shop import RESERVE, STOCK, postgres, service
from launch import CONTROL

import sluice

pg = postgres()
pg.sql(STOCK)
nodes = Nodes(service(pg.url) + RESERVE.replace(', held.qty = "held"', ""))
app, started, goes_on = sluice.App(nodes.address, workflow_slots=1), threading.Event(), threading.Event()


@app.workflow
def order(tx) -> None:
    started.set()
    goes_on.wait()
    tx.call("reserve", {"sku": "sku1"})


gone = sluice.App(nodes.address)


@gone.workflow
def refund(tx) -> None:
    pass


def says(words, *command):
    return bool(until(lambda: all(word in nodes.cli(*command)[1] for word in words), 0 if CONTROL else 30))


with gone:
    refund.start().result()
app.start()
order.options(id="first").start()
need(started.wait(30), "the first order has not started")
if not CONTROL:
    order.options(id="second").start()
    nodes.post("Submit", '{"workflow": "third", "name": "refund"}')
named = [
    says(["All slots are busy"], "why", "second"),
    says(["No live worker offers refund"], "why", "third"),
    says(["all slots are busy for ", "no worker offers refund"], "status"),
]
goes_on.set()
need(
    until(lambda: pg.sql("SELECT qty FROM stock WHERE sku = 'sku1'") == ("999" if CONTROL else "998"), 30),
    "the orders have not committed",
)
if not CONTROL:
    pg.stop()
named.append(says(["Commits have waited for db", "connection refused"], "status"))
verdict(named == [not CONTROL] * 4, [not CONTROL] * 4, f"{named}, and {nodes.cli('status')[1]}")
