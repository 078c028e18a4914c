"""Places orders whose stages race their timeouts while nodes fail, and then restores a backup from the middle."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from typing import Any

from check import of
from cluster import GATEWAYS, HERE, Cluster, until
from faults import Gateways, Replicas, Workers
from records import lines

from .rules import DRAINS, PARKS, Event, jobs_in

ORDERS_PER_SECOND = 20
PATIENCE = 180  # seconds
FAULTS = ["kill", "pause", "power_loss", "blackout", "wipe", "roll_back", "hand_around"]


@dataclass
class Job:
    """One workflow, with all that it submits."""

    id: str
    after: str = ""  # or "FAILURE", in a handler
    children: list[str] = field(default_factory=list)
    timeout_ms: int = 0
    delay_ms: int = 0
    calls: list[str] = field(default_factory=lambda: ["report"])
    submits: list["Job"] = field(default_factory=list)
    ending: str = ""
    handler: "Job | None" = None


class SharedGateways(Gateways):
    def nodes(self) -> list[str]:
        return GATEWAYS


def recorded(c: Cluster, kind: str) -> list[Event]:
    return of(lines(c.folder / "harness.jsonl"), kind)


def boot(c: Cluster) -> None:
    c.databases = []
    c.configuration = (HERE / "stages/sluice.toml").read_text
    c.urls = lambda source: {"LAB_URL": "http://" + c.link(source, "carrier")}
    c.run("carrier", c.tools.lab, "carrier", c.folder, c.address("carrier"))
    c.boot()
    for name, command, more in (
        ("go1", [c.tools.lab, "stage-worker"], []),
        ("py1", [c.tools.python, HERE / "stages/worker.py"], []),
        ("ts1", ["node", HERE / "stages/worker.mjs"], [c.tools.checkout / "sdk/typescript"]),
    ):
        c.run(name, *command, c.folder, name, ",".join(c.link(name, gateway) for gateway in GATEWAYS), *more)
        c.workers.append(name)
        assert until(lambda: len(recorded(c, "serving")) == len(c.workers), 60), c.tail(name)


def send(c: Cluster, method: str, **request: Any) -> None:
    c.log(method, request=request, answer=c.insist(method, PATIENCE, **request))


def plan(rng: random.Random, n: int) -> Iterator[tuple[float, str, Event]]:
    """Yields the requests of one order, each with the seconds after which it is sent."""
    children = [
        Job(f"child/{n}/{i}", delay_ms=rng.choice([0, 100, 400]), ending=rng.choice(["", "", "fail", "raise"]))
        for i in range(rng.randrange(4))
    ]
    for child in children:
        if rng.random() < 0.4:
            child.handler = Job(f"handler/{child.id}", "FAILURE")
        if rng.random() < 0.2:
            yield rng.uniform(0.2, 0.6), "Steer", {"workflow": child.id, "action": "CANCEL", "reason": "called off"}
    delivery = Job(f"delivery/{n}", "SIGNAL", timeout_ms=rng.choice([1, 50, 500, 2000, 8000, 8000, 0]))
    stages = [
        delivery,
        Job(f"booked/{n}", "EFFECTS", timeout_ms=rng.choice([0, rng.randint(1, 150)])),
        Job(f"join/{n}", "CHILDREN", [child.id for child in children], rng.choice([0, rng.randint(1, 500)])),
    ]
    for stage in stages:
        if stage.timeout_ms and rng.random() < 0.3:
            stage.ending = "flaky"  # so that what it lacks may come between two tries
    order = Job(f"order/{n}", calls=[rng.choice(["book", "book", "overbook"]), "mail"], submits=children + stages)
    yield 0.2, "Submit", {"workflow": order.id, "name": "plain", "input": {"job": asdict(order)}}
    for value in rng.choice(["a", "aa", "ab"]) if delivery.timeout_ms else "":  # the others wait until the restore
        due = 0.2 + delivery.timeout_ms / 1000
        at = 0 if rng.random() < 0.1 else due + rng.uniform(-0.03, 0.2)
        yield at, "Signal", {"workflow": delivery.id, "value": {"by": value}}


def place_orders(c: Cluster, end: float) -> None:
    rng, began = random.Random(c.seed), time.time()
    requests = [
        (began + n / ORDERS_PER_SECOND + after, method, request)
        for n in range(int((end - began) * ORDERS_PER_SECOND))
        for after, method, request in plan(rng, n)
    ]
    sent: list[Future[None]] = []
    with ThreadPoolExecutor(64) as pool:
        for at, method, request in sorted(requests, key=lambda planned: planned[0]):
            time.sleep(max(0, at - time.time()))
            sent.append(pool.submit(send, c, method, **request))
    for future in sent:
        future.result()


def submissions(c: Cluster, **which: Any) -> list[Event]:
    found: list[Event] = []
    while True:
        answer = c.insist("ListSubmissions", PATIENCE, after=found[-1]["position"] if found else 0, **which)
        if not answer["submissions"]:
            return found
        found += answer["submissions"]


def settle_parked(c: Cluster) -> None:
    """An operator gives up what no code was told of, and retries what faults have parked."""
    for parked in submissions(c, state="PARKED"):
        c.log("parked_submission", **parked)
        action = "CANCEL" if "on purpose" in parked["reason"] else "RETRY"
        c.ask("Steer", workflow=parked["workflow"], action=action, reason="called off")
    for parked in c.insist("ListParked", PATIENCE)["parked"]:
        if parked["tool"] == "overbook" and "422" in parked["reason"]:
            c.log("parked_refusal", id=parked["workflow"])
            c.ask("Resolve", effect=parked["effect"], round=parked["round"], action="GIVE_UP_AND_DROP_FOLLOWERS")


def operate(c: Cluster, end: float) -> None:
    while time.time() < end:
        settle_parked(c)
        time.sleep(1)


def drain(c: Cluster, lingering: set[str]) -> None:
    def left() -> list[Event]:
        settle_parked(c)
        waiting = [s for s in submissions(c) if s["workflow"] not in lingering]
        status = c.insist("GetStatus", members=True)
        holders = [status, *status.get("homes", [])]
        return waiting + [s for holder in holders for s in holder.get("services", []) if s.get("owed")]

    c.judge(DRAINS, until(lambda: not left() and not time.sleep(1.5) and not left(), PATIENCE, 0.5), left())


def collect(c: Cluster, ids: set[str]) -> None:
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda id: send(c, "GetOutcome", workflow=id), ids))


def end_what_has_run(c: Cluster, ids: set[str]) -> None:
    """Says of each how it ended in the lost history. `retry-all` would repeat any for which that word is refused."""
    results = {e["request"]["workflow"]: e["answer"].get("result") for e in recorded(c, "GetOutcome")}
    for id in sorted(ids):
        word = {"action": "DONE", "result": results[id]} if results.get(id) else {"action": "CANCEL"}
        answer = c.insist("Steer", PATIENCE, workflow=id, **word)
        c.judge(DRAINS, answer.get("state") == ("COMMITTED" if results.get(id) else "FAILED"), [id, word, answer])


def settle_restore(c: Cluster, lingering: set[str]) -> None:
    """Does as docs/stages.md says, but lets the workers in first, so that they can repeat whatever is not parked."""
    c.start(*c.workers)
    restored = {s["workflow"] for s in submissions(c)}
    c.log("restored", ids=sorted(restored))
    for event in recorded(c, "Signal"):
        if event["request"]["workflow"] in restored:
            c.insist("Signal", PATIENCE, **event["request"])
    for id in lingering & restored:
        send(c, "Signal", workflow=id, value={"by": "after the restore"})

    def unparked() -> list[Event]:
        return [s for s in submissions(c) if s["state"] != "PARKED" and not s.get("awaited")]

    c.judge(PARKS, until(lambda: not unparked(), PATIENCE, 0.5), unparked())
    c.log("settling")
    c.insist("Resolve", action="RESEND", service="carrier")
    end_what_has_run(c, restored - lingering)
    c.judge(PARKS, *c.cli("submissions", "retry-all", "--gateway", c.address("g1")))
    c.judge(DRAINS, until(lambda: not submissions(c), PATIENCE, 0.5), submissions(c))
    until(lambda: lingering & restored <= {event["id"] for event in recorded(c, "received")}, PATIENCE, 1)
    collect(c, lingering & restored)


def lanes(c: Cluster) -> list[Any]:
    def back_up(end: float) -> None:
        time.sleep((end - time.time()) / 2)
        until(lambda: Replicas(c, 0).back_up() or (c.folder / "backup").exists(), PATIENCE)

    return [
        lambda end: place_orders(c, end),
        lambda end: operate(c, end),
        back_up,
        *(Replicas(c, group, FAULTS, rest=(3 * len(c.groups), 6 * len(c.groups))) for group in c.groups),
        SharedGateways(c, ["kill", "restart", "resets"], rest=(4, 10)),
        Workers(c, ["kill", "pause"], rest=(4, 10)),
    ]


def finish(c: Cluster) -> set[str]:
    """Returns the stages that still wait for a signal."""
    jobs = jobs_in(recorded(c, "Submit"))
    lingering = {id for id, job in jobs.items() if job["after"] == "SIGNAL" and not job["timeout_ms"]}
    drain(c, lingering)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda event: send(c, "Signal", **event["request"]), recorded(c, "Signal")))
    collect(c, {id for id, job in jobs.items() if job["after"] != "FAILURE"} - lingering)
    return lingering
