"""A result is carried whole, with its bytes as base64, or its type is refused before anything has happened."""

import dataclasses
from collections.abc import Iterable
from typing import Annotated, Any

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, until
from support import REVERSIBLE, new_app, unique

import sluice
from sluice._values.codec import Codec

LABEL, BASE64 = b"\xfb\xff\x00\x89", '"+/8AiQ=="'


@dataclasses.dataclass(frozen=True)
class Page:
    image: Annotated[bytes, pydantic.Field(max_length=4)]


class Booking(pydantic.BaseModel, frozen=True):
    number: str = "abcd"  # which looks like base64
    label: bytes | None = pydantic.Field(None, alias="png")
    pages: list[Page] = []


class Hex(pydantic.BaseModel, ser_json_bytes="hex", val_json_bytes="hex"):
    label: bytes


class Encoded(pydantic.BaseModel):
    label: pydantic.Base64Bytes


class Tree(pydantic.BaseModel):
    leaves: "list[Tree | bytes]"


@pytest.mark.parametrize(
    ("kind", "value", "text"),
    [
        (bytes, LABEL, "@"),
        (bytes, b"", '""'),
        (bytes | int, LABEL, "@"),
        (dict[str, tuple[str, bytes]], {"a": ("abcd", LABEL)}, '{"a":["abcd",@]}'),
        (Page, Page(LABEL), '{"image":@}'),
        (Booking, Booking(png=LABEL, pages=[Page(LABEL)]), '{"label":@,"number":"abcd","pages":[{"image":@}]}'),
        (pydantic.RootModel[set[bytes]], pydantic.RootModel[set[bytes]]({LABEL}), "[@]"),
        (Tree, Tree(leaves=[Tree(leaves=[LABEL])]), '{"leaves":[{"leaves":[@]}]}'),
        (Encoded, Encoded(label=b"+/8AiQ=="), '{"label":@}'),
        (Hex, Hex(label=LABEL), '{"label":"fbff0089"}'),
    ],
)
def test_bytes_are_standard_base64_unless_their_type_spells_them(kind, value, text):
    assert Codec(kind).round_trip(value) == (text.replace("@", BASE64), value)


@pytest.mark.parametrize("label", [bytearray(LABEL), memoryview(LABEL).cast("c")])  # as a database's driver gives
def test_a_buffer_is_sent_as_its_bytes(label):
    assert Codec(bytes).round_trip(label) == (BASE64, LABEL)


def test_text_that_is_not_base64_is_refused():
    with pytest.raises(ValueError, match="must be standard base64"):
        Codec(bytes).load('"-_8AiQ=="')


def test_a_label_reaches_the_workflow_its_steps_its_records_and_the_undo():
    app, cancelled = new_app(), []
    bookings = app.records(unique(), Booking)

    @app.reversible(name=unique(), undo=lambda booking, label: cancelled.append((booking.label, label)), **REVERSIBLE)
    def book(label: bytes) -> Booking:
        return Booking(png=label)

    @app.recorded
    def scan(booking: Booking) -> Page:
        return Page(booking.label)

    @app.workflow(name=unique())
    def ship(tx, label: bytes) -> Booking:
        bookings.set(tx, "1", booking := book(tx, label))
        bookings.update(tx, "1", pages=[scan(tx, booking)], label=label[::-1])
        return bookings.get(tx, "1")

    with app:
        assert ship.start(LABEL).result(MAX_WAIT_SECONDS) == Booking(png=LABEL[::-1], pages=[Page(LABEL)])
        with pytest.raises(ZeroDivisionError):
            app.run(lambda tx: (book(tx, LABEL), 1 / 0))
        until(lambda: cancelled)
    assert cancelled == [(LABEL, LABEL)]


@pytest.mark.parametrize("result", [{"label": LABEL}, pydantic.create_model("Loose", label=(Any, ...))(label=LABEL)])
def test_a_booking_whose_bytes_have_no_type_is_undone(result):
    app, cancelled = new_app(), []
    book = app.reversible(name=unique(), undo=lambda booking: cancelled.append(booking), **REVERSIBLE)(lambda: result)
    with app:
        with pytest.raises(sluice.AbortedError, match="would come back from JSON as"):
            app.run(book)
        until(lambda: cancelled)
    assert cancelled == [{"label": BASE64.strip('"')}]


@pytest.mark.parametrize(
    "kind",
    [
        str | bytes,
        Page | dataclasses.make_dataclass("Link", [("image", str)]),
        dict[bytes, int],
        pydantic.create_model("Half", __config__={"ser_json_bytes": "base64"}, label=(bytes, ...)),
        pydantic.create_model("Login", token=(pydantic.SecretStr, ...)),
        pydantic.create_model("Hidden", number=(str, pydantic.Field(exclude=True))),
        Iterable[int],
        Annotated[bytes, pydantic.PlainSerializer(lambda label: label.hex())],
        pydantic.create_model("Wrapped", label=Annotated[bytes, pydantic.WrapSerializer(lambda label, _: label.hex())]),
    ],
)
def test_a_result_that_cannot_be_sent_is_refused_where_it_is_declared(kind):
    def book() -> kind: ...

    with pytest.raises(TypeError, match="bytes|cannot be sent"):
        new_app().reversible(undo=lambda _: None, **REVERSIBLE)(book)
