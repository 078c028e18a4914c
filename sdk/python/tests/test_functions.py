"""What only Python has of hosted functions. sdk/scenarios/hosted_test.go has the rest."""

import asyncio
import dataclasses
import datetime
import enum
import inspect
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS
from support import HELD, new_app, unique

import sluice


class Size(enum.Enum):
    SMALL = "small"


class Address(pydantic.BaseModel):
    post_code: str = pydantic.Field(alias="postCode")


@dataclasses.dataclass
class Parcel:
    id: uuid.UUID
    size: Size
    due: datetime.datetime
    price: Decimal
    to: Address
    tags: set[str]
    counts: dict[int, tuple[int, str]]


def test_typed_values_come_back_as_they_were():
    app = new_app()

    @app.read(resources=[])
    def echo(parcel: Parcel, /, times: int = 2, *, note: str | None = None) -> list[Parcel]:
        """Repeats a parcel."""
        return [parcel] * times

    due, price = datetime.datetime.now(datetime.UTC), Decimal("0.1234567890123456789012")
    parcel = Parcel(uuid.uuid4(), Size.SMALL, due, price, Address(postCode="N1"), {"a", "b"}, {1: (2, "c")})
    assert list(inspect.signature(echo).parameters) == ["tx", "parcel", "times", "note"]
    with app:
        assert app.run(lambda tx: echo(tx, parcel, note="n")).value == [parcel, parcel]
        assert [tool.description for tool in app.client.tools if tool.name == "echo"] == ["Repeats a parcel."]
        with pytest.raises(sluice.CallError, match="times"):
            app.run(lambda tx: echo(tx, parcel, "two"))


def test_mistakes_are_found_at_the_decorator():
    app = new_app()

    def takes_a_lock(lock: threading.Event): ...
    def returns_a_lock() -> threading.Event: ...
    def takes_anything(*values): ...
    def charge(customer: str, cents: int): ...

    for function in [takes_a_lock, returns_a_lock, takes_anything]:
        with pytest.raises(TypeError, match=function.__name__):
            app.read(resources=[])(function)
    with pytest.raises(TypeError, match=r"must take \(result, customer, cents\)"):
        app.reversible(
            undo_leaves_trace=False, undo=lambda receipt: None, dedupe="key", key_lifetime=86400, resources=[]
        )(charge)
    with pytest.raises(TypeError, match="generator, whose code would never run"):
        app.reversible(undo=lambda _: (yield), undo_leaves_trace=False)(lambda: None)
    with pytest.raises(TypeError, match="gets no tx"):
        app.read(resources=[])(lambda tx, item: 5)
    with pytest.raises(TypeError, match="dedup: the options here are .*dedupe"):
        app.irreversible(dedup="key")
    app.irreversible(charge)
    with pytest.raises(ValueError, match="named charge already"):
        app.irreversible(charge)


def test_a_function_declared_after_the_start_is_offered_or_refused_at_once():
    with new_app() as app:
        with pytest.raises(sluice.SluiceError, match="a name must be"):
            app.read(name="no spaces", resources=[])(lambda: 0)
        assert app.run(app.read(name="late", resources=[])(lambda: 7)).value == 7


def test_a_function_may_call_a_read_but_no_change():
    app = new_app()
    two = app.read(name="two", resources=[])(lambda: 2)
    send = app.irreversible(name="send", dedupe="none", resources=[], may_refuse=True)(lambda: None)
    with app:
        assert app.run(app.read(name="four", resources=[])(lambda: two() + two())).value == 4
        with pytest.raises(sluice.CallError, match="sneaks calls send"):
            app.run(app.read(name="sneaks", resources=[])(lambda: send()))


def test_an_async_undo_of_a_plain_function_runs_on_the_apps_loop():
    app, undone = new_app(), asyncio.Event()

    async def release(result):
        assert sluice.idempotency_key() and asyncio.get_running_loop() is loops[0]
        undone.set()

    take, loops = (
        app.reversible(
            name="take", undo_leaves_trace=False, undo=release, dedupe="key", key_lifetime=86400, resources=[]
        )(lambda: 1),
        [],
    )

    async def workflow(tx):
        raise KeyError(await take(tx))

    async def main():
        loops.append(asyncio.get_running_loop())
        async with app:
            with pytest.raises(KeyError):
                await app.run_async(workflow)
            await asyncio.wait_for(undone.wait(), MAX_WAIT_SECONDS)

    asyncio.run(main())


@pytest.mark.parametrize("is_async", [False, True])
def test_a_deciding_function_needs_no_thread_that_workflows_hold(is_async):
    app, confirmed = new_app(slots=2), []

    def confirm(order: int) -> None:
        confirmed.append(order)

    async def confirm_async(order: int) -> None:
        confirm(order)

    options = dict(name=unique(), decides=True, dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=[])
    decide = app.irreversible(**options)(confirm_async if is_async else confirm)

    def order(n):
        app.run(lambda tx: decide(tx, n), timeout=MAX_WAIT_SECONDS)

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4))
        async with app:
            await asyncio.gather(*(asyncio.to_thread(order, n) for n in range(12)))

    asyncio.run(main())
    assert sorted(set(confirmed)) == list(range(12))


def test_a_second_run_that_gives_up_before_the_firsts_verdict_has_an_unknown_outcome():
    app, asked, answers, id = new_app(), threading.Event(), threading.Event(), unique()

    @app.irreversible(
        name=unique(), decides=True, dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=[]
    )
    def book() -> None:
        asked.set()
        answers.wait()

    attempts = []

    def decline(tx):
        attempts.append(tx._state)
        raise sluice.Fail("the model says no")

    with app, ThreadPoolExecutor() as pool:
        first = pool.submit(app.run, lambda tx: book(tx), id=id)
        try:
            assert asked.wait(MAX_WAIT_SECONDS)
            while not (attempts and attempts[-1].acknowledged):  # a busy machine may not answer a Begin in time
                with pytest.raises(Exception) as ended:
                    app.run(decline, id=id, give_up_after=0.5)
            assert ended.type is sluice.UnknownOutcomeError
        finally:
            answers.set()
        assert first.result().epoch


def test_a_placeholder_quotes_only_what_the_return_type_requires():
    @dataclasses.dataclass
    class Booking:
        tracking: str
        note: str | None = None
        state: str = "booked"

    app, mailed, arrived = new_app(), [], threading.Event()

    @app.irreversible(name=unique(), **HELD)
    def book() -> Booking:
        return Booking("T1")

    @app.irreversible(name=unique(), **HELD)
    def mail(text: str) -> None:
        mailed.append(text)
        arrived.set()

    def ship(tx, *members):
        booking = book(tx)
        mail(tx, " ".join(booking.ref(member) for member in members))

    with app:
        for member in ("trackng", "note"):
            with pytest.raises(sluice.CallError, match="return type"):
                app.run(lambda tx, member=member: ship(tx, member))
        app.run(lambda tx: ship(tx, "tracking", "state"))
        assert arrived.wait(MAX_WAIT_SECONDS)
    assert mailed == ["T1 booked"]


def test_a_read_must_say_what_it_reads():
    app = new_app()
    for declare in (lambda: app.read(lambda: 5), lambda: app.read(name="price")):
        with pytest.raises(TypeError, match="must say what it reads"):
            declare()
