"""A worker of 0.3.0 runs a stage that never looks at its parent's refused booking. The stage commits, and nothing is parked.

--control has this release's SDK.
"""

import subprocess

from _rig import main

WORKER = """
app = sluice.App()

@app.irreversible(may_refuse=True, dedupe="key", key_lifetime=86400, resources=[])
def book() -> None:
    raise sluice.Refused("too heavy")

@app.workflow
def archive(tx) -> None:
    pass

@app.workflow
def ship(tx) -> None:
    book(tx)
    archive.options(id="archive/7", after=sluice.EFFECTS).submit(tx)
"""


def test(rig, control):
    archive = subprocess.check_output(["git", "-C", rig.checkout, "archive", "ae0300e5", "sdk/python/src"])
    subprocess.run(["tar", "-x", "-C", rig.folder], input=archive, check=True)
    rig.boot().worker(WORKER, **({} if control else {"PYTHONPATH": f"{rig.folder}/sdk/python/src"}))
    rig.ask("Submit", workflow="ship/7", name="ship", input={})
    assert rig.state("ship/7", 30)["state"] == "COMMITTED"
    state = rig.state("archive/7", 30)["state"]
    assert state in ("PARKED", "COMMITTED"), state
    return state == "PARKED", "a stage PARKED", f"a stage {state}"


main(test)
