"""Decimal("10.50") reaches a workflow as Decimal("10.5"), from its input or from a numeric(12,2) column.

The control uses 10.55.
"""

from decimal import Decimal

from _rig import Postgres, main


def test(rig):
    import sluice

    price = "10.55" if rig.control else "10.50"
    url = Postgres(rig).create(
        "shop",
        f"""
        CREATE TABLE products (sku text PRIMARY KEY, price numeric(12,2) NOT NULL);
        INSERT INTO products VALUES ('s1', {price})""",
    )
    rig.write(
        "sluice.toml",
        f'services.shop = {{ driver = "postgres", url = "{url}" }}'
        + """
records.products = { service = "shop", table = "products", key_columns = ["sku"], columns = ["price"] }
tools.get_product = { records = "products", op = "get", key = "{sku}" }
""",
    )
    rig.dev()
    app = sluice.App(rig.gateway)

    @app.configured
    def get_product(sku: str) -> dict[str, Decimal]: ...

    @app.workflow
    def invoice(tx, paid: Decimal) -> str:
        return f"input ${paid}, column ${get_product(tx, 's1')['price']}"

    with app:
        return f"input ${price}, column ${price}", invoice.start(Decimal(price)).result()


main(test)
