"""Rule 5 of docs/contract.md, as far as it is Python's own. A case is named for its bug."""

import asyncio
import contextlib
import contextvars
import dataclasses
import functools
import itertools
import json
import threading
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, fetch, until
from support import GATEWAYS, HELD, Table, new_app, paused, run, unique

import sluice

app = new_app()
counts = app.records(unique(), int)
serial, board, sockets = itertools.count(), {}, ThreadPoolExecutor(1)
lane = contextvars.ContextVar("lane")


class Patch(pydantic.BaseModel):
    email: str | None = None
    active: bool = True


@app.recorded
async def ask(turns: int = 0, about: Patch | str = "") -> int:
    for _ in range(turns):
        await asyncio.sleep(0)
    return next(serial)


pure = app.recorded(name="pure", pure=True)(ask.__wrapped__)
on_a_thread = app.recorded(name="on a thread")(lambda number: next(serial))
from_the_board = app.recorded(name="board")(lambda: board["count"])
from_the_context = app.recorded(name="context")(lambda: lane.get())
first_of = app.recorded(name="first")(lambda items: items[0])
append_to = app.recorded(name="append")(lambda messages: messages.append("reply"))


@app.recorded
def flaky() -> int:
    if board.pop("fails", False):
        raise ConnectionError
    return next(serial)


@app.recorded
def draft(name: str, emit) -> str:
    word = uuid.uuid4().hex
    sockets.submit(lambda: (emit(name), emit({"words": (word,)}))).result()  # a thread that no step has started
    board["emit"] = emit
    return word


class Screen(list):
    def send(self, event):
        self.clear() if isinstance(event, sluice.Retraction) else self.append(event)


@pytest.fixture(scope="module", autouse=True)
def started():
    with app:
        yield


def with_a_repair(body):
    """Runs `body`, whose record "stale" is 0 in the first run and 1 in the second. Returns its value in each."""
    results = []

    async def workflow(tx):
        results.append(await body(tx))
        if await counts.get(tx, "stale") == 0:
            await app.async_client.run(lambda tx: counts.set(tx, "stale", 1), id=unique())
        await counts.set(tx, "stale", 2)

    app.run(lambda tx: counts.set(tx, "stale", 0))
    assert run(app, workflow).repairs == 1
    return results


steps = Table()
REUSED, REPEATED = True, False


@steps(REUSED)
async def side_by_side_and_their_join(tx):
    return await tx.all(*(functools.partial(ask, turns=turns) for turns in (9, 1, 5, 5))), await ask(tx)


@steps(REUSED)
async def side_by_side_on_threads(tx):
    return await tx.all(*(functools.partial(on_a_thread, number=number % 2) for number in range(6)))


@steps(REUSED)
async def beside_a_stale_read(tx):
    return (await tx.all(lambda tx: counts.get(tx, "stale"), lambda tx: ask(tx, 50)))[1]


@steps(REUSED)
async def after_reads_that_change_places(tx):
    await asyncio.gather(*(counts.get(tx, key) for key in ("ab" if tx.run == 1 else "ba")))
    return await ask(tx)


@steps(REUSED)
async def twice_with_one_input(tx):
    first, second = await pure(tx), await pure(tx)
    assert first != second
    return first, second


@steps(REUSED)
async def pure_after_a_stale_read_and_in_another_place(tx):
    return (await tx.all(*[ask] * await counts.get(tx, "stale"), pure))[-1]


@steps(REUSED)
async def after_a_failed_try(tx):
    board["fails"] = True
    try:
        return await flaky(tx)
    except ConnectionError:
        return await flaky(tx)


@steps(REUSED)
async def given_an_id_that_a_step_has_made(tx):
    return await ask(tx, about=str(await ask(tx)))


@steps(REPEATED)
async def unseen_step_input(tx):
    return await ask(tx, about=uuid.uuid4().hex)


@steps(REPEATED)
async def given_none_where_a_field_was_unset(tx):
    return await pure(tx, about=Patch() if tx.run == 1 else Patch(email=None))


@steps(REPEATED)
async def given_its_default_where_a_field_was_unset(tx):
    return await pure(tx, about=Patch() if tx.run == 1 else Patch(active=True))


@steps(REPEATED)
async def step_reads_a_global(tx):
    board["count"] = await counts.get(tx, "stale")
    return await from_the_board(tx)


@steps(REPEATED)
async def step_reads_what_a_failed_function_has_left_in_a_global(tx):
    def look(tx):
        board["count"] = counts.find(tx, prefix="stale")["stale"]
        raise LookupError

    with contextlib.suppress(LookupError):
        await tx.all(app.transactional(look))
    return await tx.all(from_the_board)


@steps(REPEATED)
async def step_reads_another_steps_result_from_a_global(tx):
    board["count"] = await pure(tx, tx.run)
    return await from_the_board(tx)


@pytest.mark.parametrize(("body", "reused"), steps)
def test_a_repair(body, reused):
    first, second = with_a_repair(body)
    assert (first == second) == reused


def test_branches_that_change_places_keep_their_results():
    async def body(tx):
        first_has_ended = asyncio.Event()

        async def play(tx, name):
            lane.set(name)
            if name == "ab"[tx.run - 1]:
                await first_has_ended.wait()
            result = await from_the_context(tx)
            first_has_ended.set()
            return result

        return await tx.all(lambda tx: play(tx, "a"), lambda tx: play(tx, "b"))

    assert with_a_repair(body) == [["a", "b"], ["a", "b"]]


def test_step_picks_from_afar_and_gives_a_copy_in_every_run():
    async def body(tx):
        drivers = [{"busy": False}]
        picks = await first_of(tx, drivers), await tx.step("pick", 0, lambda: asyncio.sleep(0, drivers[0]), pure=True)
        return [(pick == drivers[0], pick is drivers[0]) for pick in picks]

    assert with_a_repair(body) == [[(True, False)] * 2] * 2


def test_step_changes_its_input_and_is_refused():
    with pytest.raises(TypeError, match="changed its argument messages"):
        app.run(lambda tx: append_to(tx, ["question"]))
    messages = ["question"]
    with pytest.raises(sluice.AbortedError, match="changed its input"):
        app.run(lambda tx: tx.step("ask", messages, lambda: messages.append("reply"), pure=True))


def test_a_step_cannot_capture_a_run_or_take_its_tx():
    with pytest.raises(TypeError, match="before the app starts"):
        app.run(lambda tx: app.recorded(lambda: tx.run)(tx))
    with pytest.raises(TypeError, match="gets no tx"):
        new_app().recorded(lambda tx: tx.pause("go on?"))
    with pytest.raises(TypeError, match="must be too"):
        app.run(ask)
    (other := new_app()).recorded(lambda: 1)
    with pytest.raises(ValueError, match="give one of them a name"):
        other.recorded(lambda: 2)


def test_stream_in_a_stale_context_is_shown_again_by_a_repair():
    screen = Screen()
    first, second = with_a_repair(lambda tx: draft(tx, "Ada", emit=tx.provisional(screen.send)))
    assert (second, screen) == (first, ["Ada", {"words": [first]}])
    with pytest.raises(sluice.SluiceError, match="can emit no more"):
        board["emit"]("late")


def test_step_streams_before_an_approval():
    screen, committed, gateway = Screen(), threading.Event(), f"http://{GATEWAYS.split(',')[0]}/v1"
    pay = app.irreversible(name=unique(), approval=3600, **HELD)(lambda text: None)

    @app.workflow(name=unique())
    def chat(tx) -> str:
        pay(tx, word := draft(tx, "Ada", emit=tx.provisional(screen.send)))
        tx.after_commit(committed.set)
        return word

    def waiting():
        approvals = fetch(f"{gateway}/ListApprovals", b"{}").get("pending", [])
        return [each for each in approvals if each["workflow"] == handle.id]

    handle = chat.start()
    until(waiting)
    fetch(
        f"{gateway}/Judge",
        json.dumps({"workflow": handle.id, "digest": waiting()[0]["digest"], "kind": "APPROVE"}).encode(),
    )
    word = handle.result(MAX_WAIT_SECONDS)
    assert committed.wait(MAX_WAIT_SECONDS) and screen == ["Ada", {"words": [word]}]


class Mail(pydantic.BaseModel):
    id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)
    to: Iterable[str] = ()
    _lock: object = pydantic.PrivateAttr(default_factory=threading.Lock)


@dataclasses.dataclass
class Pool:
    uses: dict[int, bool]


def test_input_differs_between_workers_and_first_use_fails_a_question_no_more():
    screen, shared = Screen(), Pool({})

    @app.workflow(name=unique())
    def send(tx, mail: Mail, pool=shared) -> str:
        pool.uses[next(serial)] = True
        word = draft(tx, "Ada", emit=tx.provisional(screen.send))
        return tx.pause(word) and word

    handle = send.start({"to": ["ann"]})
    app.answer(status := paused(handle), True)
    assert (handle.result(MAX_WAIT_SECONDS), screen) == (status.question, ["Ada", {"words": [status.question]}])


def test_private_id_is_made_anew_and_a_step_has_that_of_its_own_run():
    @app.workflow(name=unique())
    def send(tx, mail: Mail) -> bool:
        drafted = first_of(tx, [str(mail.id)])
        return tx.pause("go on?") and drafted == str(mail.id)

    handle = send.start({})
    app.answer(paused(handle), True)
    assert handle.result(MAX_WAIT_SECONDS)


def test_branches_that_ask_the_same_in_another_order_get_their_own_answers():
    @app.workflow(name=unique())
    async def refunds(tx) -> list[str]:
        async def review(tx, turns):
            await ask.__wrapped__(turns)
            return await tx.pause("Refund it?")

        turns = (0, 50) if tx.attempt.number == 1 else (50, 0)
        return await tx.all(lambda tx: review(tx, turns[0]), lambda tx: review(tx, turns[1]))

    handle = refunds.start()
    for answer in "the first", "the second":
        app.answer(paused(handle), answer)
    assert handle.result(MAX_WAIT_SECONDS) == ["the first", "the second"]


def test_a_step_whose_type_has_changed_is_run_again():
    def release(**fields):
        worker, kind = new_app(), pydantic.create_model("Quote", **dict.fromkeys(fields, (str, ...)))

        @worker.recorded
        def quote() -> kind:
            return kind(**fields)

        return worker, worker.workflow(name=name)(lambda tx: [quote(tx).model_dump(), tx.pause("go on?")][0])

    name = unique()
    (old, priced), (new, _) = release(cents="9"), release(cents="9", currency="EUR")
    with old:
        status = paused(priced.start())
    with new:
        new.answer(status, True)
        assert new.result(status.id, MAX_WAIT_SECONDS) == {"cents": "9", "currency": "EUR"}


@pytest.mark.parametrize(
    ("fields", "reused"), [(["amount"], False), (["cents", "tax"], False), (["cents"], True)], ids=str
)
@pytest.mark.parametrize("more", [{}, {"id": "a member of the provider's own"}], ids=["", "a dict with more members"])
def test_renamed_field_of_a_step_is_zero(fields, reused, more):
    def release(fields):
        kind = pydantic.create_model("Refund", **dict.fromkeys(fields, (int, 0)))

        def assess() -> list[kind]:
            runs.append(fields)
            return [{fields[0]: 4200, **more}]

        return new_app().recorded(pure=True)(assess)

    async def refund(tx):
        [assessed] = await (old if tx.run == 1 else new)(tx)
        return next(iter(assessed.model_dump().values()))

    runs, old, new = [], release(["cents"]), release(fields)
    assert with_a_repair(refund) == [4200, 4200]
    assert len(runs) == (1 if reused else 2)


@pytest.mark.parametrize("default", [0, None, []], ids=str)
@pytest.mark.parametrize("is_new", [False, True])
def test_only_a_default_that_the_step_has_not_heard_of_runs_it_again(default, is_new):
    def release(**more):
        kind = pydantic.create_model("Price", cents=(int, ...), note=(str | None, None), **more)

        def assess() -> kind:
            return kind(cents=next(serial))

        return new_app().recorded(pure=True)(assess)

    async def price(tx):
        return (await (old if is_new and tx.run == 1 else new)(tx)).cents

    old, new = release(), release(tax=(int | list[int] | None, default))
    first, second = with_a_repair(price)
    assert (first != second) == is_new


def test_a_step_is_reused_if_a_validator_reads_a_member_under_another_name():
    class Quote(pydantic.BaseModel):
        cents: int

        @pydantic.model_validator(mode="before")
        @classmethod
        def from_the_provider(cls, given):
            return {"cents": given["price"]}

    @new_app().recorded(pure=True)
    def quote() -> Quote:
        return {"price": next(serial)}

    first, second = with_a_repair(quote)
    assert first == second
