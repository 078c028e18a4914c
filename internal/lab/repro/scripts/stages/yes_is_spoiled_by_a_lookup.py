"""With a home, a yes that takes longer than record_memory runs the parent again, though nothing that it read has changed.

The parent reads nothing, and submits "remind/7" for a day from now. The new run has another time, so the person is asked again, and again.
--control has no home.
"""

import time

from _rig import main

WORKER = """
from datetime import UTC, datetime, timedelta
app = sluice.App()

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[], approval=3600)
def pay() -> None:
    pass

@app.workflow
def remind(tx) -> None:
    pass

@app.workflow
def invoice(tx) -> None:
    pay(tx)
    remind.options(id="remind/7", at=datetime.now(UTC) + timedelta(days=1)).submit(tx)
"""


def test(rig, control):
    rig.boot('[runtime]\nrecord_memory = "1s"\n', homes=0 if control else 1).worker(WORKER)
    rig.ask("Submit", workflow="invoice/7", name="invoice", input={})
    yeses = 0
    for other in range(7):
        rig.ask("Submit", workflow=f"other/{other}", name="remind", input={})
        time.sleep(4)
        for request in rig.ask("ListApprovals").get("pending", []):
            yeses += 1
            rig.ask("Judge", workflow="invoice/7", digest=request["digest"], kind="APPROVE")
    state = rig.state("invoice/7", 2)["state"]
    return (yeses, state) == (1, "COMMITTED"), "COMMITTED after 1 yes", f"{state} after {yeses}"


main(test)
