"""After the SQL of `tools check` has been run, and with no promise open, the shop's own nightly jobs run as they always have:
one drops last year's partition of the orders, and one truncates the stock and loads it anew.
The foreign keys of the pins used to refuse both.
--control detaches the partition first, and deletes in place of truncating."""

from _lab import Nodes, need, until, verdict
from _shop import RESERVE, STOCK, Carrier, attempt, postgres, prepare, service
from launch import CONTROL

import sluice

pg, carrier = postgres(max_prepared_transactions=16), Carrier()  # since an order refers to its customer
pg.sql(
    STOCK
    + """CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
    CREATE TABLE orders (day date, id int, customer int NOT NULL REFERENCES customers, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
    CREATE TABLE orders_2025 PARTITION OF orders FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
    CREATE TABLE orders_2027 PARTITION OF orders FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
    INSERT INTO orders VALUES ('2025-05-05', 1, 1)"""
)
reload = "INSERT INTO stock SELECT 'sku' || n, 500 FROM generate_series(0, 49) n"
jobs = {
    "retention": ("ALTER TABLE orders DETACH PARTITION orders_2025; " if CONTROL else "") + "DROP TABLE orders_2025",
    "reload": f"{'DELETE FROM' if CONTROL else 'TRUNCATE'} stock; {reload}",
}
for job in jobs.values():
    pg.sql(f"BEGIN; {job}; ROLLBACK")  # they work before Sluice comes
config = (
    service(pg.url)
    + carrier.config
    + RESERVE
    + """
records.orders = { service = "db", table = "orders", key_columns = ["day", "id"], columns = ["customer"], own_keys = true }
tools.place = { records = "orders", op = "put", key = "2027-01-10/{id}", value = "row" }
"""
)
code, said = prepare(pg, config)
need(code == 0, said)
client = sluice.Client(Nodes(config).address)


def ship(n):
    calls = {"reserve": {"sku": "sku1"}, "place": {"id": n, "row": {"customer": 1}}, "book": {"order": n}}
    client.run(lambda tx: [tx.call(*call) for call in calls.items()] and None, id=f"order/{n}")


ship(1)
need(until(lambda: pg.sql("SELECT count(*) FROM sluice_guard.kept") == "0", 10), "a promise stays open")
errors = [f"{name}: {error}" for name, job in jobs.items() if (error := attempt(pg.url, job)[1])]
ship(2)
verdict(
    not errors,
    "both jobs to work with no promise open, and the next order to ship",
    f"{len(carrier.booked)} bookings and {errors or 'no error'} on {pg.version}",
)
