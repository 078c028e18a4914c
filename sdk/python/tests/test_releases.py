"""A logged call means what it meant when it was logged, whichever release of its function is given it."""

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
