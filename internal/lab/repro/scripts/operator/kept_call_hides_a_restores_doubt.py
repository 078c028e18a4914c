"""After a restore, keeping a committed child's charge makes Sluice say that the child has not committed (D45e, N224).

A child has charged, and is still open at the backup. It commits in the lost time. The operator goes down the runbook's table:
`give-up` for the parked refund, which keeps the charge, and then `submissions done`. That is refused. The only way left not to
run it again is `cancel`, and its join is then told that it FAILED. --control says `done` before the `give-up`.
"""

import time

from _lab import TMP, Cluster, Stub, main, parked, resolve, until, write
from launch import CONTROL

WORKER = f"""
import os, sluice, time
app = sluice.App()

@app.workflow
def invoice(tx: sluice.Tx, customer: str) -> str:
    tx.call("charge", dict(customer=customer))
    while not os.path.exists("{TMP}/thought"):
        time.sleep(0.05)
    tx.call("mail", dict(customer=customer))
    return customer

@app.workflow
def report(tx: sluice.Tx) -> list[str]:
    return [child.state for child in tx.woke.children]

@app.workflow
def nightly(tx: sluice.Tx) -> None:
    ada = invoice.options(id="invoice/ada").submit(tx, "ada")
    bob = invoice.options(id="invoice/bob", after=sluice.SIGNAL).submit(tx, "bob")
    report.options(id="report", after=[ada, bob]).submit(tx)

with app:
    time.sleep(999)
"""
TOOLS = """
[tools.charge]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = ["card/{customer}"]
request.path = "/charge"
undo.path = "/refund"

[tools.mail]
service = "s"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
"""


def story():
    s = Stub()
    c = Cluster(f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="1s"\n' + TOOLS)
    w = c.worker("w", WORKER)
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="nightly", name="nightly", input={}))
    until("the charge", lambda: s.at("/charge"))
    time.sleep(0.3)
    backup = c.backup()
    write("thought", "")
    until("the mail", lambda: s.at("/mail"))
    w.kill()
    c.restore(backup)

    (refund,) = until("the parked refund", lambda: parked(c))
    if not CONTROL:
        resolve(c, refund, "give-up")
    done = c.cli("submissions", "done", "invoice/ada", "--result", '"ada"', check=False)
    if CONTROL:
        resolve(c, refund, "give-up")
    if done.returncode:
        c.cli("submissions", "cancel", "invoice/ada")
    for id in ("invoice/bob", "report"):
        c.cli("submissions", "retry", id)
    c.worker("w2", WORKER)
    c.post("Signal", workflow="invoice/bob", value=1)
    saw = until("the join", lambda: c.post("GetOutcome", workflow="report").get("result"))
    return (
        saw == ["DONE", "DONE"],
        "the join to see that both children are done",
        f"{saw}, after {[(a['path'], a['body']['customer']) for a in s.applied]}; `done` said: {done.text}",
    )


main(story)
