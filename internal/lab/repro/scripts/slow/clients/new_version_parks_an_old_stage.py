"""D45a. A function's version is raised, as the guide advises, and the new release cannot run the stages that the old one submitted.

The guide's stage asks tx.woke.refused(book), and refunds. The old release's booking is refused and given up. The stage runs on the new
release, whose `book` is book-v2, so that question raises in every try. The stage is parked, and no refund is made.
--control deploys a release with the same version.
"""

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import json, sys, time, urllib.request, sluice
app, url, release = sluice.App(sys.argv[1]), sys.argv[2], sys.argv[3]

def book(tons: int) -> str:
    if not json.load(urllib.request.urlopen(url, b"{}")):
        raise sluice.Retry(after=1)
    raise sluice.Refused("too heavy")

terms = dict(may_refuse=True, dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=[])
first = app.irreversible(**terms)(book)  # which is kept while it is owed calls
book = app.irreversible(version=2, **terms)(book) if release == "2" else first

@app.workflow(tries=2)
def booked(tx) -> str:
    return "refunded" if tx.woke.refused(book) else "booked"

@app.workflow
def ship(tx) -> None:
    book(tx, 90)
    booked.options(id="stage", after=sluice.EFFECTS).submit(tx)

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    up = []
    gateway, url = _rig.Cluster().gateway, _rig.service(lambda *_: (200, bool(up)))

    def start(release, log):
        worker = _rig.spawn([*_rig.python_command(WORKER), gateway, url, release], log)
        assert until(lambda: "I am up\n" in _rig.tail(log, 99999), 40), _rig.tail(log)
        return worker

    old = start("1", "old.log")
    _rig.post(gateway, "Submit", {"workflow": "order", "name": "ship", "input": {}})
    assert _rig.post(gateway, "GetSubmission", {"workflow": "order", "wait_ms": 20000})["state"] == "COMMITTED"
    start("1" if CONTROL else "2", "new.log"), old.kill(), old.wait(), up.append(True)
    stage = _rig.post(gateway, "GetSubmission", {"workflow": "stage", "wait_ms": 50000}, 60)
    return ("COMMITTED", "refunded"), (stage["state"], stage.get("outcome", {}).get("result") or stage.get("reason"))


_rig.main(trial)
