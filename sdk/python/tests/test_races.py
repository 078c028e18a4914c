"""Waits that give up on a task without cancelling it."""

import asyncio
import contextlib

import pytest
from test_agent_functions import add, app, count_of  # noqa: F401

import sluice

# ruff: noqa: F811


async def wait_with_a_timeout(task):
    await asyncio.wait([task], timeout=0)


async def wait_for_the_first(task):
    await asyncio.wait([task, asyncio.create_task(asyncio.sleep(0))], return_when=asyncio.FIRST_COMPLETED)


async def wait_for_a_shield(task):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.shield(task), 0.001)


async def take_as_completed(task):
    with contextlib.suppress(TimeoutError):
        await next(iter(asyncio.as_completed([task], timeout=0)))


async def take_the_first_completed(task):
    for answer in asyncio.as_completed([task, asyncio.sleep(0)]):
        await answer
        break


GIVING_UP = [wait_with_a_timeout, wait_for_the_first, wait_for_a_shield, take_as_completed, take_the_first_completed]


async def outlast(give_up, first, second):
    """Gives up on `first`, and runs `second`. Returns the task of `first`, which has ended meanwhile."""
    may_go_on, ended = asyncio.Event(), asyncio.Event()

    async def slow():
        await may_go_on.wait()
        await asyncio.gather(first())  # in a task of its own
        ended.set()

    task = asyncio.create_task(slow())
    await give_up(task)
    await second()
    may_go_on.set()
    await ended.wait()
    assert task.done()
    return task


@pytest.mark.parametrize("give_up", GIVING_UP)
def test_a_task_that_has_lost_a_race_does_not_commit_with_its_replacement(app, add, give_up):
    async def workflow():
        task = await outlast(give_up, lambda: sluice.to_thread(add, 1), lambda: sluice.to_thread(add, 2))
        task.cancel()  # which is too late

    with pytest.raises(sluice.AbortedError, match="lost a race"):
        asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("is_async", [False, True])
def test_a_task_loses_a_race_with_the_changes_of_a_bound_function(app, add, is_async):
    async def add_one():
        await sluice.to_thread(add, 1)

    async def workflow():
        job = sluice.bind(add_one if is_async else lambda: sluice.to_thread(add, 1))
        await outlast(wait_with_a_timeout, job, lambda: sluice.to_thread(add, 2))

    with pytest.raises(sluice.AbortedError, match="lost a race"):
        asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 0


def test_tasks_that_are_all_taken_as_completed_commit(app, add):
    async def workflow():
        for answer in asyncio.as_completed([sluice.bind(sluice.to_thread)(add, 1), sluice.to_thread(add, 2)]):
            await answer

    asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 3


def test_a_wait_for_a_queue_or_its_worker_commits_if_the_worker_is_awaited(app, add):
    async def serve(queue):
        while True:
            job = await queue.get()
            await job(add, 1)
            queue.task_done()

    async def workflow():
        queue = asyncio.Queue()
        worker = asyncio.create_task(serve(queue))
        queue.put_nowait(sluice.bind(sluice.to_thread))
        await asyncio.wait([worker, asyncio.create_task(queue.join())], return_when=asyncio.FIRST_COMPLETED)
        worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)

    asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 1


def test_a_task_that_waits_on_a_queue_after_a_bound_change_still_loses_its_race(app, add):
    async def workflow():
        charged, receipts, bound = asyncio.Event(), asyncio.Queue(), sluice.bind(sluice.to_thread)

        async def charge():
            await bound(add, 1)
            charged.set()
            await receipts.get()

        task = asyncio.create_task(charge())
        await charged.wait()
        await wait_with_a_timeout(task)
        task.cancel()
        await sluice.to_thread(add, 2)

    with pytest.raises(sluice.AbortedError, match="lost a race"):
        asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 0


async def read_the_result(task):
    task.result()


@pytest.mark.parametrize("come_back", [lambda task: task, read_the_result, asyncio.gather, lambda t: asyncio.wait([t])])
def test_a_task_that_is_wanted_after_a_timeout_commits(app, add, come_back):
    async def workflow():
        await come_back(
            await outlast(wait_with_a_timeout, lambda: sluice.to_thread(add, 1), lambda: sluice.to_thread(add, 2))
        )

    asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 3


@pytest.mark.parametrize("loser", ["get", "charge"])
def test_only_a_read_may_lose_a_race(async_client, order, loser):
    async def workflow(tx):
        arguments = order.key() if loser == "get" else order.text("slow")
        await outlast(wait_with_a_timeout, lambda: tx.call(loser, arguments), lambda: tx.call("charge", order.text()))

    with pytest.raises(sluice.AbortedError, match="lost a race") if loser == "charge" else contextlib.nullcontext():
        asyncio.run(async_client.run(workflow, id=order.id))


def test_a_task_has_not_lost_while_something_else_waits_for_it(app, add):
    async def workflow():
        may_go_on = asyncio.Event()

        async def slow():
            await may_go_on.wait()
            add(1)

        async def report_progress():
            await asyncio.wait([task], timeout=0)
            may_go_on.set()

        task, reporter = asyncio.create_task(slow()), asyncio.create_task(report_progress())
        await asyncio.wait([task, reporter])

    asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 1


def test_an_applications_own_task_factory_stays(app, add):
    def make_task(loop, coroutine, **options):
        return asyncio.Task(coroutine, loop=loop, **options)

    async def main():
        asyncio.get_running_loop().set_task_factory(make_task)
        await app.run_async(lambda: sluice.to_thread(add, 1))
        return asyncio.get_running_loop().get_task_factory()

    assert asyncio.run(main()) is make_task
