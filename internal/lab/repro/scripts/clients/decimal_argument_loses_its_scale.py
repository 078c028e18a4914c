"""Decimal("10.50") still arrives as 10.5 on the routes beside those of decimal-scale. --control passes 10.51."""

import time
from decimal import Decimal

import _models
import _rig
from launch import CONTROL

import sluice

AMOUNT = Decimal("10.51" if CONTROL else "10.50")


def trial():
    app, got = sluice.App(_rig.dev()), {}

    @app.irreversible(dedupe="key", key_lifetime=86400, never_refuses=True, resources=[])
    def mail(route: str, amount: Decimal) -> None:
        got[route] = amount

    @app.reversible(undo=lambda *_, **__: None, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=[])
    def charge(amount: Decimal) -> Decimal:
        got["reversible argument"] = amount
        return AMOUNT

    @app.recorded
    def draft(amount: Decimal) -> Decimal:
        got["step argument"] = amount
        return AMOUNT

    @app.workflow
    def bill(tx, amount: Decimal) -> Decimal:
        got["input"], got["step result"], got["reversible result"] = amount, draft(tx, amount), charge(tx, amount)
        mail(tx, "held argument", amount)
        return amount

    got["result"] = bill.start(AMOUNT).result(20)
    text = '{"route": "%%s", "amount": %s}' % AMOUNT
    url = _models.serve(lambda m: [("mail", text % m[0]["content"])] if len(m) == 1 else "Done.")
    for name in _models.FRAMEWORKS:
        app.run(lambda tx: bool(_models.run_agent(tx, name, url, [mail], name)))
    time.sleep(2)
    print(got)
    return [], [route for route, amount in got.items() if str(amount) != str(AMOUNT)]


_rig.main(trial)
