"""A slow read that succeeds becomes the obstacle, so the read that is down never does, and the card is charged on each pass.

The workflow charges, makes a read that takes over a quarter of its time-out, and then reads a service that is down.
--control has the first read answer at once.
"""

import time

import _outage
from _rig import main

WORKER = """
app = sluice.App()

@app.read(resources=["route/{lane}"])
def plan(lane: str) -> int:
    time.sleep(float(os.environ["SLOW"]))
    return 1

@app.workflow(timeout=6)
def ship(tx) -> None:
    tx.call("charge", {"card": "ann"})
    plan(tx, "north")
    tx.call("rate", {"lane": "north"})
"""


def test(rig, control):
    rig.boot(_outage.start() + 'timeout = "1s"\nretry_timeout = "1s"\n').worker(WORKER, SLOW="0" if control else "1.7")
    rig.ask("Submit", workflow="ship/7", name="ship", input={})
    time.sleep(60)
    state, charges = rig.state("ship/7"), len(_outage.Services.charges)
    assert int(state["starts"]) > 3, state
    return charges <= 2, "at most 2 charges", f"{charges} charges in {state['starts']} starts"


main(test)
