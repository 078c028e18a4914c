"""To cancel a stage that has not run yet silently drops a refusal that only that stage was to hear (D10, D45f).

A workflow charges and books. Its stage waits for a worker, since the deploy that offers it is down. The booking is refused and given up,
which no command shows. The stage is cancelled. --control cancels it before the refusal, which is then parked.
"""

import threading
import time

from _lab import Cluster, Stub, log_of, main, parked, until
from launch import CONTROL

WORKER = """
import sluice, sys, time
app = sluice.App()

if sys.argv[1] == "stages":
    @app.workflow
    def booked(tx: sluice.Tx) -> bool:
        return tx.woke.refused("book")
else:
    @app.workflow
    def booked(tx: sluice.Tx) -> bool: ...

    @app.workflow
    def ship(tx: sluice.Tx) -> None:
        tx.call("charge", dict())
        tx.call("book", dict())
        booked.options(id="booked", after=sluice.EFFECTS).submit(tx)

with app:
    print("up")
    time.sleep(0.5 if sys.argv[1] == "stages" else 999)
"""
TOOLS = """
[tools.charge]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = ["card"]
request.path = "/charge"
undo.path = "/refund"

[tools.book]
service = "s"
may_refuse = true
schema.additionalProperties = true
resources = []
request.path = "/book"
"""


def story():
    s, answers = Stub(), threading.Event()
    s.rule = lambda path, body: (422, {"why": "no truck"}) if path == "/book" and answers.wait() else None
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\nrefused={{status=[422],has=["why"]}}\n'
        + TOOLS
    )
    assert c.worker("stages", WORKER, "stages").wait(30) == 0, log_of("stages")
    c.worker("orders", WORKER, "orders")
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="ship", name="ship", input={}))
    until("the parent", lambda: c.post("GetSubmission", workflow="ship").get("state") == "COMMITTED")
    if not CONTROL:
        answers.set()
        until("the refusal", lambda: not c.post("GetSubmission", workflow="booked")["awaited"])
    shown = [c.cli("submissions", "show", "booked").text, c.cli("why", "ship", check=False).text]
    shown.append(c.cli("submissions", "cancel", "booked", check=False).text)
    answers.set()
    time.sleep(1.5)
    state = c.post("GetSubmission", workflow="booked")["state"]
    return (
        state != "FAILED" or bool(parked(c)) or "no truck" in str(shown),
        "the refused booking to be parked, or told to code or to the operator",
        f"the stage is {state}, parked {parked(c)}, made {[a['path'] for a in s.applied]}; the operator saw {shown}",
    )


main(story)
