"""A database does not let PUBLIC run new functions, as PostgreSQL's manual
suggests. After the SQL that `sluice tools check` prints, another program can
write no row of a collection's table, though no promise is open and the check
is content.
--control: PUBLIC may run new functions."""

import _lab
import _shop

SCHEMA = """CREATE TABLE customers (name text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('ann', true);
CREATE TABLE orders (id text PRIMARY KEY, sku text); CREATE ROLE app; GRANT ALL ON customers TO app"""
CONFIG = """
[records]
customers = { service = "a", table = "customers", key_columns = ["name"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true }
""" + _shop.record_tools("customers", "orders")


def story(lab):
    db = _lab.Postgres(lab, SCHEMA)
    if not lab.control:
        db.sql("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    lab.configure(CONFIG + _shop.Services().config, a=db)
    got = db.tries("SET ROLE app; UPDATE customers SET open = false")
    return got == "done", "the other program's update to be done", got


_lab.main(story)
