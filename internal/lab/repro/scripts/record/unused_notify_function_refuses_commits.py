"""A workflow writes a row in each of two databases. Only the second one's table notifies, which the manual allows.
The first database merely has an unused function that calls pg_notify. The workflow is refused for good.
--control: there is no such function."""

import _shop
import database_lab

TABLE = "CREATE TABLE entries (id text PRIMARY KEY, n bigint);"
FUNCTION = "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('changes', NEW.id); RETURN NEW; END$$;"
TRIGGER = "CREATE TRIGGER tell AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION tell();"
CONFIG = """
[services.b]
driver = "postgres"
url = "${PG_B}"

[records]
orders = { service = "a", table = "entries", key_columns = ["id"], columns = ["n"] }
ledger = { service = "b", table = "entries", key_columns = ["id"], columns = ["n"] }
""" + _shop.record_tools("orders", "ledger")


def story(lab, control):
    database_lab.Postgres(lab, "b", TABLE + FUNCTION + TRIGGER)
    _, client = _shop.start(lab, TABLE + ("" if control else FUNCTION), CONFIG)

    def sell(tx):
        tx.call("put_orders", {"key": "o1", "value": {"n": 1}})
        tx.call("put_ledger", {"key": "o1", "value": {"n": 100}})

    sale = database_lab.Later(lambda: client.run(sell, id="sell"))
    return bool(sale.get(60)), "a commit", "a commit" if sale.value else repr(sale.error)


database_lab.main(story)
