"""A workflow fails for good, without having run once, since it is granted five times to workers that are dead already.

Sixteen idle workers are killed one a second, the oldest first, as in a rolling deploy. Their successor is up and idle
throughout. --control stops them gracefully.
"""

import signal
import time

from _rig import main

WORKER = """
app = sluice.App()

@app.workflow
def apologise(tx) -> None:
    return None

@app.workflow(on_failure=apologise)
def invoice(tx) -> None:
    note(ran=tx.id)
"""


def test(rig, control):
    rig.boot()
    old = [f"old{n}" for n in range(16)]
    for name in old + ["new"]:
        rig.worker(WORKER, name)
    time.sleep(1)
    for name in old:
        rig.kill(name, signal.SIGTERM if control else signal.SIGKILL)
        time.sleep(0.5)
        if name == old[0]:
            assert "failed" not in rig.ask("Submit", workflow="invoice/7", name="invoice", input={})
        time.sleep(0.5)
    end = rig.state("invoice/7", 20)
    why = end.get("outcome", {}).get("error", {}).get("message", "")
    return (
        end["state"] == "COMMITTED",
        "COMMITTED",
        f"{end['state']} after {len(rig.notes())} run(s) of its function. {why}",
    )


main(test)
