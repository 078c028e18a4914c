"""A hot standby refuses every query at SERIALIZABLE. The sessions that ask the standbys keep the database's default, so no commit is ever confirmed.

Control: the database's default is REPEATABLE READ.
"""

import _lab
from processes import until


def story(lab, control):
    level = "repeatable read" if control else "serializable"
    db = _lab.Postgres(
        lab,
        "shop",
        _lab.ORDERS + f"ALTER DATABASE postgres SET default_transaction_isolation = '{level}';",
        standby=True,
    )
    lab.start(
        _lab.SHOP,
        SHOP=f"postgres://postgres@{lab.address(db.primary)},{lab.address(db.standby)}/postgres?sslmode=disable",
    )
    app = lab.app()

    @app.workflow
    def sell(tx) -> str:
        tx.call("place_order", {"order": "o1", "customer": "ann"})
        tx.call("send_mail", {"order": "o1"})
        return "sold"

    app.start()
    ended = _lab.in_background(lambda: sell.start().result())
    until(lambda: ended, 30)
    assert db.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'")
    said = [line.strip() for line in lab.cli("status")[1].splitlines() if "commits wait" in line]
    refused = "cannot use serializable mode in a hot standby" in lab.tail(db.standby)
    return (
        ended == ["sold"],
        "the workflow commits, since its standby is healthy",
        f"{ended or 'no commit in 30 s'}; tools check passed; the standby refuses the questions: {refused}; status: {said[:1]}",
    )


_lab.main(story)
