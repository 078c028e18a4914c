"""A role has every privilege that docs/configuration.md lists, on a server that keeps pg_control_system() from ordinary roles.
Its url lists a primary and a healthy synchronous standby. `tools check` finds no mistake, and 0.3.0 commits there. Now no commit is ever confirmed.
--control: the role may call that function."""

import _shop
import database_lab

import sluice

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL);
CREATE ROLE app LOGIN; GRANT ALL ON accounts TO app; GRANT CREATE ON SCHEMA public TO app;"""


def story(lab, control):
    revoke = "" if control else "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC"
    db = database_lab.Postgres(lab, "a", SCHEMA + revoke, "sync")
    lab.write_config(CONFIG + f'[services.a]\ndriver = "postgres"\nurl = "{db.url().replace("postgres@", "app@")}"\n')
    expected = "a commit, or a `tools check` that asks for the privilege"
    sound, said = lab.prepare_tables()
    if not sound and "pg_control_system" in said:
        return True, expected, said
    assert sound, said
    lab.cluster()

    def credit(tx):
        return tx.call("credit", {"key": "ann", "n": 1}) and None

    told = _shop.attempt(sluice.Client(lab.addr("g1")), "deposit", credit, 25)
    return told == "committed", expected, f"{told}; the standby has {db.sql('TABLE accounts', db.standby)}"


database_lab.main(story)
