"""The load comes in tides, and each fault waits for a moment when the lane has several batches in flight."""

import json
import random
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from signal import SIGSTOP

from cluster import GATEWAYS, Cluster, post, until
from database_faults import Databases
from databases import Database
from directed.desk import together
from faults import Gateways, Lane, Replicas, Workers
from records import lines
from shipments.shop import SECOND

from . import forgeries
from .rules import REACHED, Json, Rules

HERE = Path(__file__).parent
WORKERS = ["rush1", "rush2"]
DRAIN_LIMIT = 150
# Each worker's open workflows, with the seconds for which they last. The two cycles drift, so all pairs occur.
SALES = [({"sale": 4000}, 15), ({"sale": 60}, 32)]
BOOKINGS = [({"late": 40, "prepared": 12, "seat": 4}, 14), ({"late": 1, "prepared": 1}, 5), ({}, 10)]
ALWAYS = {"count": 30, "payout": 3, "report": 1}


def at(cycle: list[tuple[Json, int]], seconds: float) -> Json:
    phases = [callers for callers, length in cycle for _ in range(length)]
    return phases[int(seconds) % len(phases)]


class Rush:
    def __init__(self, c: Cluster, chains: bool) -> None:
        self.c, self.ledger = c, c.databases[-1]
        c.run("carrier", c.tools.lab, "rush-carrier", c.folder, c.address("carrier"))
        c.words = {"CARRIER": "http://" + c.address("carrier"), "LEDGER": "db" + self.ledger.number}
        c.words["CHAINS"] = json.dumps(chains)
        c.boot(c.configuration(HERE) + (SECOND if self.ledger.number else ""))
        for database in c.databases:
            assert (done := database.sql((HERE / "schema.sql").read_text())).returncode == 0, done.stderr
        databases = {"db" + database.number: database for database in c.databases}
        for name, ddl in re.findall(r"\n-- .* of service (\w+)\n(.*)", self.check()[1]):
            assert (done := databases[name].sql(ddl)).returncode == 0, done.stderr
        assert (checked := self.check())[0], checked[1]
        c.cut("distance", GATEWAYS, [host for database in c.databases for host in database.hosts], False, "far")
        for name in WORKERS:
            c.run(name, c.tools.lab, "rush-worker", c.folder, name, ",".join(c.link(name, g) for g in GATEWAYS))
            c.workers.append(name)
        self.waiting = 0

    def check(self) -> tuple[bool, str]:
        return self.c.cli("tools", "check", self.c.folder / "sluice.toml", env=self.c.urls("operator"), patience=60)

    def offer(self, callers: Json) -> None:
        (self.c.folder / "callers").write_text(json.dumps(callers))

    def tides(self, end: float) -> None:
        began = time.time()
        while (now := time.time()) < end:
            self.offer(ALWAYS | at(SALES, now - began) | at(BOOKINGS, now - began))
            if "failed" not in (status := self.c.ask("GetStatus")):
                self.waiting = int(status["submissions"]) - int(status["running_submissions"])
                self.c.log("status", waiting=self.waiting, held_for=status["submissions_wait_for"])
            time.sleep(0.5)

    def look(self, followers: int, seconds: float) -> Json:
        said = self.c.databases[0].sql(f"SELECT look({followers}, {seconds})").stdout
        return json.loads(said or "{}")

    def watch(self, end: float) -> None:
        while time.time() < end:
            self.c.log("looked", **self.look(9, 1))
            time.sleep(0.5)

    def relay(self) -> str:
        source = post(f"{self.c.address('network')}/whose/{self.look(0, 0).get('relay')}", {}).get("source")
        return source if source in GATEWAYS else random.choice(GATEWAYS)

    def ambush(self, lane: str, victim: str) -> None:
        """Returns at a bad moment for a fault. Half of the time it first lets intents pile up, which fills the line."""
        if dammed := random.random() < 0.5:
            self.c.cut("dam " + lane, [self.ledger.primary], GATEWAYS, both=False)
            time.sleep(random.uniform(0.3, 2.5))
            self.c.cut("dam " + lane)
        seen = self.look(1 + dammed, 3)
        self.c.log("struck", lane=lane, name=victim, waiting=self.waiting, **seen)

    def meddle(self, end: float) -> None:
        """Another program takes and gives goods, and keeps some rows locked for a moment."""
        change = """WITH made AS (UPDATE goods SET n = n + {n} WHERE key = 's{i}' RETURNING key)
            INSERT INTO changes SELECT 'goods/' || key, {n} FROM made; SELECT pg_sleep(0.1);"""
        while time.time() < end:
            script = [change.format(i=random.randrange(12), n=random.choice([-3, 5])) for _ in range(20)]
            self.c.databases[0].sql("\n".join(["\\set ON_ERROR_STOP off", *script]))
            time.sleep(0.5)

    def operate(self) -> None:
        """Approves or denies payouts, and retries what is parked."""
        for approval in self.c.ask("ListApprovals").get("pending", []):
            id, digest = approval["workflow"], approval["digest"]
            word = random.Random(id).choice(["APPROVE"] * 3 + ["DENY"])
            self.c.log("judged", id=id, word=word)
            self.c.ask("Judge", workflow=id, digest=digest, kind=word, reason="denied on purpose")
        for parked in self.c.ask("ListSubmissions", state="PARKED").get("submissions", []):
            self.c.log("retried", id=parked["workflow"], reason=parked["reason"])
            self.c.ask("Steer", workflow=parked["workflow"], action="RETRY")

    def attend(self, end: float) -> None:
        while time.time() < end:
            self.operate()
            time.sleep(0.3)

    def unfinished(self) -> list[Json | str]:
        self.operate()
        busy = [name for name in WORKERS if self.c.last_word(name) != "drained"]
        status = self.c.insist("GetStatus")
        left = [{key: status[key]} for key in ("failed", "open", "submissions") if int(status.get(key, 0))]
        return busy + left + [service for service in status.get("services", []) if int(service["owed"])]

    def reserved(self) -> list[str]:
        late = [(self.c.databases[0], "goods"), (self.ledger, "accounts"), (self.ledger, "revenue")]
        asked = [database.sql(f"TABLE sluice_pins_{table}") for database, table in late]
        asked += [database.sql(f"SELECT key FROM {table} WHERE held <> 0") for database, table in late[:2]]
        asked += [database.sql("SELECT promise FROM sluice_guard.kept") for database in self.c.databases]
        return [line for done in asked for line in (done.stdout + done.stderr).splitlines()] + self.c.prepared()

    def collect(self) -> Json:
        c, inventory = self.c, self.c.databases[0]
        clients = [event for name in WORKERS for event in lines(c.folder / f"{name}.jsonl")]
        ids = "".join(event["id"] + "\n" for event in clients if event["k"] == "begin")
        command = [c.tools.lab, "collect", ",".join(map(c.address, GATEWAYS))]
        said = subprocess.run(command, input=ids, text=True, capture_output=True, check=True).stdout
        tables = {table: inventory.rows(table) for table in ("goods", "manifests", "berths")}
        tables |= {table: inventory.rows(table, timed=True) for table in ("parcels", "waybills")}
        tables |= {table: self.ledger.rows(table, timed=True) for table in ("accounts", "revenue", "entries")}
        until(lambda: not self.reserved(), 10, 1)
        return {
            "clients": clients,
            "harness": lines(c.folder / "harness.jsonl"),
            "carrier": lines(c.folder / "carrier.jsonl"),
            "outcomes": {outcome["id"]: outcome for outcome in map(json.loads, said.splitlines())},
            "tables": tables,
            "changes": inventory.rows("changes"),
            "reserved": self.reserved(),
            "parked": c.insist("ListParked")["parked"],
        }


class Ambushing(Lane):
    rush: Rush

    def chosen(self, name: str) -> str:
        self.rush.ambush(self.name, name)
        return super().chosen(name)


class RushReplicas(Ambushing, Replicas):
    pass


class RushWorkers(Ambushing, Workers):
    pass


class RushGateways(Ambushing, Gateways):
    def nodes(self) -> list[str]:
        return GATEWAYS

    def victim(self) -> str:
        if self.rng.random() < 0.25:
            return super().victim()
        self.c.log("figures", figures={"faults of the lane's relay": 1})
        return self.chosen(self.rush.relay())

    def lose_database(self) -> None:
        sides = [[self.victim()], self.rng.choice(self.c.databases).hosts]
        self.c.cut(self.name, *self.rng.sample(sides, 2), both=self.rng.random() < 0.5)
        self.a_while()


class RushDatabases(Ambushing, Databases):
    def freeze_in_doubt(self, names: list[str]) -> bool:
        self.c.signal(SIGSTOP, *names)  # at the moment for which the choice of the victim has waited
        others = [database for database in self.c.databases if database.primary not in names]
        if prepared := [name for database in others for name in database.prepared() if name.startswith("sluice ")]:
            self.c.log("in_doubt", frozen=names, prepared=prepared)
        return bool(prepared)

    def commits(self, database: Database, id: str = "") -> bool:
        call = ("accounts_give" if database.number else "goods_give", {"key": "q1999", "n": 0})
        _, last = self.c.workflow(f"probe-{random.random()}", [call], timeout_ms=5000)
        return last.get("outcome", {}).get("state") == "COMMITTED"

    def end_sessions(self) -> None:
        database = next(d for name in [self.victim()] for d in self.c.databases if d.primary == name)
        for _ in range(5):
            database.sql(
                "SELECT look(1, 1); SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
                "WHERE application_name LIKE 'sluice%' AND state <> 'idle' AND random() < 0.5"
            )

    def lose_standby(self) -> None:
        self.c.kill(name := self.chosen(self.rng.choice(self.c.databases).standby))
        time.sleep(self.rng.uniform(0, 3))
        self.c.start(name)


class Carrier(Lane):
    def down(self, mode: str = "down") -> None:
        post(f"{self.c.address('carrier')}/mode/{mode}", {})
        time.sleep(self.rng.uniform(0.5, 4))
        until(lambda: "failed" not in post(f"{self.c.address('carrier')}/mode/up", {}), 30)

    def mute(self) -> None:
        self.down("mute")


def lanes(c: Cluster) -> list[Lane]:
    databases = ["kill", "pause", "resets", "end_sessions"]
    databases += ["kill_coordinator", "kill_both"] if len(c.databases) > 1 else []
    databases = (
        ["fail_over"] * 4 + ["kill", "end_sessions", "lose_standby"] if c.databases[0].replication else databases
    )
    replicas = ["kill", "pause", "isolate", "one_way", "kill_all", "wipe", "roll_back", "amnesia", "hand_around"]
    gateways = ["kill", "kill", "pause", "pause", "restart", "isolate", "resets", "lose_replicas", "lose_database"]
    return [
        RushDatabases(c, databases, rest=(10, 20)),
        RushReplicas(c, 0, replicas, rest=(10, 25)),
        RushGateways(c, gateways, rest=(5, 12)),
        RushWorkers(c, ["kill", "pause", "isolate"], rest=(15, 30)),
        Carrier(c, "carrier", ["down", "mute"], rest=(20, 40)),
    ]


def play(c: Cluster, seconds: float, chains: bool = True) -> None:
    Ambushing.rush = rush = Rush(c, chains)
    end = time.time() + 10 + seconds

    def later(lane: Lane) -> None:
        time.sleep(lane.rng.uniform(8, 20))
        lane.play(end)

    duties = (rush.tides, rush.watch, rush.meddle, rush.attend)
    together(*(lambda duty=duty: duty(end) for duty in duties), *(lambda lane=lane: later(lane) for lane in lanes(c)))

    rush.offer({})
    calm = time.time()
    if not c.judge("everything drains", until(lambda: not rush.unfinished(), DRAIN_LIMIT, 1), rush.unfinished()):
        lists = ("GetStatus", "ListWorkflows", "ListSubmissions", "ListParked")
        (c.folder / "stuck.json").write_text(json.dumps({method: c.ask(method) for method in lists}, indent=1))
        until(lambda: not rush.unfinished(), 2 * DRAIN_LIMIT, 1)  # the other rules need a record that stands still
    c.log("figures", figures={"seconds to drain": round(time.time() - calm)})
    (c.folder / "rush.json").write_text(json.dumps(record := rush.collect()))
    c.kill(*list(c.processes))
    report(c, record, chains)


def report(c: Cluster, record: Json, chains: bool) -> None:
    rules, passed = Rules(record), Counter[str]()
    for rule, held, detail in rules.all():
        if held:
            passed[rule] += 1
        else:
            c.judge(rule, False, detail)
    c.log("figures", figures=(figures := rules.figures()), passed=passed)
    met = ["a line", "a prepared promise", "a late promise", "a backlog", *["a chain"] * chains]
    c.judge(REACHED, all(figures["faults that met " + each] for each in met), figures)
    for name, caught in forgeries.try_all(record) if c.folder.name == "rush" else ():
        if caught is None:
            c.log("figures", figures={"nothing to forge: " + name: 1})
        else:
            c.judge("the checker catches a forged record", caught, name)
