"""While one database is down, an order that does not use it waits behind those that do, for a tenth of a second each.

3,000 orders need the ledger, which is down. Then one order needs only the inventory. All have one workflow name.
With --control that last order has another name.
"""

import time

import _lab

SICK = 3000
SCHEMAS = {
    "inventory": "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock SELECT 's' || i, 100000 FROM generate_series(0, 99) i",
    "ledger": "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts SELECT 'a' || i, 100000 FROM generate_series(0, 99) i",
}
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools]
reserve = { records = "stock", op = "add", key = "{key}", field = "qty", amount = 1, negate = true, min = 0 }
charge = { records = "accounts", op = "add", key = "{key}", field = "cents", amount = 1, negate = true, min = 0 }
"""


def story(lab, control):
    import sluice

    lab.start(CONFIG, SCHEMAS)
    app = lab.app()

    @app.workflow
    def order(tx: sluice.Tx, tool: str, key: str) -> None:
        tx.call(tool, {"key": key})

    @app.workflow
    def other_order(tx: sluice.Tx, tool: str, key: str) -> None:
        tx.call(tool, {"key": key})

    def submit(id, name, tool, key):
        assert "failed" not in (got := lab.ask("Submit", workflow=id, name=name, input={"tool": tool, "key": key})), got

    def state(id, wait=0):
        return lab.ask("GetSubmission", limit=wait + 20, workflow=id, wait_ms=int(wait * 1000))

    app.start()
    submit("warm/1", "order", "charge", "a0"), submit("warm/2", "order", "reserve", "s0")
    assert state("warm/1", 20)["state"] == state("warm/2", 20)["state"] == "COMMITTED"
    lab.stop("pg-ledger")
    submit("first", "order", "charge", "a0")
    time.sleep(12)  # so that the outage is known
    for i in range(SICK):
        submit(f"sick/{i}", "order", "charge", f"a{i % 100}")
    lab.say(f"{SICK} orders for the ledger are submitted")
    began = time.time()
    submit("healthy", "other_order" if control else "order", "reserve", "s1")
    got = state("healthy", 45)
    took, status = time.time() - began, lab.ask("GetStatus")
    lab.say(f"running: {status.get('running_submissions')}; waiting for: {status.get('submissions_wait_for')}")
    return (
        got.get("state") == "COMMITTED",
        "the order that needs only the inventory commits",
        f"{got.get('state')} after {took:.1f} s, with {got.get('starts', 1)} starts. {got.get('reason', '')}",
    )


_lab.main(story)
