"""A report's snapshot waits for a connection, since a dozen slow queries run. Meanwhile an operator begins to restore a dump that has every commit.
The report must show a committed state (D25a, P25), and not a table that has yet to be loaded. --control has no slow query, and asks during the restore."""

import re
import time

from _lab import SERVICES, main
from processes import later, until

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10), ('crate', 20)"
CONFIG = (
    """
services.shop = { driver = "postgres", url = "${SHOP}" }
records.stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools]
take = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = -1, min = 0 }
total = { service = "shop", tier = "read", resources = [], request.sql = "SELECT coalesce(sum(qty), 0)::int AS qty FROM stock" }
slow1 = { service = "shop", tier = "read", resources = [], request.sql = "SELECT 1 AS one FROM pg_sleep(4)" }
slow2 = { service = "shop", tier = "read", resources = [], request.sql = "SELECT 2 AS two FROM pg_sleep(4)" }
"""
    + SERVICES.split("[tools.book]")[0]
    + "[tools.send_mail]"
    + SERVICES.split("[tools.send_mail]")[1]
)


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, gateways=1)
    lab.worker()
    lab.app.run(lambda tx: tx.call("take", {"sku": "pallet"}), id="sale")
    dump = shop.folder("dump") / "shop.sql"
    shop.tool("pg_dump", "--clean", "--if-exists", "-f", dump, "-d", shop.url())
    dump.write_text(
        re.sub(r"(?m)^COPY public.stock", r"SELECT pg_sleep(10);\n\g<0>", dump.read_text())
    )  # which stands for a large table

    def query(n):
        def ask(tx):
            tx.call(f"slow{1 + n % 2}", {})
            tx.abort("it only wanted to look")

        try:
            lab.app.run(ask, id=f"query/{n}")
        except Exception:
            pass

    def report(tx):
        qty = tx.snapshot(lambda tx: tx.call("total", {}))["rows"][0]["qty"]
        tx.call("send_mail", {"order": f"{qty} in stock"})

    def restore():
        return later(shop.tool, "psql", "-qX", "-v", "ON_ERROR_STOP=1", "-f", dump, "-d", shop.url())

    if control:
        restoring = restore()
        time.sleep(2)
        later(lambda: lab.app.run(report, id="report"))
    else:
        for n in range(12):
            later(query, n)
        assert until(
            lambda: shop.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == [(12,)], 3
        )
        later(lambda: lab.app.run(report, id="report"))
        time.sleep(0.5)
        restoring = restore()
    restoring.join()
    assert shop.sql("SELECT sum(qty) FROM stock") == [(29,)]
    assert (mails := until(lambda: lab.stubs.orders("/mail"), 40))
    return mails == ["29 in stock"], "a mail that says 29 in stock", mails


main(story, 120)
