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
    rig.ask("Submit", workflow="ship/7", name="ship", input={"suggest": not control})
    assert until(lambda: int(rig.state("ship/7")["starts"]) >= 3, 80), rig.state("ship/7")
    _outage.Services.down = False
    rig.ask("Submit", workflow="ship/8", name="ship", input={"suggest": not control})
    assert rig.state("ship/8", 40)["state"] == "COMMITTED", "a new order commits without its suggestion"
    end = rig.state("ship/7", 25)
    return (
        end["state"] == "COMMITTED",
        "COMMITTED once the rates are back",
        f"{end['state']} after {end['starts']} starts {end.get('reason', '')}",
    )


main(test)
