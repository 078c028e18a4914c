"""Each trial loads a new cluster, breaks it for a while, lets it drain, and leaves a record in its folder."""

import json
import random
import subprocess
import threading
import time
import traceback
from signal import SIGCONT, SIGSTOP, SIGTERM

import builds
import cases.trials
import corners
import directed
import probes
import reports.trial
import rush
import shipments
import stages.trial
from check import of
from cluster import GATEWAYS, Cluster, members, remove, until
from database_faults import Databases
from excuses import BOARD_RATE, LIMITS, VENUE_RATE
from faults import Clocks, Gateways, OneAtATime, Replicas, Services, Sick, Starved, Workers
from people import People
from records import lines
from scheduling.trial import Trial as Scheduling

WORKERS = ["go1", "go2", "go3", "py1", "ts1"]
DRAIN_LIMIT = 150
PROBES = probes.PROBES | corners.PROBES | directed.PROBES | shipments.TRIALS | reports.trial.PROBES
PROBES |= cases.trials.PROBES | rush.TRIALS


def load(c, rate, noise, postgres=0.15, keys=None, **mix):
    c.boot()
    for name in WORKERS:
        c.boot_worker(name, local=name == "go3")
    keys = keys or 2 * rate
    for db in c.databases:
        c.run("outsider" + db.number, c.tools.lab, "outsider", db.url(), keys * 30 // 100, db.suffix)
    c.people = People(c)
    c.services("/control", noise=noise)
    c.services("/plan", keys=keys, postgres=postgres, SecondDatabase=len(c.databases) > 1, **mix)
    set_rate(c, rate)


def set_rate(c, rate):
    c.services(
        "/plan", rates={"go": rate * 0.85 / 3, "python": min(40, rate * 0.05), "typescript": min(100, rate * 0.1)}
    )


def side_by_side(c, seconds, *lanes):
    def play(lane):
        try:
            getattr(lane, "play", lane)(end)
        except Exception:
            c.judge("the harness works", False, traceback.format_exc())

    end = time.time() + seconds
    threads = [threading.Thread(target=play, args=[lane]) for lane in lanes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def added_home(c, group, share, **options):
    def play(end):
        time.sleep((end - time.time()) * share)
        c.log("fault", lane=f"home {group}", fault="add_home")
        until(lambda: group - 1 in c.groups, 120)
        c.boot_group(group)
        Replicas(c, group, **options).play(end)

    return play


def single(c, seconds):
    """One fault at a time, for the promises about leases, minorities and backups."""
    load(c, 400, 0.002)
    time.sleep(3)
    side_by_side(c, seconds, OneAtATime(c))


def chaos(c, seconds):
    """Replicas, gateways, workers and services fail side by side."""
    load(c, 600, 0.01)
    side_by_side(
        c, seconds, Replicas(c, 0, rest=(2, 8)), Gateways(c, rest=(1, 6)), Workers(c), Services(c, 0.01, rest=(3, 10))
    )


def homes(c, seconds):
    """Two homes are added under load and under faults, and then fail too."""
    load(c, 500, 0.005)
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, rest=(5, 14)),
        added_home(c, 1, 0.05, rest=(3, 10)),
        added_home(c, 2, 0.35, rest=(3, 10)),
        Gateways(c, rest=(4, 10)),
        Workers(c, rest=(3, 8)),
        Services(c, 0.005, rest=(8, 20)),
    )


def recovery(c, seconds):
    """A home loses its majority under load, again and again."""
    load(c, 300, 0.005)
    side_by_side(
        c,
        seconds,
        added_home(c, 1, 0, menu=["recover"], rest=(8, 15)),
        added_home(c, 2, 0.1, menu=["pause", "kill"], rest=(3, 10)),
        Workers(c, rest=(3, 8)),
    )


def survivor(c, seconds):
    """The orderer loses its majority under load, with no home and then with one. A recovery leaves deciders, blind
    writes and functions in doubt, so these are left out. So are ids that run twice at once, whose calls the operator
    could not tell apart.
    """
    load(
        c,
        150,
        0,
        postgres=0,
        without=[
            "twice",
            "pay",
            "h_pay",
            "safe_row",
            "safe_skew",
            "safe_stock",
            "blind",
            "hosted",
            "overlap",
            "unkeyed",
            "fax",
        ],
    )
    for turn in range(3):
        if turn == 1:
            c.boot_group(1)
        time.sleep(seconds / 8)
        Replicas(c, 0, ["recover_orderer"]).play(time.time() + 0.1)
    time.sleep(seconds / 8)


def backups(c, seconds):
    """A cluster with two homes is backed up again and again while its nodes fail, and the last backup that succeeded is
    restored.
    """
    load(c, 150, 0.002)
    for group in (1, 2):
        c.boot_group(group)
    copies = Replicas(c, 0, ["back_up"], rest=(1, 3))
    copies.name, copies.settle = "backups", lambda _: None
    side_by_side(
        c,
        seconds,
        copies,
        *(Replicas(c, group, ["kill", "restart", "hand_around"], rest=(5, 12)) for group in c.groups),
        Gateways(c, ["kill", "restart"], rest=(4, 10)),
    )


def schedules(c, seconds):
    (trial := Scheduling(c)).boot()
    side_by_side(c, seconds, added_home(c, 1, 0.2, rest=(3, 8)), *trial.lanes())
    trial.finish()


PROBES["schedules"] = (schedules, {})  # as a probe does, it gives its own verdicts


def database(c, seconds):
    """The collections are in PostgreSQL, and most workflows are decided there."""
    load(c, 250, 0.005, postgres=0.8, RecordsInPostgres=True)
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, rest=(6, 14)),
        Gateways(c),
        Workers(c, rest=(2, 6)),
        Services(
            c, 0.005, ["kill", "kill", "pause", "end_sessions", "end_sessions", "outage", "alter", "alter"], rest=(3, 8)
        ),
    )


def two_databases(c, seconds):
    """Most workflows write two databases, which fail in the middle of commits, as do gateways and leaders. In the
    trial `folded` they make only calls that Sluice can fold.
    """
    unfolded = ["pg_row", "pg_order", "pg_hold", "pg_send"]
    mix = {"without": unfolded} if c.folder.name == "folded" else {"wild": 0.15}
    load(c, 100, 0.002, keys=400, postgres=0.8, **mix)
    time.sleep(3)
    in_doubt = ["kill_coordinator", "kill_both"]
    for fault in ("resolve_by_hand", "resolve_by_a_replica", "pause_one", "kill_gateways", "kill_behind_gateways"):
        Databases(c, [fault], rest=(4, 6)).play(time.time() + 0.1)
    side_by_side(
        c,
        seconds,
        Databases(c, ["kill", "pause", "resets", "one_way", *in_doubt, *in_doubt], rest=(2, 6)),
        Replicas(c, 0, ["kill", "pause", "hand_around", "wipe"], rest=(6, 14)),
        Gateways(c, ["kill", "pause", "restart", "resets", "lose_replicas"], rest=(2, 6)),
        Workers(c, ["kill", "pause"], rest=(6, 12)),
    )


def one_database_down(c: Cluster, _seconds: float) -> None:
    """With no other load, no commit is in doubt that could excuse the probe."""
    c.boot()
    lane = Databases(c, ["pause_one"])
    assert until(lambda: all(map(lane.commits, c.databases)), 30)
    lane.play(time.time() + 0.1)


PROBES["one_database_down"] = (one_database_down, {"second_database": True})


def failover(c, seconds):
    """Each of two databases fails over to its synchronous standby, again and again."""
    load(c, 80, 0.002, keys=400, postgres=0.8)
    time.sleep(3)
    side_by_side(
        c,
        seconds,
        Databases(c, ["fail_over"], rest=(2, 5)),
        Replicas(c, 0, ["kill", "restart"], rest=(10, 20)),
        Gateways(c, ["kill", "restart", "pause"], rest=(4, 10)),
    )


RECOUNTED = {
    "pg_take = {": """pg_count = { records = "stock", op = "get", key = "{key}" }
pg_recount = { records = "stock", op = "put", key = "{key}", value = "value" }
pg_take = {"""
}


def popular(c: Cluster, seconds: float) -> None:
    """Most workflows read and overwrite one of three rows, or add to one. The database refuses many, and another
    program writes two of those rows. In the trial `popular_failover` there are two databases, which fail over too.
    """
    load(c, 50, 0.002, keys=20, Popular=0.97)
    time.sleep(8)
    joint = ["fail_over", "fail_over", "kill_coordinator"] if len(c.databases) > 1 else []
    side_by_side(
        c,
        seconds,
        Databases(c, ["kill", "resets", *joint], rest=(6, 12)),
        Replicas(c, 0, ["kill", "pause", "hand_around"], rest=(6, 14)),
        Gateways(c, ["kill", "pause", "restart", "resets"], rest=(3, 8)),
        Workers(c, ["kill", "pause"], rest=(6, 12)),
    )


def lost_commits(c, seconds):
    """A database fails over to a standby that is behind. After a replay every rule must hold, so all that a replay
    leaves to a person is left out: another program's writes, and statements that are not bufferable.
    The trial `lost_exactly` also leaves out SQL and the table with a trigger, and never passes `--inexact`.
    """
    inexact = ["pg_row", "pg_order"] if c.folder.name == "lost_exactly" else []
    load(c, 80, 0.002, keys=400, postgres=0.8, without=["pg_hold", "pg_send", *inexact])
    c.kill("outsider")
    time.sleep(3)
    side_by_side(
        c,
        seconds,
        Databases(c, ["lose_commits"], rest=(4, 8)),
        Replicas(c, 0, ["kill", "restart"], rest=(10, 20)),
        Gateways(c, ["kill", "restart", "pause"], rest=(4, 10)),
    )


RATED = {
    "[503]\nin_doubt.status = [429]": "[429, 503]",  # or its 429 would leave a fax in doubt
    "[services.board]\n": f"[services.board]\nrate = {BOARD_RATE}\n",
    "[services.venue]\n": f'[services.venue]\nrate = {{ per_second = {VENUE_RATE}, key = "{{n}}" }}\n',
}


def rates(c, seconds):
    """Two services have a configured rate, and two a limit that Sluice must learn. Each is near what the load asks
    for. Quotas run out too.
    """
    load(c, 60, 0.002, keys=600)
    c.services("/control", limits=LIMITS, metered=["board", "venue", *LIMITS])
    side_by_side(
        c,
        seconds,
        Services(c, 0.002, ["quota"], down=["post", "bank", "board", "venue", "fax", "shop", "vault"], rest=(4, 10)),
        added_home(c, 1, 0.4, menu=["kill"], rest=(8, 16)),
        Replicas(c, 0, ["kill", "restart", "pause"], rest=(6, 12)),
        Gateways(c, ["kill", "restart"], rest=(4, 10)),
    )


def sick(c, seconds):
    """Nodes are alive, but hidden, starved or delayed: first one at a time, and then side by side."""
    load(c, 100, 0.002, keys=400, postgres=0.4)
    time.sleep(3)
    for fault in ("delayed_gateway", "delayed_leader", "hidden_leader"):
        Sick(c, fault).play(time.time() + 0.1)
    gateways = Gateways(c, ["starve", "slow_links", "lose_replicas"], rest=(3, 8))
    gateways.settle = lambda _: None  # the next falls sick while the last is still shunned
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, ["hide", "starve", "slow_links"], rest=(3, 8)),
        added_home(c, 1, 0.1, menu=["starve", "slow_links"], rest=(5, 10)),
        gateways,
    )


def crowded(c, seconds):
    """Few keys, so that most workflows conflict, and the same faults."""
    load(c, 150, 0.003, keys=40, postgres=0.3)
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, rest=(5, 12)),
        added_home(c, 1, 0.4, rest=(5, 12)),
        Gateways(c, rest=(3, 8)),
        Workers(c),
        Services(c, 0.003, rest=(8, 20)),
    )


def wild(c, seconds):
    """Workflows that are not deterministic use a few resources again and again, while the faults are light."""
    in_database = "database" in c.folder.name
    load(
        c, 100 if in_database else 200, 0.001, keys=60 if in_database else 120, wild=0.9, RecordsInPostgres=in_database
    )
    side_by_side(
        c,
        seconds,
        added_home(c, 1, 0.5, menu=["kill", "pause"], rest=(5, 10)),
        Replicas(c, 0, ["kill", "pause", "hand_around"], rest=(10, 20)),
        Gateways(c, ["kill", "resets", "restart"], rest=(2, 6)),
        Workers(c, ["kill", "resets"], rest=(4, 10)),
    )


def starved(c, seconds):
    """Gateways and replicas are short of CPU, and `idle` is short."""
    load(c, 300, 0.002)
    side_by_side(
        c,
        seconds,
        Starved(c, ["starve", "starve_all", "pause", "reconfigure"], rest=(2, 5)),
        Replicas(c, 0, ["starve"], rest=(10, 20)),
    )


def ordered(c, seconds):
    """With claims = "begin", workflows take effect in the order in which they began."""
    load(c, 60, 0.002, keys=300)
    side_by_side(c, seconds, Replicas(c, 0, rest=(4, 10)), Gateways(c, rest=(3, 8)), Workers(c, rest=(3, 8)))


def power(c, seconds):
    """More load than the cluster can take, while replicas lose power and all that they have not synced."""
    load(c, 4000, 0.001, postgres=0.02, keys=10000, without=["register", "fax", "unkeyed", "approval"])
    menu = ["power_loss", "power_loss", "blackout", "full_disk"]
    side_by_side(c, seconds, Replicas(c, 0, menu, rest=(6, 12)), added_home(c, 1, 0.4, menu=menu, rest=(6, 12)))


def waits(c, seconds):
    """Half of the workflows wait for a slow person, while others change what they have read."""
    load(c, 120, 0.002, keys=400, waits=0.4)
    c.people.pace = 1
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, rest=(6, 14)),
        Gateways(c, rest=(3, 8)),
        Workers(c, rest=(3, 8)),
        Services(c, 0.002, rest=(8, 20)),
    )


def wild_waits(c, seconds):
    """Workflows that are not deterministic wait for a person, with holds that grow old meanwhile."""
    load(c, 60, 0, keys=300, wild=0.9, waits=0.4)
    c.people.pace = 1.5
    c.services("/control", holdLifetime=6)
    side_by_side(
        c,
        seconds,
        Services(c, 0, ["outage"], down=["post", "host", "board"], rest=(4, 10)),
        Replicas(c, 0, ["kill", "restart"], rest=(6, 12)),
        added_home(c, 1, 0.4, menu=["kill"], rest=(5, 10)),
        Gateways(c, ["kill", "restart", "reconfigure"], rest=(3, 8)),
        Workers(c, ["kill", "resets"], rest=(3, 8)),
    )


def holds(c, seconds):
    """Holds last for 6 s, and services are down for longer. So are the venue's sales, but not its holds."""
    load(c, 150, 0, keys=1500)
    c.services("/control", holdLifetime=6)
    side_by_side(
        c,
        seconds,
        Services(
            c, 0, ["outage"], down=["post", "post", "shop", "host", "vault", "venue/book", "venue/book"], rest=(1, 4)
        ),
        added_home(c, 1, 0.5, menu=["kill"], rest=(5, 10)),
        Replicas(c, 0, ["kill", "restart", "kill_all"], rest=(6, 12)),
        Gateways(c, ["kill", "restart"], rest=(3, 8)),
        Workers(c, ["kill"], rest=(3, 8)),
    )


def outages(c, seconds):
    """Most workflows are submitted, and services are down for many times their `retry_timeout`. So calls are kept from
    run to run, and undos wait. A swap shares a first segment with a hosted function, so their undos keep their order.
    """
    c.words['["tally/{key}"], request = { path = "/swap"'] = '["tally/{key}", "cell/{key}"], request = { path = "/swap"'
    load(c, 60, 0.002, keys=600, submits=0.6)
    side_by_side(
        c,
        seconds,
        Services(c, 0.002, ["long_outage"], down=["shop", "shop", "depot", "bank", "board", "host"], rest=(3, 6)),
        Replicas(c, 0, ["kill", "restart"], rest=(10, 20)),
        Gateways(c, ["kill", "restart"], rest=(6, 12)),
        Workers(c, ["kill"], rest=(10, 20)),
    )


def slow_reads(c, seconds):
    """A tenth of the reads take longer than `record_memory`, while others write what they have read."""
    load(c, 80, 0.001, keys=400, wild=0.3)
    c.services("/control", slowReads=0.1)
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, ["kill", "restart"], rest=(8, 16)),
        added_home(c, 1, 0.5, menu=["kill"], rest=(8, 16)),
        Gateways(c, ["kill", "restart"], rest=(4, 10)),
    )


def retyped(c, seconds):
    """Most workflows are decided in PostgreSQL, whose columns keep changing their types."""
    load(c, 80, 0.001, keys=500, postgres=0.8)
    side_by_side(
        c,
        seconds,
        Services(c, 0.001, ["retype", "retype", "alter"], rest=(0.5, 2)),
        Gateways(c, ["kill", "restart"], rest=(8, 16)),
    )


def plain(c, seconds):
    """Careless callers without an SDK share few keys with the other workers, while gateways and links fail."""
    load(c, 20, 0.005, keys=150, wild=0.3)
    for name in ("ht1", "ht2", "ht3"):
        c.boot_worker(name)
    c.services("/plan", rates={"http": 20})
    side_by_side(
        c,
        seconds,
        Replicas(c, 0, ["kill", "restart", "pause"], rest=(6, 12)),
        added_home(c, 1, 0.5, menu=["kill"], rest=(6, 12)),
        Gateways(c, ["kill", "restart", "pause", "resets", "slow_links", "starve", "lose_replicas"], rest=(1, 4)),
        Workers(c, ["resets", "slow_links"], rest=(2, 5)),
    )


def bounded(c, seconds):
    """The bounds on open attempts, approvals and backlogs are so low that they are met all the time."""
    load(c, 120, 0.003, keys=400, waits=0.05, wild=0.2)
    side_by_side(
        c,
        seconds,
        Services(c, 0.003, ["outage"], rest=(2, 5)),
        Replicas(c, 0, ["kill", "restart", "pause"], rest=(6, 12)),
        added_home(c, 1, 0.4, menu=["kill"], rest=(6, 12)),
        Gateways(c, ["kill", "restart", "resets"], rest=(3, 8)),
        Workers(c, ["kill", "resets"], rest=(4, 10)),
    )


def clocks(c, seconds):
    """The time of day steps on one node at a time."""
    c.binary = builds.with_steppable_clock(c)
    load(c, 250, 0.005)
    side_by_side(
        c,
        seconds,
        Clocks(c, rest=(1, 3)),
        added_home(c, 1, 0.4, menu=["hand_around"], rest=(20, 30)),
        Services(c, 0.005, ["outage"], rest=(4, 8)),
    )


def upgrade(c, seconds):
    """A cluster of the last release, with a home, is upgraded node by node. Two nodes are put back first."""
    old = builds.last_release(c)
    c.binary = old
    load(c, 200, 0.001)
    c.boot_group(1)
    rng, nodes = random.Random(c.seed), [*members(0), *members(1), *GATEWAYS, "local"]
    rng.shuffle(nodes)

    def replace(name, binary):
        c.log("fault", lane="upgrade", fault="restart")
        c.kill(name, number=SIGTERM)
        c.commands[name][0][0] = str(binary)
        c.start(name)
        up = until(lambda: c.caught_up(name) if name[0] in "rh" else c.cli("ready", c.address(name))[0], 60, 0.3)
        c.judge("an upgrade can be made under load", up, [name, c.tail(name)])
        time.sleep(seconds / 30)

    for name, binary in [*((name, c.tools.binary) for name in nodes[:6]), *((name, old) for name in nodes[:2])]:
        replace(name, binary)
    for gateway in GATEWAYS:
        c.judge(
            "an upgrade can be made under load",
            not c.cli("upgrade", "finish", "--gateway", c.address(gateway))[0],
            f"{gateway} said that it had finished, while some nodes were old",
        )
    for name in nodes[:2] + nodes[6:]:
        replace(name, c.tools.binary)
    version = c.insist("GetConfiguration").get("version", 0)
    began, stated = time.time(), c.ask("Configure", "g1", 30, text=c.configuration(), replaces=version)
    c.log("configured", seconds=time.time() - began)
    c.judge("an upgrade can be made under load", "failed" not in stated, str(stated)[:600])
    c.services(
        "/control", down=["post", "shop"]
    )  # so that effects, questions and approvals of the old level are left for the new
    c.people.pace = 8
    time.sleep(4)
    c.log("fault", lane="upgrade", fault="finish")
    c.judge("an upgrade can be made under load", *c.cli("upgrade", "finish", "--gateway", c.address("g1")))
    c.services("/control", down=[])
    c.people.pace = 0.3
    for name in c.workers:
        c.kill(name)
        c.start(name)
        time.sleep(1)
    time.sleep(3)
    c.services("/plan", without=[])
    side_by_side(c, seconds / 3, Replicas(c, 0, ["kill", "wipe", "kill_all"]), Gateways(c, ["kill", "restart"]))


def overload(c, seconds):
    """The orderer's leader, a home's or a gateway has a quarter of its CPU time, under far more load than it can take.
    A plain caller goes on beside the SDKs.
    """
    load(c, 100, 0, postgres=0, keys=50000, without=["register", "together", "document", "fax", "unkeyed", "approval"])
    if at_home := c.folder.name == "overload_home":
        c.boot_group(1)
    set_rate(c, 5000)
    c.services("/plan", rates={"python": 2, "typescript": 2})
    leases, refusals = lambda: {lease["id"]: lease["worker"] for lease in c.insist("ListLeases").get("leases", [])}, []
    before, victim = leases(), "g1" if c.folder.name == "overload_gateway" else c.leader(int(at_home))

    def throttle(end):
        c.log("fault", lane="nodes", fault="throttle")
        while time.time() < end:
            c.signal(SIGSTOP, victim)
            time.sleep(0.03)
            c.signal(SIGCONT, victim)
            time.sleep(0.01)
        c.log("healed", lane="nodes", fault="throttle")

    def call(end):
        while time.time() < end:
            id = f"plain-{random.random()}"
            answers, last = c.workflow(id, [("get", {"key": "r" + id}), ("tally", {"key": "t" + id})], patience=30)
            if not answers:
                refusals.append(last)
                c.judge(
                    "an overload refuses only new work",
                    last.get("code") == "OVERLOADED" and last.get("retryable") and last.get("retry_after_ms"),
                    last,
                )
            elif refusals:
                c.judge(
                    "an overload refuses only new work",
                    not any("failed" in answer for answer in answers) and probes.state(last) == "COMMITTED",
                    [answers, last],
                )
            time.sleep(0.1)

    side_by_side(c, min(seconds, 30), throttle, *[call] * 8)
    if refusals:
        after = leases()
        c.judge(
            "an overload costs no lease",
            before.keys() <= after.keys(),
            [before[id] for id in before.keys() - after.keys()],
        )


def staged(c, seconds):
    """Stages race their timeouts while nodes fail, and a backup from the middle of that is restored."""
    stages.trial.boot(c)
    for group in (1, 2) if c.folder.name == "stages_homes" else ():
        c.boot_group(group)
    side_by_side(c, seconds, *stages.trial.lanes(c))
    lingering = stages.trial.finish(c)
    start_from_backup(c)
    stages.trial.settle_restore(c, lingering)


STAGED = {name: (staged, {"power": True}) for name in ("stages", "stages_homes")}

TRIALS = {
    "single": (single, {}),
    "chaos": (chaos, {}),
    "homes": (homes, {}),
    "recovery": (recovery, {}),
    "survivor": (survivor, {}),
    "backups": (backups, {}),
    "database": (database, {"words": {"# RUNTIME": 'records = "db"'}}),
    "two_databases": (two_databases, {"second_database": True}),
    "folded": (two_databases, {"second_database": True}),
    "failover": (failover, {"second_database": True, "standby": "sync"}),
    "popular": (popular, {"words": RECOUNTED}),
    "popular_failover": (popular, {"words": RECOUNTED, "second_database": True, "standby": "sync"}),
    "lost_commits": (lost_commits, {"standby": "async"}),
    "lost_exactly": (lost_commits, {"standby": "async"}),
    "rates": (rates, {"words": RATED}),
    "sick": (sick, {}),
    "crowded": (crowded, {"words": {"MEMORY": "2s", "LEDGER": "exact_bounds = true, sole_writer = true"}}),
    "wild": (wild, {"words": {"LEDGER": "sole_writer = true"}}),
    "wild_database": (wild, {"words": {"# RUNTIME": 'records = "db"', "MEMORY": "2s"}}),
    "starved": (starved, {"words": {"IDLE": "5s"}}),
    "ordered": (ordered, {"words": {"CLAIMS": "begin"}}),
    "power": (power, {"power": True}),
    "waits": (waits, {}),
    "wild_waits": (wild_waits, {"words": {"HOLD": "6s"}}),
    "holds": (holds, {"words": {"HOLD": "6s"}}),
    "outages": (outages, {"words": corners.IMPATIENT}),
    "slow_reads": (slow_reads, {"words": {"MEMORY": "500ms"}}),
    "retyped": (retyped, {}),
    "plain": (plain, {"words": {"IDLE": "5s"}}),
    "bounded": (
        bounded,
        {
            "words": {
                "# RUNTIME": "max_open = 60\nmax_cluster_open = 120\nmax_approvals = 4",
                'timeout = "1500ms"': 'timeout = "1500ms"\nmax_backlog = 15',
            }
        },
    ),
    "clocks": (clocks, {}),
    "upgrade": (upgrade, {}),
    "overload": (overload, {}),
    "overload_home": (overload, {}),
    "overload_gateway": (overload, {}),
    **STAGED,
    **PROBES,
}


def owed(c):
    status = c.ask("GetStatus", members=True, patience=5)
    left = {
        key: status[key]
        for key in ("message", "open", "waiting", "held_effects", "parked", "approvals", "submissions")
        if status.get(key)
    }
    for holder in [status, *status.get("homes", [])]:
        left |= {f"{holder.get('number', '')}:{s['name']}": s for s in holder.get("services", []) if s.get("owed")}
    left |= {
        f"home {home['number']}": home.get("trouble")
        for home in status.get("homes", [])
        if not home.get("answers") or home.get("trouble") or int(home.get("lag_ms", 0)) > 1000
    }
    return left | {name: "busy" for name in c.workers if c.last_word(name) != "drained"}


def drain(c):
    c.kill("outsider", "outsider2")
    c.services("/control", noise=0, down=[])
    c.services("/plan", stop=True)
    c.people.cancelling, began = False, time.time()
    c.log("calm", open=c.ask("ListWorkflows", limit=1000).get("workflows"))  # to explain a deadline

    def quiet():
        return not owed(c) and not time.sleep(1.5) and not owed(c)

    if not c.judge("everything drains", until(quiet, DRAIN_LIMIT, 0.5), owed(c)):
        stuck = {
            method: c.ask(method) for method in ("ListWorkflows", "ListSubmissions", "ListParked", "ListLeases")
        } | {"status": c.ask("GetStatus", members=True)}
        (c.folder / "stuck.json").write_text(json.dumps(stuck, indent=1))
        until(quiet, 2 * DRAIN_LIMIT, 0.5)  # the trial has failed, but the other rules need a record that stands still
    c.log("drained", seconds=time.time() - began)
    until(lambda: not c.prepared(), 5)
    c.log("prepared", names=c.prepared())


def outcomes(c, ids, gateways):
    done = subprocess.run(
        [c.tools.lab, "collect", ",".join(map(c.address, gateways))],
        input="".join(id + "\n" for id in ids),
        text=True,
        capture_output=True,
        check=True,
    )
    return done.stdout


def documents(c, gateway=None):
    found = []
    while True:
        query = {"after": found[-1]["key"] if found else "", "limit": 1000}
        answers = until(
            lambda: (
                (pair := c.workflow(f"last-look-{random.random()}", [("docs.find", query)], gateway))[1]
                .get("outcome", {})
                .get("state")
                == "COMMITTED"
                and pair[0]
            ),
            30,
        )
        if not answers or not (page := answers[0]["answer"].get("value")):
            return {record["key"]: record["value"] for record in found}
        found += page


def collect(c):
    listed, cursor = [], ""
    while True:
        page = c.insist("ListHistory", state="COMMITTED", limit=1000, cursor=cursor, prefix="w")
        listed += [[row["workflow"], int(row["outcome"]["epoch"])] for row in page.get("finished", [])]
        if not (cursor := page.get("cursor")):
            break
    ids = {begin["id"] for name in c.workers for begin in of(lines(c.folder / f"{name}.jsonl"), "begin")}
    ids |= {id for id, _ in listed}
    with open(c.folder / "outcomes.jsonl", "w") as file:
        fresh = ids
        while fresh:
            file.write(text := outcomes(c, fresh, GATEWAYS))
            fresh = {
                answer
                for line in text.splitlines()
                if '["child"' in line
                for tool, _, answer in json.loads(line)["result"]["calls"]
                if tool == "child"
            } - ids
            ids |= fresh
    tables = {
        table: [row for db in c.databases for row in db.rows(table)]
        for table in ("versions", "registers", "stock", "orders", "sent", "holds")
    }
    shown = [
        json.dumps(c.ask("GetHistory", workflow=id))
        for id, _ in listed
        if id.endswith("7") and random.random() < 2000 / len(listed)
    ]
    state = {
        "listed": listed,
        "documents": documents(c),
        "tables": tables,
        "histories": shown,
        "parked": c.insist("ListParked", limit=1000).get("parked", []),
    } | c.services("/state")
    (c.folder / "state.json").write_text(json.dumps(state))


def start_from_backup(c):
    """Loses every disk, and restores the last backup beside the same services."""
    backup, replicas = c.folder / "backup", [name for group in c.groups for name in members(group)]
    c.kill(*c.workers, "local", *GATEWAYS, *replicas)
    for name in replicas:
        remove(c.data(name))
    for group in c.groups:
        file = backup / (f"home-{group}" if group else "orderer") if backup.is_dir() else backup
        assert (done := c.cli("restore", file, "--id", 1, "--data", c.data(members(group)[0]), patience=60))[0], done
    c.log("restoring")
    c.start(*replicas, *GATEWAYS)
    until(lambda: all(c.cli("ready", c.address(name))[0] for name in GATEWAYS), 60)
    c.open()
    remove(backup)


def restore(c):
    start_from_backup(c)
    ids = [json.loads(line)["id"] for line in open(c.folder / "outcomes.jsonl")]
    (c.folder / "restored.jsonl").write_text(outcomes(c, ids, GATEWAYS))
    (c.folder / "restored.json").write_text(
        json.dumps(
            {"documents": documents(c), "epoch": c.workflow("first-after", [])[1].get("outcome", {}).get("epoch")}
        )
    )
    time.sleep(3)


def run(tools, folder, name, seed, seconds):
    trial, options = TRIALS[name]
    c = Cluster(tools, folder, seed, **options | {"power": options.get("power", False) and tools.can_mount})
    try:
        c.log(
            "trial",
            name=name,
            seed=seed,
            power=c.power,
            retry_timeout=corners.RETRY_TIMEOUT if options.get("words") is corners.IMPATIENT else 30,
        )
        trial(c, seconds)
        if name not in PROBES | STAGED:
            drain(c)
            collect(c)
            if (folder / "backup").exists():
                c.people.stop()
                restore(c)
    except Exception:
        c.judge("the harness works", False, traceback.format_exc())
    finally:
        c.close()
