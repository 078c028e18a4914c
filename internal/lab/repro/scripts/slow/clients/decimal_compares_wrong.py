"""The known row decimal-compares-wrong. A service answers {"score": 0.8, "due": 0.00}, and each workflow commits the wrong decision.

Python: score >= 0.8 is false, and a step's Decimal("100") comes back as an int. TypeScript: score === 0.8 is false, and 0.00 is truthy.
--control gives the same values the type float, Decimal or z.number().
"""

from decimal import Decimal
from typing import Any

import _rig
from launch import CONTROL

import sluice

CONFIG = """services.risk = { url = "URL", cache_buster = "" }
tools.risk = { service = "risk", tier = "read", resources = [], request = { method = "GET", path = "/", done.has = ["score"] } }"""
TS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] }), number = process.argv[3] === "True" ? z.number() : z.any();
const risk = app.configured("risk", z.object({}), z.object({ score: number, due: number }));
const { value } = await app.run(async (tx) => { const { score, due } = await risk(tx, {}); return [score === 0.8, due ? "owes" : "paid"]; });
console.log(JSON.stringify(value)); await app.stop();
"""


def trial():
    gateway = _rig.Cluster(CONFIG.replace("URL", _rig.service(lambda *_: (200, '{"score":0.8,"due":0.00}')))).gateway
    app = sluice.App(gateway)

    @app.configured
    def risk() -> dict[str, float if CONTROL else Any]: ...

    @app.recorded
    def price() -> Decimal if CONTROL else Any:
        return Decimal("100")

    python = app.run(lambda tx: [risk(tx)["score"] >= 0.8, type(price(tx)).__name__]).value
    return ([True, "Decimal"], [True, "paid"]), (python, _rig.output(_rig.node_command(TS), gateway, CONTROL))


_rig.main(trial)
