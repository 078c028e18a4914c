"""Two workflows each credit an account, and open it if the call says "there is
no record". Both are told that, both open it, both
commit and mail a receipt. The second put overwrites the first, and a confirmed
deposit is gone. No fault, and no other program.
--control: the other column has a default, so the add makes the row itself."""

import threading

import _shop
import database_lab

CONFIG = (
    """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents", "currency"] }
"""
    + _shop.record_tools("accounts")
    + _shop.add_tool("credit", "accounts", "cents")
)


def story(lab, control):
    import sluice

    default = "DEFAULT 'EUR'" if control else ""
    client, db = _shop.start(
        lab,
        CONFIG,
        a=f"CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL, currency text NOT NULL {default})",
    )
    asked, go = threading.Event(), threading.Event()

    def deposit(cents, thinks):
        def workflow(tx):
            try:
                tx.call("credit", {"key": "ann", "n": cents})
                missing = False
            except sluice.CallError as error:
                print("told:", error)
                missing = "there is no record" in str(error)
                assert missing
            if thinks:
                asked.set(), go.wait(20)
            if missing:
                tx.call("put_accounts", {"key": "ann", "value": {"cents": cents, "currency": "EUR"}})
            tx.call("mail", {"key": f"received {cents}"})

        return client.run(workflow, id=f"deposit-{cents}", give_up_after=30)

    slow = database_lab.Later(deposit, 30, True)
    assert asked.wait(20)
    first = deposit(500, False)
    go.set()
    second = slow.get(30)
    assert second, slow.error
    database_lab.until(lambda: len(_shop.made(lab, "mail")) == 2, 10)
    cents = db.sql("SELECT cents FROM accounts")[0][0]
    return (
        cents == 530,
        "530 cents",
        f"{cents} cents; epochs {first.epoch} and {second.epoch}, {second.repairs} repairs, mails {_shop.made(lab, 'mail')}",
    )


database_lab.main(story)
