"""Tasks, threads and queues, through which half of a function or of a workflow could commit."""

import asyncio
import contextlib
import contextvars
import functools
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import agents
import pytest
from conftest import MAX_WAIT_SECONDS
from langchain.agents import create_agent
from pydantic_ai import Agent
from test_agent_functions import add, app, count_of  # noqa: F401
from test_app_mistakes import ADDING, MODELS
from test_functions import new_app

import sluice
from sluice._current import current_tx
from sluice.langchain import SluiceMiddleware
from sluice.openai_agents import SluiceRunner
from sluice.pydantic_ai import Recorded

# ruff: noqa: F811


@pytest.fixture
def accounts(app):
    accounts = app.records("a" + uuid.uuid4().hex, int)
    yield accounts
    assert app.run(app.transactional(lambda: dict(accounts))).value == {}


@pytest.mark.parametrize("nested", [True, False])
def test_a_function_cannot_return_between_its_tasks_debit_and_credit(app, accounts, nested):
    debited = asyncio.Event()

    async def transfer():
        accounts["ada"] = -30
        debited.set()
        await asyncio.Event().wait()

    @app.transactional
    async def pay():
        task = asyncio.create_task((app.transactional(transfer) if nested else transfer)())
        await debited.wait()
        return task

    async def workflow():
        task = await pay()
        task.cancel()
        await asyncio.wait([task])

    with pytest.raises(sluice.AbortedError, match="pay returned while"):
        asyncio.run(app.run_async(workflow))


def test_a_function_that_a_failed_one_has_started_does_not_commit_without_it(app, accounts):
    @app.transactional
    async def credit():
        accounts["bob"] = 30

    @app.transactional
    async def pay(tasks):
        accounts["ada"] = -30
        tasks.append(asyncio.create_task(credit()))
        raise LookupError

    async def workflow():
        tasks = []
        with contextlib.suppress(LookupError):
            await pay(tasks)
        await asyncio.gather(*tasks, return_exceptions=True)

    asyncio.run(app.run_async(workflow))


@pytest.mark.parametrize("own_loop", [False, True])
def test_a_task_that_is_cancelled_between_two_changes_does_not_commit(app, accounts, own_loop):
    async def workflow():
        debited = asyncio.Event()

        async def transfer():
            accounts["ada"] = -30
            debited.set()
            await asyncio.Event().wait()

        task = asyncio.create_task(transfer())
        await debited.wait()
        task.cancel()
        await asyncio.wait([task])

    with pytest.raises(sluice.AbortedError, match="was cancelled before its end"):
        app.run(lambda: asyncio.run(workflow())) if own_loop else asyncio.run(app.run_async(workflow))


def test_a_change_is_awaited_through_sluices_to_thread(app, add):
    with pytest.raises(sluice.AbortedError, match="use sluice.to_thread"):
        asyncio.run(app.run_async(lambda: asyncio.to_thread(add, 1)))
    with pytest.raises(sluice.AbortedError, match="use sluice.to_thread"):
        app.run(lambda: asyncio.run(asyncio.to_thread(add, 1)))
    assert asyncio.run(app.run_async(lambda: sluice.to_thread(add, 2))).value == 2


@pytest.mark.parametrize("times_out", [None, "before its change", "after its change"])
def test_a_thread_that_a_plain_workflows_loop_gives_up_on_does_not_commit_in_any_pool(app, add, times_out):
    waiting, go_on = threading.Event(), threading.Event()

    def charge():
        if times_out != "before its change":
            add(1)
        waiting.set()
        go_on.wait(MAX_WAIT_SECONDS)
        if times_out == "before its change":
            add(1)

    async def workflow():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor())  # as uvloop makes it
        first = asyncio.ensure_future(asyncio.to_thread(charge))
        await asyncio.to_thread(waiting.wait, MAX_WAIT_SECONDS)
        if times_out:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(first, 0)
        go_on.set()
        if not times_out:
            await first

    with pytest.raises(sluice.AbortedError, match="had been cancelled") if times_out else contextlib.nullcontext():
        app.run(lambda: asyncio.run(workflow()))


@pytest.mark.parametrize("how", ["bound there", "bound elsewhere", "a copied context", "a thread"])
@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("times_out", [None, "a read", "the change"])
def test_a_change_does_not_commit_if_a_loop_gives_up_on_the_thread_that_passed_it_on(app, add, times_out, depth, how):
    begun, go_on, bound = threading.Event(), threading.Event(), []

    def pass_on(job, times):
        if not times:
            return job()
        if how == "a thread":
            thread = threading.Thread(target=sluice.bind(pass_on), args=(job, times - 1))
            thread.start()
            return thread.join()
        if how == "a copied context":
            return pool.submit(contextvars.copy_context().run, pass_on, job, times - 1).result()
        return pool.submit(bound[0] if how == "bound elsewhere" else sluice.bind(pass_on), job, times - 1).result()

    def charge():
        add(1)
        begun.set()
        go_on.wait(MAX_WAIT_SECONDS)

    async def workflow():
        bound.append(sluice.bind(pass_on))
        read = asyncio.ensure_future(asyncio.to_thread(pass_on, lambda: go_on.wait(MAX_WAIT_SECONDS), depth))
        change = asyncio.ensure_future(asyncio.to_thread(pass_on, charge, depth))
        await asyncio.to_thread(begun.wait, MAX_WAIT_SECONDS)
        if times_out:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(read if times_out == "a read" else change, 0)
        go_on.set()
        await asyncio.gather(read, change, return_exceptions=True)

    refusal = pytest.raises(sluice.AbortedError, match="had been cancelled")
    with ThreadPoolExecutor(4) as pool, refusal if times_out == "the change" else contextlib.nullcontext():
        app.run(lambda: asyncio.run(workflow()))


async def run_async_agent(framework, tool):
    model = MODELS[framework](ADDING)
    if framework == "pydantic_ai":
        await Agent(model, tools=[tool], capabilities=[Recorded()]).run("Go.")
    elif framework == "langchain":
        middleware = SluiceMiddleware()
        await middleware.ainvoke(create_agent(model, [tool], middleware=[middleware]), {"messages": "Go."})
    else:
        await SluiceRunner().run(agents.Agent(name="clerk", model=model, tools=[agents.function_tool(tool)]), "Go.")


@pytest.mark.parametrize("framework", MODELS)
def test_an_agents_async_tool_awaits_a_change_through_sluices_to_thread(app, add, framework):
    def through(to_thread):
        async def tool(amount: int) -> int:
            """Adds to the count."""
            return await to_thread(add, amount)

        tool.__name__ = "add"
        return tool

    with pytest.raises(sluice.AbortedError, match="use sluice.to_thread"):
        asyncio.run(app.run_async(lambda: run_async_agent(framework, through(asyncio.to_thread))))
    for tool in [through(sluice.to_thread), add]:  # the framework gives a plain tool a thread, and that is safe
        asyncio.run(app.run_async(functools.partial(run_async_agent, framework, tool)))
    assert count_of(app, add) == 2


def test_a_thread_that_has_timed_out_aborts_its_attempt(app, add):
    release = threading.Event()

    async def workflow():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(sluice.to_thread(release.wait, MAX_WAIT_SECONDS), 0.01)
        release.set()
        await sluice.to_thread(add, 1)

    with pytest.raises(sluice.AbortedError, match="was abandoned"):
        asyncio.run(app.run_async(workflow))
    assert count_of(app, add) == 0


def test_a_bound_job_joins_its_own_workflow_in_a_pool(app, add):
    with ThreadPoolExecutor() as pool:
        assert app.run(lambda: pool.submit(sluice.bind(add), 1).result()).value == 1


def test_a_bound_job_joins_its_own_workflow_when_another_runs_it(app, add):
    async def job():
        add(1)

    async def main():
        queue, done = asyncio.Queue(), asyncio.Event()

        async def first():
            await (await queue.get())()
            done.set()

        async def second():
            queue.put_nowait(sluice.bind(job))
            await done.wait()
            raise LookupError

        return await asyncio.gather(app.run_async(first), app.run_async(second), return_exceptions=True)

    assert list(map(type, asyncio.run(main()))) == [sluice.Result, LookupError]
    assert count_of(app, add) == 0


@pytest.mark.parametrize("is_async", [False, True])
def test_a_deciding_function_needs_no_thread_that_workflows_hold(is_async):
    app, confirmed = new_app(slots=2), []

    def confirm(order: int) -> None:
        confirmed.append(order)

    async def confirm_async(order: int) -> None:
        confirm(order)

    options = dict(name="c" + uuid.uuid4().hex, decides=True, dedupe="key", remembers_refusals=True, resources=[])
    decide = app.irreversible(**options)(confirm_async if is_async else confirm)

    def order(n):
        app.run(lambda: asyncio.run(decide(n)) if is_async else decide(n), timeout=MAX_WAIT_SECONDS)

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4))
        async with app:
            await asyncio.gather(*(asyncio.to_thread(order, n) for n in range(12)))

    asyncio.run(main())
    assert sorted(set(confirmed)) == list(range(12))


@pytest.mark.parametrize("nested", [True, False])
@pytest.mark.parametrize("change", ["record", "function", "call", "submit", "after_commit"])
def test_code_that_a_failed_function_has_left_behind_changes_nothing(app, accounts, nested, change):
    caught, tasks = asyncio.Event(), []
    changes = {
        "record": lambda tx: accounts.update(bob=30),
        "function": lambda tx: app.transactional(lambda: accounts.update(bob=30))(),
        "call": lambda tx: tx.start(f"{accounts.name}.put", {"key": "bob", "value": 30}),
        "submit": lambda tx: tx.submit("ship"),
        "after_commit": lambda tx: sluice.after_commit(print),
    }

    async def credit():
        await caught.wait()
        changes[change](current_tx())

    @app.transactional
    async def transfer():
        tasks.append(asyncio.create_task(credit()))
        raise sluice.Refused("ada has too little")

    async def pay():
        with contextlib.suppress(sluice.Refused):
            await transfer()
        caught.set()
        with pytest.raises(sluice.SluiceError, match="transfer had ended while code that it started was running"):
            await tasks[0]

    asyncio.run(app.run_async(app.transactional(pay) if nested else pay))


@pytest.mark.parametrize("held", ["its own", "the caller's", "shared", "being read", "by nobody"])
def test_code_that_a_failed_function_has_left_behind_changes_no_object(app, held):
    lists = app.records("l" + uuid.uuid4().hex, list[str])
    app.run(lambda: lists.update(bob=[]))
    caught, tasks = asyncio.Event(), []

    async def credit(entries):
        entries = await lists.get_async("bob") if entries is None else entries
        await caught.wait()
        entries.append("credit")

    @app.transactional
    async def transfer():
        entries = None if held in ("the caller's", "being read") else await lists.get_async("bob")
        if held != "by nobody":
            tasks.append(asyncio.create_task(credit(entries)))
        await asyncio.sleep(0)
        raise sluice.Refused("ada has too little")

    @app.transactional
    async def pay():
        if held in ("the caller's", "shared"):
            await lists.get_async("bob")
        with contextlib.suppress(sluice.Refused):
            await transfer()
        caught.set()
        await asyncio.gather(*tasks)
        (await lists.get_async("bob")).append("unpaid")

    with contextlib.nullcontext() if held == "by nobody" else pytest.raises(sluice.Refused):
        asyncio.run(app.run_async(pay))
    assert app.run(app.transactional(lambda: lists["bob"])).value == (["unpaid"] if held == "by nobody" else [])


@pytest.mark.parametrize("work", ["running job", "queued job", "ended job", "foreign task", "ended task", "context"])
def test_work_that_a_failed_function_has_left_outside_sluice_cannot_change_its_callers_object(app, work):
    lists = app.records("l" + uuid.uuid4().hex, list[str])
    app.run(lambda: lists.update(bob=[]))
    started, caught, left = threading.Event(), threading.Event(), []
    is_left = not work.startswith("ended")

    def credit(entries):
        started.set()
        if is_left:
            caught.wait(MAX_WAIT_SECONDS)
            entries.append("credit")

    @app.transactional
    async def transfer(entries):
        if work == "queued job":
            pool.submit(caught.wait, MAX_WAIT_SECONDS)
        if work.endswith("job"):
            left.append(asyncio.wrap_future(pool.submit(sluice.bind(credit), entries)))
        else:
            context = contextvars.copy_context() if work == "context" else None
            left.append(asyncio.create_task(asyncio.to_thread(credit, entries), context=context))
        if work == "running job":
            started.wait(MAX_WAIT_SECONDS)
        if not is_left:
            await left[0]
        raise sluice.Refused("ada has too little")

    @app.transactional
    async def pay():
        entries = await lists.get_async("bob")
        with contextlib.suppress(sluice.Refused):
            await transfer(entries)
        caught.set()
        await left[0]
        entries.append("unpaid")

    async def main():
        if work.endswith("task"):
            asyncio.get_running_loop().set_task_factory(lambda loop, job, **more: asyncio.Task(job, loop=loop, **more))
        await app.run_async(pay)

    with ThreadPoolExecutor(1) as pool, pytest.raises(sluice.Refused) if is_left else contextlib.nullcontext():
        asyncio.run(main())
    assert app.run(app.transactional(lambda: lists["bob"])).value == ([] if is_left else ["unpaid"])
