"""N13. In a repair, two functions of Python's `tx.all` get each other's results of a pure step, and both are charged anew.

Each function waits for a read, draws a reference with a pure step, and charges under it. A pure step is known by its
input and by how many like it came before in the whole run, and a repair's functions reach it in another order. So both
charges are refunded and made again with swapped references, though nothing that they used has changed.
--control lets the first function reach the step first in both runs.
"""

import asyncio
import time
import uuid

import _rig
from launch import CONTROL

import sluice


def trial():
    app, charges = sluice.App(_rig.dev()), []
    visits = app.records("visits", int)

    @app.recorded(pure=True)
    def new_reference() -> str:
        return uuid.uuid4().hex

    @app.read(resources=[])
    def look_up(seconds: float) -> None:
        time.sleep(seconds)

    @app.reversible(
        undo=lambda key, who, reference: None, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=[]
    )
    def charge(who: str, reference: str) -> str:
        charges.append(who)
        return sluice.idempotency_key()

    async def pay(tx, who, seconds):
        await look_up(tx, seconds)
        await charge(tx, who, await new_reference(tx))

    async def pay_both(tx):
        await visits.get(tx, "today")
        await tx.all(lambda tx: pay(tx, "ada", 0 if CONTROL else 1.5), lambda tx: pay(tx, "bob", 0.5))
        if tx.run == 1:
            await asyncio.to_thread(app.client.run, lambda tx: visits.set(tx, "today", 1), id="rival")

    with app:
        asyncio.run(app.run_async(pay_both))
    return ["ada", "bob"], sorted(charges)


_rig.main(trial)
