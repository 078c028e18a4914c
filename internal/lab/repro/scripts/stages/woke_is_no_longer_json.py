"""A Python stage that gives `dataclasses.asdict(tx.woke)` to a step raises, where it committed in 0.3.0.

--control passes only the signal.
"""

from _rig import main

WORKER = """
import dataclasses
app = sluice.App()

@app.recorded
def ask_a_model(news: dict) -> list:
    return sorted(news)

@app.workflow(tries=1)
def settle(tx, whole: bool) -> list:
    return ask_a_model(tx, dataclasses.asdict(tx.woke) if whole else tx.woke.signal)
"""


def test(rig, control):
    rig.boot().worker(WORKER)
    rig.ask("Submit", workflow="settle/7", name="settle", input={"whole": not control}, after="SIGNAL")
    rig.ask("Signal", workflow="settle/7", value={"by": "ada"})
    end = rig.state("settle/7", 15)
    return end["state"] == "COMMITTED", "COMMITTED", f"{end['state']} {end.get('reason', '')}"


main(test)
