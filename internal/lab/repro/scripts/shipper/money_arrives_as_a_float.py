"""A workflow reads two numeric(14,2) columns with an untyped call. 100.10 less three times 11.06 is 66.91999999999999.

The control's amounts are exact as floats.
"""

from _rig import Postgres, main


def test(rig):
    import sluice

    paid, each, left = ("100.25", "11.00", "67.25") if rig.control else ("100.10", "11.06", "66.92")
    url = Postgres(rig).create(
        "shop",
        f"""
        CREATE TABLE orders (id text PRIMARY KEY, paid numeric(14,2), each numeric(14,2));
        INSERT INTO orders VALUES ('o1', {paid}, {each})""",
    )
    rig.write(
        "sluice.toml",
        f'services.shop = {{ driver = "postgres", url = "{url}" }}'
        + """
records.orders = { service = "shop", table = "orders", key_columns = ["id"], columns = ["paid", "each"] }
tools.get_order = { records = "orders", op = "get", key = "o1" }
tools.put_order = { records = "orders", op = "put", key = "o1", value = "order" }
""",
    )
    rig.dev()

    def refund(tx):
        order = tx.call("get_order", {})
        order["paid"] -= 3 * order["each"]
        tx.call("put_order", {"order": order})
        return str(order["paid"])

    with sluice.App(rig.gateway) as app:
        return [left, left], [app.run(refund).value, app.run(lambda tx: str(tx.call("get_order", {})["paid"])).value]


main(test)
