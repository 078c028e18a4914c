"""Adds to a decimal column. TestPythonMoney in sdk/scenarios runs this."""

from decimal import Decimal

import pytest

import sluice

app = sluice.App()


@app.configured
def charge(name: str, amount: Decimal) -> None: ...


def test_a_decimal_is_charged_exactly_or_not_at_all():
    with app:
        app.run(lambda tx: charge(tx, "ann", Decimal("11.06")))
        app.run(lambda tx: charge(tx, "ann", Decimal("11.0600")))
        app.run(lambda tx: tx.call("charge", {"name": "ann", "amount": Decimal("11.06")}))
        with pytest.raises(sluice.CallError, match="at most 2 decimal places"):
            app.run(lambda tx: tx.call("charge", {"name": "ann", "amount": 0.1 + 0.2}))
        with pytest.raises(sluice.CallError, match="exclusiveMinimum"):
            app.run(lambda tx: charge(tx, "ann", Decimal(-1)))
        with pytest.raises(sluice.RefusedError):
            app.run(lambda tx: charge(tx, "ann", Decimal("66.92")))
        assert app.run(lambda tx: tx.call("balance", {"name": "ann"})).value == {"balance": Decimal("66.92")}
