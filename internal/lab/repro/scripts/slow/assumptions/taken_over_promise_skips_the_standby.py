"""pg_prepared_xacts lists a transaction while its PREPARE still waits for the synchronous standby. A gateway that takes it over does not wait, and books.

The url is one name that moves, and the standby is synchronous, as docs/services.md asks.
Control: the gateway that has sent the PREPARE does not crash.
"""

import _lab
from processes import Link, until


def story(lab, control):
    db = _lab.Postgres(lab, "shop", _lab.ORDERS, standby=True)
    names = {gateway: Link(lab.port(db.primary)) for gateway in ("g1", "g2")}
    lab.own_env = {gateway: {"SHOP": db.url(port=link.port)} for gateway, link in names.items()}
    lab.start(_lab.SHOP, **lab.own_env["g1"])
    app, preparers = lab.app(), []

    @app.workflow
    def ship(tx, order: str) -> str:
        tx.call("place_order", {"order": order, "customer": "ann"})
        tx.call("book", {"order": order})
        return "shipped"

    def cut_off_the_standby(gateway, data):
        if b"PREPARE TRANSACTION 'sluice-promise" in data and not preparers:
            db.link.delay = 1000
            preparers.append(gateway)

    app.start()
    ship.start("first").result()
    for gateway, link in names.items():
        link.watch = lambda data, gateway=gateway: cut_off_the_standby(gateway, data)
    lab.stubs.answers.clear()
    second = ship.start("second")
    ended = _lab.in_background(second.result)
    assert until(
        lambda: db.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'PREPARE%'"), 20
    )
    if not control:
        lab.stop(preparers[0])
    early = bool(until(lambda: "second" in lab.stubs.orders("/book"), 8))
    assert not db.sql("SELECT FROM pg_prepared_xacts", db.standby)
    db.fail_over()
    db.sql("INSERT INTO orders (name, customer) VALUES ('second', 'bob')")  # which the promise would have kept out
    for link in names.values():
        link.target = lab.port(db.primary)
    lab.stubs.answers.set()
    if not control:
        lab.run(preparers[0])

    def parked():
        return "cannot be made" in lab.cli("parked")[1]

    assert until(lambda: ended or parked(), 50, 0.5), lab.cli("status")[1]
    booked, ordered = (
        "second" in lab.stubs.orders("/book"),
        bool(db.sql("SELECT FROM orders WHERE (name, customer) = ('second', 'ann')")),
    )
    return (
        booked == ordered,
        "the carrier is not called before the standby has the promise, so there is no booking without its order",
        f"called before the standby had it: {early}; booked: {booked}; order stored: {ordered}; parked: {parked()}",
    )


_lab.main(story)
