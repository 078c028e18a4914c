"""A caught snapshot still becomes the obstacle if the read that is really needed is in a snapshot too (D40, N111).

A workflow charges, tries for a suggestion in one snapshot, and reads a rate in another. Both services are down, and then the
rates come back. The workflow could commit, but aborts before its charge for up to an hour. --control asks for no suggestion.
"""

import _outage
from _rig import main, until

OPTIONAL = """timeout = "300ms"
retry_timeout = "300ms"

[services.ads]
url = "http://ADDRESS"
done = "2xx"
timeout = "300ms"
retry_timeout = "300ms"

[tools.suggest]
service = "ads"
tier = "read"
resources = ["ad/{lane}"]
request.path = "/suggest"
"""
WORKER = """
app = sluice.App()

@app.workflow
def ship(tx, suggest: bool) -> int:
    tx.call("charge", {"card": "ann"})
    try:
        suggestion = suggest and tx.snapshot(lambda tx: tx.call("suggest", {"lane": "north"}))
    except sluice.SluiceError:
        suggestion = None
    return tx.snapshot(lambda tx: tx.call("rate", {"lane": "north"}))
"""


def test(rig, control):
    rig.boot(_outage.start() + OPTIONAL.replace("ADDRESS", rig.address("ads"))).worker(WORKER)
    ids = [f"ship/{i}" for i in range(10)]  # since the snapshots' random ids decide which read counts
    for id in ids:
        rig.ask("Submit", workflow=id, name="ship", input={"suggest": not control})
    assert until(lambda: all(int(rig.state(id)["starts"]) >= 3 for id in ids), 80)
    _outage.Services.down = False
    rig.ask("Submit", workflow="ship/new", name="ship", input={"suggest": not control})
    assert rig.state("ship/new", 40)["state"] == "COMMITTED", "a new order commits without its suggestion"

    def stuck():
        return [end.get("reason", "") for end in map(rig.state, ids) if end["state"] != "COMMITTED"]

    until(lambda: not stuck(), 25)
    left = stuck()
    return not left, "all to commit once the rates are back", f"{len(left)} of 10 that have not: {set(left)}"


main(test)
