"""Another program's bulk update holds many rows, and 1,000 workflows wait for those. A second program holds one other row for 0.3 s.
An order for that row should commit as soon as it is free. Instead it waits for many seconds, since its probes queue behind those of all the others.
--control: no workflow waits for the bulk update."""

import asyncio

import _bulk
import _lab


def story(lab, control):
    shop = _bulk.Shop(lab)

    async def run():
        async with shop.open():
            with shop.holding("bulk-%"):
                waiting = []
                for i in range(0 if control else 1000):
                    waiting.append(asyncio.create_task(shop.order(f"bulk-{i}", f"bulk-{i}")))
                    await asyncio.sleep(0.003)
                await asyncio.sleep(3)
                print(f"an order for a row that nobody holds took {await shop.order('untouched', 'free-2'):.2f} s")
                with shop.holding("free-1"):
                    order = asyncio.create_task(shop.order("brief", "free-1"))
                    await asyncio.sleep(0.3)
                await asyncio.wait([order], timeout=50)
                took = order.result() if order.done() else 50
            await asyncio.wait([order, *waiting], timeout=30)
            return took

    took = asyncio.run(run())
    return (
        took < 5,
        "an order whose row was held for 0.3 s commits within 5 s",
        f"it took {took:.1f} s" + " or more" * (took == 50),
    )


_lab.main(story)
