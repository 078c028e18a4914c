"""FOR SHARE skips a row that a policy lets the role see but not update. A promise that has read such a row holds no lock on it, and says nothing.

Control: the policy is FOR ALL, and not FOR SELECT.
"""

import _lab

SCHEMA = (
    _lab.ORDERS
    + """CREATE TABLE customers (name text PRIMARY KEY, is_open boolean NOT NULL); INSERT INTO customers VALUES ('ann', true);
    CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app;
    GRANT SELECT, INSERT, UPDATE, DELETE ON customers, orders TO app; GRANT USAGE ON orders_id_seq TO app;
    ALTER TABLE customers ENABLE ROW LEVEL SECURITY; CREATE POLICY everybody ON customers FOR %s USING (true);"""
)
CONFIG = (
    _lab.SHOP
    + """
[records.customers]
service = "shop"
table = "customers"
key_columns = ["name"]
columns = ["is_open"]

[tools.get_customer]
records = "customers"
op = "get"
key = "{name}"
"""
)


def story(lab, control):
    db = _lab.Postgres(lab, "shop", SCHEMA % ("ALL" if control else "SELECT"))
    lab.start(CONFIG, SHOP=db.url(user="app"))
    assert "policy" not in lab.checked, lab.checked
    return _lab.close_during_the_call(lab, db, lambda tx: tx.call("get_customer", {"name": "ann"})["is_open"])


_lab.main(story)
