"""A model ends a user's sessions where `admin` is false, and then all of them. The second call is answered as a repeat.

The filter uses only the fields that are set, and False is that field's default. --control gives it the default None.
"""

import json

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice


class Where(pydantic.BaseModel):
    admin: bool | None = None if CONTROL else False


def trial():
    app = sluice.App(_rig.dev())
    sessions = app.records("sessions", dict)

    @app.transactional
    def sign_out(tx, user: str, where: Where) -> None:
        for key, session in sessions.find(tx, prefix=user).items():
            if where.model_dump(exclude_unset=True).items() <= session.items():
                sessions.discard(tx, key)

    def script(messages):
        calls = [json.dumps({"user": messages[0]["content"], "where": where}) for where in ({"admin": False}, {})]
        return [*([("sign_out", call)] for call in calls), "Done."][len(messages) // 2]

    url, half = _models.serve(script), []
    for name in _models.FRAMEWORKS:
        app.run(lambda tx: [sessions.set(tx, f"{name}-{admin}", {"admin": admin}) for admin in (False, True)])
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [sign_out], name)))
            half += app.run(lambda tx: list(sessions.find(tx, prefix=name))).value
        except sluice.AbortedError as error:
            print(name, error)
    return "no session left, or an abort", half or "no session left, or an abort"


_rig.main(trial)
