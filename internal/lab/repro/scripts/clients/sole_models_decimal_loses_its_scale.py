"""Pydantic AI's model writes 10.50, and a tool whose only parameter is a Pydantic model stores 10.5.

That framework shows such a model's fields as the tool's own arguments. --control adds a second parameter.
"""

from decimal import Decimal

import _models
import _rig
import pydantic
from launch import CONTROL

import sluice


class Invoice(pydantic.BaseModel):
    amount: Decimal


def trial():
    app = sluice.App(_rig.dev())
    lines = app.records("lines", str)

    @app.transactional
    def bill(tx, invoice: Invoice) -> None:
        lines.set(tx, "a", f"EUR {invoice.amount}")

    @app.transactional
    def bill_to(tx, invoice: Invoice, customer: str) -> None:
        bill(tx, invoice)

    call = ("bill_to", '{"invoice": {"amount": 10.50}, "customer": "a"}') if CONTROL else ("bill", '{"amount": 10.50}')
    url = _models.serve(lambda messages: "Done." if messages[1:] else [call])
    app.run(lambda tx: bool(_models.run_agent(tx, "pydantic_ai", url, [bill, bill_to], "Go.")))
    return "EUR 10.50", app.run(lambda tx: lines.get(tx, "a")).value


_rig.main(trial)
