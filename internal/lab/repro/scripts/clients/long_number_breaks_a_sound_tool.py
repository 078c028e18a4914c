"""A model writes a third as twenty digits. Tools that have no Decimal in their hints worked at ae0300e5, and now fail.

One with a float must not be given a Decimal. One with a strict model is validated as Python, and not as JSON, so its date is refused.
--control writes 0.3333.
"""

import datetime

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice

THIRD = "0.3333" if CONTROL else "0.33333333333333333333"


class Split(pydantic.BaseModel, strict=True):
    day: datetime.date
    share: float


def trial():
    app = sluice.App(_rig.dev())
    shares = app.records("shares", float)

    def loose(tx, key: str, share: float) -> None:
        shares.set(tx, key, share * 1.5)

    def strict(tx, key: str, share: Split) -> None:
        shares.set(tx, key, share.share * 1.5)

    def script(messages):
        tool = (key := messages[0]["content"]).split("/")[0]
        share = THIRD if tool == "loose" else '{"day": "2027-01-01", "share": %s}' % THIRD
        return [(tool, '{"key": "%s", "share": %s}' % (key, share))] if len(messages) == 1 else "Done."

    url, keys = _models.serve(script), [f"{tool}/{name}" for tool in ("loose", "strict") for name in _models.FRAMEWORKS]
    keys.remove("strict/langchain")  # which never took that date
    for key in keys:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, key.split("/")[1], url, [loose, strict], key)))
        except Exception as error:
            print(key, repr(error)[:140])
    return [], sorted(set(keys) - app.run(lambda tx: shares.find(tx)).value.keys())


_rig.main(trial)
