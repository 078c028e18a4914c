"""Submitted workflows through `App`. The shared scenarios kill workers, and these tests cover what is Python's own."""

import asyncio
import contextlib
import contextvars
import datetime
import enum
import threading
import time
import uuid
from dataclasses import dataclass
from decimal import Decimal

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, until
from support import new_app, paused

import sluice
from sluice import sluice_pb2 as pb
from sluice._wire.stream import Stream


@dataclass
class Plan:
    day: datetime.date
    crates: int


@pytest.fixture
def name():
    return "w" + uuid.uuid4().hex


def test_types_survive_the_input_a_step_and_the_result(name):
    app, thoughts = new_app(), []

    now = app.recorded(lambda: time.time())

    @app.recorded
    def think(day: datetime.date, now: float) -> Plan:
        thoughts.append(day)
        return Plan(day, len(thoughts))

    @app.workflow(name=name)
    def plan(tx, day: datetime.date) -> Plan:
        # The time differs in each run. As a step's result it does not, so the step that is given it is reused.
        made = think(tx, day, now(tx))
        assert isinstance(made, Plan)
        return Plan(made.day, made.crates + tx.pause({"plan": made}))

    with app:
        day = datetime.date(2030, 1, 2)
        handle = plan.start(day)
        status = paused(handle)
        assert status.question == {"plan": {"day": "2030-01-02", "crates": 1}}
        app.answer(status, 10)
        assert handle.result(MAX_WAIT_SECONDS) == Plan(day, 11)
        assert app.result(handle.id) == {"day": "2030-01-02", "crates": 11}
        assert thoughts == [day]


def test_a_pause_that_meets_an_overload_is_sent_again(name, monkeypatch):
    app, send, refused = new_app(), Stream.send, []

    def overloaded_once(stream, request, handle):
        if not request.HasField("release") or refused:
            return send(stream, request, handle)
        refused.append(request.release.kind)
        return handle(pb.Response(error=pb.Error(code="OVERLOADED", retryable=True)))

    monkeypatch.setattr(Stream, "send", overloaded_once)

    @app.workflow(name=name)
    def ask(tx) -> None:
        tx.pause("go on?")

    with app:
        handle = ask.start()
        app.answer(paused(handle), True)
        handle.result(MAX_WAIT_SECONDS)
    assert refused == [pb.Release.PAUSE]


def test_a_late_answer_does_not_answer_the_next_question(name):
    app = new_app()

    @app.workflow(name=name)
    async def twice(tx) -> list[str]:
        return [await tx.pause("sure?"), await tx.pause("sure?")]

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
    app = new_app()

    @app.recorded
    async def think(word: str) -> str:
        return word * 2

    @app.workflow(name=name + "child")
    async def child(tx, word: str) -> str:
        assert asyncio.get_running_loop() is loops[0]
        return await think(tx, word)

    @app.workflow(name=name)
    async def parent(tx) -> str:
        handle = await child.submit(tx, "ab")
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
    app = new_app()

    @app.workflow(name=name, tries=1)
    def count(tx, n: int) -> object:
        return threading.Lock()

    with app:
        with pytest.raises(ValueError, match="valid integer"):
            count.start("many")
        with pytest.raises(sluice.ParkedError, match="cannot be sent as JSON"):
            count.start(0).result(MAX_WAIT_SECONDS)
        with pytest.raises(sluice.SluiceError, match="no worker has ever offered"):
            app.client.submit(name + "misspelt")
        with pytest.raises(TimeoutError, match="WAITING"):
            count.options(delay=datetime.timedelta(days=7)).start(1).result(0.05)


def test_workflows_that_fill_every_slot_do_not_starve_a_compensation(name):
    app, refunded, running = new_app(slots=1, workflow_slots=1), threading.Event(), threading.Event()

    @app.reversible(
        name=name + "charge",
        undo_leaves_trace=False,
        undo=lambda _: refunded.set(),
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )
    def charge() -> None:
        pass

    @app.workflow(name=name)
    def wait_for_the_refund(tx) -> bool:
        running.set()
        return refunded.wait(MAX_WAIT_SECONDS)

    def charge_and_fail(tx):
        charge(tx)
        raise LookupError

    with app:
        handle = wait_for_the_refund.start()
        until(running.is_set)
        with pytest.raises(LookupError):
            app.run(charge_and_fail)
        assert handle.result(2 * MAX_WAIT_SECONDS)


def test_an_error_that_is_raised_from_its_own_group_is_reported(name):
    app = new_app()

    async def fail():
        raise ValueError("no such crate")

    @app.workflow(name=name, tries=1)
    async def job(tx) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(fail())
        except ExceptionGroup as group:
            raise group.exceptions[0] from group

    with app:
        status = job.start().status(wait=MAX_WAIT_SECONDS)
    assert status.state == "PARKED" and "ValueError: no such crate" in status.reason


def test_a_step_runs_again_if_there_was_no_room_for_its_events(name):
    app, screen = new_app(), []
    sizes = [1_100_000, *range(900_001, 900_006)]  # the first is too large for one record, and the last for all

    def send(event):
        screen.clear() if isinstance(event, sluice.Retraction) else screen.append(len(event))

    @app.recorded
    def draft(size: int, emit) -> None:
        emit("x" * size)

    @app.workflow(name=name)
    def chat(tx) -> None:
        for size in sizes:
            draft(tx, size, emit=tx.provisional(send))
        tx.pause("Send it?")

    with app:
        handle = chat.start()
        app.answer(paused(handle), "yes")
        handle.result()
    assert screen == sizes


def test_a_client_sees_the_repeat_of_a_tool_that_was_declared_after_it_connected(name):
    app = new_app()
    app.read(name=name + "_price", resources=[])(lambda: 5)
    app.irreversible(name=name + "_send", never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])(
        lambda: None
    )

    def twice(tool, repeat=False):
        return early.run(lambda tx: len([tx.call(name + tool), tx.call(name + tool, repeat=repeat)])).value

    with new_app() as early, app:
        until(lambda: is_declared(early, name + "_price"))
        assert (twice("_price"), twice("_send", repeat=True)) == (2, 2)
        with pytest.raises(sluice.AbortedError, match="called twice"):
            twice("_send")


def is_declared(client, tool):
    try:
        return client.run(lambda tx: tx.call(tool), id=uuid.uuid4().hex)
    except sluice.SluiceError:
        return False


def test_a_submitted_workflow_has_the_context_of_no_request(name):
    app, user = new_app(), contextvars.ContextVar("user", default="nobody")

    @app.workflow(name=name)
    async def author(tx) -> str:
        return user.get()

    async def as_ada():
        user.set("ada")
        await app.run_async(lambda tx: asyncio.sleep(0))  # from now on this loop reads the stream

    async def main():
        async with app:
            await asyncio.create_task(as_ada())
            return await (await author.start_async()).result_async()

    assert asyncio.run(main()) == "nobody"


def test_the_other_defaults_of_an_input_are_left_as_they_are(name):
    app, Mode, ticks = new_app(), enum.StrEnum("Mode", "DRY"), iter([1])

    class Order(pydantic.BaseModel):
        id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)
        tick: int = pydantic.Field(default_factory=lambda: next(ticks, 2))
        note: str = None
        _lock: object = pydantic.PrivateAttr(default_factory=threading.Lock)

        @pydantic.computed_field
        def age(self) -> float:
            return time.time()

    @app.workflow(name=name)
    def pay(tx, order: Order, mode: str = Mode.DRY) -> bool:
        return mode is Mode.DRY and order.note is None

    with app:
        assert pay.start({"id": str(uuid.uuid4())}).result(MAX_WAIT_SECONDS)


def test_an_input_may_have_a_model_with_its_own_iter_or_getattr(name):
    app = new_app()

    class Settings:
        def __getattr__(self, key):
            raise KeyError(key)

    class Printer(pydantic.BaseModel):
        _settings: object = pydantic.PrivateAttr(default_factory=Settings)

    class Tags(pydantic.RootModel[list[str]]):
        def __iter__(self):
            return iter(self.root)

    @app.workflow(name=name)
    def label(tx, tags: Tags, printer: Printer) -> str:
        return " ".join(tags)

    with app:
        for tags in ["red", "green"], Tags(["red", "green"]):
            assert label.start(tags, {}).result(MAX_WAIT_SECONDS) == "red green"


def test_an_inputs_objects_are_not_walked_once_for_each_path_to_them(name):
    app, walks = new_app(), []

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
    def count(tx, plan: Plan) -> int:
        return plan.stages

    with app:
        assert count.handle(app.client.submit(name, {"plan": {"stages": 10}})).result(MAX_WAIT_SECONDS) == 10
    assert len(walks) < 100


def test_later_options_keep_the_earlier_ones(name):
    app = new_app()

    @app.workflow(name=name)
    def refund(tx) -> None:
        pass

    with app:
        handle = refund.options(id=name).options(delay=datetime.timedelta(days=7)).options(at=1).start()
        assert handle.id == name
        with pytest.raises(TimeoutError, match="WAITING"):
            handle.result(0.05)


def test_a_stub_is_never_run():
    name, front, worker = "w" + uuid.uuid4().hex, new_app(), new_app()

    @front.workflow(name=name)
    def sell(tx) -> int:
        """Runs elsewhere."""
        ...

    worker.workflow(name=name)(lambda tx: 7)
    with front, worker:
        assert [handle.result(MAX_WAIT_SECONDS) for handle in [sell.start() for _ in range(20)]] == [7] * 20


def test_an_answer_that_comes_after_the_end_is_refused(name):
    with new_app() as app:
        handle = app.workflow(name=name)(lambda tx: tx.pause("how many?")).start()
        status = paused(handle)
        app.answer(status, 7)
        assert handle.result(MAX_WAIT_SECONDS) == 7
        with pytest.raises(sluice.SluiceError, match="too late"):
            app.answer(status, 8)
        app.answer(status, 7)  # a repeat of the answer that counted


def test_a_workflow_whose_question_is_new_each_time_is_parked():
    name, worker = "w" + uuid.uuid4().hex, new_app()

    @worker.reversible(
        name=name + "charge",
        undo_leaves_trace=False,
        undo=lambda _: None,
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )
    def charge() -> None:
        raise sluice.Refused("the card is frozen")

    @worker.workflow(name=name)
    def ask(tx) -> None:
        with contextlib.suppress(sluice.RefusedError):
            charge(tx)
        for question in [*range(10), uuid.uuid4().hex]:
            tx.pause(question)

    with worker:
        handle = ask.start()
        for _ in range(10 + 8):
            worker.answer(paused(handle), True)
        assert "changed after each of 8 answers" in handle.status(MAX_WAIT_SECONDS).reason


def test_a_workflow_does_not_charge_on_each_pass_of_an_outage():
    name, worker, charges, refunds, tries = "w" + uuid.uuid4().hex, new_app(), [], [], []

    @worker.reversible(
        name=name + "charge",
        undo_leaves_trace=False,
        undo=lambda _: refunds.append(1),
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )
    def charge() -> None:
        charges.append(1)

    @worker.read(name=name + "track", resources=[])
    def track() -> None:
        if len(tries) < 7:
            raise ConnectionError("the tracker is down")

    @worker.workflow(name=name)
    def ship(tx) -> None:
        tries.append(1)
        charge(tx)
        track(tx)

    with worker:
        ship.start().result(MAX_WAIT_SECONDS)
    assert (len(charges), len(refunds)) == (3, 2)


def test_errors_say_what_to_do(request):
    request.addfinalizer((app := new_app()).stop)

    async def sell(tx):
        pass

    with pytest.raises(TypeError, match=r"sell\.start"):
        new_app().workflow(sell)()
    with pytest.raises(TypeError, match="run_async"):
        app.run(sell)
    with pytest.raises(TypeError, match=r"app\.status"):
        app.answer("sale/17", True)
    with pytest.raises(ValueError, match="no scheme"):
        sluice.App("http://127.0.0.1:7420").start()
    with pytest.raises(sluice.SluiceError, match="127.0.0.1:1: start a cluster with `sluice dev`"):
        sluice.App("127.0.0.1:1", connect_timeout=0.1).start()


def test_each_run_has_its_own_copy_of_a_default():
    app, missing = new_app(), object()

    def pack(tx, parcel: dict[str, list[str]] = {"items": []}, note=missing) -> int:  # noqa: B006
        assert note is missing
        parcel["items"].append("gift")
        return len(parcel["items"])

    workflow = app.workflow(name="w" + uuid.uuid4().hex)(pack)
    with app:
        assert [workflow.start().result() for _ in range(2)] == [1, 1]


def test_a_service_that_is_given_as_a_default_is_not_copied():
    @dataclass
    class Mailer:
        sent: list[str]

    app, mailer = new_app(), Mailer([])

    @app.read(name="f" + uuid.uuid4().hex, resources=[])
    def tool(service=mailer, outbox=mailer.sent) -> bool:
        return service is mailer and outbox is mailer.sent

    @app.workflow(name="w" + uuid.uuid4().hex)
    def workflow(tx, service=mailer, services=[mailer]) -> bool:  # noqa: B006
        return service is mailer and services[0] is mailer

    with app:
        assert app.run(tool).value
        assert workflow.start().result()


@pytest.mark.parametrize("value", [2.5, Decimal("9" * 5000)], ids=["of another type", "too long for an int"])
def test_a_result_that_cannot_be_read_is_still_a_commit(name, value):
    def count(tx) -> int:
        return value

    with new_app() as app:
        handle = app.workflow(name=name)(count).start()
        with contextlib.suppress(sluice.CommittedError):
            assert handle.result(MAX_WAIT_SECONDS) == value
        app.run(count, id=name)
        assert app.result(handle.id) == app.run(lambda tx: 0, id=name).value == value


def test_a_sale_returns_its_steps_result_or_fails_with_its_refusal(name):
    app = new_app()
    stock = app.records(name, int)

    @app.transactional
    def take(tx: sluice.Tx, item: str, count: int) -> int:
        left = stock.get(tx, item, 10) - count
        if left < 0:
            raise sluice.Refused(f"there are too few of {item}")
        stock.set(tx, item, left)
        return left

    @app.recorded
    def write_note(item: str, left: int) -> str:
        return f"{left} of {item} are left"

    @app.workflow(name=name)
    def sell(tx: sluice.Tx, item: str, count: int) -> str:
        return write_note(tx, item, take(tx, item, count))

    with app:
        assert sell.options(id=name).start("crate", 3).result(MAX_WAIT_SECONDS) == "7 of crate are left"
        assert app.result(name) == "7 of crate are left"
        with pytest.raises(sluice.FailedError) as failure:
            sell.start("crate", 8).result(MAX_WAIT_SECONDS)
    assert failure.value.reason == "Refused: there are too few of crate"
    assert f"{failure.value.code} {failure.value.code!s}" == "FAILED FAILED"


def test_a_function_that_outlives_its_grant_keeps_its_slot(name):
    app, running, free = new_app(workflow_slots=2), [], threading.Event()

    @app.workflow(name=name)
    def hang(tx, n: int) -> None:
        running.append(n)
        free.wait(2 * MAX_WAIT_SECONDS)

    with app, contextlib.ExitStack() as stack:
        stack.callback(free.set)
        first = hang.start(0)
        until(lambda: running)
        first.cancel()  # which frees its slot in the cluster, as a deadline does
        ids = [f"{name}/{n}" for n in (1, 2)]
        app.run(lambda tx: [hang.options(id=id).submit(tx, 1) for id in ids] and None)
        until(lambda: len(running) > 1)
        until(lambda: len(running) > 2 or any("slots are taken" in app.status(id).reason for id in ids))
        assert running == [0, 1]
        free.set()
        for id in ids:
            app.result(id, MAX_WAIT_SECONDS)
