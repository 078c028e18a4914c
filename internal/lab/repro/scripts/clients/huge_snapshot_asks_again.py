"""A report sums 3,600 orders of 1 kB in a snapshot, and asks a person. Orders keep coming. Each yes brings a new question.

The reads are over 3 MiB, so they are not recorded, and the total differs after each pause. At ae0300e5 the total itself
was recorded, and one answer was enough. --control has 800 orders.
"""

import secrets
import uuid

import _rig
from launch import CONTROL

import sluice


def trial():
    app = sluice.App(_rig.dev())
    orders = app.records("orders", dict)

    @app.transactional
    def take(tx, n: int) -> None:
        for _ in range(n):
            orders.set(tx, str(uuid.uuid4()), {"label": secrets.token_urlsafe(680), "cents": 100})

    @app.workflow
    def report(tx) -> int:
        total = tx.snapshot(lambda tx: sum(order["cents"] for order in orders.find(tx).values()))
        tx.pause(f"Publish a total of {total}?")
        return total

    for _ in range(4 if CONTROL else 18):
        app.run(lambda tx: take(tx, 200))
    handle, asked = report.start(), []
    while len(asked) < 12 and (status := handle.status(wait=5)).state not in ("COMMITTED", "PARKED", "FAILED"):
        if status.state == "PAUSED":
            asked.append(status.question)
            app.run(lambda tx: take(tx, 1))
            app.answer(status, True)
    print(asked, status.reason)
    return "COMMITTED after 1 answers", f"{status.state} after {len(asked)} answers"


_rig.main(trial)
