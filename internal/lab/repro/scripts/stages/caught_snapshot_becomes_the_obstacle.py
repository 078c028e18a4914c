"""A workflow does without an optional service, by catching its snapshot's error. That read still becomes its obstacle.

It charges, tries for a suggestion in a snapshot, and reads a rate. Both services are down, and then the rates come back.
The workflow could commit, but aborts before its charge for up to an hour. --control takes no snapshot.
"""

import _outage
from _rig import main, until

OPTIONAL = """timeout = "1s"
retry_timeout = "1s"

[services.ads]
url = "http://ADDRESS"
done = "2xx"
timeout = "1s"
retry_timeout = "1s"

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
    return tx.call("rate", {"lane": "north"})
"""


def test(rig, control):
    rig.boot(_outage.start() + OPTIONAL.replace("ADDRESS", rig.address("ads"))).worker(WORKER)
    rig.ask("Submit", workflow="ship/7", name="ship", input={"suggest": not control})
    assert until(lambda: int(rig.state("ship/7")["starts"]) >= 3, 80), rig.state("ship/7")
    _outage.Services.down = False
    rig.ask("Submit", workflow="ship/8", name="ship", input={"suggest": not control})
    assert rig.state("ship/8", 40)["state"] == "COMMITTED", "a new order commits without its suggestion"
    end = rig.state("ship/7", 50)
    return (
        end["state"] == "COMMITTED",
        "COMMITTED once the rates are back",
        f"{end['state']} after {end['starts']} starts {end.get('reason', '')}",
    )


main(test)
