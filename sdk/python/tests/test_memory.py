"""What a workflow leaves behind in its worker."""

import asyncio
import gc
import weakref

from conftest import connect, until

import sluice
from sluice._runs.attempt import OPENED_BEFORE_AHEAD
from sluice._wire.style import start_on


def test_a_committed_workflow_is_freed_without_the_collector(order):
    attempts = weakref.WeakSet()

    async def get(tx):
        attempts.add(tx._state)
        return await tx.call("get", order.key())

    async def run_until_some_start_ahead(client):
        for n in range(OPENED_BEFORE_AHEAD + 2):
            await client.run(get, id=f"{order.id}/{n}")

    gc.disable()
    try:
        with connect(sluice.AsyncClient) as client:
            asyncio.run(run_until_some_start_ahead(client))
            until(lambda: not attempts)
    finally:
        gc.enable()


def test_the_collector_leaves_a_job_that_nothing_else_refers_to():
    waits = weakref.WeakSet()

    async def job(began):
        waits.add(wait := asyncio.get_running_loop().create_future())  # as a stream's protocol knows its reader
        began.set()
        await wait

    async def main():
        began = asyncio.Event()
        start_on(asyncio.get_running_loop(), job(began))
        await began.wait()
        gc.collect()
        assert len(waits) == 1

    asyncio.run(main())
