"""A model switches a customer's mail on, and then the texts. The second patch is answered as a repeat, and is dropped.

Each patch spells out a field whose default is True, so the two are equal once their defaults are filled in.
--control gives the fields the default None.
"""

import json

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice


class Settings(pydantic.BaseModel):
    mail: bool | None = None if CONTROL else True
    texts: bool | None = None if CONTROL else True


def trial():
    app = sluice.App(_rig.dev())
    customers = app.records("customers", dict)

    @app.transactional
    def change(tx, customer: str, patch: Settings) -> None:
        customers.update(tx, customer, **patch.model_dump(exclude_unset=True))

    def script(messages):
        calls = [json.dumps({"customer": messages[0]["content"], "patch": {f: True}}) for f in ("mail", "texts")]
        return [*([("change", call)] for call in calls), "Done."][len(messages) // 2]

    url = _models.serve(script)
    for name in _models.FRAMEWORKS:
        app.run(lambda tx: customers.set(tx, name, {"mail": False, "texts": False}))
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [change], name)))
        except sluice.AbortedError as error:
            print(name, error)
    half = {name: c for name, c in app.run(lambda tx: customers.find(tx)).value.items() if c["mail"] != c["texts"]}
    return "both patches or neither", half or "both patches or neither"


_rig.main(trial)
