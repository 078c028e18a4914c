"""Four schedules tick beside bursts of limited keys, while nodes fail, a home is added and the configuration changes.
Last, a backup from the middle is restored.
"""

import itertools
import json
import random
import time
from collections.abc import Callable
from dataclasses import asdict
from typing import Any

from cluster import GATEWAYS, HERE, Cluster, members, remove, until
from faults import Gateways, Replicas, Workers
from records import lines

from . import rules

WORKERS = ["app1", "app2", "app3"]
ZONES = ["Asia/Kathmandu", "Europe/Berlin"]
SETTINGS = f"""
[schedules]
steady = {{ cron = "* * * * * *", workflow = "job", zone = "{ZONES[0]}", priority = "high" }}
failing = {{ cron = "*/2 * * * * *", workflow = "job", input.kind = "fail" }}
parking = {{ cron = "*/3 * * * * *", workflow = "job", input.kind = "raise", priority = "low" }}
overlapping = {{ cron = "*/2 * * * * *", workflow = "lone", input.kind = "slow" }}
[workflows]
""" + "".join(f"{name}.concurrency = {limit}\n" for name, limit in rules.LIMITS.items())


class Rezoning(Gateways):
    def nodes(self) -> list[str]:
        return GATEWAYS

    def reconfigure(self) -> None:
        """Has the next tick worked out anew, though the times are the same."""
        for old, new in 3 * [ZONES, ZONES[::-1]]:
            if "text" in (present := self.c.insist("GetConfiguration")):
                self.c.ask("Configure", text=present["text"].replace(old, new), replaces=present["version"])


class Trial:
    def __init__(self, c: Cluster):
        self.c, self.rng = c, random.Random(c.seed)
        self.accepted: list[str] = []
        self.keys: dict[str, tuple[str, str]] = {}

    def boot(self) -> None:
        (c := self.c).boot()
        assert "failed" not in (reply := c.insist("Configure", text=c.configuration() + SETTINGS)), reply
        for name in WORKERS:
            gateways = ",".join(c.link(name, gateway) for gateway in GATEWAYS)
            c.run(name, c.tools.python, HERE / "scheduling/app.py", c.folder / f"{name}.jsonl", gateways)
            c.workers.append(name)
        assert until(self.starts, 60), c.tail(WORKERS[0])

    def starts(self) -> list[dict[str, Any]]:
        return [start for name in WORKERS for start in lines(self.c.folder / f"{name}.jsonl")]

    def submit(self, end: float) -> None:
        numbers = itertools.count()
        while time.time() < end:
            name, key = self.rng.choice(["limited", "raced"]), self.rng.choice(["a", "a", "b", "c", ""])
            for kind in self.rng.choices(["plain", "pause", "fail"], [6, 2, 1], k=10):
                id, priority = f"{kind}-{next(numbers)}", self.rng.choice(["HIGH", "NORMAL", "LOW"])
                self.keys[id] = name, key
                request = {"workflow": id, "name": name, "key": key, "priority": priority, "input": {"kind": kind}}
                if time.time() < end and "failed" not in self.c.ask("Submit", patience=1, **request):
                    self.accepted.append(id)
            time.sleep(0.4)

    def attend(self) -> bool:
        """Answers questions, and retries what has lost five workers. Says whether only the schedules' runs are left."""
        listed = self.c.ask("ListSubmissions", limit=1000)
        left = [s for s in listed.get("submissions", []) if not rules.is_tick(s["workflow"])]
        for s in left:
            if s["state"] == "PAUSED":
                self.c.ask("Steer", workflow=s["workflow"], action="ANSWER", key=s["question"]["key"], answer=True)
            elif s["state"] == "PARKED" and s["lost"] >= 5:
                self.c.ask("Steer", workflow=s["workflow"], action="RETRY")
        return "failed" not in listed and not left

    def back_up(self, end: float) -> None:
        time.sleep((end - time.time()) / 2)
        until(lambda: 1 in self.c.groups, 300)
        lane = Replicas(self.c, 0)
        assert until(lambda: lane.back_up() or (self.c.folder / "backup").exists(), 300, 1), "no backup succeeded"

    def await_ticks(self, since: float) -> None:
        def have_come() -> bool:
            return all(len(rules.ticks_of(self.starts(), name, since, time.time())) >= 2 for name in rules.SCHEDULES)

        until(have_come, 120, 0.5)

    def restore(self) -> float:
        c, replicas = self.c, [*members(0), *members(1)]
        c.kill(*WORKERS, *GATEWAYS, *replicas)
        restored = time.time()
        for name in replicas:
            remove(c.data(name))
        for group, file in enumerate(["orderer", "home-1"]):
            flags = ["--id", 1, "--data", c.data(members(group)[0])]
            assert (done := c.cli("restore", c.folder / "backup" / file, *flags, patience=60))[0], done
        remove(c.folder / "backup")
        c.start(*replicas, *GATEWAYS, *WORKERS)
        c.open()
        return restored

    def lanes(self) -> list[Any]:
        def attend(end: float) -> None:
            while time.time() < end:
                self.attend()
                time.sleep(0.5)

        users: list[Callable[[float], None]] = [self.submit, attend, self.back_up]
        return [*users, Replicas(self.c, 0, rest=(3, 8)), Rezoning(self.c), Workers(self.c)]

    def finish(self) -> None:
        until(self.attend, 150, 0.5)
        self.await_ticks(healed := time.time())
        ids = {start["id"] for start in self.starts()} | set(self.accepted)
        shown = {id: self.c.insist("GetSubmission", workflow=id) for id in ids}
        self.keys |= {id: ("lone", "overlapping") for id in ids if id.startswith("overlapping@")}
        self.await_ticks(restored := self.restore())
        record = rules.Record(self.starts(), self.accepted, shown, self.keys, healed, restored)
        (self.c.folder / "schedules.json").write_text(json.dumps(asdict(record)))
        for verdict in rules.judge(record):
            self.c.judge(*verdict)
        for rule, forged in rules.forge(record):
            caught = any(broken == rule and not held for broken, held, _ in rules.judge(forged))
            self.c.judge("the checker catches a forged record", caught, rule)
