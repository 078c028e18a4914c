"""What a directed probe works with: attempts over HTTP, the services' state, and an operator's commands."""

import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from cluster import Cluster, until
from records import lines

Json = dict[str, Any]
Probe = Callable[["Desk"], None]

PATIENCE, IDLE = 25, 6  # seconds, for one probe and for a silent attempt
FIRST_BALANCE = 5000  # of an account whose key starts with "a"

UNDO = 'undo_leaves_trace = false, undo = { path = "/undo", body = { id = "{@result.id}" } }'
FLAG = 'service = "board", request = { path = "/flag" }'
HELD_FLAG = FLAG + ", schema.additionalProperties = true"
TOOLS = f"""[tools]
flag = {{ {HELD_FLAG}, tier = "bufferable", may_refuse = true, resources = ["flag/{{key}}"] }}
top_up = {{ records = "item", op = "add", key = "{{key}}", amount = "n" }}
flag_all = {{ {HELD_FLAG}, tier = "bufferable", may_refuse = true, resources = ["flag"] }}
flag_two = {{ {HELD_FLAG}, may_refuse = true, resources = ["flag/{{other}}", "flag/{{key}}"] }}
flag_lane = {{ {HELD_FLAG}, may_refuse = true, resources = ["flag/{{key}}"], order = "lane/{{memo}}" }}
flag_now = {{ {FLAG}, tier = "reversible", resources = ["flag/{{key}}"], {UNDO} }}
queue = {{ service = "single", request = {{ path = "/queue" }}, tier = "reversible", resources = [], {UNDO} }}
deposit = {{ {FLAG}, tier = "reversible", approval = "1h", lifetime = "forever", resources = [], {UNDO} }}
rent = {{ {HELD_FLAG}, hold = "deposit", resources = [] }}
rush = {{ {HELD_FLAG}, approval = "1s", may_refuse = true, resources = [] }}
page = {{ service = "venue", request = {{ path = "/page" }}, may_refuse = true, resources = [], \
schema.additionalProperties = true }}
"""


def tool(name: str, service: str, path: str, more: str) -> str:
    request = f'request = {{ path = "{path}", done = "2xx" }}\nschema.additionalProperties = true'
    return f'[tools.{name}]\nservice = "{service}"\n{request}\n{more}\n'


def service(name: str, more: str) -> str:
    """Another service that takes keys, and a tool of the same name that sends it an effect."""
    url = 'url = "${LAB_URL}/pager"\ndone = "2xx"\ndedupe = "key"'
    if "key_lifetime" not in more:
        more += '\nkey_lifetime = "24h"'
    return f"[services.{name}]\n{url}\n{more}\n" + tool(name, name, "/page", "may_refuse = true\nresources = []")


PACED = 'timeout = "600ms"\ndrain_rate = 25\n'
TABLES = (
    tool("swap_later", "board", "/swap", 'tier = "bufferable"\nmay_refuse = true\nresources = ["tally/{key}"]')
    + tool("note_two", "board", "/note", 'may_refuse = true\nresources = ["note/{memo}", "note/{key}"]')
    + tool("notes_wide", "board", "/count/{key}", 'tier = "read"\nresources = ["note"]\nisolation = "claim"')
    + tool("statement", "bank", "/load/{key}", 'tier = "read"\nresources = ["account/{key}"]')
    + service("spool", PACED)
    + service("narrow", PACED + "concurrency = 8")
    + service("wide", PACED + "concurrency = 100")
    + service("small", 'timeout = "600ms"\nmax_backlog = 5')
    + service("single", 'timeout = "10s"\nconcurrency = 1')
    + service("telex", 'timeout = "600ms"\nkey_lifetime = "4s"')
)


class Suite:
    """Probes that share a cluster. As a decorator it adds one, and takes the promise that it covers."""

    def __init__(self, words: dict[str, str] | None = None) -> None:
        self.words = {"IDLE": f"{IDLE}s", "MEMORY": "2s", "[tools]\n": TABLES + TOOLS} | (words or {})
        self.probes: list[tuple[str, str, Probe]] = []

    def __call__(self, promise: str) -> Callable[[Probe], None]:
        return lambda probe: self.probes.append((promise, probe.__name__.replace("_", " "), probe))

    def play(self, c: Cluster, _seconds: float) -> None:
        c.boot()
        desk = Desk(c)
        desk.services(watched=True)
        for _, rule, probe in self.probes:
            try:
                meanwhile(probe, desk).result(PATIENCE)
                c.judge(rule, True)
            except Exception:
                c.judge(rule, False, traceback.format_exc()[-1500:])
            desk.tidy()


def meanwhile(function: Callable[..., Any], *args: Any, **named: Any) -> Future[Any]:
    """Runs a function on a thread that a failed probe can leave behind."""
    future: Future[Any] = Future()

    def run() -> None:
        try:
            future.set_result(function(*args, **named))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def together(*functions: Callable[[], Any]) -> list[Any]:
    return [future.result() for future in [meanwhile(function) for function in functions]]


def expect(seen: Any, wanted: Any) -> None:
    assert seen == wanted, f"saw {seen}, and not {wanted}"


def eventually(condition: Callable[[], Any]) -> Any:
    result = until(condition, PATIENCE - 5, 0.05)
    assert result, "it has waited in vain"
    return result


def end(reply: Json) -> str:
    """What a request came to: an outcome's state, an error's code, REPAIR, or an answer's kind."""
    outcome = reply.get("outcome", {})
    if "failed" in reply:
        return reply.get("code", "UNANSWERED")
    if outcome.get("state") == "ABORTED":
        return "ABORTED " + outcome["error"]["code"]
    if outcome.get("state") == "COMMITTED":
        return "COMMITTED"
    return "REPAIR" if "repair" in reply else reply.get("answer", {}).get("kind", "ANSWERED")


class Attempt:
    """An attempt with no lease. Each request returns its `end`, and leaves its whole reply in `reply`."""

    def __init__(self, c: Cluster, gateway: str, workflow: str) -> None:
        self.c, self.gateway, self.workflow = c, gateway, workflow
        self.name = {"workflow": workflow, "attempt": random.randrange(1000, 2**31)}
        self.calls = 0  # of this run, that were answered
        self.reply: Json = {}

    def send(self, method: str, patience: float = 60, **body: Any) -> str:
        self.reply = reply = self.c.ask(method, self.gateway, patience, **self.name, **body)
        self.calls = 0 if "repair" in reply else self.calls + ("answer" in reply)
        return end(reply)

    def call(self, tool: str, key: str = "k", memo: str = "", n: int = 1, **more: Any) -> str:
        return self.send("Call", tool=tool, arguments={"key": key, "memo": memo or key, "n": n, **more})

    def read(self, tool: str, key: str) -> Any:
        expect(self.send("Call", tool=tool, arguments={"key": key}), "OK")
        return self.reply["answer"].get("value")

    def commit(self, **body: Any) -> str:
        return self.send("Commit", calls=self.calls, **body)

    def finish(self, run: Callable[["Attempt"], Any]) -> str:
        """Runs a function and commits its result, as often as that is repaired."""
        while (state := self.commit(result=run(self))) == "REPAIR":
            pass
        return state

    def abort(self) -> str:
        return self.c.ask("Abort", "g3", 20, **self.name).get("state", "")


class Desk:
    def __init__(self, c: Cluster) -> None:
        self.c, self.ids = c, itertools.count()
        self.attempts: list[Attempt] = []

    def tidy(self) -> None:
        self.services(down=[], refusing=[], failing=None, delay=None, stale=None)
        self.c.cut("probe")
        while self.attempts:
            self.attempts.pop().abort()

    def open(self, workflow: str = "", gateway: str = "g1", scope: list[str] | None = None, **more: Any) -> Attempt:
        """By default an attempt declares a scope that it never touches, so it holds up nobody whatever `claims` is."""
        own = f"p{next(self.ids)}"
        attempt = Attempt(self.c, gateway, workflow or own)
        self.attempts.append(attempt)
        attempt.send("Begin", scope=[f"unused/{own}"] if scope is None else scope, **more)
        return attempt

    def once(self, *call: Any, **more: Any) -> str:
        """Commits a workflow of one call, through the second gateway. Returns the first thing that goes wrong."""
        attempt = self.open(gateway="g2")
        if end(attempt.reply) != "ANSWERED" or attempt.call(*call, **more) not in ("OK", "HELD"):
            return end(attempt.reply)
        return attempt.commit()

    def value(self, key: str) -> Any:
        return self.open().read("get", key)

    def services(self, **settings: Any) -> None:
        self.c.services("/control", **settings)

    def stored(self, key: str) -> Any:
        return self.c.services("/state")["records"].get(key, {}).get("value")

    def counter(self, key: str) -> int:
        return self.c.services("/state")["counters"].get(key, 0)

    def events(self, kind: str) -> list[Json]:
        return [event for event in lines(self.c.folder / "services.jsonl") if event["k"] == kind]

    def standing(self, *memos: str) -> list[str]:
        """The memos of those effects that the services have and have not undone, in their order."""
        undone, wanted = {event["id"] for event in self.events("undo")}, set(memos)
        made = (event["args"].get("memo") for event in self.events("effect") if event["id"] not in undone)
        return [memo for memo in made if memo in wanted]

    def drain(self) -> None:
        """Waits until nothing is owed but what is parked."""

        def drained() -> bool:
            self.c.ask("GetOutcome", "g3", workflow="any")  # the status alone may be old
            status = self.c.ask("GetStatus", "g3")
            return "failed" not in status and sum(int(s["owed"]) for s in status["services"]) <= int(status["parked"])

        eventually(drained)

    def parked(self, *attempts: Attempt) -> list[Json]:
        workflows = [attempt.workflow for attempt in attempts]
        return [effect for effect in self.c.insist("ListParked")["parked"] if effect["workflow"] in workflows]

    def resolve(self, parked: Json, action: str) -> str:
        """Resolves an effect as soon as its service can no longer be at work on it."""
        while True:
            reply = self.c.ask("Resolve", effect=parked["effect"], round=parked["round"], action=action)
            if "may still be running" not in reply.get("message", ""):
                return end(reply)
            time.sleep(0.1)

    def bounce(self, *names: str, down: float = 1.5) -> None:
        self.c.log("fault", lane="nodes", fault="kill")
        self.c.kill(*names)
        time.sleep(down)
        self.c.start(*names)
