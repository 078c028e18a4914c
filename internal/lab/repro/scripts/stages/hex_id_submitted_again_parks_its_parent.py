"""Without a home, a workflow that submits a known id again is parked, if the id ends in a UUID's 32 hex digits.

--control writes the same UUID with its dashes.
"""

import uuid

from _rig import main

WORKER = """
app = sluice.App()

@app.workflow
def review(tx, customer: str) -> None:
    note(asked=customer)

@app.workflow
def order(tx, customer: str) -> None:
    review.options(id=f"review/{customer}", delay=7 * 86400).submit(tx, customer)
"""


def test(rig, control):
    rig.boot().worker(WORKER)
    customer = str(uuid.uuid4()) if control else uuid.uuid4().hex
    ends = []
    for id in "order/1", "order/2":
        rig.ask("Submit", workflow=id, name="order", input={"customer": customer})
        ends.append(rig.state(id, 20))
    assert ends[0].get("state") == "COMMITTED", ends[0]
    return (
        ends[1].get("state") == "COMMITTED",
        "the second order COMMITTED",
        f"{ends[1].get('state')} {ends[1].get('reason', '')}",
    )


main(test)
