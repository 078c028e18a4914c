"""A service answers {"score": 0.8}. In Python that equals 0.8, but a set or a dict of floats does not find it, and the workflow commits.

--control gives the score the type float.
"""

from typing import Any

import _rig
from launch import CONTROL

import sluice

CONFIG = """services.risk = { url = "URL", cache_buster = "" }
tools.risk = { service = "risk", tier = "read", resources = [], request = { method = "GET", path = "/", done.has = ["score"] } }"""


def trial() -> tuple[object, object]:
    app = sluice.App(_rig.Cluster(CONFIG.replace("URL", _rig.service(lambda *_: (200, '{"score":0.8}')))).gateway)

    @app.configured
    def risk() -> dict[str, float if CONTROL else Any]: ...

    def judge(tx: sluice.Tx) -> list[object]:
        score = risk(tx)["score"]
        return [score == 0.8, score in {0.8}, {0.8: "review"}.get(score)]

    return [True, True, "review"], app.run(judge).value


_rig.main(trial)
