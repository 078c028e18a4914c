"""A tool returns {"tracking": booking.ref("tracking")}. Pydantic AI's messages cannot be kept in a record.

Nor can those of any Python adapter if the object has the whole placeholder, or a Decimal beside the reference.
--control has the tool return each object's text.
"""

from decimal import Decimal

import _models
import _rig
from launch import CONTROL

import sluice

SHAPES = {
    "reference": lambda booking: {"tracking": booking.ref("tracking")},
    "placeholder": lambda booking: {"booking": booking},
    "price": lambda booking: {"tracking": booking.ref("tracking"), "price": Decimal("10.50")},
}


def trial():
    app = sluice.App(_rig.dev())
    chats = app.records("chats", list)

    @app.irreversible(never_refuses=True, dedupe="none", resources=[])
    def carrier() -> dict:
        return {"tracking": "T1"}

    @app.transactional
    def book(tx, shape: str):
        result = SHAPES[shape](carrier(tx))
        return str(result) if CONTROL else result

    url = _models.serve(lambda said: "Done." if said[1:] else [("book", '{"shape": "%s"}' % said[0]["content"])])
    refused = []
    for name in _models.FRAMEWORKS:
        for shape in SHAPES:
            try:
                app.run(lambda tx: chats.set(tx, name, _models.run_agent(tx, name, url, [book], shape)))
            except sluice.SluiceError as error:
                print(name, shape, error)
                refused.append(f"{name}/{shape}")
    return "none refused", refused or "none refused"


_rig.main(trial)
