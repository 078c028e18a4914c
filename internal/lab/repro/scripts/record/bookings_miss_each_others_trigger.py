"""Two workflows each read a customer's total of open orders, see that 80 more
fits a limit of 100, insert an order and book a carrier
that decides. A trigger keeps the total. No other program runs, and nothing fails. Both commit on a total of 0.
--control: the same race, with a mail in place of the deciding call."""

import threading

import _shop
import database_lab

SCHEMA = """CREATE TABLE totals (customer text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO totals VALUES ('ann', 0);
CREATE TABLE orders (id text PRIMARY KEY, customer text NOT NULL, cents bigint NOT NULL);
CREATE FUNCTION keep_total() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN UPDATE totals SET cents = cents + NEW.cents WHERE customer = NEW.customer; RETURN NEW; END$$;
CREATE TRIGGER keep_total AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION keep_total();"""
CONFIG = """
[records]
totals = { service = "a", table = "totals", key_columns = ["customer"], columns = ["cents"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer", "cents"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("totals", "orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    lab.stub("/set", slow={"pay": 2})
    both_have_read = threading.Barrier(2)

    def order(id):
        def run(tx):
            total = tx.call("get_totals", {"key": "ann"})["cents"]
            if first.pop(id, False):
                both_have_read.wait(30)
            if total + 80 <= 100:
                tx.call("put_orders", {"key": id, "value": {"customer": "ann", "cents": 80}})
                tx.call("mail" if control else "book", {"key": id})
            return total

        return client.run(run, id=id).value

    first = {"one": True, "two": True}
    runs = [database_lab.Later(order, id) for id in list(first)]
    saw = [run.get(60) for run in runs]
    assert None not in saw, [run.error for run in runs]
    total = db.sql("SELECT cents FROM totals")[0][0]
    return (
        (sorted(saw), total) == ([0, 80], 80),
        "one workflow reads a total of 0, the other 80, and the total ends at 80",
        f"committed on totals {sorted(saw)}, the total is {total}, bookings {_shop.made(lab, 'pay')}",
    )


database_lab.main(story)
