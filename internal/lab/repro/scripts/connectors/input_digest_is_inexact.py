"""An id commits with the input {"n": 1}. A retry spells that number 1.0, and is ID_REUSED. The control spells it alike."""

import _desk
from _rig import main


def test(rig):
    _desk.start(rig)
    attempt = rig.api("Begin", {"workflow": "w", "input": {"n": 1}})[1]["attempt"]
    assert rig.api("Commit", {"workflow": "w", "attempt": attempt, "calls": 0})[1]["outcome"]["state"] == "COMMITTED"
    again = rig.api("Begin", {"workflow": "w", "input": {"n": 1 if rig.control else 1.0}})[1]
    return again.get("outcome", {}).get("state") == "COMMITTED", "the stored outcome", again


main(test)
