"""What breaks in the databases: in the middle of a commit over two of them, and by a failover."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager
from signal import SIGCONT, SIGSTOP
from typing import Any

from cluster import GATEWAYS, Cluster, members, until
from databases import Database
from faults import Lane

EVERY_GATEWAY = [*GATEWAYS, "local"]


class Databases(Lane):
    def __init__(self, cluster: Cluster, menu: list[str], **options: Any) -> None:
        super().__init__(cluster, "databases", menu, **options)

    def nodes(self) -> list[str]:
        return [database.primary for database in self.c.databases]

    def settle(self, fault: str) -> None:
        for database in self.c.databases:
            database.await_primary()
            if database.replication:
                database.await_standby()

    def freeze_in_doubt(self, names: list[str]) -> bool:
        """Freezes these processes, if it can at a moment that leaves a transaction prepared elsewhere."""
        others = [database for database in self.c.databases if database.primary not in names]
        for _ in range(25):
            self.c.signal(SIGCONT, *names)
            time.sleep(random.uniform(0.05, 0.3))
            self.c.signal(SIGSTOP, *names)
            if prepared := [name for database in others for name in database.prepared()]:
                self.c.log("in_doubt", frozen=names, prepared=prepared)
                return True
        return False

    def kill_in_doubt(self, frozen: list[str], doomed: list[str]) -> None:
        self.freeze_in_doubt(frozen)
        self.c.kill(*doomed)
        time.sleep(self.rng.uniform(0, 4))
        self.c.start(*doomed)

    def kill_coordinator(self) -> None:
        self.kill_in_doubt(names := [self.victim()], names)

    def kill_both(self) -> None:
        self.kill_in_doubt([self.victim()], self.nodes())

    def kill_behind_gateways(self) -> None:
        """The gateways wake in the middle of a commit, and one of its sessions has gone."""
        self.kill_in_doubt(EVERY_GATEWAY, [self.victim()])
        self.c.signal(SIGCONT, *EVERY_GATEWAY)

    def kill_gateways(self) -> None:
        self.kill_in_doubt(EVERY_GATEWAY, EVERY_GATEWAY)

    def resolve_by_hand(self) -> None:
        self.resolve_with("resolve-prepared needs no cluster", "--trust-servers")

    def resolve_by_a_replica(self) -> None:
        self.resolve_with("resolve-prepared needs only a replica", "--replica", self.c.address(members(0)[0]))

    def resolve_with(self, rule: str, *options: str) -> None:
        """No other lane may start a gateway meanwhile."""
        in_doubt = self.freeze_in_doubt(EVERY_GATEWAY)
        self.c.kill(*EVERY_GATEWAY)
        time.sleep(1)
        done, said = self.c.cli(
            "resolve-prepared", self.c.folder / "sluice.toml", *options, env=self.c.urls("operator")
        )
        if in_doubt:
            left = self.c.prepared()
            self.c.judge(rule, done and not left, [said, left])
        self.c.start(*EVERY_GATEWAY)

    def commits(self, database: Database, id: str = "") -> bool:
        """Tries a workflow that leaves a row of its own as it was."""
        arguments = {"key": "q1000" + database.suffix, "n": 1}
        calls = [(f"pg{database.number}_{tool}", arguments) for tool in ("give", "take")]
        _, last = self.c.workflow(id or f"probe-{random.random()}", calls, timeout_ms=5000)
        return last.get("outcome", {}).get("state") == "COMMITTED"

    def probe(self, database: Database) -> tuple[bool, set[str]]:
        """Says whether a workflow commits, and what it has itself waited for."""
        id, waits = f"probe-{random.random()}", set()
        with ThreadPoolExecutor(1) as pool:
            commit = pool.submit(self.commits, database, id)
            while True:
                for open in self.c.ask("ListWorkflows", workflow=id).get("workflows", []):
                    waits.update(each["resource"] for each in open.get("waits", []))
                if wait([commit], 0.2).done:
                    return commit.result(), waits

    def pause_one(self) -> None:
        """A probe that itself waits for a commit in doubt is excused, and the rule has then not been tried."""
        down, up = self.rng.sample(self.c.databases, 2)
        self.freeze_in_doubt([self.chosen(down.primary)])
        time.sleep(self.rng.uniform(0, 5))
        self.judge_probes(up, 30)
        self.c.signal(SIGCONT, down.primary)

    def judge_probes(self, up: Database, seconds: float) -> None:
        end = time.time() + seconds
        while True:
            committed, waits = self.probe(up)
            if not committed and any("a late commit in database" in each for each in waits):
                return
            if committed or time.time() > end:
                detail = [up.name, waits, self.c.ask("GetStatus")]
                self.c.judge("one database commits while the other is down", committed, detail)
                return

    def fail_over(self) -> None:
        """A primary freezes with its connections open. It wakes after the promotion, and thinks that it still leads."""
        database = self.rng.choice(self.c.databases)
        self.freeze_in_doubt([old := self.chosen(database.primary)])
        time.sleep(self.rng.uniform(0, 3))
        database.promote()
        began = time.time()
        followed = until(lambda: self.commits(database), 30)
        self.c.log("followed", seconds=time.time() - began)
        self.c.judge("commits follow a failover", followed, [old, self.c.ask("GetStatus")])
        self.c.signal(SIGCONT, old)
        time.sleep(self.rng.uniform(1, 4))
        database.make_standby()

    def lose_commits(self) -> None:
        self.replay_lost(self.c.people.away())

    def replay_lost(self, alone: AbstractContextManager[None]) -> None:
        """A standby that is behind is promoted, and an operator replays what it lacks."""
        database = self.c.databases[0]

        def replay(*options: str) -> str:
            gateway = self.c.address(random.choice(GATEWAYS))
            done, said = self.c.cli("replay", "db", *options, "--gateway", gateway, patience=60)
            self.c.log("replay", done=done, said=said, options=options)
            return said

        def replayed() -> bool:
            if "has stopped" in (said := replay()):
                if self.c.folder.name == "lost_exactly":
                    self.c.judge("an exact replay needs no option", False, said)
                else:
                    self.c.judge("a replay stops at what it cannot store exactly", "--inexact" in said, said)
                    replay("--inexact")
            elif re.search("Replayed [1-9]", said):
                self.c.judge("an exact replay needs no option", True)
            return self.commits(database)

        with alone:
            self.c.cut(self.name, [database.standby], [database.primary])
            time.sleep(self.rng.uniform(0.5, 3))
            self.c.kill(self.chosen(database.primary))
            database.promote()
            self.c.cut(self.name)
            self.c.judge("a replay opens the lane", until(replayed, 90, 1), self.c.ask("ListParked", limit=3))
        database.make_standby()
