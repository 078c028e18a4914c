"""D29, N14, D14. A table has CHECK (n >= 0). An order reads a balance of 6, pays
5 only if it has read that much, and then takes 1 for express
delivery, or does without. During its first run another workflow spends all 6. In either serial order both commit.
In the control the rival spends only 1, so the run is just as stale and its take
is refused too, but its old write still fits."""

import database_lab

CONFIG = """
[services]
a = { driver = "postgres", url = "${PG_A}" }
[records]
counts = { service = "a", table = "counts", key_columns = ["k"], columns = ["n"] }
[tools]
get = { records = "counts", op = "get", key = "{key}" }
add = { records = "counts", op = "add", key = "{key}", field = "n", amount = "n" }
take = { records = "counts", op = "add", key = "{key}", field = "n", amount = "n", negate = true, min = 0 }
"""


def story(lab, control):
    import sluice

    database_lab.Postgres(
        lab,
        "a",
        "CREATE TABLE counts (k text PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0)); INSERT INTO counts VALUES ('ann', 6)",
    )
    lab.write_config(CONFIG), lab.cluster()

    def order(tx):
        if tx.call("get", {"key": "ann"})["n"] < 5:
            return "no funds"
        tx.call("add", {"key": "ann", "n": -5})
        try:
            tx.call("take", {"key": "ann", "n": 1})
        except sluice.RefusedError:
            return "standard delivery"
        if tx.run == 1:
            rival = database_lab.Http(lab, "rival")
            rival.call("take", key="ann", n=1 if control else 6)
            assert rival.commit()["outcome"]["state"] == "COMMITTED"
        return "express delivery"

    with sluice.App([lab.addr("g1")]) as app:
        try:
            return True, "a repair and a commit", app.run(order, id="order").value
        except sluice.SluiceError as error:
            return False, "a repair and a commit", f"{error!r}, retryable={error.retryable}"


database_lab.main(story)
