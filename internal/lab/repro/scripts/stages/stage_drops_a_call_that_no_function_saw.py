"""A committed booking is given up for its stage though only the SDK has refused it: the function never ran.

A deploy has a validator that is too strict by mistake. It is rolled back, and the operator retries what is parked.
--control has no stage.
"""

from _rig import main, until

WORKER = """
import pydantic
app, release = sluice.App(), os.environ["RELEASE"]

class Load(pydantic.BaseModel):
    tons: int

    @pydantic.field_validator("tons")
    @classmethod
    def check(cls, tons):
        assert tons < (4 if release == "bad" else 40)
        return tons

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
def book(load: Load) -> str:
    if release == "first":
        note(busy=True)
        raise sluice.Retry("the carrier is busy", after=4)
    note(booked=load.tons)
    return "B-7"

@app.workflow
def booked(tx) -> list:
    return [f"{call.state}: {call.reason:.70}" for call in tx.woke.effects]

@app.workflow
def ship(tx, stage: bool) -> None:
    book(tx, Load(tons=20))
    if stage:
        booked.options(id="booked/7", after=sluice.EFFECTS).submit(tx)
"""


def test(rig, control):
    rig.boot().worker(WORKER, RELEASE="first")
    rig.ask("Submit", workflow="ship/7", name="ship", input={"stage": not control})
    assert rig.state("ship/7", 10)["state"] == "COMMITTED" and until(rig.notes, 10)
    rig.kill("w1", 15)
    rig.worker(WORKER, RELEASE="bad")
    until(lambda: rig.ask("ListParked")["parked"] or "outcome" in rig.state("booked/7"), 40)
    rig.kill("w1", 15)
    rig.worker(WORKER, RELEASE="good")
    parked = rig.ask("ListParked")["parked"]
    print(parked)
    for e in parked:
        rig.ask("Resolve", effect=e["effect"], round=e["round"], action="RETRY")
    booked = until(lambda: [n for n in rig.notes() if "booked" in n], 15)
    told = rig.state("booked/7").get("outcome", {}).get("result")
    return (
        len(booked) == 1,
        "1 parked effect, and a booking after its retry",
        f"{len(parked)} parked, {len(booked)} bookings, and a stage that was told {told}",
    )


main(test)
