"""Submitted workflows through `App`. The shared scenarios kill workers, and these tests cover what is Python's own."""

import asyncio
import contextlib
import contextvars
import datetime
import enum
import functools
import logging
import os
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Iterable
from dataclasses import dataclass, make_dataclass

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, connect, until

import sluice
from sluice import sluice_pb2 as pb
from sluice._current import current_tx
from sluice._stream import Stream


@dataclass
class Plan:
    day: datetime.date
    crates: int


@pytest.fixture
def name():
    return "w" + uuid.uuid4().hex


def make_app(**options):
    return sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS, **options)


def paused(handle):
    status = handle.status(wait=MAX_WAIT_SECONDS)
    assert status.state == "PAUSED", status
    return status


def test_types_survive_the_input_a_step_and_the_result(name):
    app, thoughts = make_app(), []

    def think(day: datetime.date, now: float) -> Plan:
        thoughts.append(day)
        return Plan(day, len(thoughts))

    @app.workflow(name=name)
    def plan(day: datetime.date) -> Plan:
        # The time differs in each run. As a step's result it does not, so the step that is given it is reused.
        made = sluice.step(think, day, sluice.step(time.time))
        assert isinstance(made, Plan)
        return Plan(made.day, made.crates + sluice.pause({"plan": made}))

    with app:
        day = datetime.date(2030, 1, 2)
        handle = plan.start(day)
        status = paused(handle)
        assert status.question == {"plan": {"day": "2030-01-02", "crates": 1}}
        app.answer(status, 10)
        assert handle.result(MAX_WAIT_SECONDS) == Plan(day, 11)
        assert app.result(handle.id) == {"day": "2030-01-02", "crates": 11}
        assert thoughts == [day]


def test_a_result_that_json_would_change_is_not_reused(name, caplog):
    app, seen = make_app(), []

    def pair():
        return 1, 2

    @app.workflow(name=name)
    def keep() -> None:
        seen.append(sluice.step(pair))
        sluice.pause("go on?")

    with app, caplog.at_level(logging.WARNING, "sluice"):
        handle = keep.start()
        app.answer(paused(handle), True)
        handle.result(MAX_WAIT_SECONDS)
    assert seen == [(1, 2), (1, 2)]
    assert "pair is not recorded" in caplog.text


def test_a_pause_that_meets_an_overload_is_sent_again(name, monkeypatch):
    app, send, refused = make_app(), Stream.send, []

    def overloaded_once(stream, request, handle):
        if not request.HasField("release") or refused:
            return send(stream, request, handle)
        refused.append(request.release.kind)
        return handle(pb.Response(error=pb.Error(code="OVERLOADED", retryable=True)))

    monkeypatch.setattr(Stream, "send", overloaded_once)

    @app.workflow(name=name)
    def ask() -> None:
        sluice.pause("go on?")

    with app:
        handle = ask.start()
        app.answer(paused(handle), True)
        handle.result(MAX_WAIT_SECONDS)
    assert refused == [pb.Release.PAUSE]


def test_a_late_answer_does_not_answer_the_next_question(name):
    app = make_app()

    @app.workflow(name=name)
    async def twice() -> list[str]:
        return [sluice.pause("sure?"), sluice.pause("sure?")]

    with app:
        handle = twice.start()
        first = paused(handle)
        app.answer(first, "yes")
        second = paused(handle)
        app.answer(first, "yes")
        with pytest.raises(sluice.SluiceError, match="not paused with that question"):
            app.answer(first, "no")
        assert handle.status().state == "PAUSED"
        app.answer(second, "still yes")
        assert handle.result(MAX_WAIT_SECONDS) == ["yes", "still yes"]


def test_async_workflows_submit_children_and_run_on_the_callers_loop(name):
    app = make_app()

    async def think(word: str) -> str:
        return word * 2

    @app.workflow(name=name + "child")
    async def child(word: str) -> str:
        assert asyncio.get_running_loop() is loops[0]
        return await sluice.step(think, word)

    @app.workflow(name=name)
    async def parent() -> str:
        handle = child.submit("ab")
        with pytest.raises(sluice.SluiceError, match="cannot wait for it"):
            await handle.result_async()
        return handle.id

    async def main():
        loops.append(asyncio.get_running_loop())
        async with app:
            id = await (await parent.start_async()).result_async(MAX_WAIT_SECONDS)
            return await child.handle(id).result_async(MAX_WAIT_SECONDS)

    loops = []
    assert asyncio.run(main()) == "abab"


def test_mistakes_are_the_callers(name):
    app = make_app()

    @app.workflow(name=name)
    def count(n: int) -> object:
        return sluice.step(lambda: n) if n else threading.Lock()

    with app:
        with pytest.raises(ValueError, match="valid integer"):
            count.start("many")
        with pytest.raises(sluice.FailedError, match="named function"):
            count.start(1).result(MAX_WAIT_SECONDS)
        with pytest.raises(sluice.FailedError, match="cannot be sent as JSON"):
            count.start(0).result(MAX_WAIT_SECONDS)
        with pytest.raises(sluice.SluiceError, match="no worker has ever offered"):
            app.client.submit(name + "misspelt")
        with pytest.raises(TimeoutError, match="WAITING"):
            count.options(delay=datetime.timedelta(days=7)).start(1).result(0.05)


def test_workflows_that_fill_every_slot_do_not_starve_a_compensation(name):
    app, refunded, running = make_app(slots=1, workflow_slots=1), threading.Event(), threading.Event()

    @app.reversible(name=name + "charge", undo=lambda _: refunded.set(), dedupe="key", resources=[])
    def charge() -> None:
        pass

    @app.workflow(name=name)
    def wait_for_the_refund() -> bool:
        running.set()
        return refunded.wait(MAX_WAIT_SECONDS)

    def charge_and_fail():
        charge()
        raise LookupError

    with app:
        handle = wait_for_the_refund.start()
        until(running.is_set)
        with pytest.raises(LookupError):
            app.run(charge_and_fail)
        assert handle.result(2 * MAX_WAIT_SECONDS)


def test_an_error_that_is_raised_from_its_own_group_is_reported(name):
    app = make_app()

    async def fail():
        raise ValueError("no such crate")

    @app.workflow(name=name)
    async def job() -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(fail())
        except ExceptionGroup as group:
            raise group.exceptions[0] from group

    with app:
        status = job.start().status(wait=MAX_WAIT_SECONDS)
    assert (status.state, status.reason) == ("FAILED", "ValueError: no such crate")


@pytest.mark.parametrize(("opened_before", "event"), [(False, "ship"), (True, datetime.date(2027, 1, 1))])
def test_it_fails_if_a_steps_events_could_not_be_sent_again(name, opened_before, event):
    app, screen = make_app(), []

    def draft() -> None:
        sluice.provisional(screen.append)(event)

    @app.workflow(name=name)
    def chat() -> None:
        if opened_before:
            sluice.provisional(screen.append)
        sluice.step(draft)

    with app, pytest.raises(sluice.SluiceError, match="cannot send the events of step .*draft again: .*before"):
        chat.start().result()


def test_a_step_runs_again_if_there_was_no_room_for_its_events(name):
    app, screen = make_app(), []
    sizes = [1_100_000, *range(900_001, 900_006)]  # the first is too large for one record, and the last for all

    def send(event):
        screen.clear() if isinstance(event, sluice.Retraction) else screen.append(len(event))

    def draft(size: int) -> None:
        sluice.provisional(send)("x" * size)

    @app.workflow(name=name)
    def chat() -> None:
        sluice.provisional(send)
        for size in sizes:
            sluice.step(draft, size)
        sluice.pause("Send it?")

    with app:
        handle = chat.start()
        app.answer(paused(handle), "yes")
        handle.result()
    assert screen == sizes


def test_a_client_sees_the_repeat_of_a_tool_that_was_declared_after_it_connected(name):
    app = make_app()
    app.read(name=name + "_price")(lambda: 5)
    app.irreversible(name=name + "_send", never_refuses=True, dedupe="key", resources=[])(lambda: None)

    def twice(tool, repeat=False):
        calls = lambda tx: [tx.start(name + tool), tx.start(name + tool, repeat=repeat)]  # noqa: E731
        return early.run(lambda tx: len([call.result() for call in calls(tx)]), id=uuid.uuid4().hex).value

    with connect() as early, app:
        until(lambda: is_declared(early, name + "_price"))
        assert (twice("_price"), twice("_send", repeat=True)) == (2, 2)
        with pytest.raises(sluice.AbortedError, match="called twice"):
            twice("_send")


def is_declared(client, tool):
    try:
        return client.run(lambda tx: tx.call(tool), id=uuid.uuid4().hex)
    except sluice.SluiceError:
        return False


def test_after_commit_does_not_outlive_the_writes_of_a_function_that_raised(name):
    app, confirmed = make_app(), []
    orders = app.records("counts", int)

    @app.transactional
    def place() -> None:
        orders[name] = 1
        sluice.after_commit(confirmed.append, name)
        raise sluice.Refused("sold out")

    def carry_on():
        with contextlib.suppress(sluice.Refused):
            place()

    with app, pytest.raises(sluice.Refused):
        app.run(carry_on)
    assert confirmed == []


def test_a_submitted_workflow_has_the_context_of_no_request(name):
    app, user = make_app(), contextvars.ContextVar("user", default="nobody")

    @app.workflow(name=name)
    async def author() -> str:
        return user.get()

    async def as_ada():
        user.set("ada")
        await app.run_async(lambda: asyncio.sleep(0))  # from now on this loop reads the stream

    async def main():
        async with app:
            await asyncio.create_task(as_ada())
            return await (await author.start_async()).result_async()

    assert asyncio.run(main()) == "nobody"


@pytest.mark.parametrize(
    "made",
    [
        pydantic.Field(default_factory=uuid.uuid4),
        pydantic.Field(default_factory=uuid.uuid4, exclude=True),
        pydantic.Field(default_factory=lambda: pydantic.SecretStr(uuid.uuid4().hex)),
        pydantic.Field(default_factory=datetime.datetime.now),
        pydantic.Field(default_factory=lambda: time.time_ns() // 1_000_000),
        pydantic.PrivateAttr(default_factory=uuid.uuid4),
    ],
)
def test_an_input_is_refused_if_its_type_makes_a_part_of_it_anew(name, made):
    app, member = make_app(), "id" if isinstance(made, pydantic.fields.FieldInfo) else "_id"
    Made = type("Made", (pydantic.BaseModel,), {"__annotations__": {member: str}, member: made})

    @app.workflow(name=name)
    def place(order: Made) -> None:
        pass

    with app:
        for _ in range(20):
            with pytest.raises(sluice.SluiceError, match=f"makes order.{member} anew: pass that field"):
                place.start({})
        status = place.handle(app.client.submit(name, {"order": {}})).status(wait=MAX_WAIT_SECONDS)
    assert f"makes order.{member} anew" in status.reason


class Calendar:
    def __init__(self, day):
        self.day, self.lock, self.itself = day, threading.Lock(), self


@pytest.mark.parametrize("later", ["Monday", "Tuesday"])
@pytest.mark.parametrize(
    "make, read, comparable",
    [
        (str, str, True),
        (lambda day: {"days": {day}}, lambda made: min(made["days"]), True),
        (Calendar, lambda made: made.day, True),
        (lambda day: lambda: day, lambda made: made(), True),
        (lambda day: (each for each in [day]), next, False),
    ],
)
def test_a_step_is_reused_only_if_the_input_has_been_loaded_as_the_same_value(name, later, make, read, comparable):
    app, today, drafts, pool = make_app(), "Monday", [], Calendar(0)

    class Order(pydantic.BaseModel):
        _day: object = pydantic.PrivateAttr(default_factory=lambda: make(today))

    @app.workflow(name=name)
    def book(order: Order, shared=pool) -> list[str]:
        nonlocal today
        day = read(order._day)
        drafted = current_tx().step("draft", None, lambda: drafts.append(day) or day)
        shared.day += 1
        if comparable:
            sluice.pause("go on?")
        elif shared.day == 1:  # such a workflow may not pause
            today = later
            raise sluice.SluiceError("the model is busy", sluice.Code.UNAVAILABLE, retryable=True)
        return [drafted, day]

    with app:
        handle = book.start({})
        if comparable:
            status = handle.status(wait=MAX_WAIT_SECONDS)
            today = later
            app.answer(status, True)
        assert handle.result(MAX_WAIT_SECONDS) == [later, later]
    assert len(drafts) == (1 if comparable and later == "Monday" else 2)


@pytest.mark.parametrize("pure", [False, True])
@pytest.mark.parametrize("part", ["to", "job._started", "usage.tokens"])
def test_nobody_is_asked_about_a_step_that_the_input_would_repeat_after_each_answer(name, part, pure):
    app, usage = make_app(), make_dataclass("Usage", ["tokens"])(0)

    @dataclass
    class Job:
        def __post_init__(self):
            self._started = time.perf_counter_ns()

    def draft():
        usage.tokens += 1
        return uuid.uuid4().hex

    def ask() -> bool:
        return sluice.pause(current_tx().step("draft", None, draft, pure=pure))

    def iterable(to: Iterable[str]) -> bool:
        return ask()

    def timed(job: Job) -> bool:
        return ask()

    def counted(usage=usage) -> bool:
        return ask()

    function, *args = {"to": [iterable, ["ann"]], "job._started": [timed, {}], "usage.tokens": [counted]}[part]
    workflow = app.workflow(name=name)(function)
    with app:
        handle = workflow.start(*args)
        status = handle.status(wait=MAX_WAIT_SECONDS)
        if pure:
            app.answer(status, True)
            assert handle.result(MAX_WAIT_SECONDS)
        else:
            assert f"step draft again, since in the workflow's input {part} " in status.reason
            assert status.question is None


@pytest.mark.parametrize("filled", ["a None", "a cached property"])
def test_a_workflow_commits_though_it_is_the_first_to_fill_in_a_shared_part_of_its_input(name, filled):
    app = make_app()

    class Settings(pydantic.BaseModel):
        rates: dict[str, int] | None = None

        @functools.cached_property
        def region(self) -> str:
            return "north"

    shared = Settings()

    @app.workflow(name=name)
    def send(settings=shared) -> bool:
        if filled == "a None":
            settings.rates = settings.rates or {"north": 3}
        else:
            assert settings.region
        return sluice.pause(current_tx().step("draft", None, lambda: uuid.uuid4().hex))

    with app:
        handle = send.start()
        for _ in range(2):
            status = handle.status(wait=MAX_WAIT_SECONDS)
            assert status.question, status.reason
            app.answer(status, True)
        assert handle.result(MAX_WAIT_SECONDS)


def test_every_process_gives_an_input_the_same_fingerprint():
    program = """
import collections, dataclasses, datetime, decimal, enum, ipaddress, pathlib, re, typing, uuid, zoneinfo, pydantic
from sluice._fingerprint import Fingerprint
from sluice._signature import Signature

class Mode(enum.Enum):
    DRY = "dry"

@dataclasses.dataclass(slots=True, frozen=True)
class Stop:
    at: datetime.datetime

class Order(pydantic.BaseModel, extra="allow", validate_default=True):
    tags: set[str] = ["a", "b", "c", "d"]
    stops: frozenset[Stop] = [{"at": "2027-01-01T10:00:00+02:00"}, {"at": "2027-01-02T10:00:00Z"}]
    money: tuple[decimal.Decimal, uuid.UUID, Mode, datetime.timedelta] = ["1.50", "1" * 32, "dry", 5]
    places: tuple[pydantic.HttpUrl, pathlib.Path, ipaddress.IPv4Network] = ["https://example.com", "/a", "10.0.0.0/8"]
    others: tuple[pydantic.SecretStr, re.Pattern, zoneinfo.ZoneInfo, collections.deque[int]] = ["s", "a+", "UTC", [1]]
    counts: tuple[collections.Counter[str], collections.defaultdict[str, int]] = [{"a": 1}, {"b": 2}]

def place(order: Order, mode=Mode.DRY, day=datetime.date(2027, 1, 1), missing=object()): ...

loads = [Signature(place).load('{"order": {"x": 1, "y": 2, "z": 3}}').arguments for _ in range(2)]
fingerprint = Fingerprint("place", *loads)
assert not fingerprint.why_unsteady()
print(fingerprint.digest)
"""
    environments = [{**os.environ, "PYTHONHASHSEED": seed} for seed in "123"]
    assert len({subprocess.check_output([sys.executable, "-c", program], env=each) for each in environments}) == 1


def test_the_other_defaults_of_an_input_are_left_as_they_are(name):
    app, Mode, ticks = make_app(), enum.StrEnum("Mode", "DRY"), iter([1])

    class Order(pydantic.BaseModel):
        id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)
        tick: int = pydantic.Field(default_factory=lambda: next(ticks, 2))
        note: str = None
        _lock: object = pydantic.PrivateAttr(default_factory=threading.Lock)

        @pydantic.computed_field
        def age(self) -> float:
            return time.time()

    @app.workflow(name=name)
    def pay(order: Order, mode: str = Mode.DRY) -> bool:
        return mode is Mode.DRY and order.note is None

    with app:
        assert pay.start({"id": str(uuid.uuid4())}).result(MAX_WAIT_SECONDS)


def test_an_input_may_have_a_model_with_its_own_iter_or_getattr(name):
    app = make_app()

    class Settings:
        def __getattr__(self, key):
            raise KeyError(key)

    class Printer(pydantic.BaseModel):
        _settings: object = pydantic.PrivateAttr(default_factory=Settings)

    class Tags(pydantic.RootModel[list[str]]):
        def __iter__(self):
            return iter(self.root)

    @app.workflow(name=name)
    def label(tags: Tags, printer: Printer) -> str:
        return " ".join(tags)

    with app:
        for tags in ["red", "green"], Tags(["red", "green"]):
            assert label.start(tags, {}).result(MAX_WAIT_SECONDS) == "red green"


def test_an_inputs_objects_are_not_walked_once_for_each_path_to_them(name):
    app, walks = make_app(), []

    class Counted(dict):
        def items(self):
            walks.append(1)
            return super().items()

    class Plan(pydantic.BaseModel):
        stages: int
        needs: object = pydantic.Field(default=None, exclude=True)

        def model_post_init(self, _):
            self.needs = Counted()
            for _ in range(self.stages):
                self.needs = [self.needs, self.needs]

    @app.workflow(name=name)
    def count(plan: Plan) -> int:
        return plan.stages

    with app:
        assert count.handle(app.client.submit(name, {"plan": {"stages": 10}})).result(MAX_WAIT_SECONDS) == 10
    assert len(walks) < 100


def test_dates_as_keys_do_not_hide_the_time_that_an_input_adds(name):
    app = make_app()

    class Stay(pydantic.BaseModel):
        nights: dict[datetime.date, int]
        id: str = pydantic.Field(default_factory=lambda: f"ORD-{time.time_ns() // 1_000_000}")

    @app.workflow(name=name)
    def book(stay: Stay) -> None:
        pass

    with app:
        for _ in range(20):
            with pytest.raises(sluice.SluiceError, match=r"makes stay\.id anew"):
                book.start({"nights": {"2030-01-01": 1}})


def test_later_options_keep_the_earlier_ones(name):
    app = make_app()

    @app.workflow(name=name)
    def refund() -> None:
        pass

    with app:
        handle = refund.options(id=name).options(delay=datetime.timedelta(days=7)).options(at=1).start()
        assert handle.id == name
        with pytest.raises(TimeoutError, match="WAITING"):
            handle.result(0.05)
