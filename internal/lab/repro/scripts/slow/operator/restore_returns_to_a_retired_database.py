"""After the cluster's backup, the shop's database moves to a new address by `config apply`, and the old one is kept for a week.
The cluster is then restored by the runbook, which starts the gateways with --gateway "if their file is newer than the backup", and never applies that file.
New orders must not be confirmed into the retired database. The script applies the file if the runbook's steps, or a command that it runs, say `config apply`.
--control: the backup is taken after the move.
"""

import time

from _lab import Cluster, Postgres, Stub, main, run, until
from _store import SCHEMA, config
from launch import CHECKOUT, CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA + "UPDATE stock SET qty = 2;")
    c = Cluster(config(pg, stub))

    def order(id):
        attempt, answers = c.begin(id, ("reserve", dict(sku="pallet", qty=1)), ("send_mail", dict(id=id)))
        if answers[0].get("answer", {}).get("kind") == "REFUSED":
            return c.post("Abort", workflow=id, attempt=attempt)["state"]
        return c.post("Commit", workflow=id, attempt=attempt, calls=2, timeout=10).get("outcome", {}).get("state")

    assert order("first") == "COMMITTED"
    until("its mail", lambda: stub.applied)
    time.sleep(1)
    backup = c.backup()
    pg.sql("postgres", "CREATE DATABASE moved")
    run(f"{PG_BIN}/pg_restore", "-d", pg.url("moved"), pg.dump("shop", "dump", "-Fc"))
    c.apply(newer := config(pg, stub, pg.url("moved")))
    if CONTROL:
        backup = c.backup()
    pg.sql("moved", "UPDATE stock SET qty = 0")  # the shop's own program sells the last pallet

    c.gateway_flags = ["--gateway"]
    c.restore(backup)
    runbook = open(f"{CHECKOUT}/docs/runbooks.md").read().split("## Restoring a backup")[1]
    if "config apply" in runbook + c.cli("status").text + c.cli("open", "--help").text:
        c.apply(newer)
    c.open()
    end = order("second")
    stock = {db: pg.sql(db, "SELECT qty FROM stock") for db in ("shop", "moved")}
    return end != "COMMITTED", "no sale, since the stock is 0", f"{end}, and the stock {stock}"


main(story)
