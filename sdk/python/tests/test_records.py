"""Rule 4 of docs/contract.md, with Python's types. sdk/scenarios has the rest, and record_tools.py has the tools."""

import collections
import contextlib
import copy
import dataclasses
import pickle
import threading
from datetime import date
from typing import Annotated, Any, Literal, NamedTuple

import pydantic
import pytest
import typing_extensions
from pydantic.alias_generators import to_camel
from support import app, unique  # noqa: F401

import sluice

# ruff: noqa: F811

DAY, TIME = date(2027, 1, 6), "2027-01-06T00:00:00.000Z"


class Parcel(pydantic.BaseModel, frozen=True, alias_generator=to_camel):
    crate_count: int = 0
    insured: bool = True
    day: date | None = None


@dataclasses.dataclass(frozen=True, slots=True)
class Pallet:
    crate_count: Annotated[int, pydantic.Field(alias="crateCount")] = 0
    insured: bool = True
    day: date | None = None


each_class = pytest.mark.parametrize("kind", [Parcel, Pallet])


def holding(app, kind, document, **options):
    """Returns a new collection whose record "1" another program has written."""
    records = app.records(unique(), kind, **options)
    app.run(lambda tx: tx.call(f"{records.name}.put", {"key": "1", "value": document}))
    return records


def stored(app, records, key="1"):
    return app.run(lambda tx: tx.call(f"{records.name}.get", {"key": key})).value


def read(app, records):
    return app.run(lambda tx: records.get(tx, "1")).value


class Pair(NamedTuple):
    items: list[int]


class Open(pydantic.BaseModel, frozen=True, extra="allow"):
    items: list[int] = []


@pytest.mark.parametrize(
    ("kind", "document", "change"),
    [
        (Any, {"stock": 10}, lambda record: record.__setitem__("stock", 10)),
        (Any, {"a": [{"b": []}]}, lambda record: record["a"][0]["b"].append(1)),
        (list[int], [2, 1], lambda record: record.sort()),
        (set[int], [1], lambda record: record.add(2)),
        (collections.deque[int], [1], lambda record: record.popleft()),
        (collections.OrderedDict[str, int], {"a": 1}, lambda record: record.move_to_end("a")),
        (collections.Counter[str], {"a": 1}, lambda record: record.update("a")),
        (collections.defaultdict[str, list[int]], {"a": []}, lambda record: record["b"].append(1)),
        (Pair, [[1]], lambda record: record.items.clear()),
        (Open, {}, lambda record: record.items.append(1)),
        (Open, {"more": []}, lambda record: record.more.append(1)),
    ],
)
def test_equal_assignment_is_unseen_no_more_and_a_deep_copy_is_ordinary(app, kind, document, change):
    records = holding(app, kind, document)
    record = read(app, records)
    with pytest.raises(TypeError, match="a record is read-only"):
        change(record)
    assert record == pydantic.TypeAdapter(kind).validate_python(document) == pickle.loads(pickle.dumps(record))
    change(copy.deepcopy(record))
    assert app.run(lambda tx: (records.set(tx, "2", record), records.get(tx, "2"))[1]).value == record


def test_a_type_that_could_change_or_has_two_names_is_refused_where_it_is_declared(app):
    class Split(pydantic.BaseModel, frozen=True):
        count: int = pydantic.Field(validation_alias="qty")

    class Keys(typing_extensions.TypedDict):
        count: Annotated[int, pydantic.Field(alias="qty")]

    for kind, words in [
        (dict[str, list[dataclasses.make_dataclass("Driver", [("name", str)])]], r"@dataclass\(frozen=True\)"),
        (pydantic.create_model("Order") | None, r"class Order\(BaseModel, frozen=True\)"),
        (Split, "read as qty and written as count"),
        (Keys, "cannot have an alias"),
    ]:
        with pytest.raises(TypeError, match=words):
            app.records(unique(), kind)
    with pytest.raises(TypeError, match="never matches a list"):
        app.records(unique(), Open, index=["items"])
    with pytest.raises(sluice.SluiceError, match="1 to 64 letters"):
        app.records("a/b", int)


@pytest.mark.parametrize(
    ("use", "error", "words"),
    [
        (lambda tx, records: records.set(tx, 1, Parcel()), TypeError, "must be a string"),
        (lambda tx, records: records.get(tx, "a//b"), ValueError, "cannot be a key"),
        (lambda tx, records: records.set(tx, "2", None), TypeError, "discard it instead"),
        (lambda tx, records: records.set(tx, "2", "many"), ValueError, "does not fit"),
        (lambda tx, records: records.set(tx, "2", {"insurd": False}), ValueError, "no member insurd"),
        (lambda tx, records: records.update(tx, "1", crate_count="many"), ValueError, "does not fit"),
        (lambda tx, records: records.update(tx, "1", insurd=False), TypeError, "no field insurd"),
        (lambda tx, records: records.update(tx, "2", insured=False), KeyError, "2"),
        (lambda tx, records: records.set(tx, "1", records.get(tx, "1")), TypeError, r"use \w+.update\(tx"),
        (lambda tx, records: records.find(tx, insured=True), ValueError, "no index on insured"),
    ],
)
@each_class
def test_a_mistake_is_named_and_writes_nothing(app, kind, use, error, words):
    records = holding(app, kind, {"crateCount": 3})

    def workflow(tx):
        with pytest.raises(error, match=words):
            use(tx, records)

    app.run(workflow)
    assert (stored(app, records), stored(app, records, "2")) == ({"crateCount": 3}, None)


def test_a_record_that_does_not_fit_is_named_and_an_update_can_mend_it(app):
    records = holding(app, Parcel, {"crateCount": "many"})
    with pytest.raises(ValueError, match=f"{records.name}/1 does not fit"):
        read(app, records)
    app.run(lambda tx: records.update(tx, "1", crate_count=2))
    assert read(app, records).crate_count == 2


@each_class
def test_set_rewrites_an_untouched_member_no_more(app, kind):
    records = holding(app, kind, {"crateCount": 3, "day": TIME, "unknown": [1]}, index=["day"])
    app.run(lambda tx: records.update(tx, "1", crate_count=records.get(tx, "1").crate_count + 10))
    assert stored(app, records) == {"crateCount": 13, "day": TIME, "unknown": [1]}


@each_class
def test_a_member_is_written_as_a_search_spells_it_even_if_it_is_equal(app, kind):
    records = holding(app, kind, {"day": TIME}, index=["day", "insured", "crate_count"])

    @app.transactional
    def write_and_find(tx):
        records.update(tx, "1", day=DAY, insured=True, crate_count="7")
        records.set(tx, "2", {"day": TIME, "crateCount": "7"})
        return find(tx)

    def find(tx):
        return [list(records.find(tx, where)) for where in [{"day": DAY}, {"insured": True}, {"crate_count": 7}]]

    assert app.run(write_and_find).value == app.run(find).value == [["1", "2"]] * 3


@pytest.mark.parametrize("value", [Parcel(crateCount=3), Pallet(3)])
def test_aliased_record_splits_in_two_no_more(app, value):
    records = holding(app, dict[str, type(value)], {"a": {"crate_count": 3, "crateCount": 103}})
    with pytest.raises(ValueError, match="crate_count, whose name in JSON is crateCount.*records rename"):
        read(app, records)
    app.run(lambda tx: (records.set(tx, "1", {"a": value}), records.update(tx, "1", b=value)))
    assert stored(app, records) == dict.fromkeys("ab", {"crateCount": 3, "insured": True, "day": None})


def test_an_update_may_change_a_records_class(app):
    class Requested(pydantic.BaseModel, frozen=True):
        state: Literal["requested"]

    class Paid(pydantic.BaseModel, frozen=True):
        state: Literal["paid"]
        paid_by: str = pydantic.Field(alias="paidBy")

    records = holding(app, Requested | Paid, {"state": "requested"})
    app.run(lambda tx: records.update(tx, "1", state="paid", paid_by="ada"))
    assert read(app, records) == Paid(state="paid", paidBy="ada")


def test_a_write_keeps_the_value_that_it_was_given(app):
    records = holding(app, dict[str, list[int]], {})

    @app.transactional
    def write(tx, items):
        records.set(tx, "2", {"items": items})
        records.update(tx, "1", items=items)
        items.append(2)

    app.run(lambda tx: write(tx, [1]))
    assert stored(app, records) == stored(app, records, "2") == {"items": [1]}


@pytest.mark.parametrize("through", [lambda function: function, sluice.App().transactional], ids=["bare", "functions"])
def test_branches_that_each_read_and_then_write_lose_no_update(app, through):
    counts, both_have_read = holding(app, int, 0), threading.Barrier(2)

    def add(tx):
        count = through(lambda tx: counts.get(tx, "1"))(tx)
        both_have_read.wait()
        through(lambda tx: counts.set(tx, "1", count + 1))(tx)

    with pytest.raises(sluice.SluiceError, match="was read as 0, and is now 1"):
        app.run(lambda tx: tx.all(add, add))
    assert stored(app, counts) == 0


def test_a_write_that_the_gateway_refuses_takes_its_functions_other_writes_with_it(app):
    notes = app.records(unique(), str)

    def workflow(tx):
        with contextlib.suppress(sluice.SluiceError):
            app.transactional(lambda tx: (notes.set(tx, "1", "short"), notes.set(tx, "2", "long" * 20_000)))(tx)

    with pytest.raises(sluice.SluiceError) as raised:
        app.run(workflow)
    assert (raised.value.code, stored(app, notes)) == (sluice.Code.TOO_LARGE, None)


def test_a_hosted_function_cannot_use_records(app):
    peek = app.transactional(lambda tx: 1)
    with pytest.raises(sluice.CallError, match="call both from the workflow"):
        app.run(app.read(name=unique(), resources=[])(lambda: peek()))


@pytest.mark.parametrize("rows", [iter([5]), [5]], ids=["used iterator", "changed argument"])
def test_a_function_is_not_given_the_argument_that_an_earlier_run_has_used_up(app, rows):
    counts = holding(app, int, 0)

    @app.transactional
    def deposit(tx, records, rows):
        records.set(tx, "1", records.get(tx, "1") + sum(rows))
        getattr(rows, "clear", list)()
        app.client.run(lambda tx: counts.set(tx, "1", 100), id=unique())

    with pytest.raises(sluice.AbortedError, match="used up an argument"):
        app.run(lambda tx: deposit(tx, counts, rows))
    assert stored(app, counts) == 100


class Invoice(pydantic.BaseModel, frozen=True):
    lines: list[int]
    state: str = ""
    parcel: Parcel = Parcel()

    @pydantic.model_validator(mode="before")
    @classmethod
    def derive(cls, members):
        return members | {"state": "open" if sum(members["lines"]) else "paid"}

    @pydantic.computed_field
    def total(self) -> int:
        return sum(self.lines)


def stored_after(app, records, document, **members):
    app.run(lambda tx: tx.call(f"{records.name}.put", {"key": "1", "value": document}))
    app.run(lambda tx: records.update(tx, "1", **members))
    return app.run(lambda tx: tx.call(f"{records.name}.get", {"key": "1"})).value


def test_update_writes_what_the_type_derives_from_its_members(app):
    invoices = app.records(unique(), Invoice, index=["state"])
    stored = stored_after(app, invoices, {"lines": [5], "state": "open", "total": 5, "newer": 1}, lines=[5, -5])
    assert stored == {"lines": [5, -5], "state": "paid", "total": 0, "newer": 1}
    assert app.run(lambda tx: invoices.find(tx, state="open")).value == {}


def test_an_update_to_another_class_stores_its_new_defaults(app):
    cash = pydantic.create_model("Cash", __config__={"frozen": True}, by=Literal["cash"])
    token = str, pydantic.Field(default_factory=unique)
    card = pydantic.create_model("Card", __config__={"frozen": True}, by=Literal["card"], token=token)
    payments = app.records(unique(), cash | card)
    stored = stored_after(app, payments, {"by": "cash"}, by="card")
    assert stored == dict(app.run(lambda tx: payments.get(tx, "1")).value)


@pytest.mark.parametrize("member", ["crate_count", "crates"])  # as `model_dump` spells it, and a slip
def test_update_refuses_a_dict_of_which_its_class_would_drop_a_member(app, member):
    invoices = app.records(unique(), Invoice)
    with pytest.raises(ValueError, match=f"member {member}"):
        stored_after(app, invoices, {"lines": []}, parcel={member: 3})
    assert stored_after(app, invoices, {"lines": []}, parcel={"crateCount": 3})["parcel"]["crateCount"] == 3


def test_a_search_finds_the_whole_record_that_was_set_and_then_updated(app):
    @dataclasses.dataclass(frozen=True)
    class Order:
        customer: str
        items: list[str]

    orders = app.records(unique(), Order, index=["customer"])

    @app.transactional
    def add_item(tx: sluice.Tx, id: str, item: str) -> None:
        if order := orders.get(tx, id):
            orders.update(tx, id, items=[*order.items, item])
        else:
            orders.set(tx, id, Order("ada", [item]))

    app.run(lambda tx: [add_item(tx, "17", item) for item in ("crate", "box")])
    assert app.run(lambda tx: orders.find(tx, customer="ada")).value == {"17": Order("ada", ["crate", "box"])}
