"""Within the 30 days for which an id's signal is known, submitting the id again makes the cluster forget that signal.

A webhook is resent just before the stage is submitted again, and is told ACCEPTED. The stage times out all the same,
and the same value is LATE from then on. --control does not submit the stage a first time.
"""

from _rig import main, until

CONFIGURATION = '[runtime]\ntimeout = "5s"\nmax_timeout = "5s"\noutcome_memory = "5s"\n'
WORKER = """
app = sluice.App()

@app.workflow
def settle(tx) -> str:
    return "timed out" if tx.woke.timed_out else tx.woke.signal
"""


def test(rig, control):
    rig.boot(CONFIGURATION).worker(WORKER)

    def signal():
        return rig.ask("Signal", workflow="delivery/7", value="signed")["result"]

    def stage():
        rig.ask("Submit", workflow="delivery/7", name="settle", input={}, after="SIGNAL", timeout_ms=1000)
        return rig.state("delivery/7", 20).get("outcome", {}).get("result", "not run")

    if not control:
        assert [signal(), stage()] == ["ACCEPTED", "signed"]
        assert until(lambda: rig.state("delivery/7").get("failed") == 404, 60, 0.5), "the result was not forgotten"
    got = [signal(), stage(), signal()]
    return (
        got[0] == got[2] == "ACCEPTED" and got[1] != "timed out",
        ["ACCEPTED", "signed (or not run)", "ACCEPTED"],
        got,
    )


main(test)
