"""A read function raises once inside `tx.snapshot`, and the submitted workflow
is parked, or fails for good, at its first start.

--control makes the same read with the workflow's own tx, where it is retried.
"""

from _rig import main

WORKER = """
app, blips = sluice.App(), [ConnectionError("the warehouse is restarting")]

@app.read(resources=["stock/{item}"])
def stock(item: str) -> int:
    if blips:
        raise blips.pop()
    return 5

@app.workflow
def apologise(tx, snapshot: bool) -> None:
    return None

@app.workflow(on_failure=apologise)
def report(tx, snapshot: bool) -> int:
    read = lambda tx: stock(tx, "crate")
    return tx.snapshot(read) if snapshot else read(tx)
"""


def test(rig, control):
    rig.boot().worker(WORKER)
    rig.ask("Submit", workflow="report/7", name="report", input={"snapshot": not control})
    end = rig.state("report/7", 30)
    return (
        end["state"] == "COMMITTED",
        "COMMITTED by a retry",
        f"{end['state']} {end.get('outcome', {}).get('error', {}).get('message', '')}",
    )


main(test)
