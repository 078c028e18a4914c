"""With `concurrency = 1`, a scheduled run and a run that was started by hand, neither with a key, run at once.

--control starts both by hand.
"""

from _rig import main, until

LIMIT, SCHEDULE = (
    "[workflows.send_invoices]\nconcurrency = 1\n",
    '[schedules.nightly]\ncron = "*/3 * * * * *"\nworkflow = "send_invoices"\n',
)
WORKER = """
app = sluice.App()

@app.workflow
def send_invoices(tx) -> None:
    note(started=tx.id)
    time.sleep(120)
"""


def test(rig, control):
    rig.boot(LIMIT + SCHEDULE * (not control)).worker(WORKER)
    for n in range(1 + control):
        assert "failed" not in rig.ask("Submit", workflow=f"by-hand/{n}", name="send_invoices", input={})
    until(lambda: len(rig.notes()) > 1, 10)
    running = {s["workflow"]: s.get("key") for s in rig.ask("ListSubmissions", state="RUNNING")["submissions"]}
    return len(running) == 1, "1 running", f"{len(running)}, with the keys {running}"


main(test)
