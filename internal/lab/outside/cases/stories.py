"""Each case returns what was seen, and judges nothing. Its rule in rules.py has the same name."""

import contextlib
import os
import re
import shutil
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import Any

from cluster import GATEWAYS, until
from databases import AS_OWNER, url_of
from directed.approvals import asks, judge
from directed.desk import Json, end, eventually, expect, meanwhile, together
from probes import mcp_client

from .scene import Scene

ENDS = ("COMMITTED", "FAILED", "PARKED", "PAUSED")


def saved_errors(s: Scene) -> Json:
    def cli(*args: str) -> tuple[bool, str]:
        return s.c.cli(*args, "--service", "shop", "--gateway", s.c.address("g2"))

    s.service.failing["/shop/book"] = 500
    attempts, digests = [], []
    for key in ("listed", "unlisted"):
        attempts.append(a := s.calling(key, "book"))
        expect(a.commit(), "COMMITTED")
        eventually(partial(s.parked, a))
        digests.append(re.findall(r"digest is (\w+)", cli("parked")[1])[0])
    s.restart_every_node()
    unseen = [cli("resolve", "done")[0], cli("resolve", "--listed", digests[0], "done")[0]]
    doubts = [parked["in_doubt"] for parked in s.parked(*attempts)]
    cli("resolve", "--listed", digests[1], "done")
    sends = [len(s.service.about(a.workflow)) for a in attempts]
    return {"sends": sends, "settled unseen": unseen, "in doubt": doubts, "left": s.parked(*attempts)}


def late_effects(s: Scene) -> Json:
    def owed() -> list[Json]:
        return s.c.insist("ListOwed", workflow="late")["owed"]

    s.service.failing["/shop/book"] = 401
    expect(s.calling("late", "book", "mail").commit(), "COMMITTED")
    listed = eventually(lambda: any(effect["failed_tries"] for effect in owed()) and owed())
    why = s.c.cli("why", "late", "--gateway", s.c.address("g3"))[1]
    s.service.failing.clear()
    s.drain()
    return {
        "owed": [[e["tool"], e["state"] == "FOLLOWING", "401" in e.get("last_error", "")] for e in listed],
        "why": [bool(re.search(line, why)) for line in ("book .*401", "mail +following")],
        "left": owed(),
        "made": s.service.made("late"),
    }


def late_yeses(s: Scene) -> Json:
    def story(key: str, n: int, *words: str) -> list[Any]:
        commit, request = asks(s, s.calling(key, "wire"))
        expect(commit.result(), "ABORTED DEADLINE")
        for word in words:
            judge(s, request, word)
        (again := s.open(key, "g3")).call("wire", key, n=n)
        committed = again.commit() == "COMMITTED"
        s.drain()
        return [committed, s.service.made(key)]

    stories = {"same": (1, "APPROVE"), "other": (2, "APPROVE"), "regretted": (1, "APPROVE", "DENY")}
    return dict(zip(stories, together(*(partial(story, key, *how) for key, how in stories.items())), strict=True))


def trace_after_a_restart(s: Scene) -> Json:
    s.calling("traced", "look", "order").abort()
    s.drain()
    s.restart_every_node()
    own = s.calling("traced", "look", "mail").commit()
    return {"own id": own, "another id": s.once("look", "traced"), "made": s.service.made("traced")}


def shared_rate(s: Scene) -> Json:
    def read(over: float) -> None:
        a = s.open()
        while time.time() < over:
            expect(a.call("quote", "busy", n=next(s.ids)), "OK")

    backlog = [s.open() for _ in range(200)]
    expect({a.call("ship", "busy") for a in backlog}, {"HELD"})
    expect(set(together(*(a.commit for a in backlog))), {"COMMITTED"})
    s.once("ship", "quiet")
    began = time.time()
    together(*[partial(read, began + 6)] * 10)
    s.drain()
    requests, quiet = s.service.about("busy"), s.service.about("quiet")[0]["t"]
    verbs = [request["verb"] for request in requests if began + 1 < request["t"] < began + 6]
    passed = sum(request["verb"] == "ship" and request["t"] > quiet for request in requests)
    left = sum(request["verb"] == "ship" and request["t"] >= began + 6 for request in requests)
    saw = {"reads": verbs.count("look") / len(verbs), "quiet key waited": quiet - began, "and passed": passed}
    return saw | {"backlog at the end": left}


def used_quota(s: Scene) -> Json:
    s.service.failing["/metered/page"] = 429
    expect(set(together(*[partial(s.once, "page", "quota")] * 20)), {"COMMITTED"})
    time.sleep(36)
    times = [request["t"] for request in s.service.about("quota")]
    saw = {"gap": times[-1] - times[-2], "silence": time.time() - times[-1]}
    s.service.failing.clear()
    until(lambda: len(s.service.made("quota")) == 20, 60)
    return saw | {"made": len(s.service.made("quota"))}


def stocked(s: Scene, *keys: str) -> None:
    for key in keys:
        expect(s.c.sql(f"INSERT INTO stock VALUES ('{key}', 10)").stderr, "")


def left(s: Scene, key: str) -> int:
    return int(s.c.sql(f"SELECT qty FROM stock WHERE key = '{key}'").stdout)


@contextlib.contextmanager
def kept_busy(s: Scene, key: str, seconds: float) -> Iterator[None]:
    """Three programs pass a row's lock straight on to each other."""
    script, names = s.c.folder / f"{key}.sql", [f"{key}{i}" for i in range(3)]
    lock = f"SELECT FROM stock WHERE key = '{key}' FOR UPDATE"
    script.write_text(f"SELECT pg_sleep({seconds}) FROM ({lock}) row \\watch 0.001\n")
    for name in names:
        s.c.run(name, s.c.tools.postgres / "psql", "-qAtX", "-f", script, s.c.databases[0].url())
    try:
        eventually(lambda: s.c.sql(lock + " NOWAIT").returncode)
        yield
    finally:
        s.c.kill(*names)


def busy_locks(s: Scene) -> Json:
    saw: Json = {}
    for key, seconds in (("passed", 0.05), ("kept", 15)):
        stocked(s, key)
        with kept_busy(s, key, seconds):
            told = (a := s.calling(key, "take", "charge", "mail")).commit()
        s.drain()
        saw[key] = [told, left(s, key), s.service.standing(key)]
    error = a.reply["outcome"].get("error", {})
    return saw | {"retryable": error.get("retryable"), "message": error.get("message", "")}


def stalled_database(s: Scene) -> Json:
    keys = ["committing", "next", "new"]
    stocked(s, *keys)
    first, second, new = *(s.calling(key, "take", "charge") for key in keys[:2]), s.calling("new", "take")
    s.c.log("fault", lane="databases", fault="pause")
    s.c.signal(SIGSTOP, "postgres")
    try:
        ends = [meanwhile(first.commit)]
        time.sleep(3)
        ends += [meanwhile(second.commit), meanwhile(lambda: new.call("charge", "new") and new.commit())]
        saw = {"bystander": s.calling("bystander", "charge", "mail").commit()}
        time.sleep(1)
        saw |= {"charged meanwhile": s.service.made("new")}
    finally:
        s.c.signal(SIGCONT, "postgres")
    told = [commit.result() for commit in ends]
    s.drain()
    return saw | {"told": told, "made": [s.service.made(key) for key in keys], "left": [left(s, key) for key in keys]}


def poolers(s: Scene) -> Json:
    c, saw = s.c, {}
    port, target = (c.address(name).split(":")[1] for name in ("pooler", "postgres"))
    env = c.commands["g1"][1]
    env["LAB_POSTGRES"] = url_of(c.address("pooler"))
    for mode in ("transaction", "statement", "session"):
        c.kill("g1", "pooler")
        (file := c.folder / "pooler.ini").write_text(
            f"[databases]\npostgres = host=127.0.0.1 port={target} user=postgres\n[pgbouncer]\npool_mode = {mode}\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nauth_type = any\nunix_socket_dir =\n"
        )
        c.run("pooler", *(AS_OWNER if os.getuid() == 0 else []), PGBOUNCER, file)
        c.start("g1")
        told = (a := s.calling(mode)).call("count", mode)
        passed, said = c.cli("tools", "check", c.folder / "sluice.toml", env=env)
        saw[mode] = {"works": [told == "OK", passed], "says": ["session mode" in text for text in (str(a.reply), said)]}
    return saw


@contextlib.contextmanager
def worker(s: Scene, name: str, program: str = "worker.py") -> Iterator[None]:
    s.c.run(name, s.c.tools.python, Path(__file__).parent / program, ",".join(map(s.c.address, GATEWAYS)), name)
    try:
        assert until(lambda: "serving" in s.c.tail(name), 60), s.c.tail(name)
        yield
    finally:
        s.c.kill(name)


def submit(s: Scene, name: str, key: str, **more: Any) -> str:
    expect(end(s.c.insist("Submit", workflow=key, name=name, input={"key": key, **more})), "ANSWERED")
    return key


def ending(s: Scene, key: str, states: tuple[str, ...] = ENDS) -> list[Any]:
    """Gives a submission's state, its result, and what stands at the service."""
    until(lambda: s.c.insist("GetSubmission", workflow=key).get("state") in states, 30)
    s.drain()
    state = s.c.insist("GetSubmission", workflow=key)["state"]
    return [state, s.c.insist("GetOutcome", workflow=key).get("result"), s.service.standing(key)]


def endings(s: Scene, name: str, *keys: str) -> Json:
    return {key: ending(s, key) for key in [submit(s, name, key) for key in keys]}


def traces(s: Scene) -> Json:
    with worker(s, "traces"):
        return endings(s, "order_once", "commits", "declines", "pauses")


def copies(s: Scene) -> Json:
    with worker(s, "copies"):
        keys = ("updates", "mutates", "replaces", "overwrites")
        for key in keys:
            (a := s.open()).send("Call", tool="loads.put", arguments={"key": key, "value": {"n": 1, "unknown": 7}})
            expect(a.commit(), "COMMITTED")
        return {key: [told[0], s.open().read("loads.get", key)] for key, told in endings(s, "edit", *keys).items()}


def nested_workflows(s: Scene) -> Json:
    with worker(s, "nests"):
        saw = endings(s, "nest", "runs", "starts")
        return saw | {"made": s.service.made("runs") + s.service.made("starts")}


def changed_inputs(s: Scene) -> Json:
    with worker(s, "old"):
        saw = {"old worker": ending(s, submit(s, "insure", "insured", value=5))}
        s.restart_every_node()
        with worker(s, "new"):
            saw["new worker"] = ending(s, "insured", ("COMMITTED",))
            keys = [submit(s, "insure", f"insured{i}", value=5) for i in range(10)]
            return saw | {"both": [ending(s, key, ("COMMITTED",)) for key in keys]}


def branches(s: Scene) -> Json:
    def result(key: str) -> list[Any]:
        state, winner, _ = ending(s, key)
        stands = {branch: s.service.standing(f"{key}-{branch}") for branch in range(3)}
        return [state, stands.pop(winner, []), [verb for verbs in stands.values() for verb in verbs]]

    with worker(s, "racer"):
        noes = {"all may win": [], "the slowest may win": [0, 1], "none may win": [0, 1, 2]}
        keys = {kind: [submit(s, "race", f"race{next(s.ids)}", noes=noes[kind]) for _ in range(10)] for kind in noes}
        s.bounce(s.c.leader(0), "g1")
        return {kind: [result(key) for key in keys[kind]] for kind in keys}


def long_outage(s: Scene) -> Json:
    with worker(s, "patient"):
        s.service.failing["/tariffs/look"] = 503
        key = submit(s, "price", "priced")
        assert until(lambda: s.c.insist("GetSubmission", workflow=key)["starts"] > 5, 60), "it is not tried again"
        charges = s.service.made(key).count("charge")
        s.service.failing.clear()
        return {"charges in five attempts": charges, "end": ending(s, key)}


def repeating_models(s: Scene) -> Json:
    with mcp_client(s.c) as use:
        workflow = use("begin", id="mcp")["workflow"]
        for _ in range(2):
            use("charge", workflow=workflow, key="mcp")
        told = use("commit", workflow=workflow, calls=["charge"])["status"]
    with worker(s, "repeater", "models.py"):
        keys = [f"{framework}-{script}" for framework in ("pydantic", "langchain") for script in ("repeats", "returns")]
        return endings(s, "agent", *keys) | {"mcp": [told, s.service.made("mcp")]}


def idle_models(s: Scene) -> Json:
    with worker(s, "idler", "models.py"):
        return endings(s, "agent", "pydantic-omits", "langchain-omits", "pydantic-works", "langchain-works")


def failing_providers(s: Scene) -> Json:
    """Each agent has one try, and its provider is down until that attempt has ended."""
    with worker(s, "waiter", "models.py"):
        keys = [submit(s, "agent", f"{framework}-waits") for framework in ("pydantic", "langchain")]
        until(lambda: all(s.c.insist("GetSubmission", workflow=key)["state"] in ENDS for key in keys), 85, 0.5)
        return {key: ending(s, key) for key in keys}


PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
CASES = {
    "cases_effects": [saved_errors, late_effects, late_yeses, trace_after_a_restart],
    "cases_rates": [shared_rate, used_quota],
    "cases_database": [stalled_database, busy_locks, *([poolers] if PGBOUNCER else [])],
    "cases_workers": [traces, copies, nested_workflows, changed_inputs, branches, long_outage],
    "cases_agents": [repeating_models, idle_models, failing_providers],
}
