"""An order takes stock in one database and charges an account in another, both in prepared transactions. The ledger is backed up during its call.
The carrier refuses, and a later workflow charges the same account. The ledger is then restored, with the refused order's transaction prepared.
`sluice replay` should make the lost charge. It waits for that transaction, which nothing will roll back before the replay has ended.
--control: the backup is taken after the refusal."""

import threading

import _lab
from processes import until

CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}", retry_timeout = "15s" }

[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools]
reserve = { records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }
charge = { records = "accounts", op = "add", key = "ann", field = "cents", amount = 10, negate = true, min = 0 }
"""


def story(lab, control):
    _lab.Server(lab, "a").database(
        "inventory",
        "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10)",
    )
    server = _lab.Server(lab, "b")
    ledger = server.database(
        "ledger",
        "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100)",
    )
    lab.start(CONFIG)
    answered = threading.Event()
    lab.stubs.answer = lambda order: answered.wait(30) and 422

    def back_up():
        return server.tool(
            "pg_basebackup",
            "-N",
            "-c",
            "fast",
            "-h",
            "127.0.0.1",
            "-p",
            lab.port(server.primary),
            "-U",
            "postgres",
            "-D",
            server.folder("backup"),
        )

    lab.submit("first", ("charge", {}))
    assert lab.ended("first", 20) == "COMMITTED"
    lab.submit("refused", ("reserve", {}), ("charge", {}), ("book", {"order": "refused"}))
    assert until(lambda: lab.stubs.asked, 30)
    control or back_up()
    answered.set()
    assert lab.ended("refused", 20) == "FAILED"
    control and back_up()
    lab.submit("later", ("charge", {}))
    assert lab.ended("later", 20) == "COMMITTED"
    lab.stop(server.primary)
    (lab.dir / server.primary).rename(lab.dir / "lost"), (lab.dir / "backup").rename(lab.dir / server.primary)
    server.serve(server.primary)
    assert until(lambda: "later" in lab.parked(), 30), lab.parked()
    for _ in range(3):
        done, said = lab.cli("replay", "ledger")
        print("replay:", said.strip())
        if done:
            break
    cents = ledger.one("SELECT cents FROM accounts")
    return cents == 80, "the replay leaves 80 cents", f"{cents} cents, and these are prepared: {ledger.prepared()}"


_lab.main(story, 150)
