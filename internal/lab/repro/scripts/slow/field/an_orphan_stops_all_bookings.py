"""Another application has crashed, and left a prepared transaction that locks 50 rows of its own table. Every 3 s one of its
requests connects, waits 8 s for one of those rows, and gives up. Sluice uses neither the table nor the transaction, so its orders must commit.
--own has one of Sluice's bookings hold the rows instead, while its carrier is silent. --control has the orphan, and no requests.
"""

import json
import sys
import threading
import time

from _lab import Nodes, Postgres, need, verdict
from _shop import ORDERS, PLACE, Carrier, attempt, outcome, prepare, service
from launch import CONTROL
from processes import until

import sluice

COUNT, OWN = 10, "--own" in sys.argv


class Slow(Carrier):
    def answer(self, request, body):
        if json.loads(body)["order"] < 0:
            time.sleep(100)
        return super().answer(request, body)


pg, carrier = Postgres(max_prepared_transactions=100), Slow()
pg.sql(
    ORDERS
    + "CREATE TABLE profiles (id int PRIMARY KEY, visits int NOT NULL); INSERT INTO profiles SELECT generate_series(1, 50), 0"
)
config = service(pg.url) + PLACE + carrier.config
if OWN:
    config += 'tools.visit = { service = "db", resources = ["profiles"], own_rows = true, request.sql = "UPDATE profiles SET visits = visits + 1" }\n'
code, said = prepare(pg, config)
need(code == 0, said)
nodes = Nodes(config)
app = sluice.App(nodes.address)


@app.workflow
def order(tx, n: int) -> None:
    tx.call("visit", {}) if n < 0 else tx.call("place", {"order": n})
    tx.call("book", {"order": n})


def requests():
    for id in range(1, 51):
        threading.Thread(
            target=attempt,
            args=[pg.url, "SET lock_timeout = '8s'", f"UPDATE profiles SET visits = visits + 1 WHERE id = {id}"],
            daemon=True,
        ).start()
        time.sleep(3)


app.start()
order.start(0).result()
if OWN:
    order.start(-1)
else:
    pg.sql("BEGIN; UPDATE profiles SET visits = 1; PREPARE TRANSACTION 'another application'")
need(until(lambda: pg.sql("SELECT count(*) FROM pg_prepared_xacts") == "1", 10), "nothing is prepared")
if not CONTROL:
    threading.Thread(target=requests, daemon=True).start()
ids, began = [], time.time()
for n in range(1, COUNT + 1):  # one a second
    time.sleep(1)
    ids.append(order.start(n).id)
states, reason = outcome(app, ids, 65)
took = time.time() - began
print(nodes.cli("status")[1], nodes.cli("why", ids[-1])[1], sep="\n")
verdict(
    states == {"COMMITTED": COUNT},
    f"{COUNT} commits within 75 s",
    f"{states} after {took:.0f} s on {pg.version}. {reason}",
)
