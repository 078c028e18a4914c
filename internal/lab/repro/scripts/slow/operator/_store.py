"""A store with no bookings: stock, customers, orders, a journal of statements, and mail. A Python worker runs its workflows."""

from _lab import log_of, until

SCHEMA = """
CREATE TABLE customers (name text PRIMARY KEY, level bigint NOT NULL);
CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0));
CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL);
CREATE TABLE tickets (id text NOT NULL, state text NOT NULL);
CREATE TABLE visits (id text NOT NULL);
CREATE TABLE tariffs (name text PRIMARY KEY, cents bigint NOT NULL);
INSERT INTO stock VALUES ('pallet', 100000); INSERT INTO customers VALUES ('ann', 3); INSERT INTO tariffs VALUES ('road', 700);
"""


def config(pg, stub, url=None, more=""):
    return f'''
[services]
shop = {{ driver = "postgres", url = "{url or pg.url("shop")}" }}
mail = {{ url = "{stub.url}", dedupe = "key", key_lifetime = "24h", cache_buster = "", done.has = ["id"] }}
[records]
stock = {{ service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }}
customers = {{ service = "shop", table = "customers", key_columns = ["name"], columns = ["level"] }}
orders = {{ service = "shop", table = "orders", key_columns = ["id"], columns = ["sku"] }}
[tools]
reserve = {{ records = "stock", op = "add", key = "{{sku}}", field = "qty", amount = "qty", negate = true, min = 0 }}
customer = {{ records = "customers", op = "get", key = "{{name}}" }}
add_order = {{ records = "orders", op = "put", key = "{{id}}", value = "order" }}
send_mail = {{ service = "mail", never_refuses = true, schema.additionalProperties = true, resources = [], request.path = "/mail" }}
tariff = {{ service = "shop", tier = "read", resources = ["tariff/{{name}}"], request.sql = "SELECT cents FROM tariffs WHERE name = $1", request.params = ["{{name}}"] }}
ticket = {{ service = "shop", tier = "reversible", undo_leaves_trace = false, resources = ["ticket/{{id}}"], request.sql = "INSERT INTO tickets VALUES ($1, 'open')", request.params = ["{{id}}"], undo.sql = "DELETE FROM tickets WHERE id = $1", undo.params = ["{{id}}"] }}
visit = {{ service = "shop", tier = "irreversible", never_refuses = true, schema.additionalProperties = true, resources = ["visit/{{id}}"], request.sql = "INSERT INTO visits VALUES ($1)", request.params = ["{{id}}"] }}
{more}
'''


WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def job(tx: sluice.Tx, kind: str, id: str) -> str:
    seen = "ok"
    if kind in ("get", "getmail"):
        if tx.call("customer", {"name": "ann"}) is None:
            raise sluice.Refused("no such customer")
    if kind == "take":
        tx.call("reserve", {"sku": "pallet", "qty": 1})
    if kind in ("take", "put"):
        tx.call("add_order", {"id": id, "order": {"sku": kind}})
    if kind == "sql":
        seen = "ok" if tx.call("tariff", {"name": "road"})["rows"] else "no tariff"
    if kind == "snapshot":
        seen = "ok" if tx.snapshot(lambda tx: tx.call("customer", {"name": "ann"})) else "no customer"
    if kind == "snapsql":
        seen = "ok" if tx.snapshot(lambda tx: tx.call("tariff", {"name": "road"}))["rows"] else "no tariff"
    if kind in ("ticket", "visit"):
        tx.call(kind, {"id": id})
    if kind != "get":
        tx.call("send_mail", {"id": id, "seen": seen})
    return seen

with app:
    print("up", flush=True)
    time.sleep(3600)
"""
KINDS = "get getmail take put sql snapshot snapsql ticket visit".split()


def work(c, name="worker", source=WORKER):
    p = c.worker(name, source)
    until("the worker is up", lambda: "up" in log_of(name) or (p.poll() is not None and 1 / 0))
    return p


def submit(c, kind, id, **more):
    return c.post("Submit", workflow=id, name="job", input=dict(kind=kind, id=id), **more)


def state(c, id):
    r = c.post("GetSubmission", workflow=id)
    return r.get("submission", r)
