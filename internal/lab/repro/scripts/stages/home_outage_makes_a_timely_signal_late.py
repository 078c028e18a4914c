"""A signal that is sent long before its stage's timeout is LATE, and the stage
refunds, if the id's home is down meanwhile.

The signal waits for the home, while the orderer lets the timeout pass and grants a stage that cannot begin.
--control has the orderer down instead, which costs only time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _rig import main

WORKER = """
app = sluice.App()

@app.workflow
def settle(tx) -> str:
    return "refund" if tx.woke.timed_out else "capture"
"""


def test(rig, control):
    rig.boot(homes=1).worker(WORKER)
    time.sleep(2)
    assert "failed" not in rig.ask(
        "Submit", workflow="delivery/7", name="settle", input={}, after="SIGNAL", timeout_ms=15_000
    )
    down = rig.members(0 if control else 1)[:2]
    for name in down:
        rig.kill(name)
    time.sleep(3)
    signal = ThreadPoolExecutor().submit(rig.ask, "Signal", patience=90, workflow="delivery/7", value="signed")
    time.sleep(20)
    for name in down:
        rig.start(name)
    got = [signal.result()["result"], rig.state("delivery/7", 40)["outcome"]["result"]]
    return got == ["ACCEPTED", "capture"], ["ACCEPTED", "capture"], got


main(test)
