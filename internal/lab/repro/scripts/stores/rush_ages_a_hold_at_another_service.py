"""B8, D29, D30. A healthy venue has rate = 10, and keeps a hold for 16 s. 200 customers each have a card authorized
at a bank with no rate, also for 16 s, and buy three seats. That needs 1,200 requests at the venue, or 120 s.
In the control the authorization lasts for ten minutes."""

import asyncio
import time
from collections import Counter

import _venue
import database_lab

BUYERS, WAIT = 200, 160

CARD = """
authorize = { service = "bank", tier = "reversible", undo_leaves_trace = false, lifetime = "@LIFE@", late_undo = "send", request.path = "/mail", undo.path = "/mail" }
capture = { service = "bank", resources = ["card/{key}"], hold = "authorize", may_refuse = true, schema.additionalProperties = true, request.path = "/mail" }
[services.bank]
url = "${STUBS}/bank"
timeout = "1s"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
"""


def story(lab, control):
    import sluice

    _venue.start(lab, 16, rate=10, more=CARD.replace("@LIFE@", "10m" if control else "16s"))
    ends, runs = Counter(), Counter()

    async def buyer(app, i):
        async def buy(tx):
            runs[i] += 1
            await tx.call("capture", {"key": str(i)})
            for seat in "abc":
                await tx.call("buy", {"key": f"{seat}{i}"})

        try:
            await app.run_async(buy, id=f"order/{i}")
            ends["committed"] += 1
        except sluice.SluiceError as error:
            ends[str(error).replace(f"order/{i}", "ID")[:150]] += 1

    async def rush():
        async with sluice.App([lab.addr("g1")]) as app:
            tasks, began = [asyncio.create_task(buyer(app, i)) for i in range(BUYERS)], time.time()
            while tasks and time.time() < began + WAIT:
                tasks = (await asyncio.wait(tasks, timeout=10))[1]
                sent = dict(Counter(e["op"] for e in lab.stub("/state")["effects"]))
                print(
                    got
                    := f"after {time.time() - began:.0f} s {dict(ends)}, requests {sent}, up to {max(runs.values())} runs",
                    flush=True,
                )
            right = ends["committed"] == BUYERS
            [t.cancel() for t in tasks]
            return right, f"all {BUYERS} commit within the 120 s that their requests need", got

    return asyncio.run(rush())


database_lab.main(story)
