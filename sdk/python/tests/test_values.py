"""A value comes back as it was written, or is refused. So do the parts of a record that another worker wrote."""

import asyncio
import collections
import concurrent.futures
import contextlib
import dataclasses
import datetime
import enum
import itertools
from collections.abc import Sequence
from decimal import Decimal
from typing import Annotated, Any, Literal

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, until
from pydantic.alias_generators import to_camel
from support import REVERSIBLE, app, new_app, unique  # noqa: F401

import sluice
from sluice import sluice_pb2 as pb
from sluice._app.functions import HostedTool
from sluice._values.codec import Codec

# ruff: noqa: F811

DAY = datetime.date(2030, 1, 2)


@dataclasses.dataclass(frozen=True)
class Deposit:
    amount: int


@dataclasses.dataclass(frozen=True)
class Withdrawal:
    amount: int


@dataclasses.dataclass(frozen=True)
class Fee(Deposit):
    kind: Literal["fee"] = "fee"


class Small(enum.IntEnum):
    ONE = 1


class Large(enum.IntEnum):
    ONE = 1


class Parcel(pydantic.BaseModel, frozen=True):
    model_config = pydantic.ConfigDict(alias_generator=to_camel, serialize_by_alias=True, validate_by_name=True)
    tracking_number: str | None = None


@dataclasses.dataclass(frozen=True)
class Post:
    tags: Sequence[str] = ()


CHANGED = [
    (Deposit | Withdrawal, Withdrawal(50)),
    (list[Deposit | Withdrawal], [Deposit(1), Withdrawal(50)]),
    (Deposit, Fee(1)),
    (Small | Large, Large.ONE),
    (dict, {17: "crate"}),
    (Any, {"due": DAY}),
    (Any, [(1, "a")]),
    (Any, {"a"}),
    (Any, Deposit(1)),
    (Any, b"label"),
]
KEPT = [
    (Any, Decimal("0.1"), None),
    (Parcel, Parcel(tracking_number="TRK-1"), None),
    (dict[int, tuple[datetime.date, Decimal]], {1: (DAY, Decimal("0.10"))}, None),
    (Deposit, Deposit("7"), Deposit(7)),
    (Deposit, {"amount": 7}, Deposit(7)),
    (list[int], (1, 2), [1, 2]),
    (Sequence[int], (1, 2), [1, 2]),
    (Post, Post(), Post([])),
    (datetime.date, "2030-01-02", DAY),
    (Annotated[str, pydantic.StringConstraints(to_lower=True)], "ADA", "ada"),
]


def write_and_read(app, kind, value):
    records = app.records(unique(), kind)
    app.run(lambda tx: records.set(tx, "one", value))
    return app.run(lambda tx: records.get(tx, "one")).value


@pytest.mark.parametrize(("kind", "value"), [*CHANGED, (Annotated[int, pydantic.AfterValidator(lambda n: n + 1)], 1)])
def test_a_record_that_would_change_is_refused(app, kind, value):
    with pytest.raises(TypeError, match="would come back from JSON as"):
        write_and_read(app, kind, value)


@pytest.mark.parametrize(("kind", "value"), [*CHANGED, (Annotated[int, pydantic.AfterValidator(lambda n: n + 1)], 1)])
def test_a_member_that_would_change_is_refused(app, kind, value):
    records = app.records(unique(), dict[str, kind])
    with pytest.raises(TypeError, match="would come back from JSON as"):
        app.run(lambda tx: (records.set(tx, "one", {}), records.update(tx, "one", member=value)))


def test_a_record_with_a_field_that_its_constructor_lacks_is_refused(app):
    @dataclasses.dataclass(frozen=True)
    class Account:
        balance: int = dataclasses.field(default=0, init=False)

    object.__setattr__(account := Account(), "balance", 50)
    with pytest.raises(TypeError, match="would come back from JSON as"):
        write_and_read(app, Account, account)


@pytest.mark.parametrize(("kind", "value", "converted"), KEPT)
def test_a_record_comes_back_in_its_type(app, kind, value, converted):
    assert write_and_read(app, kind, value) == (converted or value)


@pytest.mark.parametrize(("kind", "value"), CHANGED)
def test_an_argument_or_a_result_that_would_change_is_refused(kind, value):
    app = new_app()

    def take(entry: kind) -> None:
        pass

    def give() -> kind:
        return value

    def takes(tx, entry: kind) -> None:
        pass

    def gives(tx) -> kind:
        return value

    taking, giving = app.read(name=unique(), resources=[])(take), app.read(name=unique(), resources=[])(give)
    takes, gives = app.workflow(name=unique())(takes), app.workflow(name=unique(), tries=1)(gives)
    taking_step, giving_step = app.recorded(take), app.recorded(give)
    with app:
        for call in [
            lambda: app.run(lambda tx: taking(tx, value)),
            lambda: takes.start(value),
            lambda: app.run(lambda tx: taking_step(tx, value)),
            lambda: app.run(giving_step),
        ]:
            with pytest.raises(TypeError, match="would come back from JSON as"):
                call()
        for call in [lambda: app.run(giving), lambda: gives.start().result(MAX_WAIT_SECONDS)]:
            with pytest.raises(sluice.SluiceError, match="would come back from JSON as"):
                call()


def test_an_irreversible_call_that_its_function_could_not_load_fails_before_the_commit():
    def even(n):
        assert n % 2 == 0
        return n

    def send(n: Annotated[int, pydantic.AfterValidator(even)]) -> None:
        pass

    app = new_app()
    call = app.irreversible(name=unique(), dedupe="key", key_lifetime=86400, resources=[], never_refuses=True)(send)
    with app, pytest.raises(sluice.CallError, match="does not fit its type hint"):
        app.run(lambda tx: call(tx, 1))


class Seat(pydantic.BaseModel):
    reference: str = pydantic.Field(default_factory=unique)


def test_an_undo_gets_the_defaults_of_its_call():
    app, held, released, name = new_app(), [], [], unique()

    @app.reversible(
        name=name,
        undo_leaves_trace=False,
        undo=lambda _, seat: released.append(seat.reference),
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )
    def hold(seat: Seat) -> None:
        held.append(seat.reference)

    with app:
        with pytest.raises(ZeroDivisionError):
            app.run(lambda tx: (hold(tx, {}), 1 / 0))
        until(lambda: released)
        with pytest.raises(ZeroDivisionError):
            app.client.run(lambda tx: (tx.call(name, {"seat": {}}), 1 / 0), id=name)
        until(lambda: len(released) == 2)
    assert held == released


today = [DAY]


@dataclasses.dataclass(frozen=True)
class Stay:
    day: datetime.date = dataclasses.field(default_factory=lambda: today[0])
    guests: list[str] = dataclasses.field(default_factory=list)


@pytest.mark.parametrize("is_async", [False, True])
def test_each_run_of_a_call_and_its_undo_get_the_same_defaults_from_a_caller_without_the_function(is_async):
    app, name, seen, today[0] = new_app(), unique(), [], DAY

    def hold(stays: list[Stay], nights: int = 1) -> None:
        today[0] += datetime.timedelta(days=1)
        seen.append((stays, nights))
        if len(seen) == 1:
            raise OSError("its answer was lost")

    async def hold_async(stays: list[Stay], nights: int = 1) -> None:
        hold(stays, nights)

    def release(_, stays, nights):
        seen.append((stays, nights))

    app.reversible(name=name, undo_leaves_trace=False, undo=release, dedupe="key", key_lifetime=86400, resources=[])(
        hold_async if is_async else hold
    )
    with app:
        with pytest.raises(ZeroDivisionError):
            app.client.run(lambda tx: (tx.call(name, {"stays": [{}]}), 1 / 0), id=unique())
        until(lambda: len(seen) == 3)
    assert seen == [([Stay(DAY)], 1)] * 3


class Visit(pydantic.BaseModel):
    day: Annotated[datetime.date | None, pydantic.AfterValidator(lambda day: day or today[0])]


def test_an_undo_gets_the_value_that_took_the_place_of_its_calls_null():
    app, name, seen, today[0] = new_app(), unique(), [], DAY

    def release(_, visit: dict[str, datetime.date]) -> None:
        seen.append(visit["day"])

    @app.reversible(name=name, undo_leaves_trace=False, undo=release, dedupe="key", key_lifetime=86400, resources=[])
    def hold(visit: Visit) -> None:
        seen.append(visit.day)
        today[0] += datetime.timedelta(days=1)

    with app:
        with pytest.raises(ZeroDivisionError):
            app.client.run(lambda tx: (tx.call(name, {"visit": {"day": None}}), 1 / 0), id=unique())
        until(lambda: len(seen) == 2)
    assert seen == [DAY, DAY]


def test_a_null_is_refused_if_no_argument_can_stand_for_what_takes_its_place():
    app, name = new_app(), unique()
    Weekday = Annotated[datetime.date | None, pydantic.AfterValidator(lambda day: (day or today[0]).strftime("%A"))]

    def release(_, day: str | None) -> None: ...

    @app.reversible(name=name, undo_leaves_trace=False, undo=release, dedupe="key", key_lifetime=86400, resources=[])
    def hold(day: Weekday) -> None:
        pass

    with app, pytest.raises(sluice.SluiceError, match="would get other arguments"):
        app.client.run(lambda tx: tx.call(name, {"day": None}), id=unique())


def test_the_undo_of_a_later_release_gets_the_default_of_its_call():
    old, new, name, released = new_app(), new_app(), unique(), []
    declare = {"name": name, "undo": lambda _, nights: released.append(nights), **REVERSIBLE}
    old.reversible(**declare)(lambda nights=1: None)
    new.reversible(**declare)(lambda nights=2: None)

    def workflow(tx):
        tx.call(name, {})
        old.stop()
        new.start()
        raise LookupError

    with old, new_app() as caller:
        try:
            with pytest.raises(LookupError):
                caller.client.run(workflow, id=unique())
            until(lambda: released)
        finally:
            new.stop()
    assert released == [1]


def test_an_undo_is_given_plain_json_but_never_another_value():
    assert Codec(Any).dump_for_an_undo((DAY, Deposit(1))) == '["2030-01-02",{"amount":1}]'
    assert Codec(int).dump_for_an_undo("many") == '"many"'  # the undo is parked until its hint is put right
    assert Codec(Deposit | Withdrawal).dump_for_an_undo(Withdrawal(50)) == ""


@dataclasses.dataclass(frozen=True)
class Place:
    city: str


@dataclasses.dataclass(frozen=True)
class Order:
    to: Place
    stops: list[Place]
    shipped: bool


STORED = {"to": {"city": "Oslo", "street": "Kai 1"}, "stops": [{"city": "Moss", "pier": 2}], "shipped": False, "n": 1}


@pytest.fixture
def change(app):
    """Changes STORED through a type that lacks some of its members, and returns what is stored then."""
    name = unique()
    orders = app.records(name, Order)

    def change(**members):
        app.run(lambda tx: tx.call(f"{name}.put", {"key": "1", "value": STORED}))
        app.run(lambda tx: orders.update(tx, "1", **members))
        return app.run(lambda tx: tx.call(f"{name}.get", {"key": "1"})).value

    return change


def test_unknown_members_are_kept_at_any_depth(change):
    assert change(shipped=True) == STORED | {"shipped": True}


def test_a_change_beside_a_nested_unknown_member_is_refused(change):
    for members in [
        {"to": Place("Bergen")},
        {"stops": [Place("Son"), Place("Moss")]},
        {"stops": [Place("Moss"), Place("Son")]},
    ]:
        with pytest.raises(ValueError, match="this change would lose them"):
            change(**members)


@contextlib.contextmanager
def releasing(_):
    yield


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("undo", [lambda _: map(print, "ab"), releasing, lambda _: [asyncio.sleep(0)]])
def test_an_undo_that_returns_its_work_undone_is_not_done(undo):
    tool = HostedTool(new_app(), lambda: None, "reversible", undo, {})
    with pytest.raises(TypeError, match="or its undo returned"):
        tool.serve(pb.Invocation(undo=True, arguments_json="{}", result_json="null"))


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize(
    "work",
    [
        lambda: [asyncio.sleep(0)],
        lambda: {"to": [asyncio.sleep(0)]},
        lambda: concurrent.futures.Future(),
        lambda: itertools.starmap(print, ["a"]),
        lambda: dataclasses.make_dataclass("Sent", ["mails"])([asyncio.sleep(0)]),
        lambda: pydantic.RootModel[Any]([asyncio.sleep(0)]),
        lambda: collections.deque([asyncio.sleep(0)]),
        lambda: {"ada": asyncio.sleep(0)}.values(),
        lambda: zip("a", map(print, "a"), strict=True),
        lambda: enumerate([asyncio.sleep(0)]),
    ],
)
def test_a_function_that_returns_its_work_undone_is_not_done(work):
    tool = HostedTool(new_app(), work, "irreversible", None, {})
    with pytest.raises(TypeError, match="or its undo returned"):
        tool.serve(pb.Invocation(arguments_json="{}"))


def test_an_undo_that_returns_a_zip_of_finished_work_is_done():
    tool = HostedTool(new_app(), lambda: None, "reversible", lambda _: zip("a", enumerate([True]), strict=True), {})
    assert tool.serve(pb.Invocation(undo=True, arguments_json="{}", result_json="null")).value_json == "null"


def test_an_object_can_be_an_async_undo():
    class Release(list):
        async def __call__(self, result):
            self.append(result)

    release = Release([0])
    tool = HostedTool(new_app(), lambda: 1, "reversible", release, {})
    asyncio.run(tool.serve_async(pb.Invocation(undo=True, arguments_json="{}", result_json="1")))
    assert release == [0, 1]
