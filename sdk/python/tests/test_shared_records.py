"""What a write does to the names and the spellings that another worker has stored."""

import dataclasses
import os
import uuid
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Annotated

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS
from pydantic.alias_generators import to_camel

import sluice


@pytest.fixture(scope="module")
def write_back():
    with sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS) as app:

        def write_back(kind, stored, change, index=()):
            """Changes a record in place, and sets what `change` returns, if anything."""
            records = app.records(f"shared-{uuid.uuid4().hex}", kind, index=index)

            def call(tool, **more):
                name, arguments = f"{records.name}.{tool}", {"key": "1", **more}
                return app.client.run(lambda tx: tx.call(name, arguments), id=uuid.uuid4().hex).value

            @app.transactional
            def write():
                if (new := change(records["1"])) is not None:
                    records["1"] = new

            app.run(lambda: records.discard("1"))  # which declares the collection
            call("put", value=stored)
            app.run(write)
            return call("get")

        yield write_back


class Stop(pydantic.BaseModel, alias_generator=to_camel, validate_by_name=True):
    zip_code: str = ""


class Order(pydantic.BaseModel, alias_generator=to_camel):
    crate_count: int = 0
    is_shipped: bool = False
    all_stops: list[Stop] = []


class OpenOrder(Order, extra="allow"):
    pass


def add_crates(order):
    order.crate_count += 10


@pytest.mark.parametrize("kind", [Order, OpenOrder])
def test_a_record_is_written_back_by_the_aliases_by_which_it_was_read(write_back, kind):
    def change(order):
        add_crates(order)
        order.all_stops[0].zip_code = "8"
        order.all_stops.append(Stop(zip_code="9"))

    got = write_back(kind, {"crateCount": 3, "allStops": [{"zipCode": "7"}], "giftNote": "hi"}, change)
    stops = [{"zipCode": "8"}, {"zipCode": "9"}]
    assert got == {"crateCount": 13, "isShipped": False, "allStops": stops, "giftNote": "hi"}


def test_each_field_keeps_its_name_or_its_alias(write_back):
    rest = {"is_shipped": False, "all_stops": []}
    assert write_back(Order, {"crate_count": 3}, add_crates) == {"crate_count": 13, **rest}
    assert write_back(Order, {"crateCount": 3, "is_shipped": False}, add_crates) == {"crateCount": 13, **rest}


def test_a_record_that_has_a_name_and_its_alias_is_read_by_the_name(write_back):
    got = write_back(Order, {"crateCount": 103, "crate_count": 3}, add_crates)
    assert (got["crateCount"], got["crate_count"]) == (103, 13)


@pytest.mark.parametrize("kind", [Order, OpenOrder])
def test_a_record_that_was_set_by_its_aliases_can_be_read(write_back, kind):
    body = {"crateCount": "3", "allStops": [{"zipCode": "7"}]}
    stored = write_back(kind, {"crate_count": 0}, lambda _: body)
    assert write_back(kind, stored, add_crates)["crate_count"] == 13


def test_an_absent_member_gets_no_null_under_its_alias(write_back):
    class Parcel(pydantic.BaseModel, alias_generator=to_camel):
        crate_count: int = 0
        gift_note: str | None = None

    def change(parcels):
        add_crates(parcels[0])

    def clear(parcel):
        parcel.gift_note = None

    assert write_back(Parcel, {"crateCount": 3}, add_crates) == {"crateCount": 13}
    assert write_back(Parcel, {"crateCount": 3, "giftNote": "hi"}, clear) == {"crateCount": 3, "giftNote": None}
    assert write_back(Parcel, {"crateCount": 3, "giftNote": None}, add_crates) == {"crateCount": 13, "giftNote": None}
    noted = {"crateCount": 1, "giftNote": "hi"}
    assert write_back(list[Parcel], [{"crateCount": 3}, noted], change) == [{"crateCount": 13}, noted]


def test_a_record_that_cannot_be_written_by_its_aliases_is_refused(write_back):
    class Load(pydantic.BaseModel):
        crate_count: int = pydantic.Field(0, validation_alias=pydantic.AliasPath("in", 0))

    with pytest.raises(TypeError, match="cannot be written back"):
        write_back(Load, {"in": [3, 4]}, add_crates)
    with pytest.raises(TypeError, match="the index on crate_count would miss it"):
        write_back(Order, {"crateCount": 3}, add_crates, index=["crate_count"])
    with pytest.raises(TypeError, match="cannot be written back"):
        write_back(Order, {"allStops": [{"zipCode": "7"}, {"zip_code": "8"}]}, add_crates)


def test_an_untouched_member_keeps_its_spelling(write_back):
    class Booking(pydantic.BaseModel):
        at: datetime
        epoch: datetime
        day: date
        id: uuid.UUID
        price: Decimal
        crate_count: int

    stored = {"at": "2027-01-06T10:00:00.000Z", "epoch": 1800000000000, "day": "2027-01-06T00:00:00.000Z"}
    stored |= {"id": str(uuid.uuid4()).upper(), "price": 1.5, "crate_count": 3}
    assert write_back(Booking, stored, add_crates, index=["at", "day"]) == stored | {"crate_count": 13}


def test_a_set_keeps_the_text_of_an_unchanged_time_with_a_zone(write_back):
    @dataclasses.dataclass
    class Slot:
        at: datetime
        until: datetime

    def extend(slot):
        return Slot(slot.at, slot.until + timedelta(hours=1))

    at = "2027-01-06T10:00:00.000Z"
    got = write_back(Slot, {"at": at, "until": at}, extend, index=["at"])
    assert got == {"at": at, "until": "2027-01-06T11:00:00Z"}


@pytest.mark.parametrize(
    ("kind", "stored", "assigned", "text"),
    [
        (Annotated[str, pydantic.AfterValidator(lambda phone: phone.lstrip("+"))], "+4790", "4790", "4790"),
        (Annotated[str, pydantic.BeforeValidator(str)], 4790, "4790", "4790"),
        (uuid.UUID, "a" * 32, uuid.UUID("a" * 32), str(uuid.UUID("a" * 32))),
        (Decimal, 1.5, Decimal("1.5"), "1.5"),
        (timedelta, 60, timedelta(minutes=1), "PT1M"),
    ],
)
def test_an_assigned_value_does_not_keep_its_old_text(write_back, kind, stored, assigned, text):
    def change(contact):
        contact.id = assigned
        add_crates(contact)

    contact = pydantic.create_model("Contact", id=(kind, ...), crate_count=(int, 0))
    assert write_back(contact, {"id": stored}, change, index=["id"]) == {"id": text, "crate_count": 10}
