"""Rules 1 to 3 of docs/contract.md, where Python has its own ways to break them. A case is named for its bug."""

import asyncio
import contextlib
import contextvars
import queue
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import MAX_WAIT_SECONDS, drain
from support import GATEWAYS, HELD, REVERSIBLE, Table, new_app, run, unique

import sluice

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

app = new_app(workflow_slots=1)
money = app.records(unique(), int)
effects = {}
child = app.workflow(name=unique())(lambda tx: mail(tx, "from the child"))
think = app.recorded(name="think")(lambda: 7)
quote = app.read(name=unique(), resources=[])(lambda item="": 5)


@app.reversible(name=unique(), undo=lambda key, card: effects.pop(key, None), **REVERSIBLE)
def charge(card: str) -> str:
    if card == "declined":
        raise sluice.Refused("declined")
    effects[sluice.idempotency_key()] = card
    return sluice.idempotency_key()


@app.irreversible(name=unique(), **HELD)
def mail(text: str) -> None:
    effects[sluice.idempotency_key()] = text


@app.transactional
def move(tx, account, cents):
    money.set(tx, account, left := money.get(tx, account, 0) + cents)
    if left < -100:
        raise sluice.Refused("too little")


@pytest.fixture(scope="module", autouse=True)
def started():
    with app:
        yield


@pytest.fixture(autouse=True)
def clean():
    app.run(lambda tx: [money.discard(tx, key) for key in money.find(tx)])
    effects.clear()


def world():
    drain(GATEWAYS.split(",")[0])
    return app.run(lambda tx: money.find(tx)).value, sorted(effects.values())


def on_a_thread(job):
    """Waits for a job, and swallows its error, as a pool does that nobody asks."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(job).exception()


refused = Table()
ELSEWHERE, BUSY, UNFINISHED = "another task or thread", "still busy", "was unfinished, or had not been awaited"


@refused(ELSEWHERE)
async def lost_race(tx):
    first = asyncio.ensure_future(charge(tx, "slow"))
    if not (await asyncio.wait([first], timeout=MAX_WAIT_SECONDS))[0]:
        await charge(tx, "other")


@refused(ELSEWHERE)
async def lost_race_behind_a_shield(tx):
    await asyncio.shield(charge(tx, "slow"))


@refused(ELSEWHERE)
async def lost_race_as_completed(tx):
    await next(iter(asyncio.as_completed([move(tx, "ada", 1)])))


@refused(ELSEWHERE)
async def lost_race_of_a_started_call(tx):
    await asyncio.create_task(tx.start(f"{money.name}.put", {"key": "ada", "value": 1}).result())


@refused(ELSEWHERE)
async def timeout_around_to_thread(tx):
    await asyncio.to_thread(charge, tx, "slow")


@refused(ELSEWHERE)
def timeout_around_a_nested_job(tx):
    asyncio.run(asyncio.to_thread(on_a_thread, lambda: charge(tx, "slow")))


@refused(ELSEWHERE)
def timeout_around_a_queued_job(tx):
    jobs = queue.Queue()
    jobs.put(lambda: charge(tx, "slow"))
    on_a_thread(lambda: jobs.get()())


@refused(ELSEWHERE)
def pool_submits_during_the_workflow(tx):
    on_a_thread(lambda: child.submit(tx))


@refused(ELSEWHERE)
def pool_asks_for_a_function_after_the_commit(tx):
    on_a_thread(lambda: tx.after_commit(effects.update, after="after"))


@refused(ELSEWHERE)
def pool_runs_a_step(tx):
    on_a_thread(lambda: think(tx))


@refused(ELSEWHERE)
async def task_between_two_functions(tx):
    async def sell(card):
        await charge(tx, card)
        await mail(tx, card)

    with contextlib.suppress(sluice.SluiceError):
        await asyncio.gather(sell("good"), sell("declined"))


@refused(BUSY)
async def task_whose_refusal_nobody_saw(tx):
    task = asyncio.create_task(charge(tx, "declined"))
    await mail(tx, "shipped")
    await asyncio.wait([task])


@refused(BUSY)
async def half_of_a_nested_function(tx):
    with contextlib.suppress(Exception):
        await asyncio.gather(move(tx, "ada", -500), move(tx, "bob", 500))


@refused(BUSY)
def pending_call_fails_a_caught_refusal(tx):
    reading = tx.start(f"{money.name}.get", {"key": "ada"})
    move(tx, "ada", 1)
    reading.result()


@refused(BUSY)
async def answer_arrives_during_a_step(tx):
    reading = asyncio.create_task(money.get(tx, "ada"))
    await think(tx)
    await reading


@refused("own tx")
def outer_tx_in_a_function(outer):
    app.transactional(lambda tx: money.set(outer, "ada", 1))(outer)


@refused("own tx")
def outer_tx_in_a_branch(outer):
    outer.all(lambda tx: money.get(outer, "ada"))


@refused(BUSY)
def tx_in_a_step(tx):
    tx.step("draft", None, lambda: think(tx), pure=True)


@refused(UNFINISHED)
async def forgotten_await_of_a_function(tx):
    move(tx, "bob", 30)


@refused(UNFINISHED)
async def forgotten_await_of_a_step(tx):
    think(tx)


@refused(UNFINISHED)
async def forgotten_await_of_a_mail(tx):
    mail(tx, "shipped")


@refused(UNFINISHED)
async def forgotten_await_of_a_submission(tx):
    child.submit(tx)


@refused(UNFINISHED)
async def forgotten_await_in_a_branch(tx):
    await tx.all(lambda tx: [money.set(tx, "bob", 30)])


@refused(UNFINISHED)
async def forgotten_await_of_a_read(tx):
    return "rich" if money.get(tx, "ada") else "poor"


@refused("after that had returned")
def job_outlives_its_function(tx):
    credit = app.transactional(lambda tx: lambda: money.set(tx, "bob", 30))(tx)
    with contextlib.suppress(sluice.SluiceError):
        credit()


@refused("whose code has not run")
def function_returns_its_work_undone(tx):
    app.transactional(lambda tx: map(lambda key: money.set(tx, key, 1), "ab"))(tx)


@refused("abandoned")
async def timeout_around_a_charge(tx):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0):
            await charge(tx, "slow")
    await charge(tx, "other")


@refused("abandoned")
async def timeout_around_a_plain_function(tx):
    loop, timed_out = asyncio.get_running_loop(), threading.Event()

    def slow(tx):
        loop.call_soon_threadsafe(limit.reschedule, 0)
        timed_out.wait(MAX_WAIT_SECONDS)
        charge(tx, "slow")

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as limit:
            await app.transactional(slow)(tx)
    timed_out.set()
    await charge(tx, "other")


@refused("abandoned")
async def timeout_between_a_charge_and_its_mail(tx):
    async def sell(tx):
        await charge(tx, "good")
        limit.reschedule(0)
        await asyncio.Event().wait()

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as limit:
            await tx.all(sell)


@refused("declined")
def refusal_beside_a_charge(tx):
    charged = threading.Event()
    with contextlib.suppress(sluice.RefusedError):
        tx.all(lambda tx: (charge(tx, "good"), charged.set()), lambda tx: (charged.wait(), charge(tx, "declined")))


@pytest.mark.parametrize(("workflow", "words"), refused)
def test_it_is_refused_and_nothing_commits(workflow, words):
    async def awaiting(tx):
        await move(tx, "ada", -30)
        await workflow(tx)

    def blocking(tx):
        move(tx, "ada", -30)
        workflow(tx)

    with pytest.raises(Exception, match=words):
        run(app, awaiting if asyncio.iscoroutinefunction(workflow) else blocking)
    assert world() == ({}, [])


commits = Table()


@commits({"unpaid": 1}, [])
async def refused_debit_drops_the_credit_beside_it(tx):
    with pytest.raises(sluice.Refused):
        await tx.all(lambda tx: move(tx, "bob", 500), lambda tx: move(tx, "ada", -500))
    await money.set(tx, "unpaid", 1)


@commits({"ada": 1, "unpaid": 1}, [])
def nested_refusal_keeps_sibling_write(tx):
    jobs = []

    @app.transactional
    def transfer(tx):
        money.set(tx, "ada", 0)
        jobs.append(lambda: money.set(tx, "bob", 110))
        raise sluice.Refused("no")

    @app.transactional
    def pay(tx):
        money.set(tx, "ada", 1)
        with pytest.raises(sluice.Refused):
            transfer(tx)
        assert "after that had raised" in str(on_a_thread(jobs[0]))
        money.set(tx, "unpaid", 1)

    pay(tx)


@commits({"unpaid": 1}, [])
def refused_call_in_a_function(tx):
    with pytest.raises(sluice.RefusedError):
        app.transactional(lambda tx: (money.set(tx, "paid", 1), quote(tx), charge(tx, "declined")))(tx)
    money.set(tx, "unpaid", 1)


@commits({"unpaid": 1}, [])
async def function_raises_while_its_read_is_pending(tx):
    async def look(tx):
        tx.start(f"{money.name}.get", {"key": "ada"})
        raise LookupError

    with pytest.raises(LookupError):
        await app.transactional(look)(tx)
    await money.set(tx, "unpaid", 1)


@commits({"late": 1}, [])
async def timeout_between_a_functions_two_writes(tx):
    async def transfer(tx):
        await move(tx, "ada", -30)
        limit.reschedule(0)
        await asyncio.Event().wait()

    with pytest.raises(TimeoutError):
        async with asyncio.timeout(None) as limit:
            await app.transactional(transfer)(tx)
    await money.set(tx, "late", 1)


@commits({"ada": 10}, [])
async def drained_queue_loses_a_race(tx):
    jobs, prices = asyncio.Queue(), []

    async def serve():
        while True:
            prices.append(await quote(tx, await jobs.get()))
            jobs.task_done()

    jobs.put_nowait("crate"), jobs.put_nowait("box")
    worker = asyncio.create_task(serve())
    await asyncio.wait([asyncio.ensure_future(jobs.join()), worker], return_when=asyncio.FIRST_COMPLETED)
    worker.cancel()
    await move(tx, "ada", sum(prices))


@commits({"ada": 10}, [])
async def reads_in_tasks(tx):
    await move(tx, "ada", sum(await asyncio.gather(quote(tx, "a"), quote(tx, "b"), money.get(tx, "ada", 0))))


@commits({"ada": 100}, [])
def reads_in_threads(tx):
    with ThreadPoolExecutor(8) as pool:
        move(tx, "ada", sum(pool.map(lambda item: quote(tx, item), range(20))))


@commits({"ada": 5}, ["a", "b"])
def functions_side_by_side_take_turns(tx):
    tx.all(*[lambda tx: move(tx, "ada", 1)] * 20, lambda tx: charge(tx, "a"), lambda tx: charge(tx, "b"))
    money.set(tx, "ada", 5 if tx.call(f"{money.name}.get", {"key": "ada"}) == 20 else 0)


@commits({f"item{i}": 1 for i in range(200)} | {"other": 1}, [])
def many_sets_beside_a_call(tx):
    load = app.transactional(lambda tx: [money.set(tx, f"item{i}", 1) for i in range(200)])
    tx.all(load, lambda tx: tx.call(f"{money.name}.put", {"key": "other", "value": 1}))


@commits({"denied": 1}, [])
def workflow_that_a_function_runs_is_apart(tx):
    def deny(tx):
        money.set(tx, "allowed", 1)
        app.client.run(lambda tx: money.set(tx, "denied", 1), id=unique())
        raise LookupError

    with pytest.raises(LookupError):
        app.transactional(deny)(tx)


@pytest.mark.parametrize(("workflow", "records", "effects"), commits)
def test_it_commits(workflow, records, effects):
    run(app, workflow)
    assert world() == (records, effects)


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        lambda tx: charge(tx, "good"),
        lambda tx: mail(tx, "confirmed"),
        lambda tx: child.submit(tx),
        lambda tx: tx.after_commit(effects.update, after="after"),
        lambda tx: (money.set(tx, "ada", 1), tx.call(f"{money.name}.get", {"key": "ada"})),
    ],
    ids=["charge", "mail", "submission", "after_commit", "write that was sent ahead"],
)
def test_an_error_after_a_change_that_cannot_be_dropped_ends_the_workflow(change, nested):
    @app.transactional
    def buy(tx):
        (app.transactional(change) if nested else change)(tx)
        raise sluice.Refused("sold out")

    def carry_on(tx):
        with contextlib.suppress(sluice.Refused):
            buy(tx)

    with pytest.raises(sluice.Refused):
        app.run(carry_on)
    assert world() == ({}, [])


def test_unbound_job_joins_no_other_workflow():
    async def main():
        jobs = asyncio.Queue()

        async def b(tx):
            jobs.put_nowait(lambda: money.set(tx, "b", 1))
            await asyncio.Event().wait()

        async def a(tx):
            await money.set(tx, "a", 1)
            with pytest.raises(sluice.AbortedError):
                await (await jobs.get())()

        return await asyncio.gather(app.run_async(b), app.run_async(a), return_exceptions=True)

    assert ELSEWHERE in str(asyncio.run(main())[0])
    assert world() == ({"a": 1}, [])


@pytest.mark.parametrize("commits", [True, False])
def test_unawaited_work_is_no_part_of_the_workflow_and_gets_an_error(commits):
    left = []

    def workflow(tx):
        move(tx, "ada", -30)
        left.append(lambda: mail(tx, "confirmed"))
        assert commits

    with contextlib.suppress(AssertionError):
        app.run(workflow)
    assert "its tx has ended" in str(on_a_thread(left[0]))
    assert world() == ({"ada": -30} if commits else {}, [])


def test_the_functions_of_all_run_at_once_and_in_their_callers_context():
    together, user = threading.Barrier(3), contextvars.ContextVar("user")
    meet = app.reversible(name=unique(), undo=lambda *_: None, **REVERSIBLE)(lambda n: together.wait(MAX_WAIT_SECONDS))

    def workflow(tx):
        user.set("ada")
        return tx.all(*(lambda tx, n=n: (meet(tx, n), f"{user.get()} {n}")[1] for n in range(3))), tx.all()

    assert app.run(workflow).value == (["ada 0", "ada 1", "ada 2"], [])


def test_branches_race_two_cards():
    async def main():
        charged = asyncio.Barrier(2)

        async def pay(tx):
            await charge(tx, f"card {tx.branch}")
            await charged.wait()

        return await app.run_async(pay, branches=2)

    winner = asyncio.run(main()).branch
    assert world() == ({}, [f"card {winner}"])


def test_the_error_has_the_line_that_broke_the_rule():
    async def workflow(tx):
        await asyncio.gather(charge(tx, "a"), charge(tx, "b"))

    with pytest.raises(sluice.AbortedError) as raised:
        run(app, workflow)
    assert 'gather(charge(tx, "a")' in "".join(traceback.format_exception(raised.value))


def test_nothing_of_asyncio_or_of_thread_pools_is_patched():
    async def workflow(tx):
        await move(tx, "ada", 1)
        return asyncio.get_running_loop().get_task_factory(), ThreadPoolExecutor.submit.__code__.co_filename

    factory, source = run(app, workflow).value
    assert factory is None and source.endswith("thread.py")
