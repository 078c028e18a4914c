"""With a home, a yes brings back a stage that ended while its second submitter waited for approval.

Two workflows submit the stage "delivery/7", which should change nothing the second time. The second needs approval.
Meanwhile the stage is signalled, and commits. After the yes it exists again, times out, and commits a second time.
--control has no home.
"""

import time

from _rig import main, until

CONFIGURATION = '[runtime]\ntimeout = "10s"\nmax_timeout = "10s"\noutcome_memory = "20s"\nrecord_memory = "1s"\n'
WORKER = """
app = sluice.App()

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
def money(what: str) -> None:
    note(what=what, key=sluice.idempotency_key())

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[], approval=3600)
def upgrade() -> None:
    pass

@app.workflow
def settle(tx) -> None:
    money(tx, "refund" if tx.woke.timed_out else "capture")

@app.workflow
def send(tx, express: bool) -> None:
    if express:
        upgrade(tx)
    settle.options(id="delivery/7", after=sluice.SIGNAL, timeout=35).submit(tx)
"""


def test(rig, control):
    rig.boot(CONFIGURATION, homes=0 if control else 1).worker(WORKER)
    rig.ask("Submit", workflow="send/1", name="send", input={"express": False})
    assert rig.state("send/1", 10).get("state") == "COMMITTED"
    rig.ask("Submit", workflow="send/2", name="send", input={"express": True})
    request = until(lambda: rig.ask("ListApprovals").get("pending"), 10)[0]
    assert rig.ask("Signal", workflow="delivery/7", value="signed")["result"] == "ACCEPTED"
    assert rig.state("delivery/7", 10).get("state") == "COMMITTED"
    time.sleep(3)
    assert "failed" not in rig.ask("Judge", workflow="send/2", digest=request["digest"], kind="APPROVE")
    assert rig.state("send/2", 10).get("state") == "COMMITTED"
    shown = rig.state("delivery/7").get("state")

    def moved():
        return list({n["key"]: n["what"] for n in rig.notes()}.values())

    until(lambda: len(moved()) > 1, 45)
    return (
        moved() == ["capture"] and shown == "COMMITTED",
        "['capture'], and the stage still COMMITTED",
        f"{moved()}, and the stage {shown} after the yes",
    )


main(test)
