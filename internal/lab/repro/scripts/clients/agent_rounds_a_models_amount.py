"""A model asks to pay 1.123456789012345678, to a tool that takes a Decimal. The Python adapters pay 1.1234567890123457.

--control has the model write the same amount as a string.
"""

import time
from decimal import Decimal

import _models
import _rig
from launch import CONTROL

import sluice

AMOUNT = "1.123456789012345678"


def trial():
    app, paid = sluice.App(_rig.dev()), {}

    @app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
    def pay(to: str, amount: Decimal) -> None:
        paid[to] = str(amount)

    def script(messages):
        amount = f'"{AMOUNT}"' if CONTROL else AMOUNT
        return (
            "Done."
            if messages[-1]["role"] == "tool"
            else [("pay", f'{{"to": "{messages[-1]["content"]}", "amount": {amount}}}')]
        )

    url = _models.serve(script)
    for framework in _models.FRAMEWORKS:
        app.run(lambda tx: bool(_models.run_agent(tx, framework, url, [pay], framework)))
        while framework not in paid:
            time.sleep(0.1)
    return dict.fromkeys(_models.FRAMEWORKS, AMOUNT), paid


_rig.main(trial)
