"""N107, N39. New code resumes a Python workflow, reads a step's recorded 4,200 as 0, and commits that.

A step works out a refund, and the workflow waits for a person. Meanwhile a release moves the result's field `cents`
into a nested model that has a default. The SDK asks whether a member is dropped by counting names at any depth, and the
loaded value has one `cents` too. --control deploys a release that also renames the field.
"""

import sys
import time

import _rig
from launch import CONTROL

import sluice

WORKER = """
import sys, time, pydantic, sluice
app, name = sluice.App(sys.argv[1]), sys.argv[2]
if name == "old":
    Refund = pydantic.create_model("Refund", cents=(int, 0))
    make, read = lambda: Refund(cents=4200), lambda refund: refund.cents
else:
    Money = pydantic.create_model("Money", **{name: (int, 0)})
    Refund = pydantic.create_model("Refund", goods=(Money, Money()))
    make, read = lambda: Refund(goods=Money(**{name: 4200})), lambda refund: getattr(refund.goods, name)

@app.recorded
def assess(order: str) -> Refund:
    return make()

@app.workflow
def refund(tx) -> int:
    refund = assess(tx, "order/1")
    tx.pause("refund order/1?")
    return read(refund)

with app:
    time.sleep(600)
"""


def trial():
    gateway = _rig.dev()
    app, old = sluice.App(gateway), _rig.spawn([sys.executable, "-c", WORKER, gateway, "old"])
    while "http" in _rig.post(gateway, "Submit", {"workflow": "w", "name": "refund", "input": {}}):
        assert old.poll() is None
        time.sleep(0.1)
    paused = app.status("w", wait=60)
    old.kill(), old.wait()
    _rig.spawn([sys.executable, "-c", WORKER, gateway, "amount" if CONTROL else "cents"])
    app.answer(paused, True)
    return 4200, app.result("w", 60)


_rig.main(trial)
