"""A numeric(30,12) balance holds 9,223,000. A credit of 500 has no `max`, and fits the column. It must be made, or fail: a refusal says that a
bound was met, and a workflow acts on that (configuration, "Records" and "Decimals"). --control has a balance of 9,000,000."""

from _lab import main

SCHEMA = "CREATE TABLE accounts (id text PRIMARY KEY, balance numeric(30,12) NOT NULL); INSERT INTO accounts VALUES ('house', %d)"
CONFIG = """
services.ledger = { driver = "postgres", url = "${LEDGER}" }
records.accounts = { service = "ledger", table = "accounts", key_columns = ["id"], columns = ["balance"], scale.balance = 12 }
tools.credit = { records = "accounts", op = "add", key = "{id}", field = "balance", amount = "amount" }
"""


def story(lab, control):
    import sluice

    (ledger,) = lab.start({"ledger": SCHEMA % (9_000_000 if control else 9_223_000)}, CONFIG, gateways=1)
    lab.worker()

    def pay(tx):
        try:
            tx.call("credit", {"id": "house", "amount": "500"})
            return "credited"
        except sluice.RefusedError as error:
            return f"a commit on the refusal: {error}"
        except sluice.CallError as error:
            return f"an error: {error}"

    got = lab.app.run(pay, id="pay").value
    return (
        "refusal" not in got,
        "the credit, or an error that names the limit",
        f"{got}; the balance is {ledger.sql('SELECT balance::text FROM accounts')[0][0]}",
    )


main(story, 60)
