"""While one home is down, workflows of the other home stop too, if they submit stages under ids of their own choice.

Each such commit waits in its worker's slot for the stage's home, for all of its
five minutes. --control lets the SDK name the stages.
"""

import time

from _rig import main, until

WORKER = """
app = sluice.App(workflow_slots=10)

@app.workflow
def settle(tx) -> None:
    return None

@app.workflow
def send(tx, stage: str | None) -> None:
    settle.options(id=stage, after=sluice.SIGNAL).submit(tx)

@app.workflow
def bystander(tx) -> None:
    return None
"""


def test(rig, control):
    rig.boot(homes=2).worker(WORKER)
    time.sleep(2)
    for name in rig.members(2):
        rig.kill(name)
    time.sleep(5)

    def taken(id, name, **input):
        return "failed" not in rig.ask("Submit", workflow=id, name=name, input=input)  # only home 1's ids are

    senders = [n for n in range(200) if taken(f"send/{n}", "send", stage=None if control else f"delivery-{n * 7919}")]
    bystanders = [f"other/{n}" for n in range(20) if taken(f"other/{n}", "bystander")]
    assert 0 < len(senders) < 200 and bystanders

    def done():
        return sum(rig.state(id).get("state") == "COMMITTED" for id in bystanders)

    until(lambda: done() == len(bystanders), 45, 1)
    return done() == len(bystanders), f"{len(bystanders)} bystanders of the healthy home to commit within 45 s", done()


main(test)
