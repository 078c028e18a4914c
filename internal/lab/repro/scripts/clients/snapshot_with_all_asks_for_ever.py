"""A small snapshot that uses neither time nor chance is taken anew after each pause, so its person is asked again and again.

One function of tx.all searches. The other gets a quote, and then a record, which the search has cached by then, so no read
is recorded. In the replay the quote comes at once, and the get is a read that is not recorded. --control does without tx.all.
"""

import time

import _rig
from launch import CONTROL

import sluice


def trial():
    app = sluice.App(_rig.dev())
    stock = app.records("stock", int)

    @app.read(resources=[])
    def quote(item: str) -> int:
        time.sleep(0.05)
        return 7

    async def worth(tx):
        return await quote(tx, "crates") * await stock.get(tx, "crates")

    async def everything(tx):
        return await stock.find(tx)

    async def look(tx):
        return [await worth(tx), await everything(tx)] if CONTROL else list(await tx.all(worth, everything))

    @app.workflow
    async def report(tx) -> None:
        await tx.pause(f"Publish {await tx.snapshot(look)}?")

    app.run(lambda tx: stock.set(tx, "crates", 100))
    handle, asked = report.start(), []
    while len(asked) < 5 and (status := handle.status(wait=2)).state not in ("COMMITTED", "PARKED", "FAILED"):
        if status.state == "PAUSED":
            asked.append(status.question)
            app.run(lambda tx: stock.set(tx, "crates", stock.get(tx, "crates") - 1))
            app.answer(status, True)
    print(asked)
    return "COMMITTED after 1 answers", f"{status.state} after {len(asked)} answers"


_rig.main(trial)
