"""Cases about HTTP services: their logins, holds, ledgers and 429s."""

import itertools
import time
from collections import Counter
from functools import partial

from cluster import GATEWAYS, until
from directed.desk import Attempt, Json, eventually, expect, together

from .scene import Scene

LATE_UNDOS = ("send", "skip", "park")
EFFECT = 'never_refuses = true, schema.additionalProperties = true, resources = [], request = { path = "/send" }'
HOLD = """service = "venue", tier = "reversible", undo_leaves_trace = false, resources = [], lifetime = "4s", \
request = { path = "/hold" }, undo = { path = "/undo", body = { key = "{key}", id = "{@result.id}" } }"""
WORDS = {
    "[services]\n": """[services]
venue = { url = "MOCK/venue", done = { has = ["id"] }, dedupe = "key", key_lifetime = "24h", \
timeout = "600ms", clock_error = "10ms" }
guarded = { url = "MOCK/guarded", done = "2xx", dedupe = "none", \
oauth = { url = "MOCK/token", client_id = "check", client_secret = "${LAB_URL}" } }
locking = { url = "MOCK/locking", done = "2xx", dedupe = "key", key_lifetime = "24h" }
limited = { url = "MOCK/limited", done = "2xx", dedupe = "key", key_lifetime = "24h" }
bank = { url = "${LAB_URL}/bank", cache_buster = "", done = { has = ["id"] }, dedupe = "key", key_lifetime = "24h", \
remembers_refusals = true }
""",
    "[records]\n": '[records]\naccount = { service = "bank", account = true, load = { path = "/load/{@record}" } }\n',
    "[tools]\n": '[tools]\nbalance = { records = "account", op = "get", key = "{key}" }\n'
    + "".join(f'{name} = {{ service = "{name}", {EFFECT} }}\n' for name in ("guarded", "locking", "limited"))
    + "".join(f'hold_{late} = {{ {HOLD}, late_undo = "{late}" }}\n' for late in LATE_UNDOS),
}


def revoked_tokens(s: Scene) -> Json:
    """The service has no keys, so a resend after a 401 is right only if that left no doubt."""
    s.service.failing["/guarded/send"] = lambda request: 200 if request["token"] in s.service.tokens else 401
    attempts = []
    for key in ("fresh", "revoked", "revoked again"):
        attempts.append(a := s.calling(key, "guarded"))
        expect(a.commit(), "COMMITTED")
        s.drain()
        s.service.tokens.clear()
    answers = [[request["status"] for request in s.service.about(a.workflow)] for a in attempts]
    return {"answers": answers, "parked": s.parked(*attempts)}


def late_undos(s: Scene) -> Json:
    s.service.failing["/venue/undo"] = 503
    attempts = [s.calling(late, f"hold_{late}") for late in LATE_UNDOS]
    expect({a.abort() for a in attempts}, {"ABORTED"})
    s.restart_every_node()
    time.sleep(5)
    s.service.failing.clear()
    s.drain()
    return {a.workflow: [s.service.made(a.workflow), len(s.parked(a))] for a in attempts}


def moving_balances(s: Scene) -> Json:
    """In its first three runs, another program makes a transfer between a run's two reads."""

    def total(key: str, credit: partial[object], read: str) -> int:
        runs = itertools.count()

        def run(a: Attempt) -> int:
            first = a.read("balance", "a-from-" + key)
            if next(runs) < 3:
                s.c.services("/enter", key="a-from-" + key, n=-1)
                credit()
            second = a.read(read, key)
            return first + (second["qty"] if read == "count" else second)

        expect((a := s.open()).finish(run), "COMMITTED")
        return a.reply["outcome"]["result"]

    return {
        "two accounts": total("a-to", partial(s.c.services, "/enter", key="a-to", n=1), "balance"),
        "an account and a row": total("q1", partial(s.c.sql, "UPDATE stock SET qty = qty + 1"), "count"),
    }


def stream(s: Scene, tool: str, seconds: float) -> list[str]:
    """Commits up to 40 effects a second, and returns their keys."""

    def send(over: float) -> list[str]:
        keys = []
        while time.time() < over:
            keys.append(f"{tool}{next(s.ids)}")
            expect(s.once(tool, keys[-1]), "COMMITTED")
            time.sleep(0.1)
        return keys

    return list(itertools.chain(*together(*[partial(send, time.time() + seconds)] * 4)))


def learned_rate(s: Scene, name: str) -> float:
    s.drain()
    services = [service for gateway in GATEWAYS for service in s.c.insist("GetStatus", gateway=gateway)["services"]]
    return max(service["slowed_to"] for service in services if service["name"] == name)


def locked_object(s: Scene) -> Json:
    s.service.failing["/locking/send"] = lambda r: 429 if r["args"]["key"] == "locked" else 200
    taken: list[str] = []
    while len(taken) < 200:
        taken += stream(s, "locking", 1)
    expect(s.once("locking", "locked"), "COMMITTED")
    eventually(lambda: len(s.service.about("locked")) > 7)
    s.service.failing.clear()
    return {"learned": learned_rate(s, "locking"), "made": s.service.made("locked")}


def new_limit(s: Scene) -> Json:
    """A service that has taken everything, and so has earned some forgiveness, begins to take only 10 a second."""
    taken: list[float] = []

    def limit(request: Json) -> int:
        if len(taken) >= 10 and request["t"] < taken[-10] + 1:
            return 429
        taken.append(request["t"])
        return 200

    stream(s, "limited", 5)
    s.service.failing["/limited/send"] = limit
    keys = stream(s, "limited", 10)
    until(lambda: len(taken) >= len(keys), 80)
    statuses = Counter(request["status"] for key in keys for request in s.service.about(key))
    return {"429s": statuses[429] / statuses[200], "missing": [key for key in keys if not s.service.made(key)]}
