"""Cases about a queue of submissions, its memory and its tokens, and about a rename."""

import re
import subprocess
import time
from typing import Any

from cluster import GATEWAYS, post, until
from directed.desk import Json, end, eventually, expect, together

from .scene import Scene
from .stories import ending, submit, worker

FORGETFUL = {'timeout = "90s"': 'timeout = "5s"\nmax_timeout = "5s"\noutcome_memory = "5s"\nid_memory = "5s"'}
BOUNDED = {"[runtime]\n": "[runtime]\nmax_open = 100\nmax_cluster_open = 100\nmax_kept_mib = 16\n"}


def enqueue(s: Scene, id: str, **options: Any) -> str:
    return end(s.c.insist("Submit", **{"workflow": id, "name": "inner", "input": {"key": id}} | options))


def forgotten_results(s: Scene) -> Json:
    """Two ids are submitted again and again, until the one with no `first_tried` has run three times."""
    told = []

    def again() -> bool:
        told.append(enqueue(s, "dated", first_tried_ms=first))
        enqueue(s, "undated")
        return len(s.service.made("undated")) >= 3

    with worker(s, "forgetful"):
        first = int(time.time() * 1000)
        eventually(lambda: again() or s.c.insist("GetOutcome", workflow="dated").get("state") == "COMMITTED")
        s.restart_every_node()
        assert until(again, 60), "nothing is forgotten"
    return {"made": s.service.standing("dated"), "told": told[-1]}


def second_signals(s: Scene) -> Json:
    def signal(value: str) -> str:
        return s.c.insist("Signal", workflow="stage", value=value)["result"]

    with worker(s, "listener"):
        expect([enqueue(s, "stage", after="SIGNAL"), signal("first")], ["ANSWERED", "ACCEPTED"])
        expect(ending(s, "stage")[0], "COMMITTED")
    assert until(lambda: s.c.insist("GetOutcome", workflow="stage")["state"] == "UNKNOWN", 60), "it is not forgotten"
    s.restart_every_node()
    return {"told": [signal("second"), signal("first")]}


def fair_keys(s: Scene) -> Json:
    with worker(s, "single"):
        pass  # which has offered the name
    eventually(lambda: not s.c.insist("ListLeases").get("leases"))  # or its last Take may start the first of the flood
    for id in [*(f"{key}-{i}" for key in ("flood", "stream") for i in range(20)), "lone-0"]:
        expect(enqueue(s, id, key=id.split("-")[0]), "ANSWERED")
    s.restart_every_node()
    before = len(s.service.requests)
    with worker(s, "single"):
        eventually(lambda: len(s.service.requests) >= before + 41)
    keys = [request["args"]["key"].split("-")[0] for request in s.service.requests[before:]]
    return {"before it": keys[: keys.index("lone")]}


def sleepers(s: Scene) -> Json:
    """They are ten times the bound on open attempts, and their inputs twice the bound on memory."""

    def sleep() -> set[str]:
        return {enqueue(s, f"sleeper{next(s.ids)}", delay_ms=10**9, input={"key": "z" * 2**15}) for _ in range(125)}

    with worker(s, "wakeful"):
        told = set().union(*together(*[sleep] * 8))
        return {"told": sorted(told), "run": s.once("mail", "run"), "submitted": ending(s, submit(s, "inner", "awake"))}


def renames(s: Scene) -> Json:
    """The first command is killed as soon as it has changed a record."""

    def record(i: int, name: str) -> Json:
        return {"n": 2**53 + i, "City": "kept", "stops": [{name: f"c{i}", "at": [0.1, None]}, {"other": {"City": 1}}]}

    def read(key: str) -> Json:
        expect((a := s.open()).reply.get("message"), None)
        value = a.read("loads.get", key)
        a.send("Abort")
        return value

    both = {"stops": [{"City": "a", "city": "b"}]}
    old, new = ({f"k{i:03}": record(i, name) for i in range(300)} | {"z": both} for name in ("City", "city"))
    with worker(s, "declarer"):
        for key, value in old.items():
            (a := s.open()).send("Call", tool="loads.put", arguments={"key": key, "value": value})
            expect(a.commit(), "COMMITTED")
    command = ["records", "rename", "loads", "stops.City", "city", "--gateway", s.c.address("g2")]
    with subprocess.Popen([s.c.tools.binary, *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
        until(lambda: read("k000") != old["k000"], 20, 0)
        first.kill()
    said = [s.c.cli(*command, patience=50)[1] for _ in range(2)]
    return {"wrong": [key for key in new if read(key) != new[key]], "said": said[-1]}


def signallers(s: Scene) -> Json:
    """Leaves the gateways with tokens."""
    c, file = s.c, s.c.folder / "tokens.toml"

    def token(*args: str) -> str:
        return "Bearer " + c.cli("token", file, *args)[1].split()[0]

    def ask(who: str, method: str, **body: Any) -> Json:
        return post(f"{c.address('g1')}/v1/{method}", body, 20, Authorization=who)

    def signal(who: str, id: str, value: int) -> Any:
        reply = ask(who, "Signal", workflow=id, value=value)
        return reply.get("failed") or reply["result"]

    hook = token("ann", "signaller", "--signals", "delivery/*")
    ann, bob = (token(name, "worker", "--tools", "*") for name in ("ann", "bob"))
    token("heir", "worker", "--tools", "*", "--owner", "")  # of the ids from before the tokens
    for name in GATEWAYS:
        c.commands[name][0].extend(["--tokens", str(file)])
    s.restart_every_node()
    methods = re.findall(r"rpc (\w+)\(\w+\) returns \(\w+\)", (c.tools.checkout / "api/sluice.proto").read_text())
    return {
        "own": [signal(hook, "delivery/1", 1), signal(ann, "delivery/1", 2)],
        "another name's": signal(bob, "delivery/1", 2),
        "unfit": [signal(hook, id, 1) for id in ("refund/1", "x/delivery/1", "bob:delivery/1", "Delivery/1")],
        "allowed": [method for method in methods if ask(hook, method).get("failed") != 403],
    }
