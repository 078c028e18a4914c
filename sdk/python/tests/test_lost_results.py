"""A reversible call is undone even if its result shows, only after the effect, that it cannot be sent."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import math
import warnings
from datetime import date
from typing import Annotated

import annotated_types
import pydantic
import pytest
from conftest import fetch, until
from support import GATEWAYS, HELD, REVERSIBLE, app, unique  # noqa: F401

import sluice
from sluice._values.codec import Codec
from sluice._values.salvage import salvage
from sluice._worker.host import _failed

# ruff: noqa: F811

DAY, LARGE = date(2027, 1, 6), b"\xff" * 300_000


@dataclasses.dataclass(frozen=True)
class Page:
    image: bytes


class Booking(pydantic.BaseModel):
    day: date = DAY
    rate: float = 1
    pages: list[Page] = []


class OneWay(Booking):
    label: bytes

    @pydantic.field_serializer("label")
    def as_hex(self, label):
        return label.hex()


def book_and_abort(app, result, undo, kind=None):
    def book() -> kind or type(result):
        return result

    name = unique()
    with pytest.raises(sluice.AbortedError, match="has taken effect, but its result"):
        app.run(app.reversible(name=name, undo=undo, **REVERSIBLE)(book))
    return name


@pytest.mark.parametrize(
    ("result", "use", "expected"),
    [
        (Booking(pages=[Page(LARGE), Page(b"\xfe")]), lambda b: (b.day, b.pages[1]), (DAY, Page(b"\xfe"))),
        (Booking(pages=[Page(b"\xfe" * 100)] * 3000), lambda b: b.day, DAY),
        (Booking(rate=math.nan), lambda b: b.day, DAY),
        (OneWay(label=b"\xff\xfe"), lambda b: b.day, DAY),
        ({"number": 17, "rates": [2.5, math.inf]}, lambda b: (b["number"], b["rates"][0]), (17, 2.5)),
        ({"number": 17, "connection": object()}, lambda b: b["number"], 17),
        (LARGE, lambda _: "by its arguments", "by its arguments"),
    ],
    ids=["a large part", "many parts", "NaN", "a serializer", "no type", "no JSON", "all of it"],
)
def test_an_undo_gets_the_rest_of_the_result(app, result, use, expected):
    cancelled = []
    book_and_abort(app, result, lambda booking: cancelled.append(use(booking)))
    until(lambda: cancelled)
    assert cancelled == [expected]


def swallow(booking):
    with contextlib.suppress(Exception):
        json.dumps({"refund": booking.rate})


async def compare(booking):
    await asyncio.sleep(booking.rate > 0)


@pytest.mark.parametrize(
    "undo", [lambda booking: f"{booking.rate}", lambda booking: 2 * booking.rate, swallow, compare]
)
def test_an_undo_that_uses_a_lost_part_is_parked(app, undo):
    def ask(method, **body):
        return fetch(f"http://{GATEWAYS.split(',')[0]}/v1/{method}", json.dumps(body).encode())

    def parked():
        return [each for each in ask("ListParked").get("parked", []) if each["tool"] == name]

    name = book_and_abort(app, Booking(rate=math.nan), undo)
    until(parked)
    [effect] = parked()
    assert "needs a lost part" in effect["reason"]
    ask("Resolve", effect=effect["effect"], round=effect["round"], action="DONE")


class Cancellation(Booking):
    pass


@dataclasses.dataclass
class Counted:
    label: bytes
    size: int = 0

    def __post_init__(self):
        self.size = len(self.label)


@pytest.mark.parametrize(
    ("kind", "result"), [(Booking | Cancellation, Cancellation(rate=math.nan)), (Counted, Counted(LARGE))]
)
def test_the_rest_is_not_sent_if_it_would_be_another_value(kind, result):
    assert salvage(Codec(kind), result, 1000) == ""


def test_an_undo_takes_an_argument_that_has_lapsed(app):
    charged, refunded = [], []

    def unexpired(day):
        assert not charged, "it has expired"
        return day

    def refund(_, until: date) -> None:
        refunded.append(until)

    @app.reversible(name=unique(), undo=refund, **REVERSIBLE)
    def charge(day: Annotated[date, pydantic.AfterValidator(unexpired)]) -> None:
        charged.append(day)

    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [charge(tx, date(2030, 1, 2)), 1 / 0])
    until(lambda: refunded)
    assert refunded == charged


@pytest.mark.parametrize(
    ("kind", "given", "loaded"),
    [
        (pydantic.FutureDate, "2020-01-02", date(2020, 1, 2)),
        (list[pydantic.FutureDate] | None, ["2020-01-02"], [date(2020, 1, 2)]),
    ],
)
def test_an_undo_with_no_hints_takes_a_time_that_has_passed(kind, given, loaded):
    app, refunded = sluice.App(), []

    @app.reversible(undo=lambda _, day: refunded.append(day), **REVERSIBLE)
    def charge(day: kind) -> None: ...

    arguments = json.dumps({"day": given})
    app._handlers["charge"](sluice.sluice_pb2.Invocation(undo=True, arguments_json=arguments, result_json="null"))
    assert refunded == [loaded]


class Pickup(pydantic.BaseModel):
    day: pydantic.FutureDate


class Voucher(pydantic.BaseModel):
    code: str

    @pydantic.field_validator("code")
    @classmethod
    def in_lower_case(cls, code):
        return code.lower()


with warnings.catch_warnings(action="ignore"):

    class OldField(pydantic.BaseModel):
        code: str
        check = pydantic.validator("code")(lambda cls, code: code)

    class OldRoot(pydantic.BaseModel):
        check = pydantic.root_validator(skip_on_failure=True)(lambda cls, values: values)


@pytest.mark.parametrize(
    "kind",
    [
        *(Annotated[str, pydantic.AfterValidator(str.lower)], list[Voucher], Pickup, Counted, pydantic.FilePath),
        *(OldField, OldRoot, Annotated[str, annotated_types.Predicate(bool)]),
        Annotated[date | str, pydantic.Field(gt=DAY)],
        Annotated[date, pydantic.AfterValidator(pydantic.TypeAdapter(pydantic.FutureDate).validate_python)],
    ],
)
def test_an_undo_that_would_need_a_validator_is_refused_when_it_is_declared(kind):
    def charge(given: kind) -> None: ...

    def quote(given: str) -> kind: ...

    def alike(result: kind, given: kind) -> None: ...

    for function, undo in itertools.product([charge, quote], [alike, lambda _, given: None]):
        with pytest.raises(TypeError, match="give the undo a hint"):
            sluice.App().reversible(undo=undo, **REVERSIBLE)(function)


def test_an_undo_takes_a_result_that_has_lapsed(app):
    expired, released = [], []

    class Hold(pydantic.BaseModel):
        seat: str

        @pydantic.model_validator(mode="after")
        def is_live(self):
            assert not expired, "it has expired"
            return self

    def release(hold: dict) -> None:
        released.append(hold["seat"])

    @app.reversible(name=unique(), undo=release, **REVERSIBLE)
    def hold() -> Hold:
        return Hold(seat="7A")

    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [expired.append(hold(tx)), 1 / 0])
    until(lambda: released)
    assert released == ["7A"]


def test_an_undo_that_needs_only_pydantics_own_checks_is_accepted():
    def charge(url: pydantic.HttpUrl, code: pydantic.constr(max_length=3), page: Page, id: pydantic.UUID4) -> None: ...

    sluice.App().reversible(undo=lambda *_: None, **REVERSIBLE)(charge)


@pytest.mark.parametrize("lapses", [False, True])
def test_an_undo_gets_what_a_validator_has_made_of_an_argument(app, lapses):
    charged, refunded = [], []

    def unused(voucher):
        assert not (lapses and charged), "it has been used"
        return voucher

    def refund(_, voucher: dict) -> None:
        refunded.append(voucher["code"])

    @app.reversible(name=unique(), undo=refund, **REVERSIBLE)
    def charge(voucher: Annotated[Voucher, pydantic.AfterValidator(unused)]) -> None:
        charged.append(voucher.code)

    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [charge(tx, {"code": "SPRING"}), 1 / 0])
    until(lambda: refunded)
    assert refunded == charged == ["spring"]


def test_a_call_is_refused_if_its_undo_would_get_another_value(app):
    def refund(_, dollars: int) -> None: ...

    @app.reversible(name=unique(), undo=refund, **REVERSIBLE)
    def charge(cents: Annotated[int, pydantic.AfterValidator(lambda dollars: 100 * dollars)]) -> None:
        raise AssertionError("it has run")

    with pytest.raises(sluice.RefusedError, match="a validator changes cents to 500"):
        app.run(lambda tx: charge(tx, 5))


def test_a_refusal_of_the_arguments_is_marked_as_the_sdks():
    app = sluice.App()

    @app.irreversible(decides=True, dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=[])
    def book(pickup: pydantic.FutureDate) -> None:
        raise sluice.Refused("full")

    for pickup, unrun in ("2020-01-02", True), ("2999-01-02", False):
        invocation = sluice.sluice_pb2.Invocation(arguments_json=json.dumps({"pickup": pickup}))
        with pytest.raises(sluice.Refused) as refusal:
            app._handlers["book"](invocation)
        assert _failed(invocation, refusal.value).unrun == unrun


@dataclasses.dataclass
class Labelled:
    tracking: str
    label: str


@pytest.mark.parametrize(
    "terms", [HELD, {"dedupe": "none", "resources": [], "never_refuses": True}], ids=["key", "none"]
)
def test_a_quote_finds_its_part_of_a_result_that_is_too_large_to_keep(app, terms):
    mails = []

    @app.irreversible(name=unique(), **terms)
    def book() -> Labelled:
        return Labelled("T1", "x" * 300_000)

    @app.irreversible(name=unique(), **HELD)
    def mail(text: str) -> None:
        mails.append(text)

    app.run(lambda tx: mail(tx, book(tx).ref("tracking")) and None)
    until(lambda: mails)
    assert mails == ["T1"]
