"""Workers die while their submitted workflows have recorded many steps. Handing those to other workers stops the log
for longer than a lease, so workers that had nothing to do with it lose their leases, and their workflows abort.

With --control the workflows have 10 steps each.
"""

import hashlib
import os
import sys
import time

import _lab
import _raw
from processes import later, until

WORKERS, SLOTS, STEPS = (
    int(os.environ.get(name, usual)) for name, usual in (("WORKERS", 100), ("SLOTS", 30), ("STEPS", 1000))
)
RESULT = '"%s"' % ("x" * int(os.environ.get("BYTES", 20)))

BYSTANDER = """
import sys, time, sluice
app, runs = sluice.App(sys.argv[1]), []
notes = app.records("notes", int)
def think(tx):
    runs.append(1), print("attempt or run", len(runs), flush=True)
    for _ in range(25):
        notes.get(tx, str(time.time()), 0), time.sleep(1)
    notes.set(tx, "n", 1)
with app:
    print("committed in attempt", app.run(think).attempts, flush=True)
"""


def story(lab, control):
    lab.start()
    old = [_raw.Worker(lab, "g1", ["agent"], SLOTS) for _ in range(WORKERS)]
    time.sleep(1)
    for i, worker in enumerate(old):
        for answer in [
            worker.send(submit=dict(workflow=f"agent/{i}/{j}", name="agent", input_json="{}")) for j in range(SLOTS)
        ]:
            assert not answer.get(timeout=30).HasField("error")
    assert until(lambda: sum(len(worker.grants) for worker in old) == WORKERS * SLOTS, 20)
    steps = [
        old[0].pb.RecordedStep(key=hashlib.md5(b"%d" % i).digest(), result_json=RESULT)
        for i in range(10 if control else STEPS)
    ]
    at_once = max(1, 30_000 // (SLOTS * len(steps)))
    for first in range(0, WORKERS, at_once):
        grants = [(worker, grant) for worker in old[first : first + at_once] for grant in worker.grants]
        for answer in [
            worker.send(record_steps=dict(workflow=grant.workflow, grant=grant.grant, steps=steps))
            for worker, grant in grants
        ]:
            assert not answer.get(timeout=30).HasField("error")
    lab.say(f"{WORKERS * SLOTS} workflows have recorded {len(steps)} steps each")
    new = [_raw.Worker(lab, "g2", ["agent"], SLOTS) for _ in range(WORKERS)]
    commits = []

    def small():
        while True:
            if lab.mail(f"small/{time.time()}", "g1", 100):
                commits.append(time.time())
            time.sleep(0.02)

    def longest_gap(since):
        times = [since] + [at for at in commits if at > since] + [time.time()]
        return max(b - a for a, b in zip(times, times[1:], strict=False))

    time.sleep(15)  # for the checkpoints
    lab.run(
        "bystander", sys.executable, "-B", "-c", BYSTANDER, lab.address("g1")
    )  # a real worker, in a process of its own
    later(small), time.sleep(3)
    assert not any(worker.lost for worker in old + new), "a lease was lost before the fault"
    began, term = time.time(), lab.term()
    lab.say(f"the longest wait for a small workflow is {longest_gap(began - 2):.1f} s. The first workers die")
    for worker in old:
        worker.die()
    time.sleep(30)
    gap, lost = longest_gap(began), sum(worker.lost for worker in new)
    aborted = [
        entry["outcome"]["error"]["message"] for entry in lab.ask("ListHistory", state="ABORTED", limit=10)["finished"]
    ]
    lab.say("the bystander:", lab.log("bystander").splitlines(), aborted)
    return (
        gap < 3 and not lost and not aborted,
        "other workflows go on committing, and no live worker loses its lease",
        f"nothing committed for {gap:.1f} s, with {lab.term() - term} elections. {lost} of {WORKERS} live workers lost their leases, "
        f"and the bystander's workflow {'aborted' if aborted else 'did not abort'}",
    )


_lab.main(story)
