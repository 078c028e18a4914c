"""A refused booking is given up for a stage that never reads of it, and that ends otherwise than by a commit.

  declines: the stage, which only asks for a review, raises Fail since the customer has opted out.
  handled:  the stage raises, and its on_failure handler commits. The handler is not shown the refusal.
Nothing is parked, so nobody hears that the charged order has no booking. --control has both stages return, which parks them.
"""

import time

from _rig import main

WORKER = """
app = sluice.App()

@app.irreversible(may_refuse=True, dedupe="key", key_lifetime=86400, resources=[])
def book(order: str) -> str:
    raise sluice.Refused("too heavy")

@app.workflow
def declines(tx, control: bool) -> None:
    if not control:
        raise sluice.Fail("the customer wants no request for a review")

@app.workflow
def never_mind(tx, control: bool) -> None:
    note(handler_sees=[e.state for e in tx.woke.effects], reason=tx.woke.failure.reason)

@app.workflow(on_failure=never_mind, tries=1)
def handled(tx, control: bool) -> None:
    if not control:
        raise KeyError("template")

@app.workflow
def ship(tx, stage: str, control: bool) -> None:
    book(tx, stage)
    globals()[stage].options(id=stage, after=sluice.EFFECTS).submit(tx, control)
"""


def test(rig, control):
    rig.boot().worker(WORKER)
    stages = ["declines", "handled"]
    for stage in stages:
        rig.ask("Submit", workflow="ship/" + stage, name="ship", input={"stage": stage, "control": control})
        assert rig.state("ship/" + stage, 10)["state"] == "COMMITTED"
    states = [rig.state(stage, 15)["state"] for stage in stages]
    time.sleep(2)
    parked = len(rig.ask("ListParked")["parked"])
    print(rig.notes())
    return (
        parked + states.count("PARKED") == 2,
        "each of 2 unread refusals parked, as an effect or as its stage",
        f"{parked} parked effects, and the stages {states}",
    )


main(test)
