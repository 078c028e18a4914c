"""A supplier answers a repeated number with the order that it has, even a cancelled one. A repair cancels an order and orders again,
and the workflow commits on the cancelled order and mails. The undo's path names the same order, but its body has the order's version, which the undo has raised.
--control: the undo has no such body."""

import _lab
import _sql

UNDOS = {"with_version": 'version = "{@result.version}"'}
ORDER = """
[tools.%s]
service = "supplier"
tier = "reversible"
undo_leaves_trace = true
resources = ["order/{number}"]
request.path = "/orders"
undo = { path = "/orders/{number}/cancel", body = { %s } }
"""
SUPPLIER = """
[services.supplier]
url = "%s"
dedupe = "key"
key_lifetime = "24h"
done.has = ["number"]

[tools.mail]
service = "supplier"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/mail"
"""


def story(lab):
    orders, answers, mails = {}, {}, []

    def handle(path, body):
        if path == "/mail":
            mails.append(body["ordered"])
            return {"number": len(mails)}
        if path == "/orders":
            return dict(orders.setdefault(body["number"], {"number": body["number"], "version": 1, "state": "open"}))
        (order := orders[path.split("/")[2]]).update(state="cancelled", version=2)
        return dict(order)

    def answer(path, headers, body):
        key = headers["Idempotency-Key"]
        return 200, answers.get(key) or answers.setdefault(key, handle(path, body))

    db = _lab.Postgres(lab, _sql.ACCOUNTS)
    tools = "".join(ORDER % (name, 'reason = "undone"' if lab.control else body) for name, body in UNDOS.items())
    lab.configure(_sql.RECORDS + SUPPLIER % _lab.serve(answer) + tools, a=db)
    client, wrong = _lab.Cluster(lab).gateway().client(), []
    for name in UNDOS:
        changed = []

        def buy(tx):
            tx.call(name, {"number": name, "budget": _sql.get(tx)})
            _lab.until(lambda: changed, 30)
            tx.call("mail", {"ordered": name})

        run = _lab.Later(_lab.attempt, client, name, buy)
        assert _lab.until(lambda: name in orders, 30), (run.value, run.error)
        changed.append(db.sql("UPDATE accounts SET cents = cents + 1"))
        assert (ended := run.get(35)), run.error
        assert _lab.until(lambda: orders[name]["state"] == "cancelled", 10)
        if ended == "committed":
            wrong.append(name)
            _lab.until(lambda: name in mails, 10)
    return not wrong, "no commit on a cancelled order", f"commits of {wrong}, and the mails {mails}"


_lab.main(story)
