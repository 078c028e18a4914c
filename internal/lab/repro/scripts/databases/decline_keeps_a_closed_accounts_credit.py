"""A deposit journals itself, credits an account and reads its owner. Between
the last two, another workflow deletes both account and owner. Alone, the deposit
finds both, or its credit fails with "there is no record". But the credit's yes is
not validated, so the caller gets the error for an account that has no owner.
--control: the account is closed before the deposit begins."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL, currency text NOT NULL);
CREATE TABLE owners (name text PRIMARY KEY, mail text NOT NULL);
CREATE TABLE journal (id text PRIMARY KEY, cents bigint NOT NULL);
INSERT INTO accounts VALUES ('ann', 0, 'EUR'); INSERT INTO owners VALUES ('ann', 'ann@example.com');"""
CONFIG = (
    """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents", "currency"] }
owners = { service = "a", table = "owners", key_columns = ["name"], columns = ["mail"] }
journal = { service = "a", table = "journal", key_columns = ["id"], columns = ["cents"] }

[tools]
delete_accounts = { records = "accounts", op = "delete", key = "{key}" }
delete_owners = { records = "owners", op = "delete", key = "{key}" }
"""
    + _shop.record_tools("owners", "journal")
    + _shop.add_tool("credit", "accounts", "cents")
)


def story(lab, control):
    import sluice

    client, _ = _shop.start(lab, CONFIG, a=SCHEMA)

    def delete_both(tx):
        tx.call("delete_accounts", {"key": "ann"})
        tx.call("delete_owners", {"key": "ann"})

    def close():
        assert database_lab.Later(_shop.attempt, client, "close", delete_both).get(20) == "committed"

    def deposit(tx):
        tx.call("put_journal", {"key": "1", "value": {"cents": 5}})
        try:
            tx.call("credit", {"key": "ann", "n": 5})
        except sluice.CallError:
            raise ValueError("no such account") from None
        close()
        if tx.call("get_owners", {"key": "ann"}) is None:
            raise ValueError("an account with no owner")

    if control:
        close()
    try:
        ended = _shop.attempt(client, "deposit", deposit)
    except ValueError as error:
        ended = " ".join([str(error), *getattr(error, "__notes__", [])])
    return ended != "an account with no owner", "no such account, or an abort", ended


database_lab.main(story)
