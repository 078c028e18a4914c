"""Only the role that has prepared a transaction may end it. After all gateways move to a new login, a booked promise stays prepared.

The new role is a member of the old one, and no two gateways ever use different roles.
Control: the gateways restart with the old login.
"""

import _lab
from processes import until

SCHEMA = (
    """CREATE ROLE app_a LOGIN; CREATE ROLE app_b LOGIN IN ROLE app_a; GRANT CREATE ON SCHEMA public TO app_a; SET ROLE app_a;"""
    + _lab.ORDERS
)


def story(lab, control):
    db = _lab.Postgres(lab, "shop", SCHEMA)
    lab.start(_lab.SHOP, SHOP=db.url(user="app_a"))
    app = lab.app()

    @app.workflow
    def ship(tx, order: str) -> str:
        tx.call("place_order", {"order": order, "customer": "ann"})
        tx.call("book", {"order": order})
        return "shipped"

    app.start()
    lab.stubs.answers.clear()
    ship.options(id="first").start("first")
    assert until(lambda: lab.stubs.orders("/book"), 30)
    lab.stop("g1"), lab.stop("g2")
    lab.env["SHOP"] = db.url(user="app_a" if control else "app_b")
    lab.run("g1"), lab.run("g2")
    lab.stubs.answers.set()
    assert until(lambda: "failed" not in lab.ask("GetStatus"), 30)
    _lab.in_background(lambda: ship.start("second"))
    until(lambda: len(db.sql("SELECT FROM orders")) == 2, 40)
    orders, prepared = (
        [name for (name,) in db.sql("SELECT name FROM orders ORDER BY 1")],
        len(db.sql("SELECT FROM pg_prepared_xacts")),
    )
    sound = lab.cli("tools", "check", lab.dir / "sluice.toml")[0]
    if len(orders) < 2:
        print(
            lab.cli("status")[1],
            lab.cli("parked")[1],
            lab.cli("why", "first")[1],
            lab.cli("release", lab.dir / "sluice.toml", "--older-than", "1s")[1],
            sep="\n",
        )
    return (
        orders == ["first", "second"],
        "both orders commit",
        f"booked {lab.stubs.orders('/book')}; orders {orders}; {prepared} still prepared; tools check passes: {sound}",
    )


_lab.main(story)
