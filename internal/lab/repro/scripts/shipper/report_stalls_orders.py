"""A snapshot of two databases makes an unrelated order wait for another order's slow carrier call.

Five orders on the rows 'a' have bookings of 8 s. A report starts meanwhile.
Orders on the rows 'b' have instant bookings.
In the control the report reads only one database.
"""

import threading
import time

from _rig import Carrier, Postgres, main


def test(rig):
    import sluice

    pg, out = Postgres(rig), threading.Event()
    carrier = Carrier(rig, before=lambda body: body["order"][0] == "a" and (out.set() or time.sleep(8)))
    config = f"""
services.carrier = {{ url = "{carrier.url}", dedupe = "key", key_lifetime = "24h", remembers_refusals = true, timeout = "20s", done.has = ["tracking"], refused = {{ status = [422], has = ["error"] }} }}
tools.book = {{ service = "carrier", decides = true, resources = ["booking/{{order}}"], request.path = "/shipments" }}
"""
    for db, table in ("inventory", "stock"), ("ledger", "accounts"):
        url = pg.create(
            db,
            f"""CREATE TABLE {table} (id text PRIMARY KEY, n bigint NOT NULL);
                                INSERT INTO {table} VALUES ('a', 1000), ('b', 1000)""",
        )
        config += f"""
services.{db} = {{ driver = "postgres", url = "{url}" }}
records.{table} = {{ service = "{db}", table = "{table}", key_columns = ["id"], columns = ["n"], held.n = "held" }}
tools.take_{table} = {{ records = "{table}", op = "add", key = "{{id}}", field = "n", amount = 1, negate = true, min = 0 }}
tools.sum_{table} = {{ service = "{db}", tier = "read", resources = ["{table}"], isolation = "snapshot", request.sql = "SELECT sum(n) FROM {table}" }}
"""
    rig.write("sluice.toml", config)
    check = rig.prepare({"inventory": pg, "ledger": pg})
    assert check.returncode == 0, check.stdout
    rig.dev()
    app = sluice.App(rig.gateway)

    @app.workflow
    def ship(tx, order: str, row: str) -> None:
        tx.call("take_stock", {"id": row})
        tx.call("take_accounts", {"id": row})
        tx.call("book", {"order": order})

    @app.workflow
    def report(tx) -> None:
        tools = ["sum_stock"] if rig.control else ["sum_stock", "sum_accounts"]
        tx.snapshot(lambda tx: [tx.call(tool, {}) for tool in tools])

    with app:
        ship.start("warm", "b").result()
        slow = [ship.options(delay=3 * n).start(f"a{n}", "a") for n in range(5)]
        assert out.wait(30)
        nightly, waits, start = report.start(), [], time.monotonic()
        while time.monotonic() < start + 24:
            began = time.monotonic()
            ship.start(f"b{len(waits)}", "b").result()
            waits.append(time.monotonic() - began)
            time.sleep(0.2)
        for handle in [*slow, nightly]:
            handle.result()
    print("the unrelated orders took", [round(wait, 2) for wait in waits], "s")
    expected = "unrelated orders in under 4 s"
    return expected, expected if max(waits) < 4 else f"one that took {max(waits):.1f} s"


main(test)
