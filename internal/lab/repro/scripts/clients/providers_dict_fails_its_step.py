"""N39. A Python step returns a carrier's JSON as it came, and its hint is a Pydantic model with a validator that picks
out the price. The JSON has members that the model lacks, so the SDK now records the loaded model instead.

- If the validator needs the carrier's shape, it is run on that model's JSON, and its KeyError fails the workflow.
- If it turns dollars into cents, or the model has a secret, the first record is kept and never reused. Each run then
  pays for another quote, and the person who has accepted one is asked again.

With --control the carrier's JSON has no member that the model lacks.
"""

import itertools

import _rig
import pydantic
from launch import CONTROL

import sluice


class Flat(pydantic.BaseModel):
    cents: int

    @pydantic.model_validator(mode="before")
    @classmethod
    def flatten(cls, data):
        data = dict(data)
        data["cents"] = data.pop("price")
        return data


class Scaled(pydantic.BaseModel):
    price: int

    @pydantic.field_validator("price")
    @classmethod
    def in_cents(cls, dollars):
        return dollars * 100


def trial():
    app, workflows = sluice.App(_rig.dev()), {}

    def declare(kind):
        prices = itertools.count(42)

        @app.recorded(name=f"quote_{kind.__name__}")
        def quote() -> kind:
            return {"price": next(prices)} | ({} if CONTROL else {"request_id": "r1"})

        @app.workflow(name=kind.__name__, tries=1)
        def ship(tx) -> bool:
            return tx.pause(f"accept {quote(tx)}?")

        workflows[kind.__name__] = ship

    declare(Flat), declare(Scaled)
    app.start()
    got = {}
    for name, ship in workflows.items():
        started = ship.start()
        status = started.status(wait=60)
        if status.question:
            app.answer(status, True)
            status = started.status(wait=60)
        got[name] = status.state
    return {"Flat": "COMMITTED", "Scaled": "COMMITTED"}, got


_rig.main(trial)
