"""A balance of 100.00 in a numeric(14,2) column is "out of bounds" for a check of 10, a debit of 10 and any credit.

The control makes the column numeric(14,0). A clear objection from `sluice tools check`, or a CallError, would pass.
"""

from _rig import Postgres, main


def test(rig):
    import sluice

    pg = Postgres(rig)
    url = pg.create(
        "ledger",
        f"""
        CREATE TABLE accounts (id text PRIMARY KEY, balance numeric(14,{0 if rig.control else 2}) NOT NULL CHECK (balance >= 0));
        INSERT INTO accounts VALUES ('c1', 100)""",
    )
    rig.write(
        "sluice.toml",
        f'services.ledger = {{ driver = "postgres", url = "{url}" }}'
        + """
records.accounts = { service = "ledger", table = "accounts", key_columns = ["id"], columns = ["balance"] }
[tools]
covers = { records = "accounts", op = "check", key = "c1", field = "balance", min = 10 }
debit = { records = "accounts", op = "add", key = "c1", field = "balance", amount = 10, negate = true, min = 0 }
credit = { records = "accounts", op = "add", key = "c1", field = "balance", amount = 10 }
""",
    )
    check = rig.sluice("tools", "check", "sluice.toml")
    print(check.stdout)
    expected = "no refusal of 10 on a balance of 100"
    if check.returncode and not rig.control and "balance" in check.stdout:
        return expected, expected
    rig.dev()
    refusals = []
    with sluice.App(rig.gateway) as app:
        for tool in "covers", "debit", "credit":
            try:
                app.run(lambda tx: tx.call(tool, {}) and None)
            except sluice.RefusedError as error:
                refusals.append(error.reason)
            except sluice.CallError as error:
                print(error)
    return expected, " | ".join(refusals) or expected


main(test)
