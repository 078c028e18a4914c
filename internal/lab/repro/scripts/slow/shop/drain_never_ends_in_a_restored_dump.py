"""The nightly dump is taken while one booking is out, and a superuser restores it as a staging database that no Sluice uses.
The documented migration is then rehearsed there. The control dumps just after the booking."""

from _lab import main
from processes import until


def story(lab, control):
    lab.start().start()
    lab.carrier.open.clear()
    lab.ship("order")
    assert until(lambda: "order" in lab.carrier.asked, 20)

    def dump():
        return lab.pg("pg_dump", "-Fc", "-f", lab.dir / "nightly", lab.url("postgres"))[0]

    assert control or dump()
    lab.carrier.open.set()
    assert lab.state("order", 20)[0] == "COMMITTED"
    assert not control or dump()
    lab.sql("CREATE DATABASE staging OWNER app", "postgres", "postgres")
    assert lab.pg("pg_restore", "-d", lab.url("postgres", "staging"), lab.dir / "nightly")[0]
    got = lab.tries(
        "SET statement_timeout = '30s'; SELECT sluice_guard.drain_promises(); ALTER TABLE stock ADD COLUMN bin text",
        db="staging",
    )
    return "statement timeout" not in str(got), "the migration to end, or to fail with advice", got or "that it ended"


main(story)
