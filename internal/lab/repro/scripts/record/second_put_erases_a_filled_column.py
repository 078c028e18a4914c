"""A trigger fills in a new order's price. A workflow puts an order, and puts it again
with another quantity. The second put omits the price too, and silently erases it.
--control: the second put is in a workflow of its own."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, qty int NOT NULL, cents bigint);
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.cents := 100; RETURN NEW; END$$;
CREATE TRIGGER price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION price();"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["qty", "cents"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def order(*quantities):
        def puts(tx):
            for qty in quantities:
                tx.call("put_orders", {"key": "o1", "value": {"qty": qty}})

        (run := database_lab.Later(lambda: client.run(puts, id=f"order-{quantities[-1]}"))).get(60)
        return run.error

    error = (order(2) or order(3)) if control else order(2, 3)
    orders = db.sql("SELECT qty, cents FROM orders")
    right = orders in ([], [(2, 100)]) if error else orders == [(3, 100)]
    return right, "the price of 100, or a failed put", f"{orders}; the error is {error}"


database_lab.main(story)
