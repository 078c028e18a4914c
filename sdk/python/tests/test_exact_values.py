"""A number keeps its value and its spelling, and a quote excuses only its own place. None of this needs a cluster."""

import dataclasses
import pickle
import sqlite3
from decimal import Decimal
from typing import Annotated, Any, Literal

import pydantic
import pytest
import sqlalchemy

from sluice import sluice_pb2 as pb
from sluice._values.codec import Codec
from sluice._values.json import decode, encode, kept_decimals
from sluice._values.salvage import LOST, quotable
from sluice._values.signature import Members
from sluice._wire.shortcut import Shortcut

QUOTE = "{{sluice:0a:0.tracking}}"


@pytest.mark.parametrize("text", ["19.99", "19.99e0"])
def test_a_validator_of_an_int_is_handed_a_decimal(text: str) -> None:
    cents = Annotated[int, pydantic.BeforeValidator(lambda total: int(total * 100))]
    assert Codec(cents).load(text) == Codec(cents | None).load(text) == 1999


def test_only_a_number_becomes_a_float() -> None:
    assert Codec(Annotated[str, pydantic.BeforeValidator(str)]).load("10.50") == "10.50"
    for kind in (float, int | float, Literal[0.1, "a"], pydantic.StrictFloat, pydantic.JsonValue):
        assert type(Codec(kind).load("0.10")) is float
    assert Codec(int).load("2.0") == 2


def test_a_fraction_compares_with_a_float_by_its_digits() -> None:
    score = decode("0.80")
    assert [score == 0.8, score >= 0.8, 0.8 <= score, score != 0.8, score < 0.8] == [True] * 3 + [False] * 2
    assert score * 2 >= 1.6 and round(1 - score, 1) == 0.2 and sum([score]) == 0.8
    assert decode("0.80000000000000000001") > 0.8
    assert score in {Decimal("0.8")} and pickle.loads(pickle.dumps(score)) == 0.8
    with pytest.raises(TypeError):
        score * 0.5


def test_a_library_takes_a_fraction_for_a_decimal(monkeypatch: pytest.MonkeyPatch) -> None:
    rate, cents = decode("0.80"), sqlalchemy.column("cents", sqlalchemy.Integer)
    assert [type(each.right.type) for each in (cents * rate, cents >= 1 - rate)] == [sqlalchemy.Numeric] * 2
    monkeypatch.setitem(sqlite3.adapters, (Decimal, sqlite3.PrepareProtocol), str)
    assert sqlite3.adapt(rate) == "0.80"


@pytest.mark.parametrize("kind", [float | Decimal, int | float | Decimal | None])
@pytest.mark.parametrize("text", ["10.50", "0.80", "0.12345678901234567890"])
def test_a_union_with_a_float_keeps_a_decimal(kind: Any, text: str) -> None:
    assert repr(Codec(kind).round_trip(Decimal(text))[1]) == f"Decimal('{text}')"
    assert type(Codec(kind, for_code=True).round_trip(0.8)[1]) is float


def test_a_decimal_is_sent_with_no_exponent() -> None:
    assert encode(decode("[0.00000050,0.00000000,1E+2,1E+999999]")) == "[0.00000050,0.00000000,100,1E+999999]"


def test_a_steps_whole_decimal_stays_one() -> None:
    back = decode(encode(kept_decimals({"prices": [Decimal(100), 100]})))["prices"]
    assert [isinstance(each, Decimal) for each in back] == [True, False] and encode(back) == "[100,100]"


class Letter(pydantic.BaseModel):
    to: Annotated[str, pydantic.Field(pattern="@")]
    number: int
    copies: list[int] = pydantic.Field([], max_length=1)


@dataclasses.dataclass
class Text:
    phone: int


@pytest.mark.parametrize("kind", [Letter, Letter | None, Letter | Text])
@pytest.mark.parametrize(
    ("letter", "fits"),
    [
        (QUOTE, True),
        ({"to": "a@b", "number": QUOTE}, True),
        ({"to": QUOTE, "number": 1, "copies": [QUOTE]}, True),
        ({"to": "ada", "number": QUOTE}, False),
        ({"number": QUOTE}, False),
        ({"to": QUOTE, "number": 1, "copies": [1, 2]}, False),
    ],
)
def test_a_quote_excuses_only_its_own_place(kind: Any, letter: Any, fits: bool) -> None:
    parameters = Members("mail", {"letter": kind}, "{}")
    assert (parameters.misfit(encode({"letter": letter}), "") is None) == fits
    assert (parameters.dump({"letter": letter})[1] is None) == fits


def test_a_quote_excuses_what_follows_from_its_own_error() -> None:
    class Parcel(pydantic.BaseModel):
        number: int
        label: str = pydantic.Field(default_factory=lambda given: str(given["number"]))

    depot = Annotated[str, pydantic.AfterValidator(lambda tracking: tracking.split("-")[1])]
    parameters = Members("mail", {"parcel": Parcel, "depot": depot}, "{}")
    assert parameters.misfit(encode({"parcel": {"number": QUOTE}, "depot": QUOTE}), "") is None
    assert parameters.misfit(encode({"parcel": {"number": "x"}}), "") and parameters.misfit('{"depot":"x"}', "")


def test_a_held_result_keeps_what_can_be_quoted() -> None:
    class Booking(pydantic.BaseModel):
        tracking: str
        price: Decimal
        rate: float
        secret: pydantic.SecretStr
        token: str | None = pydantic.Field(None, exclude=True)
        _request: str = "req-1"

    booking = Booking(tracking="T", price="1.50", rate=float("nan"), secret="hush", token="hush")
    (kept,) = quotable([booking])
    assert "hush" not in encode(kept) and [LOST in kept.pop(name) for name in ("rate", "secret")] == [True, True]
    assert kept == {"tracking": "T", "price": "1.50"}


def test_a_quote_takes_no_shortcut() -> None:
    rules = pb.Shortcut(max_bytes=100, arguments=[pb.ArgumentRule(name="text", max_length=100)])
    shortcut = Shortcut(pb.Tool(name="mail", held=True), rules)
    assert shortcut.accepted(encode({"text": "Hello"})) and not shortcut.accepted(encode({"text": QUOTE}))
