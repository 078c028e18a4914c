"""Mistakes with records that only Python allows. The rest is in sdk/scenarios/records_test.go."""

import asyncio
import contextlib
import contextvars
import dataclasses
import os
import threading
import uuid
from datetime import date, datetime

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS

import sluice


@pytest.fixture(scope="module")
def app():
    with sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS) as app:
        yield app


@pytest.fixture
def counts(app):
    return app.records(f"counts-{uuid.uuid4().hex}", int)


def test_it_is_a_dictionary(app, counts):
    app.run(lambda: counts.update(a=1))

    @app.transactional
    def use():
        counts.update(b=2, c=3)
        counts["a"] += counts.pop("c")
        with pytest.raises(KeyError):
            del counts["c"]
        return dict(counts), len(counts), "b" in counts, counts.setdefault("d", 0), bool(counts)

    assert app.run(use).value == ({"a": 4, "b": 2}, 2, True, 0, True)
    assert app.run(app.transactional(lambda: list(counts.items()))).value == [("a", 4), ("b", 2), ("d", 0)]


def test_a_read_outside_a_function_is_refused(app, counts):
    with pytest.raises(sluice.SluiceError, match="@app.transactional"):
        counts["a"] += 1
    with pytest.raises(sluice.SluiceError, match="@app.transactional"):
        app.run(lambda: counts.get("a"))


def test_a_write_outside_a_workflow_is_refused(counts):
    with pytest.raises(sluice.SluiceError, match="was written outside a workflow"):
        counts["a"] = 1


def test_a_hosted_function_cannot_use_records(app, counts):
    peek = app.transactional(lambda: counts.get("a"))

    @app.read(name=f"peek-{uuid.uuid4().hex}")
    def hosted() -> str:
        try:
            return str(peek())
        except sluice.SluiceError as error:
            return str(error)

    assert "call both from the workflow" in app.run(hosted).value


def test_a_read_that_would_stop_an_event_loop_is_refused(app, counts):
    queued = app.records(f"queued-{uuid.uuid4().hex}", int, queue_reads=True)

    @app.transactional
    async def blocking():
        return counts.get("a")

    async def waiting():
        return app.transactional(lambda: queued.get("a"))()

    with pytest.raises(sluice.SluiceError, match="get_async"):
        asyncio.run(app.run_async(blocking))
    with pytest.raises(sluice.SluiceError, match="needs this event loop"):
        asyncio.run(app.run_async(waiting))


def test_a_workflow_that_leaves_a_function_running_does_not_commit(app, counts):
    entered, release = threading.Event(), threading.Event()

    @app.transactional
    def slow():
        entered.set()
        release.wait(MAX_WAIT_SECONDS)

    thread = None

    def workflow():
        nonlocal thread
        counts["a"] = 1
        thread = threading.Thread(target=contextvars.copy_context().run, args=[slow])
        thread.start()
        entered.wait(MAX_WAIT_SECONDS)

    with pytest.raises(sluice.AbortedError, match="slow was running"):
        app.run(workflow)
    release.set()
    thread.join()
    assert app.run(app.transactional(lambda: counts.get("a"))).value is None


def test_bad_declarations_and_values_are_named(app, counts):
    with pytest.raises(sluice.SluiceError, match="1 to 64 letters"):
        app.records("a/b", int)
    with pytest.raises(TypeError, match="must be a string"):
        app.run(lambda: counts.update({1: 1}))
    with pytest.raises(ValueError, match="does not fit"):
        app.run(lambda: counts.update(a="many"))
    app.run(lambda: counts.update(a=1))
    as_lists = app.transactional(lambda: sluice.Records(app, counts.name, list[int], (), False)["a"])
    with pytest.raises(ValueError, match=f"{counts.name}/a does not fit"):
        app.run(as_lists)


def test_a_function_that_has_submitted_a_workflow_and_raises_ends_its_own(app, counts):
    @app.transactional
    def half(tx):
        counts["a"] = 1
        tx.submit("follow-up")
        raise LookupError

    def workflow(tx):
        with contextlib.suppress(LookupError):
            half(tx)

    with pytest.raises(LookupError):
        app.client.run(workflow, id=uuid.uuid4().hex)


def test_a_field_is_stored_as_it_will_be_read(app):
    @dataclasses.dataclass
    class Seat:
        row: int

    seats = app.records(f"seats-{uuid.uuid4().hex}", Seat, index=["row"])

    @app.transactional
    def take(key):
        seats[key] = Seat("7")
        return list(seats.find(row=7))

    assert (app.run(lambda: take("a")).value, app.run(lambda: take("b")).value) == (["a"], ["a", "b"])


def run_with_one_repair(app, counts, function):
    """Runs a transactional function, and adds one to the record "read" before its first run can commit."""
    app.run(lambda: counts.update(read=0))
    rival = threading.Thread(target=app.run, args=[lambda: counts.__setitem__("read", 1)])

    @app.transactional
    def raced():
        function(counts["read"])
        if not rival.ident:
            rival.start()
            rival.join()

    assert app.run(raced).repairs == 1
    return app.run(app.transactional(lambda: dict(counts))).value


def test_a_repair_makes_the_writes_of_a_step_again(app, counts):
    def write() -> None:
        counts["written"] = 7

    assert run_with_one_repair(app, counts, lambda _: sluice.step(write))["written"] == 7


def test_a_repair_changes_a_record_in_place_again_if_a_step_did(app, counts):
    lists = app.records(f"lists-{uuid.uuid4().hex}", list[int])
    app.run(lambda: lists.update(a=[]))

    def append(to: list[int]) -> None:
        to.append(7)

    run_with_one_repair(app, counts, lambda _: sluice.step(append, lists["a"]))
    assert app.run(app.transactional(lambda: lists["a"])).value == [7]


@dataclasses.dataclass
class Reading:
    value: int

    def plus_ten(self) -> int:
        return self.value + 10


@pytest.mark.parametrize("way", ["record", "self", "variable"])
def test_a_repair_repeats_a_step_that_got_a_stale_value_other_than_as_an_argument(app, counts, way):
    def add_ten(read):
        def of_the_record() -> int:
            return counts["read"] + 10

        def of_the_variable() -> int:
            return read + 10

        ways = {"record": of_the_record, "self": Reading(read).plus_ten, "variable": of_the_variable}
        counts["sum"] = sluice.step(ways[way])

    assert run_with_one_repair(app, counts, add_ten)["sum"] == 11


def test_a_record_that_is_set_to_its_defaults_gains_them(app):
    @dataclasses.dataclass
    class Order:
        shipped: bool = False

    name = f"orders-{uuid.uuid4().hex}"
    orders = app.records(name, Order, index=["shipped"])
    app.client.run(lambda tx: tx.call(f"{name}.put", {"key": "old", "value": {}}), id=name)

    @app.transactional
    def fill_in():
        orders["old"] = orders["old"]

    app.run(fill_in)
    assert app.run(app.transactional(lambda: list(orders.find(shipped=False)))).value == ["old"]


@dataclasses.dataclass
class Requested:
    by: str


@dataclasses.dataclass
class Paid:
    by: str


@dataclasses.dataclass
class Refund:
    state: Requested | Paid


def test_a_change_in_place_that_json_hides_is_refused(app):
    refunds = app.records(f"refunds-{uuid.uuid4().hex}", Refund)
    app.run(lambda: refunds.update(a=Refund(Requested("ada"))))

    @app.transactional
    def settle():
        refunds["a"].state = Paid("ada")

    with pytest.raises(TypeError, match="would come back from JSON as Requested"):
        app.run(settle)


def test_a_collection_may_be_an_argument(app, counts):
    assert app.run(lambda: app.transactional(lambda given: given.get("a", 7))(counts)).value == 7


def test_a_record_keeps_its_object_after_a_nested_functions_error(app):
    lists = app.records(f"lists-{uuid.uuid4().hex}", list[str])
    app.run(lambda: lists.update(bob=[]))

    @app.transactional
    def order(through_the_cache):
        cache = {}

        @app.transactional
        def quote():
            cache["bob"] = lists["bob"]
            raise sluice.Refused("no such coupon")

        with pytest.raises(sluice.Refused):
            quote()
        (cache if through_the_cache else lists)["bob"].append("sold")
        lists["bob"] = [*cache["bob"], "asked"]

    with pytest.raises(TypeError, match="read the record again after the error"):
        app.run(lambda: order(True))
    app.run(lambda: order(False))
    assert app.run(app.transactional(lambda: lists["bob"])).value == ["sold", "asked"]


def test_each_run_has_its_own_copy_of_a_default():
    app, missing = sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS), object()

    def pack(parcel: dict[str, list[str]] = {"items": []}, note=missing) -> int:  # noqa: B006
        assert note is missing
        parcel["items"].append("gift")
        return len(parcel["items"])

    workflow = app.workflow(name="w" + uuid.uuid4().hex)(pack)
    with app:
        assert [workflow.start().result() for _ in range(2)] == [1, 1]


def test_a_service_that_is_given_as_a_default_is_not_copied():
    @dataclasses.dataclass
    class Mailer:
        sent: list[str]

    app, mailer = sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS), Mailer([])

    @app.read(name="f" + uuid.uuid4().hex)
    def tool(service=mailer, outbox=mailer.sent) -> bool:
        return service is mailer and outbox is mailer.sent

    @app.workflow(name="w" + uuid.uuid4().hex)
    def workflow(service=mailer, services=[mailer]) -> bool:  # noqa: B006
        return service is mailer and services[0] is mailer

    with app:
        assert app.run(tool).value
        assert workflow.start().result()


def test_a_time_that_a_function_has_not_changed_keeps_its_stored_text(app):
    @dataclasses.dataclass
    class Trip:
        placed: datetime
        moved: datetime
        log: list[tuple[datetime, str]]

    trips = app.records(f"trips-{uuid.uuid4().hex}", Trip)
    times = [f"2027-01-06T00:30:00.{digits}Z" for digits in (123456001, 123456002, 123456003, 654321004)]
    value = {"placed": times[0], "moved": times[0], "log": [[time, str(i)] for i, time in enumerate(times)]}

    def call(tool, **arguments):
        return app.client.run(lambda tx: tx.call(f"{trips.name}.{tool}", arguments), id=uuid.uuid4().hex).value

    @app.transactional
    def change():
        trip = trips["1"]
        trip.moved = trip.moved.replace(microsecond=0)
        trip.log = [(trip.log[3][0], "changed"), trip.log[2], trip.log[1]]

    app.run(lambda: trips.discard("1"))  # which declares the collection
    call("put", key="1", value=value)
    app.run(change)
    log = [[times[3], "changed"], [times[2], "2"], [times[1], "1"]]
    assert call("get", key="1") == {"placed": times[0], "moved": "2027-01-06T00:30:00Z", "log": log}


def test_a_workflow_that_a_function_runs_has_its_own_writes(app, counts):
    def note(_):
        counts["denied"] = 1
        with pytest.raises(sluice.SluiceError, match="@app.transactional"):
            counts.get("denied")

    @app.transactional
    def deny():
        counts["allowed"] = 1
        app.client.run(note, id=uuid.uuid4().hex)
        raise sluice.Refused("it is not allowed")

    def carry_on():
        with contextlib.suppress(sluice.Refused):
            deny()

    app.run(carry_on)
    assert app.run(app.transactional(lambda: dict(counts))).value == {"denied": 1}


def test_a_record_that_is_validated_again_keeps_the_text_of_its_time(app):
    class Visit(pydantic.BaseModel):
        at: date

        @pydantic.model_validator(mode="after")
        def first_of_its_month(self):
            self.at = self.at.replace(day=1)
            return self

    class Page(pydantic.BaseModel):
        visits: list[Visit]

    visits, stored = app.records(f"visits-{uuid.uuid4().hex}", Visit, index=["at"]), {"at": "2027-01-01T00:00:00.000Z"}
    app.run(lambda: visits.discard("1"))  # which declares the collection
    app.client.run(lambda tx: tx.call(f"{visits.name}.put", {"key": "1", "value": stored}), id=uuid.uuid4().hex)
    app.run(app.transactional(lambda: Page(visits=[visits["1"]]).model_dump_json()))
    assert app.client.run(lambda tx: tx.call(f"{visits.name}.get", {"key": "1"}), id=uuid.uuid4().hex).value == stored


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/equal-assignment-is-unseen.md")
def test_only_an_indexed_time_that_is_assigned_is_respelled(app):
    @dataclasses.dataclass
    class Visit:
        day: date
        booked: date

    visits, day = app.records(f"visits-{uuid.uuid4().hex}", Visit, index=["day"]), date(2027, 1, 6)
    stored = dict.fromkeys(["day", "booked"], "2027-01-06T00:00:00.000Z")

    @app.transactional
    def assign(field):
        setattr(visits["1"], field, day)
        return list(visits.find(day=day))

    app.run(lambda: visits.discard("1"))  # which declares the collection
    app.client.run(lambda tx: tx.call(f"{visits.name}.put", {"key": "1", "value": stored}), id=uuid.uuid4().hex)
    assert app.run(lambda: assign("booked")).value == []
    assert app.run(lambda: assign("day")).value == ["1"]
    assert app.run(lambda: assign("booked")).value == ["1"]


def test_a_time_that_is_set_is_found_by_a_search(app):
    @dataclasses.dataclass
    class Visit:
        day: date

    visits = app.records(f"visits-{uuid.uuid4().hex}", Visit, index=["day"])
    arguments = {"key": "1", "value": {"day": "2027-01-06T00:00:00.000Z"}}

    @app.transactional
    def renew():
        visits["1"] = dataclasses.replace(visits["1"])

    @app.transactional
    def find():
        return list(visits.find(day=date(2027, 1, 6)))

    app.run(lambda: visits.discard("1"))  # which declares the collection
    app.client.run(lambda tx: tx.call(f"{visits.name}.put", arguments), id=uuid.uuid4().hex)
    app.run(renew)
    assert app.run(find).value == ["1"]
