"""A workflow puts a row whose time is PostgreSQL's literal "now". The database loses that commit. A plain replay,
which stops at what it cannot store exactly, stores the time of the replay and reports success.
--control: the workflow gives a fixed time."""

import _lab
import _shop

CONFIG = """
[records]
payments = { service = "a", table = "payments", key_columns = ["id"], columns = ["paid_at"] }
""" + _shop.record_tools("payments")


def story(lab):
    db = _lab.Postgres(lab, "CREATE TABLE payments (id text PRIMARY KEY, paid_at timestamptz NOT NULL)")
    lab.configure(CONFIG, a=db)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def pay(id, at):
        return _lab.attempt(client, id, lambda tx: tx.call("put_payments", {"key": id, "value": {"paid_at": at}}))

    def rows():
        return db.sql("SELECT paid_at::text FROM payments WHERE id = 'bob'")

    assert pay("ann", "2027-01-01T00:00:00Z") == "committed"
    dump = db.dump()
    if (ended := pay("bob", "2027-01-02T00:00:00Z" if lab.control else "now")) != "committed":
        raise _lab.SafeRefusal(ended)
    confirmed = rows()
    db.restore(dump)
    assert _lab.until(gateway.parked, 20)
    said = gateway.cli("replay", "a")[1]
    return (
        rows() == confirmed or bool(gateway.parked()),
        f"{confirmed}, or a replay that stops",
        f"{rows()}, and: {said}",
    )


_lab.main(story)
