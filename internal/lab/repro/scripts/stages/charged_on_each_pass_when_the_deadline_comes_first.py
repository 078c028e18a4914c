"""A submitted workflow charges and refunds on every pass of an outage, if its time-out ends before its read gives up.

That is so for any timeout below retry_timeout, which is 30 s by default. --control has the read give up first.
"""

import _outage
from _rig import main, until

WORKER = """
app = sluice.App()

@app.workflow(timeout=5)
def order(tx) -> int:
    tx.call("charge", {"cents": 500})
    return tx.call("rate", {"lane": "north"})
"""


def test(rig, control):
    rig.boot(_outage.start() + 'timeout = "1s"\nretry_timeout = "2s"\n' * control).worker(WORKER)
    rig.ask("Submit", workflow="order/7", name="order", input={})
    charges = _outage.Services.charges
    until(lambda: len(charges) >= 8, 100)
    assert charges
    return (
        len(charges) <= 3,
        "2 or 3 charges, however long the outage lasts",
        f"{len(charges)} in {rig.state('order/7')['starts']} starts",
    )


main(test)
