"""A Python stage pickles `tx.woke`, as a process pool or a cache does. That works with the SDK of 0.3.0, and now raises (N2).
--control pickles only the signal."""

from _rig import main, until

WORKER = """
import pickle
app = sluice.App()

@app.workflow(tries=1)
def settle(tx: sluice.Tx) -> int:
    return {}
"""


def test(rig, control):
    rig.boot()
    copied = "pickle.loads(pickle.dumps(tx.woke.signal))" if control else "pickle.loads(pickle.dumps(tx.woke)).signal"
    rig.worker(WORKER.format(copied))
    assert until(lambda: "failed" not in rig.ask("Submit", workflow="s", name="settle", input={}, after="SIGNAL"), 20)
    rig.ask("Signal", workflow="s", value=7)
    ended = rig.state("s", 20)
    return ended["state"] == "COMMITTED", "the stage to commit", f"{ended['state']} {ended.get('reason', '')}"


main(test)
