"""A logged call means what it meant when it was logged, whichever release of its function is given it."""

import dataclasses
import enum
import json
import uuid
from typing import Annotated

import pydantic
import pytest
from conftest import until
from support import HELD, REVERSIBLE, app, new_app, unique  # noqa: F401

import sluice
from sluice.sluice_pb2 import Invocation

# ruff: noqa: F811

DECIDES = {"dedupe": "key", "key_lifetime": 86400, "resources": [], "decides": True, "remembers_refusals": True}


class Payee(pydantic.BaseModel):
    name: str
    country: str = "US"
    reference: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)


@pytest.mark.parametrize("terms", [HELD, DECIDES], ids=["held", "deciding"])
def test_each_run_of_an_irreversible_call_gets_the_same_defaults(app, terms):
    name, runs = unique(), []

    @app.irreversible(name=name, **terms)
    def pay(payee: Payee, currency: str = "USD") -> None:
        runs.append((payee, currency))
        if len(runs) == 1:
            pay.__wrapped__.__defaults__ = ("EUR",)
            raise sluice.Retry

    app.client.run(lambda tx: tx.call(name, {"payee": {"name": "ada"}}) and None, id=unique())
    until(lambda: len(runs) == 2)
    assert runs[0] == runs[1]
    assert runs[0][0].model_fields_set == {"name"}


def test_a_placeholder_keeps_no_other_default_from_being_logged():
    app = sluice.App()

    @app.irreversible(**HELD)
    def pay(cents: int, payee: Payee, currency: str = "USD") -> None: ...

    given = {"cents": "{{sluice:5f0c2a91be07:0.cents}}", "payee": {"name": "Dear {{sluice:5f0c2a91be07:0.name}}"}}
    logged = json.loads(app._handlers["pay"](Invocation(complete=True, arguments_json=json.dumps(given))).value_json)
    assert logged["payee"].pop("reference")
    assert logged == {"cents": given["cents"], "payee": given["payee"] | {"country": "US"}, "currency": "USD"}


class Booking(pydantic.BaseModel):
    id: str
    end: str = pydantic.Field(default_factory=lambda given: given["id"][-2:])


@dataclasses.dataclass
class Label:
    id: str
    end: str = ""

    def __post_init__(self):
        self.end = self.end or self.id[-2:]


@pytest.mark.parametrize("kind", [Booking, Label])
def test_no_default_is_made_of_a_placeholders_text(app, kind):
    name, runs = unique(), []

    @app.irreversible(name=unique(), **HELD)
    def book() -> Booking:
        return Booking(id="bk_45")

    @app.irreversible(name=name, **HELD)
    def tell(about: kind) -> None:
        runs.append(about)

    app.run(lambda tx: tx.call(name, {"about": {"id": book(tx).ref("id")}}) and None)
    until(lambda: runs)
    assert runs[0].end == "45"


def test_a_logged_default_is_what_python_would_give(app):
    speed, nobody, runs = enum.StrEnum("Speed", ["FAST"]).FAST, "no one at all", []
    columns = {"name": 1, "cents": 2}

    @app.irreversible(name=unique(), **HELD)
    def ship(how=speed, to: str = nobody, order: dict[str, int] = columns) -> None:
        runs.append([how is speed, to is nobody, *order])

    app.run(lambda tx: ship(tx) and None)
    until(lambda: runs)
    assert runs == [[True, True, "name", "cents"]]


def test_a_quote_finds_its_part_of_a_deciding_result_that_has_a_hidden_field(app):
    class Ticket(pydantic.BaseModel):
        id: str
        token: str = pydantic.Field("", exclude=True)

    mails = []

    @app.irreversible(name=unique(), **DECIDES)
    def book() -> Ticket:
        return Ticket(id="T1", token="hush")

    @app.irreversible(name=unique(), **HELD)
    def mail(text: str) -> None:
        mails.append(text)

    app.run(lambda tx: mail(tx, book(tx).ref("id")) and None)
    until(lambda: mails)
    assert mails == ["T1"]


def test_an_undo_runs_no_validator_of_its_calls(app):
    balance = [100]

    def refund(_, cents: int) -> None:
        balance.append(balance[-1] + cents)

    @app.reversible(name=unique(), undo=refund, **REVERSIBLE)
    def debit(cents: Annotated[int, pydantic.AfterValidator(lambda cents: min(cents, balance[-1]))]) -> None:
        balance.append(balance[-1] - cents)

    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [debit(tx, 80), 1 / 0])
    until(lambda: len(balance) == 3)
    assert balance == [100, 20, 100]


def test_a_release_cannot_rename_a_member_of_a_reversible_result():
    def release(member):
        def charge() -> pydantic.create_model("Charge", **{member: (str, "")}): ...

        app = new_app()
        app.reversible(name=name, undo=lambda _: None, **REVERSIBLE)(charge)
        return app

    name = unique()
    with release("id"), pytest.raises(sluice.SluiceError, match='whether its result has "id"'), release("charge_id"):
        pass
