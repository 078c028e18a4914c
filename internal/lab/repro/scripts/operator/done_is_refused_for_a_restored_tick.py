"""After a restore, `submissions done` says that a scheduled run "has not committed", though it has (D45p, N224).

A schedule ticks after the backup, and its run sends the invoices. The restored cluster parks that run, as it should.
The operator follows the runbook, and says that it has committed. --control submits the workflow by hand, with a delay.
"""

import datetime
import time

from _lab import Cluster, Stub, main, until
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def invoices(tx: sluice.Tx) -> None:
    tx.call("bill", {"run": tx.id})

with app:
    time.sleep(999)
"""


def story():
    s = Stub()
    config = (
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n'
        '[tools.bill]\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/bill"\n'
    )
    c = Cluster(config)
    w = c.worker("w", WORKER)
    if CONTROL:
        by_hand = dict(workflow="by-hand", name="invoices", input={}, delay_ms=4000)
        until("the submission", lambda: "http_error" not in c.post("Submit", **by_hand))
    else:
        tick = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=66)
        c.apply(
            config + f'[schedules.nightly]\ncron="{tick.minute} {tick.hour} * * *"\nzone="UTC"\nworkflow="invoices"\n'
        )
        until("the tick is set, so the backup has it", lambda: f"{tick:%FT%H:%M}:00Z" in c.cli("schedules").text)
    backup = c.backup()
    assert not s.applied
    run = until("the invoices", lambda: s.applied, 80)[0]["body"]["run"]
    time.sleep(0.5)
    w.kill()
    c.restore(backup)

    def state():
        return c.post("GetSubmission", workflow=run).get("state")

    until("the run is parked", lambda: state() == "PARKED")
    said = c.cli("submissions", "done", run, "--result", "null", check=False).text
    return state() == "COMMITTED", "the run, which has billed, to count as committed", f"{state()}, and: {said}"


main(story)
