"""A healthy worker runs one long submitted workflow, and also awaits the
results of a batch of 67,000 that have not run yet.
It should keep its lease, and so start its workflow once. The control awaits 63,000."""

import asyncio
import os
import sys
import time

from _lab import Cluster, Http, Stream, main, until
from launch import CHECKOUT, CONTROL

COUNT = 63_000 if CONTROL else 67_000


async def worker():
    import gc

    import sluice

    gc.disable()  # so that no pause of its own can cost the lease
    app = sluice.App(os.environ["SLUICE_GATEWAY"])

    @app.workflow
    async def item(tx: sluice.AsyncTx) -> None:
        return None

    @app.workflow
    async def long(tx: sluice.AsyncTx) -> None:
        await asyncio.sleep(200)

    async with app:
        print("started", flush=True)
        while not os.path.exists(sys.argv[3]):
            await asyncio.sleep(0.1)
        waits = []
        for n in range(COUNT):
            waits.append(asyncio.ensure_future(item.handle(f"item-{n}").result_async()))
            if n % 250 == 0:
                await asyncio.sleep(0.02)
        print("awaiting", flush=True)
        await asyncio.gather(*waits)


def test():
    with Cluster() as c:
        w, h = (
            c.spawn("worker", os.path.abspath(__file__), CHECKOUT, "--worker", c.dir + "/go", *["--control"] * CONTROL),
            Http(c.address, 30),
        )
        until(lambda: "started" in w.log(), 30, "the worker")
        s, left = Stream(c.address), list(range(COUNT))
        while left:
            some, left = left[:1000], left[1000:]
            answers = s.send_all(
                [
                    dict(
                        submit=s.pb.SubmitRequest(
                            workflow=f"item-{n}", name="item", input_json="{}", delay_ms=3_600_000
                        )
                    )
                    for n in some
                ]
            )
            left += [n for n, f in zip(some, answers, strict=False) if f.result(60).HasField("error")]
        s.close()
        h.post("Submit", workflow="long", name="long", input={})

        def status():
            return h.post("GetSubmission", workflow="long")

        until(lambda: status().get("state") == "RUNNING", 10, "the long workflow")
        open(c.dir + "/go", "w").close()
        until(lambda: "awaiting" in w.log() or not w.alive(), 80, "the waits")
        time.sleep(20)
        assert w.alive() and not c.dead(), w.log()[-1500:]
        now = status()
        print(w.log()[-600:])
        return (
            now["lost"] == 0,
            "the workflow runs on, with no lost attempt",
            {k: now.get(k) for k in ("state", "starts", "lost", "reason")},
        )


asyncio.run(worker()) if "--worker" in sys.argv else main(test)
