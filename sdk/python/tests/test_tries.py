"""What each ending of a submitted workflow's run costs, which inputs a worker hands back, and how branches race."""

import asyncio
import dataclasses
import threading

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS, until
from support import REVERSIBLE, app, new_app, paused, unique  # noqa: F401

import sluice

# ruff: noqa: F811

OUTAGE = sluice.SluiceError("the model is down", sluice.Code.UNAVAILABLE, retryable=True)


def raising(error):
    def end(tx):
        raise error

    return end


@pytest.mark.parametrize(
    ("end", "state", "runs"),
    [
        (raising(ValueError("a bug")), "PARKED", 2),
        (raising(OUTAGE), "COMMITTED", 4),
        (raising(ExceptionGroup("of a TaskGroup", [ValueError(), OUTAGE])), "COMMITTED", 4),
        (raising(sluice.Fail("no")), "FAILED", 1),
        (raising(sluice.Refused("no")), "FAILED", 1),
        (raising(sluice.RefusedError("charge", "no")), "FAILED", 1),
        (raising(ExceptionGroup("of a TaskGroup", [sluice.Fail("no")])), "FAILED", 1),
        (lambda tx: tx.abort("no"), "FAILED", 1),
        (lambda tx: tx.call("no_such_tool"), "PARKED", 1),
        (lambda tx: tx.all(lambda _: tx.pause("with the wrong tx")), "PARKED", 1),
    ],
)
def test_only_an_exception_costs_a_try(app, end, state, runs):
    entered = []

    @app.workflow(name=unique(), tries=2)
    def work(tx) -> None:
        entered.append(tx.attempt.number)
        if len(entered) < 4:
            end(tx)

    handle = work.start()
    assert (handle.status(MAX_WAIT_SECONDS).state, len(entered)) == (state, runs)
    if state != "COMMITTED":
        with pytest.raises(sluice.ParkedError if state == "PARKED" else sluice.FailedError):
            handle.result(MAX_WAIT_SECONDS)


def test_a_time_limit_on_a_call_costs_only_a_try(app):
    recovered = threading.Event()

    @app.read(name=unique(), resources=[])
    def price() -> int:
        recovered.wait(MAX_WAIT_SECONDS)
        return 5

    @app.workflow(name=unique())
    async def work(tx) -> int:
        if tx.attempt.number > 1:
            recovered.set()
        async with asyncio.timeout(None if recovered.is_set() else 0):
            return await price(tx) * tx.attempt.number

    assert work.start().result(MAX_WAIT_SECONDS) == 10


class Load(pydantic.BaseModel):
    ref: str

    @pydantic.computed_field
    def label(self) -> str:
        return self.ref.upper()


class Open(pydantic.BaseModel, extra="allow"):
    load: Load | None = None


@dataclasses.dataclass
class Truck:
    loads: list[Load]


@pytest.mark.parametrize(
    ("kind", "value", "unknown"),
    [
        (Load, {"ref": "a", "label": "A"}, None),
        (Open, {"hazardous": True}, None),
        (dict, {"hazardous": True}, None),
        (Load | Open, {"load": {"ref": "a"}, "hazardous": True}, None),
        (Load, {"ref": "a", "hazardous": True}, "hazardous"),
        (Open, {"load": {"ref": "a", "hazardous": True}, "hazardous": True}, "hazardous"),
        (Truck, {"loads": [], "axles": 3}, "axles"),
        (Truck, {"loads": [{"ref": "a", "loads": 1}]}, "loads"),
        (Load, {}, "ref"),
    ],
)
def test_an_input_that_cannot_be_parsed_whole_is_handed_back_before_any_run(app, kind, value, unknown):
    entered = []

    @app.workflow(name=unique())
    def ship(tx, cargo: kind) -> None:
        entered.append(cargo)

    status = app.status(app.client.submit(ship.name, {"cargo": value}), MAX_WAIT_SECONDS)
    assert (status.state, len(entered)) == (("PARKED", 0) if unknown else ("COMMITTED", 1))
    if unknown:
        assert unknown in status.reason
        with pytest.raises(ValueError, match=unknown):
            ship.start(value)


def test_an_input_with_a_new_member_goes_to_the_new_release():
    old, new, name = new_app(), new_app(), unique()
    old.workflow(name=name)(lambda tx, ref: "unknown")
    ship = new.workflow(name=name)(lambda tx, ref, hazardous=False: hazardous)
    with old, new:
        handles = [ship.start(ref, hazardous=True) for ref in range(10)]
        assert [handle.result(MAX_WAIT_SECONDS) for handle in handles] == [True] * 10


def test_the_branches_of_a_submitted_workflow_race(app):
    cards, both_have_charged = set(), threading.Barrier(2)
    declare = app.reversible(name=unique(), undo=lambda _, card: cards.discard(card), **REVERSIBLE)
    charge = declare(lambda card: cards.add(card))

    @app.workflow(name=unique(), branches=2)
    def pay(tx) -> int:
        charge(tx, tx.branch)
        both_have_charged.wait(MAX_WAIT_SECONDS)
        return tx.branch

    winner = pay.start().result(MAX_WAIT_SECONDS)
    until(lambda: cards == {winner})


def test_a_branch_that_pauses_stops_the_others_and_goes_on_alone(app):
    @app.workflow(name=unique(), branches=3)
    async def ask(tx) -> list:
        if tx.branch != 2:
            await asyncio.Event().wait()
        return [tx.branch, await tx.pause("go on?")]

    handle = ask.start()
    app.answer(paused(handle), "yes")
    assert handle.result(MAX_WAIT_SECONDS) == [2, "yes"]


def test_no_other_branch_commits_over_a_persons_answer(app):
    @app.workflow(name=unique(), branches=2)
    async def sell(tx) -> None:
        if tx.branch == 1 and not await tx.pause("sell?"):
            raise sluice.Fail("the person said no")
        if tx.attempt.number == 1:
            await asyncio.Event().wait()

    handle = sell.start()
    app.answer(paused(handle), False)
    assert handle.status(MAX_WAIT_SECONDS).state == "FAILED"


@pytest.mark.parametrize(("other", "state"), [(sluice.Fail("no"), "FAILED"), (ValueError("a bug"), "PARKED")])
def test_it_fails_only_if_every_branch_says_no(app, other, state):
    @app.workflow(name=unique(), branches=2, tries=1)
    def decide(tx) -> None:
        raise other if tx.branch else sluice.Fail("no")

    assert decide.start().status(MAX_WAIT_SECONDS).state == state


def test_a_branch_that_loses_a_deadlock_runs_again_alone(app):
    entered = []

    @app.workflow(name=unique(), branches=2)
    def decide(tx) -> None:
        entered.append((tx.attempt.number, tx.branch))
        if tx.branch and entered.count((1, 1)) == 1 and tx.attempt.number == 1:
            raise sluice.SluiceError("it was the youngest", sluice.Code.DEADLOCK, retryable=True)
        raise sluice.Fail("no")

    assert decide.start().status(MAX_WAIT_SECONDS).state == "FAILED"
    assert sorted(entered) == [(1, 0), (1, 1), (1, 1)]


def test_a_refund_that_a_new_argument_has_parked_runs_after_the_rollback():
    old, new, name = new_app(), new_app(), unique()
    old.workflow(name=name)(lambda tx, ref: "refunded")
    new.workflow(name=name)(lambda tx, ref, site: "never")
    with new:
        id = new.client.submit(name, {"ref": 7})
        parked = new.status(id, MAX_WAIT_SECONDS)
        assert parked.state == "PARKED" and "site" in parked.reason
    with old:
        until(lambda: old.status(id).state == "COMMITTED")
        assert old.result(id) == "refunded"
