"""A promise finds the tables of a SQL read in pg_locks. A PL/pgSQL block whose error is caught has given up its locks.

Control: the function makes the same reads, and tests FOUND where it caught no_data_found.
"""

import _lab

SCHEMA = (
    _lab.ORDERS
    + """CREATE TABLE customers (name text PRIMARY KEY, is_open boolean NOT NULL); INSERT INTO customers VALUES ('ann', true);
    CREATE TABLE overrides (customer text PRIMARY KEY, allowed boolean NOT NULL);
    CREATE FUNCTION may_order(who text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
    DECLARE usually boolean; specially boolean;
    BEGIN
        SELECT is_open INTO usually FROM customers WHERE name = who;
        %s
    END $$;"""
)
CATCHES = "SELECT allowed INTO STRICT specially FROM overrides WHERE customer = who; RETURN specially; EXCEPTION WHEN no_data_found THEN RETURN usually;"
TESTS = "SELECT allowed INTO specially FROM overrides WHERE customer = who; RETURN CASE WHEN FOUND THEN specially ELSE usually END;"
CONFIG = (
    _lab.SHOP
    + """
[tools.may_order]
service = "shop"
tier = "read"
resources = ["customer/{name}"]
request = { sql = "SELECT may_order($1) AS yes", params = ["{name}"] }
"""
)


def story(lab, control):
    db = _lab.Postgres(lab, "shop", SCHEMA % (TESTS if control else CATCHES))
    lab.start(CONFIG, SHOP=db.url())
    return _lab.close_during_the_call(lab, db, lambda tx: tx.call("may_order", {"name": "ann"})["rows"][0]["yes"])


_lab.main(story)
