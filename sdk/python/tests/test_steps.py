"""The rules for reusing steps that are Python's own. sdk/scenarios/steps_test.go has those of every SDK."""

import asyncio
import itertools
import threading
from contextvars import ContextVar

import pytest
from conftest import MAX_WAIT_SECONDS

import sluice

branch: ContextVar[str] = ContextVar("branch")
serial = itertools.count()


@pytest.fixture
def with_a_repair(async_client, order):
    """Runs `body`, and then a read that is stale in the first run. Returns what `body` returned in each run."""

    def run(body):
        results = []

        async def workflow(tx):
            results.append(await body(tx))
            if await tx.call("get", order.key()) == 10:
                await asyncio.to_thread(order.overwrite, 20)
            await tx.call("put", order.key(value=0))

        assert asyncio.run(async_client.run(workflow, id=order.id)).repairs == 1
        return results

    return run


async def ask(turns: int) -> int:
    for _ in range(turns):
        await asyncio.sleep(0)
    return next(serial)


async def name_the_branch() -> str:
    return branch.get()


def test_steps_side_by_side_and_their_join_are_paid_for_once(with_a_repair):
    async def body(tx):
        drafts = await asyncio.gather(*(sluice.step(ask, turns) for turns in (9, 1, 5, 5)))
        return drafts, await sluice.step(ask, 0)

    first, second = with_a_repair(body)
    assert first == second


@pytest.mark.parametrize("how", ["closure", "context"])
def test_branches_that_change_places_keep_their_results(with_a_repair, how):
    async def play(tx, name, turns):
        branch.set(name)
        await ask(turns)
        closure = how == "closure"
        return await (
            tx.step("think", None, lambda: asyncio.sleep(0, name)) if closure else sluice.step(name_the_branch)
        )

    async def body(tx):
        return await asyncio.gather(play(tx, "a", 1 if tx.run == 1 else 20), play(tx, "b", 20 if tx.run == 1 else 1))

    assert with_a_repair(body) == [["a", "b"], ["a", "b"]]


def test_a_step_that_awaited_another_is_run_again_with_it(with_a_repair):
    async def body(tx):
        draft = asyncio.ensure_future(tx.step("draft", tx.run, lambda: ask(5)))
        return await tx.step("summary", None, lambda: draft), await draft

    for summary, draft in with_a_repair(body):
        assert summary == draft


def test_only_a_pure_closure_of_the_run_is_reused(with_a_repair):
    async def body(tx):
        async def think() -> int:
            return tx.run

        return await sluice.step(sluice.pure(think)), await sluice.step(think)

    assert with_a_repair(body) == [(1, 1), (1, 2)]


def test_a_step_that_awaited_a_later_one_is_run_again_with_it(with_a_repair):
    async def body(tx):
        started, drafted = asyncio.Event(), asyncio.Future()

        async def sum_up():
            started.set()
            return await drafted

        summary = asyncio.ensure_future(tx.step("summary", None, sum_up))
        summary.add_done_callback(lambda _: started.set())
        await started.wait()
        drafted.set_result(await tx.step("draft", None, lambda: ask(0)))
        return await summary, await drafted

    for summary, draft in with_a_repair(body):
        assert summary == draft


def test_steps_side_by_side_are_reused_up_to_the_first_that_has_changed(with_a_repair):
    async def body(tx):
        async def draft():
            drafted.set_result(await tx.step("draft", tx.run, lambda: ask(20)))
            return drafted.result()

        async def think(name, body, pure=False):
            return await tx.step(name, None, body, pure=pure)

        drafted = asyncio.Future()
        early = [think("a", lambda: ask(9)), think("b", lambda: ask(1)), think("c", lambda: ask(5), pure=True)]
        return await asyncio.gather(think("summary", lambda: drafted), draft(), *early)

    first, second = with_a_repair(body)
    assert first[1] != second[1] == second[0]
    assert first[2:] == second[2:]


together = threading.Barrier(3)


def draft_together(number: int) -> int:
    together.wait(MAX_WAIT_SECONDS)
    return next(serial)


def test_steps_on_threads_side_by_side_are_paid_for_once(with_a_repair):
    async def body(tx):
        return await asyncio.gather(*(sluice.to_thread(sluice.step, draft_together, n) for n in range(3)))

    first, second = with_a_repair(body)
    assert first == second


class Screen(list):
    def send(self, event):
        self.clear() if isinstance(event, sluice.Retraction) else self.append(event)


@pytest.mark.parametrize(("opened_before", "runs"), [(True, 1), (False, 2)])
def test_a_repair_streams_a_steps_events_again(with_a_repair, opened_before, runs):
    screen = Screen()

    async def speak():
        sluice.provisional(screen.send)(("ship", "it"))
        return next(serial)

    async def body(tx):
        if opened_before:
            sluice.provisional(screen.send)
        return await tx.step("speak", None, speak)

    assert (len(set(with_a_repair(body))), screen) == (runs, [("ship", "it")])


@pytest.mark.parametrize(("bound", "runs"), [(True, 1), (False, 2)])
def test_a_repair_shows_what_a_steps_thread_has_streamed(with_a_repair, bound, runs):
    screen = Screen()

    async def body(tx):
        show = sluice.provisional(screen.send)

        async def speak():
            await asyncio.get_running_loop().run_in_executor(None, sluice.bind(show) if bound else show, "ship it")
            return next(serial)

        return await tx.step("speak", None, speak)

    assert (len(set(with_a_repair(body))), screen) == (runs, ["ship it"])


def test_a_repair_shows_what_a_step_has_streamed_through_the_task_of_an_earlier_one(with_a_repair):
    screen = Screen()

    async def body(tx):
        show, words, readers = sluice.provisional(screen.send), asyncio.Queue(), []

        async def read():
            while True:
                show(await words.get())
                words.task_done()

        async def speak(word):
            readers[:] = readers or [asyncio.create_task(read())]
            words.put_nowait(word)
            await words.join()

        try:
            await tx.step("first", None, lambda: speak("ship"))
            await tx.step("second", None, lambda: speak("it"))
        finally:
            for reader in readers:
                reader.cancel()

    with_a_repair(body)
    assert screen == ["ship", "it"]
