"""Shipments under load, beside ordinary workflows and another program, while everything fails."""

import json
import random
import time
from contextlib import nullcontext

from check import of
from cluster import GATEWAYS, Cluster, until
from database_faults import Databases
from directed.desk import together
from faults import Gateways, Lane, Replicas, Workers
from records import lines

from . import rules
from .shop import HERE, Database, Json, Shop

DRAIN_LIMIT = 150

# What another program does to a row. Each statement yields the change that it has made.
CHANGES = [
    "UPDATE {table} SET n = n - 1 WHERE key = '{key}' RETURNING -1",
    "UPDATE {table} SET n = held FROM old WHERE key = '{key}' RETURNING n - was",
    "UPDATE {table} SET n = 2 FROM old WHERE key = '{key}' RETURNING n - was",
    "DELETE FROM {table} WHERE key = '{key}' RETURNING -n",
    *3 * ["INSERT INTO {table} AS t VALUES ('{key}', 6) ON CONFLICT (key) DO UPDATE SET n = t.n + 6 RETURNING 6"],
]
LOGGED = """WITH old AS (SELECT n AS was FROM {table} WHERE key = '{key}' FOR UPDATE), made AS (%s)
INSERT INTO changes SELECT '{table}/{key}', * FROM made;"""


def meddle(shop: Shop, end: float) -> None:
    while time.time() < end:
        table, script = random.choice(["goods", "accounts"]), ["\\set ON_ERROR_STOP off"]
        for key in (f"s{random.randrange(12)}" for _ in range(20)):
            script += [(LOGGED % random.choice(CHANGES)).format(table=table, key=key), "SELECT pg_sleep(0.03);"]
        script += [f"BEGIN; DELETE FROM depots WHERE key = '{key}'; INSERT INTO depots VALUES ('{key}'); COMMIT;"]
        said = shop.database(table).sql("\n".join(script)).stderr
        shop.c.log("meddled", pinned=said.count("has pinned a row"), checked=said.count("violates check"))
        time.sleep(0.1)


class Carriers(Lane):
    def __init__(self, shop: Shop) -> None:
        super().__init__(shop.c, "carrier", ["down", "mute", "reconfigure"], rest=(6, 14))
        self.carrier, self.reconfigure = shop.carrier, shop.reconfigure

    def down(self, mode: str = "down") -> None:
        self.carrier.mode = mode
        time.sleep(self.rng.uniform(0.5, 5))
        self.carrier.mode = "up"

    def mute(self) -> None:
        self.down("mute")


class SharedGateways(Gateways):
    def nodes(self) -> list[str]:
        return GATEWAYS


class ShopDatabases(Databases):
    def lose_commits(self) -> None:
        self.replay_lost(nullcontext())

    def commits(self, database: Database) -> bool:
        call = ("accounts_give" if database.number else "goods_give", {"key": "unused", "n": 0})
        _, last = self.c.workflow(f"probe-{random.random()}", [call], timeout_ms=5000)
        return last.get("outcome", {}).get("state") == "COMMITTED"


def play(c: Cluster, seconds: float) -> None:
    shop, standby = Shop(c), c.databases[0].replication
    for name in ("shipper1", "shipper2"):
        c.run(name, c.tools.python, HERE / "shipper.py", c.folder, name, ",".join(c.link(name, g) for g in GATEWAYS))
        c.workers.append(name)
    in_doubt = ["kill_coordinator", "kill_both"] if len(c.databases) > 1 else []
    menu = {"sync": ["fail_over"], "async": ["lose_commits"], None: ["kill", "pause", "resets", *in_doubt]}[standby]
    duties = [
        ShopDatabases(c, menu, rest=(8, 16)).play,
        Replicas(c, 0, ["kill", "pause", "kill_all", "wipe"], rest=(8, 16)).play,
        SharedGateways(c, ["kill", "pause", "restart", "resets", "lose_replicas"], rest=(4, 10)).play,
        Workers(c, ["kill", "pause"], rest=(8, 16)).play,
        Carriers(shop).play,
    ]
    if standby != "async":  # a replay leaves another program's writes to a person
        duties.append(lambda end: meddle(shop, end))
    time.sleep(5)
    end = time.time() + seconds
    together(*(lambda duty=duty: duty(end) for duty in duties))

    (c.folder / "stop").touch()
    c.judge("everything drains", until(lambda: not unfinished(c), DRAIN_LIMIT, 1), unfinished(c))
    (c.folder / "shipments.json").write_text(json.dumps(record := collect(shop)))
    for rule, held, detail in rules.judge(record):
        c.judge(rule, held, detail)
    for name, caught in rules.forge(record):
        c.judge("the checker catches a forged record", caught, name)


def unfinished(c: Cluster) -> list[Json | str]:
    busy = [name for name in c.workers if not of(lines(c.folder / f"{name}.jsonl"), "drained")]
    work = c.insist("ListSubmissions")["submissions"] + c.insist("ListWorkflows")["workflows"]
    return busy + work + [service for service in c.insist("GetStatus")["services"] if int(service["owed"])]


def collect(shop: Shop) -> Json:
    c = shop.c
    clients = [event for name in c.workers for event in lines(c.folder / f"{name}.jsonl")]
    return {
        "clients": clients,
        "outcomes": {event["id"]: c.insist("GetOutcome", workflow=event["id"]) for event in of(clients, "begin")},
        "carrier": list(shop.carrier.events.values()),
        "tables": {
            table: shop.database(table).rows(table, timed=table == "parcels")
            for table in (*rules.COUNTED, "parcels", "records_labels")
        },
        "changes": [row for database in c.databases for row in database.rows("changes")],
        "reserved": shop.reserved() + c.prepared(),
        "parked": c.insist("ListParked")["parked"],
    }
