"""A submitted workflow charges and refunds on every pass of an outage that it meets inside `tx.snapshot`.

--control makes the same read with the workflow's own tx.
"""

import _outage
from _rig import main, until

WORKER = """
app = sluice.App()

@app.workflow
def order(tx, snapshot: bool) -> int:
    tx.call("charge", {"cents": 500})
    read = lambda tx: tx.call("rate", {"lane": "north"})
    return tx.snapshot(read) if snapshot else read(tx)
"""


def test(rig, control):
    rig.boot(_outage.start() + 'timeout = "1s"\nretry_timeout = "1s"\n').worker(WORKER)
    rig.ask("Submit", workflow="order/7", name="order", input={"snapshot": not control})
    charges = _outage.Services.charges
    until(lambda: len(charges) >= 6, 80)
    assert charges
    return (
        len(charges) <= 3,
        "2 or 3 charges, however long the outage lasts",
        f"{len(charges)} in {rig.state('order/7')['starts']} starts",
    )


main(test)
