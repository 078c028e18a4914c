"""A number that a float would round arrives as a `Decimal`. It must still be a number when a model passes it on."""

import dataclasses
from decimal import Decimal
from typing import Annotated, Any

import pydantic
import pytest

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
        short: Any

        @pydantic.field_serializer("decorated")
        def spell(self, value):
            return str(value)

    third = Decimal(THIRD)
    thirds = dict.fromkeys(["annotated", "declared", "decorated", "either"], third)
    order = Order(**thirds, nested=Price(amount=third), short=Decimal("9.90"))
    assert decode(encode(order)) == order.model_dump(mode="json")
