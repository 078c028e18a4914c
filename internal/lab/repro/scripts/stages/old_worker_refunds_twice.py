"""`upgrade finish` succeeds beside a worker of 0.3.0, whose sound stage is then parked as not having read of its refusal.

The stage has read it, and refunds. The operator does as the message says: refunds by hand, and retries. That refunds again.
RELEASE_0_3 may name a folder with bin/sluice and sdk/python/src of ae0300e5. --control has a worker of this release.
"""

import os
import subprocess

from _rig import main, until

WORKER = """
app = sluice.App()

@app.irreversible(may_refuse=True, dedupe="key", resources=[])
def book() -> None:
    raise sluice.Refused("too heavy")

@app.irreversible(never_refuses=True, dedupe="key", resources=[])
def refund() -> None:
    note(key=sluice.idempotency_key())

@app.workflow
def booked(tx) -> None:
    if tx.woke.refused(book):
        refund(tx)

@app.workflow
def ship(tx) -> None:
    book(tx)
    booked.options(id="booked/7", after=sluice.EFFECTS).submit(tx)
"""


def last_release(rig):
    if not (folder := os.environ.get("RELEASE_0_3")):
        os.mkdir(folder := f"{rig.folder}/old")
        archive = subprocess.check_output(["git", "-C", rig.checkout, "archive", "ae0300e5"])
        subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
        subprocess.run(["make", "-s", "build"], cwd=folder, check=True)
    return folder


def test(rig, control):
    old, new = last_release(rig), rig.binary
    rig.binary = old + "/bin/sluice"
    rig.boot().worker(WORKER, **({} if control else {"PYTHONPATH": old + "/sdk/python/src"}))
    rig.binary = new
    for name in "r1", "r2", "r3", "g1":
        rig.kill(name, 15)
        rig.commands[name][0][0] = str(new)
        rig.start(name)
        assert name == "g1" or until(lambda: rig.cli("replica", rig.address(name))[0], 30, 0.5)
    rig.await_gateways()
    rig.ask("Submit", workflow="alive", name="booked", input={}, after="SIGNAL", timeout_ms=1)
    assert until(lambda: int(rig.state("alive").get("starts", 0)), 30), "the worker has connected again"
    if not until(lambda: rig.cli("upgrade", "finish")[0], 15, 1):
        return not control, "finish to be refused only for an old worker", rig.cli("upgrade", "finish")[1]
    rig.ask("Submit", workflow="ship/7", name="ship", input={})
    assert rig.state("ship/7", 15)["state"] == "COMMITTED"
    stage = rig.state("booked/7", 15)
    if by_hand := "Make up for the call" in stage.get("reason", ""):
        print(stage["reason"])
        rig.must("submissions", "retry", "booked/7")
    until(rig.notes, 10)
    refunds = len({n["key"] for n in rig.notes()})
    return (
        (by_hand, refunds) == (False, 1),
        "1 refund",
        f"a stage {stage['state']}, {by_hand:d} asked of the operator, and {refunds} by the stage",
    )


main(test)
