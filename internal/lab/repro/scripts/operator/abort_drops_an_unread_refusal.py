"""`sluice abort` of a running stage silently drops a refusal that only that stage was to hear (D10, D45f).

A workflow charges and books. The booking is refused and given up. Its stage hangs before it has read of that,
and an operator aborts it. --control cancels it, which parks it with the refusal.
"""

import time

from _lab import Cluster, Stub, log_of, main, parked, until
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def booked(tx: sluice.Tx) -> bool:
    tx.call("label", dict())
    print("hanging")
    time.sleep(999)
    return tx.woke.refused("book")

@app.workflow
def ship(tx: sluice.Tx) -> None:
    tx.call("charge", dict())
    tx.call("book", dict())
    booked.options(id="booked", after=sluice.EFFECTS).submit(tx)

with app:
    time.sleep(999)
"""
TOOLS = """
[tools.charge]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = ["card"]
request.path = "/charge"
undo.path = "/refund"

[tools.label]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = ["label"]
request.path = "/label"
undo.path = "/void"

[tools.book]
service = "s"
may_refuse = true
schema.additionalProperties = true
resources = []
request.path = "/book"
"""


def story():
    s = Stub()
    s.rule = lambda path, body: (422, {"why": "no truck"}) if path == "/book" else None
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\nrefused={{status=[422],has=["why"]}}\n'
        + TOOLS
    )
    c.worker("w", WORKER)
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="ship", name="ship", input={}))
    until("the stage", lambda: "hanging" in log_of("w"))
    shown = [c.cli(*(["submissions", "cancel"] if CONTROL else ["abort"]), "booked", check=False).text]
    time.sleep(1.5)
    shown += [c.cli("submissions", "show", "booked").text, c.cli("why", "ship", check=False).text]
    state = c.post("GetSubmission", workflow="booked")["state"]
    return (
        state != "FAILED" or bool(parked(c)) or "no truck" in str(shown),
        "the refused booking to be parked, or told to code or to the operator",
        f"the stage is {state}, parked {parked(c)}, made {[a['path'] for a in s.applied]}; the operator saw {shown}",
    )


main(story)
