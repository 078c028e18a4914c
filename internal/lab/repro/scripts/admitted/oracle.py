"""An ordinary shop books a carrier that may refuse, beside other programs and faults. The carrier's list of bookings is the truth.

Its orders have serial ids, lines, a second unique column, an enum and triggers. Its ledger, in a second database, has a deferred trigger.
The stock and the revenue are late, and the rest is early. Other programs sell, reprice, delete stock, take the same keys and migrate
without a drain, partly as replicas. They also lock what a booking reads, and then look for its late writes. One booking in four overwrites
a row that it has read. Sluice's own reports and snapshots run all the time. Gateways, replicas and databases are killed, and each database fails over once.

--seconds N and --rate N say how much. --binary PATH runs another build, such as a mutant's.
--calm leaves out the faults, so that far more bookings meet the other programs.
--control leaves out the faults and the other programs, and reports the wait that Sluice adds to a booking.
--processes N spreads its agents over so many, since one interpreter is mostly busy at 100 a second."""

import collections
import contextlib
import itertools
import multiprocessing
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import _lab


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


SECONDS, RATE = option("--seconds", 30), option("--rate", 15)
SKUS, CUSTOMERS, CALL_SECONDS = 40, 2000, 0.3
TEAMS, CALM, PROCESSES = 2 * RATE, "--calm" in sys.argv, option("--processes", 0)

INVENTORY = f"""
CREATE TYPE status AS ENUM ('placed', 'booked');
CREATE TABLE warehouses (id serial PRIMARY KEY); INSERT INTO warehouses VALUES (1), (2);
CREATE TABLE products (sku int PRIMARY KEY, price int NOT NULL); INSERT INTO products SELECT generate_series(0, {SKUS - 1}), 10;
CREATE TABLE stock (sku int PRIMARY KEY REFERENCES products, n bigint NOT NULL CHECK (n >= 0), updated timestamptz);
CREATE TABLE carts (request int PRIMARY KEY); INSERT INTO carts SELECT generate_series(0, {SECONDS * RATE});
CREATE TABLE orders (id serial PRIMARY KEY, public_id uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(), request int NOT NULL UNIQUE,
    warehouse int NOT NULL REFERENCES warehouses, status status NOT NULL DEFAULT 'placed', ours bool, tracking text, updated timestamptz);
CREATE TABLE lines (id serial PRIMARY KEY, order_id int NOT NULL REFERENCES orders ON DELETE CASCADE,
    sku int NOT NULL REFERENCES products, qty int NOT NULL CHECK (qty > 0), price numeric(14, 2) NOT NULL, UNIQUE (order_id, sku));
CREATE TABLE audit (id bigserial PRIMARY KEY, tbl text, old jsonb, new jsonb);
CREATE TABLE teams (id int PRIMARY KEY, orders int NOT NULL); INSERT INTO teams SELECT generate_series(1, {TEAMS}), 0;
CREATE TABLE tallies (name text PRIMARY KEY, n bigint NOT NULL, owner text NOT NULL); CREATE TABLE archived (LIKE tallies);
CREATE VIEW tally_names (name) AS SELECT 'sku' || sku FROM products UNION ALL SELECT 'team' || id FROM teams;
INSERT INTO tallies SELECT name, 0, '' FROM tally_names;
CREATE VIEW totals AS SELECT name, sum(n) AS n FROM (TABLE tallies UNION ALL TABLE archived) t GROUP BY 1; CREATE TABLE gaps (name text, gap int);
CREATE TABLE moves (sku int, amount bigint); CREATE TABLE repriced (sku int, price int, sold int);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated := now(); RETURN NEW; END $$;
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO audit (tbl, old, new) VALUES (TG_TABLE_NAME, to_jsonb(OLD), to_jsonb(NEW)); RETURN NULL; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit();
"""
LEDGER = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(14, 2) NOT NULL CHECK (balance >= 0));
INSERT INTO accounts SELECT generate_series(1, {CUSTOMERS}), 100000;
CREATE TABLE revenue (name text PRIMARY KEY, n bigint NOT NULL); INSERT INTO revenue VALUES ('all', 0);
CREATE TABLE entries (id bigserial PRIMARY KEY, request int NOT NULL UNIQUE, posted timestamptz NOT NULL DEFAULT now());
CREATE TABLE postings (id bigserial PRIMARY KEY, entry bigint NOT NULL REFERENCES entries, account int REFERENCES accounts, amount numeric(14, 2) NOT NULL);
CREATE INDEX ON postings (entry);
CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(amount) FROM postings WHERE entry = NEW.entry) <> 0 THEN RAISE 'it does not balance'; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
"""
CONFIG = """
[services.carrier]
url = "CARRIER"
done.has = ["tracking"]
refused = { status = [422], has = ["why"] }
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true

[records]
products = { service = "inventory", table = "products", key_columns = ["sku"], columns = ["price"] }
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["n"], held.n = "held", never_refuses = true }
teams = { service = "inventory", table = "teams", key_columns = ["id"], columns = ["orders"] }
tallies = { service = "inventory", table = "tallies", key_columns = ["name"], columns = ["n"], pinned = true }
revenue = { service = "ledger", table = "revenue", key_columns = ["name"], columns = ["n"], pinned = true }

[tools]
product = { records = "products", op = "get", key = "{sku}" }
take = { records = "stock", op = "add", key = "{sku}", field = "n", amount = "qty", negate = true, min = 2 }
team = { records = "teams", op = "get", key = "{team}" }
put_team = { records = "teams", op = "put", key = "{team}", value = "value" }
tally = { records = "tallies", op = "add", key = "{name}", field = "n", amount = "n" }
earn = { records = "revenue", op = "add", key = "all", field = "n", amount = "total" }
book = { service = "carrier", decides = true, resources = ["booking/{request}"], request.path = "/book" }

[tools.place]
service = "inventory"
resources = ["order/{request}"]
own_rows = true
request.params = ["{request}", "{sku}", "{qty}", "{price}"]
request.sql = '''WITH cart AS (DELETE FROM carts WHERE request = $1), made AS (INSERT INTO orders (request, warehouse, ours) VALUES ($1, 1 + $1 % 2, true) RETURNING id)
    INSERT INTO lines (order_id, sku, qty, price) SELECT id, $2, $3, $4 FROM made'''

[tools.post]
service = "ledger"
resources = ["account/{customer}"]
own_rows = true
request.params = ["{request}", "{customer}", "{total}"]
request.sql = '''WITH paid AS (UPDATE accounts SET balance = balance - $3 WHERE id = $2), made AS (INSERT INTO entries (request) VALUES ($1) RETURNING id)
    INSERT INTO postings (entry, account, amount) SELECT id, account, amount FROM made, (VALUES ($2, -$3), (NULL, $3)) sides (account, amount)'''

[tools.track]
service = "inventory"
tier = "irreversible"
never_refuses = true
resources = ["tracking/{request}"]
schema.additionalProperties = true
request = { sql = "UPDATE orders SET tracking = $2, status = 'booked' WHERE request = $1", params = ["{request}", "{tracking}"] }

[tools.lag]
service = "ledger"
tier = "read"
resources = []
request.sql = "SELECT (n - (SELECT coalesce(sum(amount), 0) FROM postings WHERE account IS NULL))::int AS gap FROM revenue"
"""


class Carrier:
    """Books at once, and answers a little later. It refuses one request in ten."""

    def __init__(self):
        self.booked, self.doubled, answers, lock = {}, [], {}, threading.Lock()

        def answer(_, headers, order):
            key, request = headers["Idempotency-Key"], order["request"]
            with lock:
                if key not in answers and request % 10 == 9:
                    answers[key] = 422, {"why": "no truck"}
                elif key not in answers:
                    self.doubled += [request] * (request in self.booked)
                    self.booked[request], answers[key] = order, (200, {"tracking": f"T{request}"})
            time.sleep(CALL_SECONDS)
            return answers[key]

        self.url = _lab.serve(answer)


class Database:
    """A primary, and with faults a standby."""

    def __init__(self, lab, schema):
        self.lab, settings = lab, {"max_prepared_transactions": 200, "shared_buffers": "64MB", "max_connections": 200}
        self.hosts = [_lab.Postgres(lab, schema, **settings)]
        if not lab.control:
            self.hosts.append(_lab.Postgres(lab, follows=self.hosts[0], **settings))
        self.primary = self.hosts[0]

    def sql(self, text):
        return self.primary.sql(text)

    def crash(self):
        old = self.primary.process
        old.stop()
        self.primary.process = self.lab.spawn("restarted", *old.args, stop=signal.SIGQUIT, **_lab.OWNER)
        assert _lab.until(lambda: self.primary.tries("SELECT 1") == "done", 60)

    def fail_over(self):
        self.primary.process.stop()
        self.primary = self.hosts[1]
        self.primary.promote()


class Shop:
    def __init__(self, lab):
        lab.binary = option("--binary", lab.binary)
        self.lab, self.carrier, self.counts, self.waits = lab, Carrier(), collections.Counter(), []
        self.over, self.committed, self.latest, self.violations = threading.Event(), set(), 0, []
        self.stocked = 10**6 if lab.control else 20
        self.inventory = Database(lab, INVENTORY + f"INSERT INTO stock SELECT sku, {self.stocked} FROM products")
        self.ledger = Database(lab, LEDGER)
        databases = {"inventory": self.inventory, "ledger": self.ledger}
        services = "".join(_lab.database(name, *db.hosts) for name, db in databases.items())
        lab.configure(CONFIG.replace("CARRIER", self.carrier.url) + services, **databases)
        self.cluster = _lab.Cluster(lab)
        self.gateways = [self.cluster.gateway() for _ in range(2)]
        self.clients = [] if PROCESSES else self.connect()

    def connect(self):
        return [gateway.client() for gateway in self.gateways]

    def offer(self, requests, began):
        agents, shipments = ThreadPoolExecutor(400), []
        for request in requests:
            time.sleep(max(0, began + request / RATE - time.monotonic()))
            shipments.append(agents.submit(self.ship, request))
        return shipments

    def offer_apart(self, began):
        """Returns once every booking has ended."""
        forks = multiprocessing.get_context("fork")
        results = forks.SimpleQueue()

        def offer_share(first):
            self.clients = self.connect()
            for shipment in self.offer(range(first, SECONDS * RATE, PROCESSES), began):
                shipment.result()
            results.put((self.counts, self.committed, self.waits))

        for first in range(PROCESSES):
            forks.Process(target=offer_share, args=[first], daemon=True).start()
        for _ in range(PROCESSES):
            counts, committed, waits = results.get()
            self.counts, self.committed, self.waits = (
                self.counts + counts,
                self.committed | committed,
                self.waits + waits,
            )
        return []

    def ship(self, request):
        dice = random.Random(request)
        order = {
            "request": request,
            "sku": int(SKUS * dice.random() ** 2),
            "qty": dice.randint(1, 3),
            "customer": dice.randint(1, CUSTOMERS),
        }

        def workflow(tx):
            price = tx.call("product", {"sku": order["sku"]})["price"]
            priced = order | {"price": price, "total": price * order["qty"]}
            for tool in "take", "place", "post", "earn":
                tx.call(tool, priced)
            tx.call("tally", {"name": f"sku{order['sku']}", "n": 1})
            if request % 4 == 0:
                team = {"team": 1 + request // 4 % TEAMS}
                tx.call("put_team", team | {"value": {"orders": tx.call("team", team)["orders"] + 1}})
                tx.call("tally", {"name": f"team{team['team']}", "n": 1})
            tracking = tx.call("book", priced).ref("tracking")
            tx.call("track", {"request": request, "tracking": tracking})

        self.latest, began = request, time.monotonic()
        ended = _lab.attempt(self.clients[request % 2], f"order/{request}", workflow, 20)
        self.counts[ended.split(":")[0]] += 1
        if ended == "committed":
            self.committed.add(request)
            self.waits.append((time.monotonic(), time.monotonic() - began - CALL_SECONDS))

    def every(self, seconds, act):
        def repeat():
            while not self.over.wait(seconds):
                act()

        return _lab.Later(repeat)

    def outside(self, name, db, seconds, sql, replica=False):
        def act():
            done = db.primary.tries(
                "SET statement_timeout = '10s';" + "SET session_replication_role = replica;" * replica + sql()
            )
            self.counts[name + ("" if done == "done" else " failed")] += 1

        return self.every(seconds, act)

    def disturb(self):
        inventory, sku = self.inventory, lambda: int(SKUS * random.random() ** 2)

        def move(amount):
            return f"WITH u AS (UPDATE stock SET n = n + {amount} WHERE sku = {sku()} RETURNING sku) INSERT INTO moves SELECT sku, {amount} FROM u"

        def sell_all():
            return f"""WITH old AS (SELECT sku, n FROM stock WHERE sku = {sku()} FOR NO KEY UPDATE),
                u AS (UPDATE stock SET n = 0 FROM old WHERE stock.sku = old.sku RETURNING old.*) INSERT INTO moves SELECT sku, -n FROM u"""

        def reprice():  # afterwards no order may commit at the old price. It takes the stock first now and then, which deadlocks with a late take
            chosen = sku()
            return (
                f"SELECT FROM stock WHERE sku = {chosen} FOR NO KEY UPDATE;" * (random.random() < 0.2)
                + f"""
                UPDATE products SET price = price + 1 WHERE sku = {chosen};
                INSERT INTO repriced SELECT sku, price - 1, (SELECT count(*) FROM lines l WHERE (l.sku, l.price) = (p.sku, p.price - 1)) FROM products p WHERE sku = {chosen};
                INSERT INTO gaps SELECT name, n - (SELECT count(*) FROM lines WHERE sku = {chosen}) FROM totals WHERE name = 'sku{chosen}'"""
            )

        def audit_team():
            team = 1 + (self.latest // 4 - random.randint(0, 1)) % TEAMS
            return f"""SELECT FROM teams WHERE id = {team} FOR NO KEY UPDATE;
                INSERT INTO gaps SELECT name, n - (SELECT orders FROM teams WHERE id = {team}) FROM totals WHERE name = 'team{team}'"""

        def archive():  # no add could insert the row again
            return f"WITH d AS (DELETE FROM tallies WHERE name = 'sku{sku()}' RETURNING *) INSERT INTO archived TABLE d"

        def migrate(db, table, rule):
            def act():
                done = db.primary.tries(
                    f"SET statement_timeout = '10s'; ALTER TABLE {table} ADD CONSTRAINT m CHECK ({rule}) NOT VALID"
                )
                self.counts[f"migration of {table}" + ("" if done == "done" else " failed")] += 1
                time.sleep(0.2)
                undo = f"SET statement_timeout = '10s'; SELECT sluice_guard.drain_promises(); ALTER TABLE {table} DROP CONSTRAINT IF EXISTS m"
                if "55006" not in done and "rule out" not in done:
                    _lab.until(lambda: db.primary.tries(undo) == "done", 60)

            return self.every(3, act)

        others = [
            self.outside("restock", inventory, 0.1, lambda: move(8)),
            self.outside("sale of all", inventory, 0.3, sell_all),
            self.outside(
                "new stock",
                inventory,
                0.5,
                lambda: "INSERT INTO stock SELECT sku, 0 FROM products ON CONFLICT DO NOTHING",
            ),
            self.outside(
                "new tally",
                inventory,
                0.7,
                lambda: "INSERT INTO tallies SELECT name, 0, '' FROM tally_names ON CONFLICT DO NOTHING",
            ),
            self.outside("archive", inventory, 0.4, archive),
            self.outside("audit of a team", inventory, 0.05, audit_team),
            migrate(inventory, "lines", "qty < 3"),
            migrate(inventory, "stock", "n > 12"),
            migrate(self.ledger, "postings", "account % 2 = 0"),
            self.every(0.2, self.look),
            self.every(0.1, lambda: self.report("report", lambda tx: tx.call("lag", {}))),
            self.every(
                0.1, lambda: self.report("snapshot", lambda tx: tx.snapshot(lambda inner: inner.call("lag", {})))
            ),
        ]
        for replica in False, True:
            others += [
                self.outside("sale", inventory, 0.2, lambda: move(-2), replica),
                self.outside("new price", inventory, 1, reprice, replica),
                self.outside(
                    "delete of stock",
                    inventory,
                    1,
                    lambda: (
                        f"WITH d AS (DELETE FROM stock WHERE sku = {sku()} RETURNING *) INSERT INTO moves SELECT sku, -n FROM d"
                    ),
                    replica,
                ),
                self.outside(
                    "rival order",
                    inventory,
                    1,
                    lambda: (
                        f"INSERT INTO orders (request, warehouse) VALUES ({self.latest + random.randint(-3, 3)}, 1)"
                    ),
                    replica,
                ),
            ]
        return others if CALM else [*others, _lab.Later(self.break_things)]

    def look(self):
        with contextlib.suppress(Exception):
            seen = self.inventory.sql("SELECT request FROM orders WHERE ours ORDER BY id DESC LIMIT 50")
            self.violations += [
                f"order {n} was seen before its booking" for (n,) in seen if n not in self.carrier.booked
            ]

    def report(self, name, read):
        """Sluice's own report must never see the postings without the revenue, or that without them."""
        import sluice

        try:
            gap = (
                self.clients[0]
                .run(lambda tx: read(tx)["rows"][0]["gap"], id=f"{name}/{time.time()}", give_up_after=10)
                .value
            )
        except sluice.SluiceError:
            self.counts[name + " failed"] += 1
            return
        self.counts[name] += 1
        self.violations += [f"a {name} saw the revenue off by {gap}"] * (gap != 0)

    def restart(self, old):
        old.stop()
        return self.lab.spawn("restarted", *old.args)

    def kill_gateway(self):
        gateway = random.choice(self.gateways)
        gateway.process = self.restart(gateway.process)
        assert _lab.until(gateway.ready, 60)

    def kill_replica(self):
        i = random.randrange(3)
        self.cluster.replicas[i] = self.restart(self.cluster.replicas[i])

    def break_things(self):
        once = [self.inventory.crash, self.ledger.fail_over, self.ledger.crash, self.inventory.fail_over]
        faults = itertools.chain(
            *([self.kill_gateway, self.kill_replica, fault] for fault in once),
            itertools.cycle([self.kill_gateway, self.kill_replica]),
        )
        while not self.over.wait(max(1, SECONDS / 20)):
            fault = next(faults)
            fault()
            self.counts[fault.__name__] += 1

    def left(self):
        held = "SELECT (SELECT count(*) FROM pg_prepared_xacts) + (SELECT count(*) FROM sluice_guard.kept) + (SELECT count(*) FROM sluice_verdicts WHERE kind = 'MARKER')"
        untracked = self.inventory.sql("SELECT count(*) FROM orders WHERE ours AND tracking IS NULL")[0][0]
        return untracked + sum(db.sql(held)[0][0] for db in (self.inventory, self.ledger))

    def judge(self):
        booked = self.carrier.booked
        made = (
            "SELECT request, sku, qty, price::int, tracking FROM orders o LEFT JOIN lines ON order_id = o.id WHERE ours"
        )
        posted = (
            "SELECT request, account, -amount::int FROM entries e JOIN postings ON entry = e.id AND account IS NOT NULL"
        )
        taken = collections.Counter()
        for order in booked.values():
            taken[order["sku"]] += order["qty"]
        counted = """SELECT sku, (coalesce(n, 0) - (SELECT coalesce(sum(amount), 0) FROM moves m WHERE m.sku = p.sku))::int8, coalesce(held, 0)
            FROM products p LEFT JOIN stock USING (sku)"""
        unpaid = """SELECT id FROM accounts LEFT JOIN (SELECT account, sum(amount) FROM postings GROUP BY 1) p ON account = id
            WHERE balance <> 100000 + coalesce(sum, 0)"""
        wrong = {
            "orders and bookings differ": set(self.inventory.sql(made))
            ^ {(n, o["sku"], o["qty"], o["price"], f"T{n}") for n, o in booked.items()},
            "entries and bookings differ": set(self.ledger.sql(posted))
            ^ {(n, o["customer"], o["total"]) for n, o in booked.items()},
            "carts are wrong": {n for (n,) in self.inventory.sql("TABLE carts")}
            ^ (set(range(SECONDS * RATE + 1)) - set(booked)),
            "the stock does not add up": [
                row for row in self.inventory.sql(counted) if row[1:] != (self.stocked - taken[row[0]], 0)
            ],
            "orders at an old price": self.inventory.sql(
                "SELECT * FROM repriced r WHERE sold <> (SELECT count(*) FROM lines l WHERE (l.sku, l.price) = (r.sku, r.price))"
            ),
            "a locked row's late writes were missing": self.inventory.sql("SELECT * FROM gaps WHERE gap <> 0"),
            "tallies are wrong": self.inventory.sql(
                """SELECT name FROM totals JOIN (SELECT 'team' || id, orders FROM teams UNION ALL SELECT 'sku' || sku, count(*) FROM lines GROUP BY 1)
                counts (name, due) USING (name) WHERE n <> due"""
            ),
            "reports starved": [what for what in ("report", "snapshot") if CALM and self.counts[what + " failed"]],
            "balances are not their postings": self.ledger.sql(unpaid),
            "the revenue is wrong": [
                n for (n,) in self.ledger.sql("SELECT n FROM revenue") if n != sum(o["total"] for o in booked.values())
            ],
            "commits have no booking": self.committed - set(booked),
            "orders were booked twice": self.carrier.doubled,
            "reservations are left": [self.left()] * bool(self.left()),
            "effects are parked": [p.get("reason") for p in self.gateways[0].parked()],
            "hardly anything was booked": [len(booked)] * (len(booked) < SECONDS * RATE / 20),
        }
        return self.violations[:3] + [f"{what}: {str(list(cases)[:3])[:300]}" for what, cases in wrong.items() if cases]


def story(lab):
    shop = Shop(lab)
    others, began = [] if lab.control else shop.disturb(), time.monotonic()
    assert lab.control or not PROCESSES, "--processes needs --control"
    shipments = shop.offer_apart(began) if PROCESSES else shop.offer(range(SECONDS * RATE), began)
    shop.over.set()

    def have_ended():
        return all(shipment.done() for shipment in shipments) and not any(other.is_alive() for other in others)

    if not _lab.until(have_ended, 40 if CALM else 90):
        return False, "everything to end", f"a hang, with {shop.judge()}, after {dict(shop.counts)}"
    for shipment in shipments:
        shipment.result()
    for other in others:
        assert not other.error, other.error
    _lab.until(lambda: not shop.left(), 30)
    violations, waits = shop.judge(), sorted(wait for _, wait in sorted(shop.waits)[len(shop.waits) // 10 :]) or [0]
    added = f"a median added wait of {waits[len(waits) // 2] * 1000:.0f} ms and a p99 of {waits[len(waits) * 99 // 100] * 1000:.0f}"
    return (
        not violations,
        "no violation",
        f"{violations or 'none'} in {len(shop.carrier.booked)} bookings, with {added}, after {dict(shop.counts)}",
    )


_lab.main(story)
