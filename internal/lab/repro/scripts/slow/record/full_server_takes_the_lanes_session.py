"""Another program's pool takes every free connection of the server, and keeps asking for more. Sluice has its sessions, and commits. After a quiet
spell, a few reads at once are refused one more session. Later orders must still commit ("If the server allows fewer, reads wait"; B8).
--control leaves those reads out."""

import time

from _lab import main
from processes import later, until

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 100);
    CREATE ROLE sluice LOGIN; CREATE ROLE web LOGIN; GRANT ALL ON SCHEMA public TO sluice; GRANT ALL ON stock TO sluice"""
CONFIG = """
services.shop = { driver = "postgres", url = "${SHOP}" }
records.stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools]
take = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = -1, min = 0 }
query = { service = "shop", tier = "read", resources = [], request.sql = "SELECT 1 AS one FROM pg_sleep(0.2)" }
"""


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, gateways=1, role="sluice")
    lab.worker()
    watcher, done, taken = shop.connect(), [], []

    def sessions():
        return watcher.execute("SELECT count(*) FROM pg_stat_activity WHERE usename = 'sluice'").fetchone()[0]

    def order(id):
        later(lambda: done.append(lab.app.run(lambda tx: tx.call("take", {"sku": "pallet"}), id=id) and id))
        return until(lambda: id in done, 40)

    def look(tx):
        tx.call("query", {})
        raise KeyError("it only wanted to look")

    def web():
        while True:
            try:
                taken.append(shop.connect(role="web"))
            except Exception:
                time.sleep(0.05)

    assert order("first")
    time.sleep(3)
    later(web)
    assert until(lambda: len(taken) > 80, 20)
    time.sleep(2)
    assert order("second"), "Sluice did not commit beside the full server"
    had = sessions()
    time.sleep(6)
    for n in range(0 if control else 6):
        later(lambda n=n: lab.app.run(look, id=f"look/{n}"))
    time.sleep(4)
    right = order("third")
    return (
        right,
        "the third order commits within 40 s",
        f"{done} committed. Sluice had {had} sessions, and now has {sessions()}. {'' if right else lab.cli('why', 'third')[1]}",
    )


main(story, 150)
