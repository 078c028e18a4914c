"""PgBouncer in session mode has its default pool of 20, and three gateways keep Sluice's default of 16 connections each.
150 orders get a price, insert a row and book a carrier. They may be slow, but all must commit.
--limit has no pooler, and lets the role have 20 connections. --smaller makes either 15, and --control 90.
"""

import shutil
import sys
import time

from _lab import TMP, Nodes, Postgres, need, read, spawn, verdict, write
from _shop import ORDERS, PLACE, Carrier, as_role, outcome, prepare, service
from launch import CONTROL
from ports import free_port
from processes import until

import sluice

COUNT, LIMIT, SIZE = 150, "--limit" in sys.argv, 90 if CONTROL else 15 if "--smaller" in sys.argv else 20
pg, carrier = Postgres(max_prepared_transactions=200), Carrier(0.2)
pg.sql(
    f"CREATE ROLE shop LOGIN CONNECTION LIMIT {SIZE if LIMIT else -1}; GRANT CREATE ON SCHEMA public TO shop; SET ROLE shop;"
    + ORDERS
    + "CREATE TABLE prices (sku int PRIMARY KEY, cents int NOT NULL); INSERT INTO prices SELECT generate_series(0, 999), 500"
)
url = as_role(pg, "shop")
if not LIMIT:
    at = free_port()
    write("users", '"shop" ""')
    ini = write(
        "pooler.ini",
        f"""
        [databases]
        postgres = host=127.0.0.1 port={pg.port}
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = {at}
        unix_socket_dir =
        auth_type = trust
        auth_file = {TMP}/users
        pool_mode = session
        default_pool_size = {SIZE}
    """,
    )
    spawn([need(shutil.which("pgbouncer"), "no pgbouncer on the PATH"), ini], "pooler.log", **pg.user)
    need(until(lambda: "process up" in read("pooler.log"), 10), read("pooler.log"))
    url = url.replace(str(pg.port), str(at))
config = (
    service(url)
    + PLACE
    + carrier.config
    + """
records.prices = { service = "db", table = "prices", key_columns = ["sku"], columns = ["cents"] }
tools.price = { records = "prices", op = "get", key = "{sku}" }
"""
)
code, said = prepare(pg, config)
need(code == 0, said)
nodes = Nodes(config)
apps = [sluice.App(at) for at in nodes.gateways]


def order(tx, n: int) -> None:
    tx.call("price", {"sku": n})
    tx.call("place", {"order": n})
    tx.call("book", {"order": n})


for app in apps:
    submitted = app.workflow(order)
    app.start()
submitted.start(0).result()
began = time.time()
ids = [submitted.start(n).id for n in range(1, COUNT + 1)]
states, reason = outcome(app, ids, 80)
took = time.time() - began
rows, left = pg.sql("SELECT count(*) - 1 FROM orders"), pg.sql("SELECT count(*) FROM pg_prepared_xacts")
print(nodes.cli("status")[1], nodes.cli("parked")[1], sep="\n")
print(
    pg.sql(
        "SELECT left(application_name, 30), state, count(*), max(now() - state_change) FROM pg_stat_activity WHERE usename = 'shop' GROUP BY 1, 2"
    )
)
verdict(
    states == {"COMMITTED": COUNT} and rows == str(COUNT),
    f"{COUNT} commits within 80 s",
    f"{states}, {rows} rows, {len(carrier.booked) - 1} bookings and {left} prepared after {took:.0f} s on {pg.version}. {reason}",
)
