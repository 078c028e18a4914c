"""N36. A Python worker has workflow_slots=2. Each of two submitted orders submits a label, and has an `after_commit`
that waits for that label, to print it. The orders have committed, but their functions keep both slots, so no label
ever starts, and the worker takes no other workflow again. The cluster has freed those slots at the commits.

With --control the worker has a third slot.
"""

import threading
import time

import _rig
from launch import CONTROL

import sluice


def trial():
    app, printed, both = sluice.App(_rig.dev(), workflow_slots=3 if CONTROL else 2), [], threading.Barrier(2)

    @app.workflow
    def label(tx, n: int) -> str:
        return f"label {n}"

    @app.workflow
    def order(tx, n: int) -> None:
        both.wait(30)
        label.options(id=f"label/{n}").submit(tx, n)
        tx.after_commit(lambda: printed.append(app.result(f"label/{n}")))

    app.start()
    for started in [order.start(n) for n in range(2)]:
        started.result(60)
    deadline = time.monotonic() + 10
    while len(printed) < 2 and time.monotonic() < deadline:
        time.sleep(0.05)
    return ["label 0", "label 1"], sorted(printed)


_rig.main(trial)
