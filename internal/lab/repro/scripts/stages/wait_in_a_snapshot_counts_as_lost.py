"""An outage that a submitted workflow meets inside `tx.snapshot` counts as lost
attempts, so the workflow is parked or fails.

--control makes the same read with the workflow's own tx.
"""

import _outage
from _rig import main

WORKER = """
app = sluice.App()

@app.workflow
def apologise(tx, snapshot: bool) -> None:
    return None

@app.workflow(on_failure=apologise)
def report(tx, snapshot: bool) -> int:
    read = lambda tx: tx.call("rate", {"lane": "north"})
    return tx.snapshot(read) if snapshot else read(tx)
"""


def test(rig, control):
    rig.boot('[runtime]\ntimeout = "3s"\nidle = "2s"\n' + _outage.start()).worker(WORKER)
    rig.ask("Submit", workflow="report/7", name="report", input={"snapshot": not control})
    rig.state("report/7", 110)
    _outage.Services.down = False
    end = rig.state("report/7", 30)
    return (
        end["state"] == "COMMITTED",
        "COMMITTED after the outage",
        f"{end['state']} {end.get('outcome', {}).get('error', {}).get('message', '')}",
    )


main(test)
