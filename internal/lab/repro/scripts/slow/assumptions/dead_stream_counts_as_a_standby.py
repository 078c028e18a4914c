"""A standby that comes back at another address leaves its old walsender for wal_sender_timeout. Sluice takes that for an unlisted standby.

Control: the old connection is closed when the standby goes.
"""

import time

import _lab
from processes import until


def story(lab, control):
    db = _lab.Postgres(lab, "shop", _lab.ORDERS, standby=True)
    db.sql("ALTER SYSTEM RESET synchronous_standby_names"), db.sql("SELECT pg_reload_conf()")
    lab.start(
        _lab.SHOP,
        SHOP=f"postgres://postgres@{lab.address(db.primary)},{lab.address(db.standby)}/postgres?sslmode=disable",
    )
    app = lab.app()

    @app.workflow
    def sell(tx, order: str) -> str:
        tx.call("place_order", {"order": order, "customer": "ann"})
        return "sold"

    app.start()
    sell.start("first").result()
    db.link.upward = 0 if control else 1000  # the standby's machine vanishes, and sends no FIN
    lab.stop(db.standby)
    with open(lab.dir / db.standby / "postgresql.auto.conf", "a") as settings:
        settings.write(f"primary_conninfo = 'host=127.0.0.1 port={lab.port(db.primary)} user=postgres'\n")
    db.serve(db.standby)
    assert until(lambda: db.sql("SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'", db.standby), 20)
    began, ended = time.time(), _lab.in_background(lambda: sell.start("second").result())
    until(lambda: ended, 15)
    said = [line.strip()[:150] for line in lab.cli("status")[1].splitlines() if "commits wait" in line]
    assert until(lambda: ended, 70) == ["sold"], ended
    took = time.time() - began
    return (
        took < 15,
        "commits go on once the listed standby streams again",
        f"the next commit took {took:.0f} s more; status: {said[:1]}",
    )


_lab.main(story)
