"""Orders look up a price with SQL, insert a row and book a carrier. The night's import has rewritten the prices, and autovacuum is at work
on that table. It is throttled, so that a small table takes as long as a large one. PostgreSQL cancels it for whoever waits a second
for its lock, so the orders should commit. --control turns autovacuum off for the table.
"""

import collections
import re
import time

from _lab import Nodes, Postgres, need, read, verdict
from _shop import ORDERS, PLACE, Carrier, attempt, outcome, prepare, service
from launch import CONTROL
from processes import until

import sluice

COUNT = 5
pg, carrier = Postgres(max_prepared_transactions=100, autovacuum_naptime="1s"), Carrier()
pg.sql(
    ORDERS
    + """CREATE TABLE prices (sku int PRIMARY KEY, cents int NOT NULL) WITH (autovacuum_enabled = off);
    INSERT INTO prices SELECT n, 100 FROM generate_series(1, 300000) n"""
)
config = (
    service(pg.url)
    + PLACE
    + carrier.config
    + """
tools.price = { service = "db", tier = "read", request = { sql = "SELECT cents FROM prices WHERE sku = $1", params = ["{sku}"] } }
"""
)
code, said = prepare(pg, config)
need(code == 0, said)
nodes = Nodes(config)
app = sluice.App(nodes.address)


@app.workflow
def order(tx, n: int) -> None:
    tx.call("price", {"sku": n})
    tx.call("place", {"order": n})
    tx.call("book", {"order": n})


app.start()
order.start(100).result()
pg.sql("UPDATE prices SET cents = 110")
VACUUMING = "SELECT count(*) FROM pg_stat_progress_vacuum WHERE relid = 'prices'::regclass"
if not CONTROL:
    pg.sql(
        "ALTER TABLE prices SET (autovacuum_enabled = on, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)"
    )
    need(until(lambda: pg.sql(VACUUMING) == "1", 25), "autovacuum has not started")
began = time.time()
ids = [order.start(n).id for n in range(1, COUNT + 1)]
states, reason = outcome(app, ids, 70)
took, cancelled = time.time() - began, read(pg.log).count("canceling autovacuum task")
print(nodes.cli("status")[1], nodes.cli("why", ids[-1])[1], sep="\n")
print(
    *collections.Counter(re.findall(r"ERROR: +(.*)\n(?:.*\n)??.*STATEMENT: +(.*)", read(pg.log))).most_common(3),
    sep="\n",
)
plain, error = attempt(pg.url, "SET lock_timeout = '5s'", "BEGIN", "LOCK prices IN SHARE MODE")
verdict(
    states == {"COMMITTED": COUNT},
    f"{COUNT} commits within 70 s",
    f"{states} after {took:.0f} s on {pg.version}. Autovacuum was cancelled {cancelled} times. Another program then got the lock in {plain:.1f} s. {error} {reason}",
)
