"""Orders have a foreign key and `created_at DEFAULT now()`. Another program's bulk update holds some stock rows for 12 s.
Of 400 orders a second, a third want those rows, and must wait. The others want free rows, and should go on. Instead they wait too.
--control: the orders table has no `created_at`."""

import asyncio
import time

import _bulk
import _lab


def story(lab, control):
    shop = _bulk.Shop(lab, "" if control else ", created_at timestamptz DEFAULT now()")

    async def run():
        async with shop.open():
            free, held = [], []
            with shop.holding("bulk-%"):
                began = time.time()
                for i in range(4800):
                    await asyncio.sleep(began + i / 400 - time.time())
                    kind, tasks = ("free", free) if i % 3 else ("bulk", held)
                    tasks.append(asyncio.create_task(shop.order(f"order-{i}", f"{kind}-{i}")))
                done = sum(task.done() for task in free)
            await asyncio.wait(free + held, timeout=50)
            return done, sorted(50 if task.cancel() else task.result() for task in free)

    done, waits = asyncio.run(run())
    median = waits[len(waits) // 2]
    return (
        median < 1,
        "orders for free rows go on",
        f"{done} of {len(waits)} committed during the update; median {median:.2f} s, longest {waits[-1]:.1f} s",
    )


_lab.main(story)
