"""After `sluice recover`, a join reports a child as DONE though its commit was taken back (B10, B12, D45e).

A leader that is cut off logs a child's commit, which wakes the join. The majority aborts that attempt and refunds its charge,
and is then lost. The operator recovers the old leader and follows the runbook: `give-up` for the child's notice, which fails it,
and `retry` for the join, which had not run. The join mails a receipt for the refunded charge.
--control keeps the child from committing on the cut-off leader, and the operator cancels it.
"""

import time

from _lab import TMP, Stub, main, parked, resolve, say, until, write
from _partition import CuttableCluster
from launch import CONTROL

WORKER = """
import os, sluice, sys, time
app = sluice.App()

@app.workflow
def pay(tx: sluice.Tx) -> int:
    tx.call("charge", {"amount": 500})
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.01)
    return 500

@app.workflow
def report(tx: sluice.Tx) -> str:
    state = str(tx.woke.children[0].state)
    if state == "DONE":
        tx.call("mail", {"text": "thank you for your payment"})
    return state

@app.workflow
def order(tx: sluice.Tx) -> None:
    report.options(id="report", after=[pay.options(id="pay").submit(tx)]).submit(tx)

with app:
    time.sleep(999)
"""


def story():
    s = Stub()
    c = CuttableCluster(f'''
[services.s]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.charge]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/charge"
undo = {{ path = "/refund", body.id = "{{@result.id}}" }}
[tools.mail]
service = "s"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
''')

    def state(id):
        return c.post("GetSubmission", workflow=id).get("state")

    w = c.worker("w", WORKER, f"{TMP}/go", env={"SLUICE_GATEWAY": c.leader.gateway})
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="order", name="order", input={}))
    until("the charge", lambda: s.at("/charge"))
    time.sleep(0.7)
    c.cut_leader_off()
    if not CONTROL:
        write("go", "")
    until("the refund", lambda: s.at("/refund"))
    say("the majority says:", c.post("GetOutcome", c.others[0], workflow="pay"))
    w.kill()
    c.recover_old_leader()
    say("the join:", c.post("GetSubmission", workflow="report"))
    notices = [e for e in parked(c) if e["service"] == "(recovery)" and e["workflow"] == "pay"]
    assert bool(notices) != CONTROL, parked(c)
    if CONTROL:
        c.cli("submissions", "retry", "pay")
        c.cli("submissions", "cancel", "pay")
    else:
        resolve(c, notices[0], "give-up")
    assert state("pay") == "FAILED", state("pay")
    c.worker("w2", WORKER, f"{TMP}/go")
    until("the join", lambda: state("report") == "COMMITTED" or not c.cli("submissions", "retry", "report"), 20)
    saw = c.post("GetOutcome", workflow="report").get("result")
    time.sleep(0.5)
    made = [a["path"] for a in s.applied]
    return (
        saw != "DONE" and "/mail" not in made,
        "the join not to see DONE for a child that is FAILED, and no receipt",
        f"{saw}, and {made}",
    )


main(story)
