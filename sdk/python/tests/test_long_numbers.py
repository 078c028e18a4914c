"""A fraction is a `Decimal` unless a type says otherwise. It must still be a number when a model passes it on."""

import dataclasses
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Annotated, Any

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, until
from support import GATEWAYS, REVERSIBLE, app, paused, unique  # noqa: F401
from typing_extensions import TypedDict

import sluice
from sluice._values.codec import Codec
from sluice._values.json import decode, encode

THIRD = "0.33333333333333333333"
ROW = '{"rates":[' + THIRD + ',0.5],"text":"' + THIRD + '"}'


@dataclasses.dataclass
class Box:
    row: Any


class Loose(pydantic.BaseModel):
    model_config = pydantic.ConfigDict(extra="allow")


@pytest.mark.parametrize("hint", [Any, object, dict, dict[str, Any], dict[str, Any] | None, Loose])
def test_a_long_number_stays_a_number_where_a_model_declares_no_type(hint):
    model = pydantic.create_model("Put", row=(hint, ...))
    assert encode(model(row=decode(ROW))) == '{"row":' + ROW + "}"
    assert Codec(model, "it").round_trip(model(row=decode(ROW)))[0] == '{"row":' + ROW + "}"


def test_a_long_number_stays_a_number_in_a_nested_dataclass_or_a_root_model():
    model = pydantic.create_model("Put", boxes=(list[Box], ...))
    assert encode(model(boxes=[Box(decode(ROW))])) == '{"boxes":[{"row":' + ROW + "}]}"
    assert encode(pydantic.RootModel[dict[str, Any]](decode(ROW))) == ROW


def test_other_decimals_are_still_strings():
    class Price(pydantic.BaseModel):
        amount: Decimal

    class Order(pydantic.BaseModel):
        annotated: Annotated[Any, pydantic.PlainSerializer(str)]
        declared: Decimal
        decorated: Any
        either: Decimal | dict[str, Any]
        nested: Any

        @pydantic.field_serializer("decorated")
        def spell(self, value):
            return str(value)

    third = Decimal(THIRD)
    thirds = dict.fromkeys(["annotated", "declared", "decorated", "either"], third)
    order = Order(**thirds, nested=Price(amount=third))
    assert decode(encode(order)) == order.model_dump(mode="json")


class Line(TypedDict):
    amount: Decimal
    meta: dict[str, Any]


class WithEncoders(pydantic.BaseModel):
    model_config = {"json_encoders": {date: date.isoformat}}
    value: dict[str, Any]


class WithSerializer(pydantic.BaseModel):
    value: dict[str, Any]

    @pydantic.model_serializer(mode="wrap")
    def without_nulls(self, dump):
        return {name: member for name, member in dump(self).items() if member is not None}


class WithFieldSerializer(pydantic.BaseModel):
    value: dict[str, Any]

    @pydantic.field_serializer("*")
    def in_utc(self, value):
        return value.astimezone(UTC) if isinstance(value, datetime) else value


def holding(kind):
    return pydantic.create_model("Holder", value=(kind, ...))


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        *((kind, '{"price":10.50}') for kind in (WithEncoders, WithSerializer, WithFieldSerializer)),
        (holding(list[Line] | None), '[{"amount":"1.50","meta":{"price":10.50}}]'),
        (holding(tuple[Decimal, Any]), '["1.50",10.50]'),
        (holding(dict[str, Any] | list[Decimal]), '{"price":10.50}'),
    ],
)
def test_a_number_that_a_model_has_read_with_no_type_is_written_as_a_number(kind, value):
    text = f'{{"value":{value}}}'
    read = Codec(kind).load(text)
    assert Codec(kind).round_trip(read)[0] == encode(read) == text


def test_only_a_type_makes_a_float():
    loaded = Codec(tuple[Decimal | None, dict[str, Decimal], float, Any]).load('[10.50, {"a": 2.0}, 10.50, 10.50]')
    assert repr(loaded) == "(Decimal('10.50'), {'a': Decimal('2.0')}, 10.5, Decimal('10.50'))"
    loaded = Codec(tuple[pydantic.StrictFloat, int | float, Decimal | float, pydantic.JsonValue]).load(
        "[0.5, 2.0, 0.1, [0.5]]"
    )
    assert repr(loaded) == "(0.5, 2.0, Decimal('0.1'), [0.5])"


def test_an_update_keeps_the_text_of_other_numbers(app):  # noqa: F811
    prices, key = app.records("scaled_prices", dict[str, Decimal]), unique()
    app.run(lambda tx: prices.set(tx, key, {"net": Decimal("10.50")}))
    app.run(lambda tx: prices.update(tx, key, tax=Decimal("2.10")))
    assert app.run(lambda tx: list(map(str, prices.get(tx, key).values()))).value == ["10.50", "2.10"]


@pytest.mark.parametrize("nested", [False, True])
def test_an_append_keeps_the_other_items_as_they_are_stored(app, nested):  # noqa: F811
    key, old, new = unique(), "2027-01-02T01:30:00.123456789+02:00", datetime(2030, 1, 1)
    times = app.records(f"times_{nested}".lower(), dict[str, list[datetime]] if nested else list[datetime])

    def prepend(tx):
        tx.call(f"{times.name}.put", {"key": key, "value": {"at": [old]} if nested else [old]})
        read = times.get(tx, key)
        times.update(tx, key, at=[new, *read["at"]]) if nested else times.set(tx, key, [new, *read])
        return tx.call(f"{times.name}.get", {"key": key})

    stored = app.run(prepend).value
    assert (stored["at"] if nested else stored) == [new.isoformat(), old]


class Timed(pydantic.BaseModel, frozen=True):
    id: int
    at: datetime


@pytest.mark.parametrize("case", ["new item", "one of two alike", "unread"])
def test_no_item_is_given_the_stored_value_of_another(app, case):  # noqa: F811
    key, at, logs = unique(), "2027-01-02T01:30:00.123456", app.records(f"t{unique()}", dict[str, list[Timed]])
    old = [{"id": 1, "at": at + nanoseconds} for nanoseconds in ("111", "999")[: 2 if "two" in case else 1]]
    item = {"id": 9 if case == "new item" else 1, "at": at}
    app.run(lambda tx: tx.call(f"{logs.name}.put", {"key": key, "value": {"events": old}}))

    def replace(tx):
        if case != "unread":
            logs.get(tx, key)
        logs.update(tx, key, events=[Timed(**item)])
        return tx.call(f"{logs.name}.get", {"key": key})

    assert app.run(replace).value == {"events": [item]}


def test_a_steps_result_keeps_its_scale():
    own = sluice.App(GATEWAYS)

    @own.recorded
    def price() -> Decimal:
        return Decimal("10.50")

    with own:
        assert own.run(lambda tx: str(price(tx))).value == "10.50"


@pytest.mark.parametrize("kind", [dict, dict[str, Any], Any, Loose])
def test_money_with_no_type_is_exact_in_an_answer_a_record_and_a_search(app, kind):  # noqa: F811
    prices = app.records(
        unique(), pydantic.create_model("Row", __base__=Loose, __config__={"frozen": True}) if kind is Loose else kind
    )

    def read(tx):
        tx.call(f"{prices.name}.put", {"key": "1", "value": {"paid": Decimal("100.10"), "each": Decimal("11.06")}})
        rows = tx.call(f"{prices.name}.get", {"key": "1"}), prices.get(tx, "1"), prices.find(tx)["1"]
        return [str(row["paid"] - 3 * row["each"]) for row in map(dict, rows)]

    assert app.run(read).value == ["66.92"] * 3


def test_a_float_and_a_decimal_with_no_type_each_reach_other_code_as_they_were():
    own, given = (
        sluice.App(GATEWAYS),
        {"due": Decimal("66.92"), "paid": Decimal("100.10"), "scores": [0.8, 2.0, 1e-07, 1e22]},
    )
    seen = []

    def note(value):
        seen.append(value)
        return value

    step = own.recorded(note)
    hosted = own.reversible(name=unique(), undo=lambda *values: seen.extend(values), **REVERSIBLE)(note)

    @own.workflow(name=unique())
    def pass_on(tx, value):
        recorded = note(tx.step("plain", None, lambda: value, pure=True))
        return note(step(tx, note(tx.snapshot(lambda tx: recorded))))

    with own:
        handle = pass_on.start(given)
        seen += [handle.result(MAX_WAIT_SECONDS), own.result(handle.id, MAX_WAIT_SECONDS)]
        id = unique()
        seen += [own.run(lambda tx: given, id=id).value for _ in range(2)]
        with pytest.raises(ZeroDivisionError):
            own.run(lambda tx: [note(hosted(tx, given)), 1 / 0])
        until(lambda: len(seen) >= 12)
    assert list(map(repr, seen)) == [repr(given)] * 12


def test_a_steps_model_with_a_decimal_in_an_any_is_reused():
    class Quote(pydantic.BaseModel):
        label: bytes
        lanes: set[str]
        details: Any

    own, quote = sluice.App(GATEWAYS), Quote(label=b"\xff", lanes={"a", "b"}, details={"price": Decimal("10.50")})
    runs = []

    @own.recorded
    def ask() -> Quote:
        runs.append(quote)
        return quote

    @own.workflow(name=unique())
    def book(tx) -> bool:
        return ask(tx) == quote and tx.pause("Book?")

    with own:
        handle = book.start()
        own.answer(paused(handle), True)
        assert (handle.result(MAX_WAIT_SECONDS), len(runs)) == (True, 1)
