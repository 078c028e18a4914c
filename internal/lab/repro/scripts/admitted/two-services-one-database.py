"""Two services have the same url, and `sluice tools check` finds no mistake. A
workflow puts an invoice's line through one, and sums the lines
into the invoice with a statement of the other. It commits with a total that lacks
its own line. A second workflow updates one row through both,
waits for its own lock until retry_timeout, and blames another program.
--control: all the tools use one service."""

import _lab
import _shop

SCHEMA = """CREATE TABLE invoices (id text PRIMARY KEY, total bigint NOT NULL DEFAULT 0, sent boolean NOT NULL DEFAULT false);
CREATE TABLE lines (id text PRIMARY KEY, invoice text NOT NULL, cents bigint NOT NULL); INSERT INTO invoices VALUES ('i1'), ('i2')"""
CONFIG = """
[records]
lines = { service = "sales", table = "lines", key_columns = ["id"], columns = ["invoice", "cents"] }
invoices = { service = "sales", table = "invoices", key_columns = ["id"], columns = ["sent"] }

[tools.sum_up]
service = "%s"
resources = ["total/{id}"]
request = { sql = "UPDATE invoices SET total = (SELECT coalesce(sum(cents), 0) FROM lines WHERE invoice = $1) WHERE id = $1", params = ["{id}"] }
"""


def story(lab):
    db, names = _lab.Postgres(lab, SCHEMA), ["sales"] if lab.control else ["sales", "billing"]
    services = "".join(_lab.database(name, db) + 'retry_timeout = "8s"\n' for name in names)
    lab.configure(
        CONFIG % names[-1] + _shop.record_tools("lines", "invoices") + services,
        may_refuse=r"sales.*billing|billing.*sales|same database",
    )
    client = _lab.Cluster(lab).gateway().client()

    def bill(tx):
        tx.call("put_lines", {"key": "l1", "value": {"invoice": "i1", "cents": 500}})
        tx.call("sum_up", {"id": "i1"})

    def send(tx):
        tx.call("put_invoices", {"key": "i2", "value": {"sent": True}})
        tx.call("sum_up", {"id": "i2"})

    first, second = (
        _lab.attempt(client, "bill", bill, max_attempts=1),
        _lab.attempt(client, "send", send, max_attempts=1),
    )
    got = int(db.one("SELECT coalesce(sum(cents), 0) FROM lines")), db.one("SELECT total FROM invoices WHERE id = 'i1'")
    return (
        got == ((500, 500) if first == "committed" or lab.control else (0, 0)) and "another program" not in second,
        "lines of 500 and a total of 500, or a refusal that blames no other program",
        "lines of {} and a total of {}".format(*got)
        + f", that workflow: {first}; the one that updates a row through both: {second}",
    )


_lab.main(story)
