"""One database. Booking A gets ann and takes stock. Booking B gets bob and takes money. During their calls, one transaction of another program
updates the stock and then bob, and a second updates the money and then ann. After both yeses the four wait in a ring.
A statement must be cancelled, so that the bookings commit (B1, R1, P9, D14i). --control swaps the two customers, so that there are two rings of two."""

from _lab import SERVICES, main
from processes import later, until

SCHEMA = """
CREATE TABLE stock (key text PRIMARY KEY, n bigint NOT NULL); INSERT INTO stock VALUES ('x', 10);
CREATE TABLE money (key text PRIMARY KEY, n bigint NOT NULL); INSERT INTO money VALUES ('x', 10);
CREATE TABLE customers (name text PRIMARY KEY, points bigint NOT NULL); INSERT INTO customers VALUES ('ann', 0), ('bob', 0);"""
CONFIG = (
    """
[services.shop]
driver = "postgres"
url = "${SHOP}"

[records]
stock = { service = "shop", table = "stock", key_columns = ["key"], columns = ["n"], held.n = "held" }
money = { service = "shop", table = "money", key_columns = ["key"], columns = ["n"], held.n = "held" }
customers = { service = "shop", table = "customers", key_columns = ["name"], columns = ["points"] }

[tools]
take_stock = { records = "stock", op = "add", key = "{key}", field = "n", amount = 1, negate = true, min = 0 }
take_money = { records = "money", op = "add", key = "{key}", field = "n", amount = 1, negate = true, min = 0 }
get_customer = { records = "customers", op = "get", key = "{name}" }
"""
    + SERVICES
)


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG)
    lab.worker()
    lab.stubs.slow |= {"A", "B"}
    for order, name, table in ("A", "ann", "stock"), ("B", "bob", "money"):
        lab.submit(
            order,
            ("get_customer", {"name": name}),
            ("take_" + table, {"key": "x"}),
            ("book", {"order": order}),
            ("send_mail", {"order": order}),
        )
    assert until(lambda: len(lab.stubs.orders("/book")) == 2, 20)
    ended = []

    def sell(table, name):
        try:
            with shop.connect() as session, session.transaction():
                session.execute(f"UPDATE {table} SET n = n - 1")
                session.execute(f"UPDATE customers SET points = points + 1 WHERE name = '{name}'")
            ended.append("committed")
        except Exception as error:
            ended.append(type(error).__name__)

    later(sell, "stock", "ann" if control else "bob")
    later(sell, "money", "bob" if control else "ann")
    assert until(
        lambda: (
            shop.sql(
                "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'UPDATE customers%'"
            )
            == [(2,)]
        ),
        10,
    )
    lab.stubs.slow.clear()
    states = [lab.ends("A", 50), lab.ends("B", 5)]
    print("sluice why:", lab.cli("why", "A")[1])
    return (
        states == ["COMMITTED"] * 2,
        "a statement is cancelled, and both bookings commit",
        f"the carrier has taken both; the bookings are {states}; the program's transactions: {ended or 'still wait'}; parked: {lab.parked()}",
    )


main(story, 110)
