"""After a restore, the runbook's `cancel` of a child that had committed tells its join that it FAILED (D45e, N224).

Two children wait at the backup. One commits in the lost time, and the other
does not, so the join has not run. The operator may only
retry the first, which invoices twice, or cancel it. The join then makes up for a
failure that never was. --control takes the backup after that commit.
"""

import time

from _lab import Cluster, Stub, main, say, until
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def invoice(tx: sluice.Tx, customer: str) -> str:
    tx.call("bill", {"customer": customer})
    return customer

@app.workflow
def report(tx: sluice.Tx) -> list[str]:
    return [str(child.state) for child in tx.woke.children]

@app.workflow
def nightly(tx: sluice.Tx) -> None:
    children = [invoice.options(id="invoice/" + name, after=sluice.SIGNAL).submit(tx, name) for name in ("ada", "bob")]
    report.options(id="report", after=children).submit(tx)

with app:
    time.sleep(999)
"""


def story():
    s = Stub()
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n[tools.bill]\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/bill"\n'
    )
    w = c.worker("w", WORKER)

    def state(id):
        return c.post("GetSubmission", workflow=id).get("state")

    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="nightly", name="nightly", input={}))
    until("the parent", lambda: state("nightly") == "COMMITTED")
    backup = None if CONTROL else c.backup()
    c.post("Signal", workflow="invoice/ada", value=1)
    until("ada's invoice", lambda: s.applied)
    time.sleep(0.5)
    backup = backup or c.backup()
    w.kill()
    c.restore(backup)
    say(c.cli("submissions", "cancel", "invoice/ada", "--reason", "it has run", check=False).text)
    for id in ("invoice/bob", "report"):
        c.cli("submissions", "retry", id)
    c.worker("w2", WORKER)
    c.post("Signal", workflow="invoice/bob", value=1)
    until("the join", lambda: state("report") in ("COMMITTED", "PARKED"))
    time.sleep(1)
    saw = c.post("GetOutcome", workflow="report").get("result")
    return (
        "FAILED" not in str(saw),
        "the join to see no failure, since both customers were billed",
        f"{saw}, with bills for {[a['body']['customer'] for a in s.applied]}",
    )


main(story)
