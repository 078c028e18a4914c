"""A rolling deploy of a release that lacks an added argument is accepted, and its whole declaration is ignored.

Release 2 adds `note` to charge. Release 3 takes it out again, and also takes away repeat=True, since a charge must not be made twice.
Each release starts before the last one stops. The cluster keeps release 2's declaration, so another program's repeated charge commits twice.
With --control, release 2 adds no argument.
"""

import time

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import signal, sys, time, sluice
app = sluice.App(sys.argv[1])

@app.irreversible(never_refuses=True, dedupe="none", resources=[], repeat=%s)
def charge(cents: int%s) -> None:
    print("charged", cents, flush=True)

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    import sluice

    gateway, older = _rig.Cluster().gateway, None
    for release, terms in enumerate([(True, ""), (True, "" if CONTROL else ', note: str = ""'), (False, "")], 1):
        worker = _rig.spawn([*_rig.python_command(WORKER % terms, f"release{release}"), gateway], f"{release}.log")
        assert until(lambda: "I am up\n" in _rig.tail(f"{release}.log"), 40), _rig.tail(f"{release}.log")
        if older:
            older.terminate(), older.wait()
        older = worker
    time.sleep(6)
    [tool] = _rig.post(gateway, "ListTools", {})["tools"]
    with sluice.App(gateway) as app:
        try:
            app.run(lambda tx: [tx.call("charge", {"cents": 500}) for _ in range(2)])
        except sluice.SluiceError as error:
            print(error)

    def charges():
        return _rig.tail("3.log").count("charged 500")

    until(lambda: charges() == 2, 3)
    return (
        {"repeat": False, "arguments": ["cents"], "charges": 0},
        {"repeat": tool["repeat"], "arguments": sorted(tool["schema"]["properties"]), "charges": charges()},
    )


_rig.main(trial)
