"""promise_misses_a_caught_block.py, where the block reads a foreign table. A promise neither counts nor locks it.

Here it is a file, which a trigger exports. With postgres_fdw, PostgreSQL itself refuses to prepare the transaction.
A refusal before the booking would be right too. Control: the function reads the foreign table outside a caught block.
"""

import _lab

SCHEMA = """CREATE TABLE customers (name text PRIMARY KEY, is_open boolean NOT NULL); INSERT INTO customers VALUES ('ann', true);
    CREATE TABLE overrides (customer text PRIMARY KEY, allowed boolean NOT NULL);
    CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
    CREATE FOREIGN TABLE exported (name text, is_open boolean) SERVER files OPTIONS (filename 'customers.tsv');
    CREATE FUNCTION export() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN EXECUTE format('COPY customers TO %%L', current_setting('data_directory') || '/customers.tsv'); RETURN NULL; END $$;
    CREATE TRIGGER export AFTER UPDATE ON customers EXECUTE FUNCTION export();
    UPDATE customers SET is_open = true;
    CREATE FUNCTION may_order(who text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
    DECLARE usually boolean; specially boolean;
    BEGIN
        SELECT is_open INTO usually FROM exported WHERE name = who;
        %s
    END $$;"""
CATCHES = "SELECT allowed INTO STRICT specially FROM overrides WHERE customer = who; RETURN specially; EXCEPTION WHEN no_data_found THEN RETURN usually;"
MAY_ORDER = """
[tools.may_order]
service = "shop"
tier = "read"
resources = ["customer/{name}"]
request = { sql = "SELECT may_order($1) AS yes", params = ["{name}"] }
"""


def story(lab: _lab.Lab, control: bool) -> tuple[bool, object, object]:
    db = _lab.Postgres(lab, "shop", _lab.ORDERS + SCHEMA % ("RETURN usually;" if control else CATCHES))
    lab.start(_lab.SHOP + MAY_ORDER, SHOP=db.url())
    try:
        return _lab.close_during_the_call(lab, db, lambda tx: tx.call("may_order", {"name": "ann"})["rows"][0]["yes"])
    except AssertionError as error:
        if "exported" not in str(error) or lab.stubs.orders("/book"):
            raise
        return True, "a lock or a refusal", error


_lab.main(story)
