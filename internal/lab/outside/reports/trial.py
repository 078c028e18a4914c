"""The tables, the other program and the faults."""

import random
import time

from cluster import GATEWAYS, HERE, Cluster, until
from database_faults import Databases
from faults import Gateways, Replicas

TABLE = """
CREATE TABLE purses (key text PRIMARY KEY, n int NOT NULL DEFAULT 0);
INSERT INTO purses SELECT kind || i FROM unnest('{own,far}'::text[]) kind, generate_series(0, 5) i;
INSERT INTO purses SELECT 'tick' || i || '-' || sides FROM unnest('{DB,db-db2}'::text[]) sides, generate_series(0, 3) i;
"""
LIST = 'service = "DB", tier = "read", resources = ["DB_purses"], request.sql = "SELECT key, n FROM purses ORDER BY 1"'
TOOLS = """
DB_get = { records = "DB_purses", op = "get", key = "{key}" }
DB_put = { records = "DB_purses", op = "put", key = "{key}", value = "value" }
DB_add = { records = "DB_purses", op = "add", key = "{key}", field = "n", amount = "n" }
DB_list = { LIST, isolation = "claim" }
DB_glance = { LIST, isolation = "snapshot" }
""".replace("LIST", LIST)
RECORDS = '\nDB_purses = { service = "DB", table = "purses", key_columns = ["key"], columns = ["n"] }'


def for_both(text: str) -> str:
    return text.replace("DB", "db") + text.replace("DB", "db2")


WORDS = {"\ndocs = ": for_both(RECORDS) + "\ndocs = ", "\nget = ": for_both(TOOLS) + "\nget = "}
OPTIONS = {"words": WORDS, "second_database": True, "standby": "sync"}


class SharedGateways(Gateways):
    def nodes(self) -> list[str]:
        return GATEWAYS


def boot(c: Cluster) -> None:
    c.boot()
    for db in c.databases:
        assert (done := db.sql(TABLE.replace("DB", "db" + db.number))).returncode == 0, done.stderr


def play(c: Cluster, seconds: float) -> None:
    from trials import side_by_side  # which imports this module

    def other_program(end: float) -> None:
        while time.time() < end:
            a, b = sorted(random.sample(range(6), 2))
            update = "UPDATE purses SET n = n + {} WHERE key = 'own{}';".format
            random.choice(c.databases).sql(f"BEGIN; {update(7, a)} {update(-7, b)} COMMIT; SELECT pg_sleep(0.2);" * 5)

    boot(c)
    gateways = ",".join(c.link("py1", gateway) for gateway in GATEWAYS)
    c.run("py1", c.tools.python, HERE / "reports/worker.py", c.folder, gateways)
    assert until(lambda: c.last_word("py1"), 300, 0.5), c.tail("py1")
    side_by_side(
        c,
        seconds,
        other_program,
        Databases(c, ["fail_over", "fail_over", "kill_coordinator"], rest=(3, 8)),
        Replicas(c, 0, ["kill", "pause", "isolate"], rest=(10, 20)),
        SharedGateways(c, ["kill", "restart", "pause", "reconfigure"], rest=(4, 10)),
    )
    (c.folder / "over").touch()
    c.judge("everything drains", until(lambda: c.last_word("py1") == "drained", 150, 0.5), c.ask("ListWorkflows"))


PROBES = {"reports": (play, OPTIONS)}
