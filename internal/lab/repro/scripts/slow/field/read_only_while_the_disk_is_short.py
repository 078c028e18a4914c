"""A managed database turns default_transaction_read_only on when its disk is nearly full, and off when there is room again.
It does so up to eight times while a backlog of orders is booked. Each inserts a row and asks a carrier that never refuses.
All must commit, once. --control reloads the configuration as often, and changes nothing.
"""

import threading
import time

import psycopg
from _lab import Nodes, Postgres, need, verdict
from _shop import ORDERS, PLACE, Carrier, outcome, prepare, service
from launch import CONTROL
from processes import until

import sluice

COUNT = 600
pg, carrier = Postgres(max_prepared_transactions=200), Carrier(0.05)
pg.sql(ORDERS)
config = service(pg.url) + PLACE + carrier.config
code, said = prepare(pg, config)
need(code == 0, said)
nodes = Nodes(config)
app = sluice.App(nodes.address)


@app.workflow
def order(tx, n: int) -> None:
    tx.call("place", {"order": n})
    tx.call("book", {"order": n})


app.start()
order.start(0).result()
ids, spells = [], 0
starter = threading.Thread(target=lambda: ids.extend(order.start(n).id for n in range(1, COUNT)))
starter.start()
with psycopg.connect(pg.url + "&options=-cdefault_transaction_read_only%3Doff", autocommit=True) as provider:
    while spells < 8 and len(carrier.booked) < COUNT - 100:
        before = len(carrier.booked)
        if not until(lambda: len(carrier.booked) > before + 20, 8):
            break
        for value in "off" if CONTROL else "on", "off":
            provider.execute(f"ALTER SYSTEM SET default_transaction_read_only = {value}")
            provider.execute("SELECT pg_reload_conf()")
            time.sleep(1 if value == "on" else 0)
        spells += 1
starter.join()
states, reason = outcome(app, ids, 50)
rows = pg.sql("SELECT concat(count(*), '/', count(DISTINCT request)) FROM orders")
print(nodes.cli("parked")[1])
verdict(
    states == {"COMMITTED": COUNT - 1} and rows == f"{COUNT}/{COUNT}" and len(carrier.booked) == COUNT,
    f"{COUNT - 1} commits after the first",
    f"{states}, {rows} rows and {len(carrier.booked)} bookings after {spells} spells on {pg.version}. {reason}",
)
