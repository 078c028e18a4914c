"""`submissions retry-all` silently ends a stage that is parked because nobody has read of a refused booking (B2, D10, D45f).

A workflow charges and books, and its stage only archives. The booking is refused and given up, so the stage is parked.
Another workflow is parked by a bug. The operator mends that, and runs `retry-all`. --control retries that one by its id.
"""

import time

from _lab import TMP, Cluster, Stub, main, parked, until, write
from launch import CONTROL

WORKER = f"""
import os, sluice, time
app = sluice.App()

@app.workflow
def archive(tx: sluice.Tx) -> None:
    print("archived")

@app.workflow
def ship(tx: sluice.Tx) -> None:
    tx.call("charge", dict())
    tx.call("book", dict())
    archive.options(id="archive", after=sluice.EFFECTS).submit(tx)

@app.workflow(tries=1)
def other(tx: sluice.Tx) -> None:
    assert os.path.exists("{TMP}/mended")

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

    def state(id):
        return c.post("GetSubmission", workflow=id).get("state")

    for name in ("ship", "other"):
        until("a submission", lambda: "http_error" not in c.post("Submit", workflow=name, name=name, input={}))
    until("both are parked", lambda: state("archive") == state("other") == "PARKED")
    write("mended", "")
    said = c.cli("submissions", *(["retry", "other"] if CONTROL else ["retry-all"]), check=False).text
    until("the mended workflow", lambda: state("other") == "COMMITTED")
    time.sleep(1)
    until("the stage rests", lambda: state("archive") in ("PARKED", "COMMITTED"))
    return (
        state("archive") == "PARKED" or bool(parked(c)),
        "a charge with no booking to stay listed",
        f"the stage is {state('archive')}, parked effects {parked(c)}, made {[a['path'] for a in s.applied]}; it said: {said}",
    )


main(story)
