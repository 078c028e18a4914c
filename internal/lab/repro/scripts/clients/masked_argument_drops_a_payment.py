"""A model pays 500 to each of two accounts. The argument is a Pydantic model whose serializer masks the account's number,
as for a log. The two calls have the same JSON after validation, so the second is answered as a repeat, and the workflow
commits with one payment.

With --control the serializer masks nothing.
"""

import json

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice

ACCOUNTS = ["DE89370400440532013000", "DE02120300000000202051"]


class Account(pydantic.BaseModel):
    iban: str

    @pydantic.field_serializer("iban")
    def masked(self, iban: str) -> str:
        return iban if CONTROL else iban[:2] + "*" * 20


def trial():
    app = sluice.App(_rig.dev())
    balances = app.records("balances", int)

    @app.transactional
    def pay(tx, ledger: str, to: Account, cents: int) -> None:
        key = f"{ledger}/{to.iban}"
        balances.set(tx, key, balances.get(tx, key, 0) + cents)

    def script(messages):
        calls = [json.dumps({"ledger": messages[0]["content"], "to": {"iban": to}, "cents": 500}) for to in ACCOUNTS]
        return [*([("pay", call)] for call in calls), "Done."][len(messages) // 2]

    url, payments = _models.serve(script), {}
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [pay], name)))
        except sluice.AbortedError as error:
            print(name, error)
            continue
        if (count := len(app.run(lambda tx: balances.find(tx, prefix=f"{name}/")).value)) != 2:
            payments[name] = count
    return "two payments, or an abort", payments or "two payments, or an abort"


_rig.main(trial)
