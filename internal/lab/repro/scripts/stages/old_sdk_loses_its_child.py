"""A program with the SDK of 0.3.0 runs its id again after outcome_memory. It commits, but its child is dropped in silence.

The first commit's child still sleeps under the same derived id. At ae0300e5 the second run aborted with ID_REUSED.
--control has this release's SDK, which aborts too.
"""

import subprocess

from _rig import main, until

CONFIGURATION = '[runtime]\ntimeout = "2s"\nmax_timeout = "2s"\noutcome_memory = "5s"\nrecord_memory = "1s"\n'
CONFIGURATION += 'id_memory = "5s"\n'
WORKER = """
app = sluice.App()

@app.irreversible(never_refuses=True, dedupe="key", resources=[])
def do(what: str) -> None:
    note(what=what, key=sluice.idempotency_key())

@app.workflow
def deliver(tx) -> None:
    do(tx, "deliver")

@app.workflow
def order(tx) -> None:
    do(tx, "charge")
    deliver.options(delay=25).submit(tx)
"""


def test(rig, control):
    archive = subprocess.check_output(["git", "-C", rig.checkout, "archive", "ae0300e5", "sdk/python/src"])
    subprocess.run(["tar", "-x", "-C", rig.folder], input=archive, check=True)
    rig.boot(CONFIGURATION).worker(WORKER, **({} if control else {"PYTHONPATH": f"{rig.folder}/sdk/python/src"}))
    rig.ask("Submit", workflow="order/ann", name="order", input={})
    assert rig.state("order/ann", 10)["state"] == "COMMITTED"
    assert until(lambda: rig.state("order/ann").get("state") != "COMMITTED", 20)
    rig.ask("Submit", workflow="order/ann", name="order", input={})
    second = rig.state("order/ann", 4)["state"]

    def count(what):
        return len({n["key"] for n in rig.notes() if n["what"] == what})

    until(lambda: count("deliver") == 2, 32)
    return (
        count("charge") == count("deliver"),
        "a delivery for each charge",
        f"{count('deliver')} for {count('charge')}, and the second order {second}",
    )


main(test)
