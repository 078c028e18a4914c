"""A small managed database lets the role have 20 connections, and three gateways keep Sluice's default of 16 each.
A rush of orders that look up a rate comes to all three. Work may be slow, but all of it should commit. --control lowers `connections`."""

import threading

from _lab import Nodes, brief, until, verdict
from _shop import RESERVE, STOCK, postgres, service
from launch import CONTROL

import sluice

ORDERS = 90
pg = postgres()
pg.sql("CREATE ROLE shop LOGIN CONNECTION LIMIT 20; GRANT CREATE ON SCHEMA public TO shop; SET ROLE shop;" + STOCK)
config = service(pg.url.replace("//postgres@", "//shop@"), "connections = 4" if CONTROL else "")
config += RESERVE.replace(', held.qty = "held"', "")
config += """
[tools.rate]
service = "db"
tier = "read"
resources = ["rates/{zone}"]
request = { sql = "SELECT 7 * $1::int AS cents FROM pg_sleep(0.02)", params = ["{zone}"] }
"""
clients = [sluice.Client(at) for at in Nodes(config).gateways]
together, errors = threading.Barrier(ORDERS), []


def place(n):
    def order(tx):
        tx.call("rate", {"zone": n % 5})
        tx.call("reserve", {"sku": f"sku{n % 50}"})

    together.wait()
    try:
        clients[n % 3].run(order, id=f"order/{n}")
        errors.append("")
    except sluice.SluiceError as error:
        errors.append(brief(error))


for n in range(ORDERS):
    threading.Thread(target=place, args=[n], daemon=True).start()
until(lambda: len(errors) == ORDERS, 100)
taken = int(pg.sql("SELECT 50000 - sum(qty) FROM stock"))
verdict(
    errors.count("") == taken == ORDERS, f"{ORDERS} commits", f"{errors.count('')}, {taken} takes and {set(errors)}"
)
