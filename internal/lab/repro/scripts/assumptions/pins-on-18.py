"""On PostgreSQL 18, the SQL that `sluice tools check` prints for a table of pins
fails for two kinds of foreign key, and is wrong for a third.

Needs PostgreSQL 18, in $PG_BIN. With --control each table has an ordinary
foreign key, or none in place of the unenforced one.
"""

import _lab
import _shipping


def test(lab):
    pg, carrier = _lab.Postgres(lab, least=18), _shipping.Carrier(lab)
    collate, overlaps, period, unenforced = (
        [""] * 4
        if lab.control
        else ["COLLATE any_case", "WITHOUT OVERLAPS", "PERIOD", "REFERENCES campaigns NOT ENFORCED"]
    )
    pg.sql(f"""
        CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE customers (email text {collate} PRIMARY KEY);
        CREATE TABLE collated (id text PRIMARY KEY, n int, email text {collate} REFERENCES customers);
        CREATE TABLE tariffs (weight int4range, valid daterange, PRIMARY KEY (weight, valid {overlaps}));
        CREATE TABLE temporal (id text PRIMARY KEY, n int, weight int4range, valid daterange, FOREIGN KEY (weight, {period} valid) REFERENCES tariffs);
        CREATE TABLE campaigns (n int PRIMARY KEY);
        CREATE TABLE unenforced (id text PRIMARY KEY, n int {unenforced});""")
    failures = {}
    for table in "collated", "temporal", "unenforced":
        lab.configure(f"""
services.shop = {{ driver = "postgres", url = "{pg.url}", retry_timeout = "10s" }}
records.orders = {{ service = "shop", table = "{table}", key_columns = ["id"], columns = ["n"], own_keys = true }}
tools.save = {{ records = "orders", op = "put", key = "{{id}}", value = "value" }}
{carrier.config}""")
        try:
            lab.migrate(pg)
        except RuntimeError as error:
            failures[table] = str(error)
    client = lab.cluster()
    client.run(lambda tx: tx.call("save", {"id": "plain", "value": {"n": 7}}) and None, id="without-a-carrier")
    if (
        ended := _shipping.ship(client, "order-1", ("save", {"id": "order-1", "value": {"n": 7}}), patience=40)
    ) != "committed":
        failures["unenforced"] = ended
    return not failures, "SQL that runs, and an order that commits", failures or "that"


_lab.main(test)
