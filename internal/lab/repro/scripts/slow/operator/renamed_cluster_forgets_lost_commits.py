"""A site is lost. The cluster's backup and the database's dump, which is a little older, are restored at another, under the name prod-dr.
Sluice says: "If it replaces that cluster, apply the same file with a comment added". The backup knows five commits that the dump lacks, and must name them (D14e).
--control: the cluster keeps its name.
"""

import shutil
import time

from _lab import ENV, Cluster, Postgres, Stub, main, run, say, until
from _store import SCHEMA, config
from launch import CONTROL
from launch import SLUICE as NEW


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA + "UPDATE stock SET qty = 6;")
    c = Cluster(text := config(pg, stub))

    def order(id):
        attempt, answers = c.begin(
            id,
            ("reserve", dict(sku="pallet", qty=1)),
            ("add_order", dict(id=id, order=dict(sku="pallet"))),
            ("send_mail", dict(id=id)),
        )
        if answers[0].get("answer", {}).get("kind") == "REFUSED":
            return c.post("Abort", workflow=id, attempt=attempt)["state"]
        return c.post("Commit", workflow=id, attempt=attempt, calls=3, timeout=10).get("outcome", {}).get("state")

    assert order("before") == "COMMITTED"
    dump = pg.dump("shop")
    assert [order(f"lost-{i}") for i in range(5)] == ["COMMITTED"] * 5
    until("the mails", lambda: len(stub.applied) == 6 and time.sleep(1) is None)
    backup = c.backup()
    for n in c.nodes:
        n.kill()
        shutil.rmtree(n.data)

    pg.load("shop", dump)
    c.name = ENV["SLUICE_CLUSTER"] = "prod" if CONTROL else "prod-dr"
    c.write_roster(0)
    c.gateway_flags = ["--gateway"]
    run(NEW, "restore", backup, "--id", 1, "--data", c.nodes[0].data)
    for n in c.nodes:
        n.start()
    until("the cluster answers", lambda: c.cli("config", check=False).returncode == 0)
    if not CONTROL:
        say(c.cli("open", check=False).text)
        c.apply(text + "# at the new site\n")
    for n in c.nodes:
        n.wait()
    c.open()
    if until("the loss is named", c.parked, 8, must=False):
        say(c.cli("replay", "shop").text)
    later_ones = [order(f"later-{i}") for i in range(5)].count("COMMITTED")
    rows = int(pg.sql("shop", "SELECT count(*) FROM orders WHERE id LIKE 'lost%'"))
    told = c.post("GetOutcome", workflow="lost-0")["state"]
    return (
        (rows, later_ones) == (5, 0),
        "the 5 lost orders named and replayed, and 6 pallets sold",
        f"{rows} of them, which are {told}, {len(c.parked())} parked, and {6 + later_ones} of 6 pallets sold",
    )


main(story)
