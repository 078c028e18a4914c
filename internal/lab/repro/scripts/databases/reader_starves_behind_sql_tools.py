"""A workflow gets a popular row, thinks for 0.2 s and mails. Other Sluice
workflows take from that row with a bufferable SQL tool.
No other program runs. The reader's repairs claim the row, but statements pass
that claim, so all its attempts abort and blame
"another program". The tool may not name the row among its resources. With
--trigger the others insert a record, whose trigger takes.
--control: the others take with a record tool."""

import sys
import time

import _shop
import database_lab

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1000000);
CREATE TABLE picks (id text PRIMARY KEY, n bigint NOT NULL);
CREATE FUNCTION pick() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE stock SET qty = qty - NEW.n; RETURN NEW; END$$;
CREATE TRIGGER pick AFTER INSERT ON picks FOR EACH ROW EXECUTE FUNCTION pick();"""
CONFIG = (
    """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
picks = { service = "a", table = "picks", key_columns = ["id"], columns = ["n"] }

[tools.take_by_sql]
service = "a"
resources = ["stock-rows/{key}"]
request = { sql = "UPDATE stock SET qty = qty - $2 WHERE sku = $1", params = ["{key}", "{n}"] }
"""
    + _shop.record_tools("stock", "picks")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab, control):
    client, _ = _shop.start(lab, CONFIG, a=SCHEMA)
    (lab.dir / "other.toml").write_text((lab.dir / "sluice.toml").read_text().replace("stock-rows/", "stock/"))
    print("naming the row:", lab.cli("tools", "check", lab.dir / "other.toml")[1].strip().split("toml: ")[-1])

    def others(name):
        for i in range(10**6):
            call = (
                ("put_picks", {"key": f"{name}-{i}", "value": {"n": 1}})
                if "--trigger" in sys.argv
                else ("take_by_sql", {"key": "pallet", "n": 1})
            )
            client.run(
                lambda tx: tx.call(*(("take", {"key": "pallet", "n": 1}) if control else call)) and None,
                id=f"{name}-{i}",
            )
            time.sleep(0.02)

    def count(tx):
        row = tx.call("get_stock", {"key": "pallet"})
        time.sleep(0.2)
        tx.call("mail", {"key": f"{row['qty']} left"})

    database_lab.Later(others, "x"), database_lab.Later(others, "y"), time.sleep(1)
    began = time.time()
    ended = _shop.attempt(client, "count", count, 100, scope=["stock/pallet"] * ("--scope" in sys.argv))
    return ended == "committed", "the reader to commit", f"after {time.time() - began:.0f} s, {ended}"


database_lab.main(story)
