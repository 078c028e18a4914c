"""A model asks for one charge twice, first with `note: null` and then with `coupon: null`. Both charges are made.

The function is given two equal objects. --control spells the same null both times.
"""

import json

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice


class Charge(pydantic.BaseModel):
    cents: int
    note: str | None = None
    coupon: str | None = None


def trial():
    app = sluice.App(_rig.dev())
    owed = app.records("owed", int)

    @app.transactional
    def bill(tx, customer: str, charge: Charge) -> None:
        owed.set(tx, customer, owed.get(tx, customer, 0) + charge.cents)

    def script(messages):
        charges = [{"cents": 500, null: None} for null in ("note", "note" if CONTROL else "coupon")]
        calls = [json.dumps({"customer": messages[0]["content"], "charge": charge}) for charge in charges]
        return [*([("bill", call)] for call in calls), "Done."][len(messages) // 2]

    url = _models.serve(script)
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [bill], name)))
        except sluice.AbortedError as error:
            print(name, error)
    twice = {name: cents for name, cents in app.run(lambda tx: owed.find(tx)).value.items() if cents != 500}
    return "one charge, or an abort", twice or "one charge, or an abort"


_rig.main(trial)
