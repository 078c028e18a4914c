#!/usr/bin/env python3
"""Holds one trial's record against the rules: python3 check.py FOLDER. It knows only what clients and services saw."""

import bisect
import fnmatch
import gc
import itertools
import json
import re
import sys
import traceback
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace

import cases.rules
import reports.rules
from excuses import BOARD_RATE, MOST_AT_DEADLINE, VENUE_RATE, Excuses
from records import scan
from stages.rules import Stages

HELD = {"note", "mail", "fax", "wire", "pay", "book", "h_set", "h_once", "h_pay"}
REVERSIBLE = {"debit", "credit", "swap", "bump", "hold", "h_swap", "h_poke"}
SERVICE_OF = {"debit": "bank", "credit": "bank", "swap": "board", "bump": "board", "h_swap": "h_swap"}
# The first segments of their resources. In the trial `outages`, a swap has a "cell" too.
SEGMENT_OF = {"debit": "account", "credit": "account", "swap": "tally", "bump": "tally", "h_swap": "cell"}
UNKEYED = {"fax", "h_poke", "h_once"}
READS = {
    "get",
    "safe_get",
    "check",
    "pad_get",
    "count_get",
    "balance",
    "covers",
    "tally",
    "notes",
    "h_get",
    "pg_get",
    "pg_count",
    "pg_orders",
    "docs.get",
    "docs.find",
    "ask",
    "child",
    "spoil",
}
FIRST = {"s": 20, "a": 5000, "p": 40, "q": 20, "f": 20, "t": 0, "e": 0, "n": 0}
RULE_OF_KEY = {
    "a": "balances replay",
    "p": "balances replay",
    "d": "collections replay",
    "u": "collections replay",
    "e": "hosted functions replay",
    "j": "a deciding store replays",
    "f": "a deciding store replays",
    "g": "the database replays",
    "q": "the database replays",
    "o": "the database replays",
}
CODES = (
    "UNSPECIFIED INVALID UNKNOWN_TOOL TOO_LARGE ID_REUSED NOT_FOUND SEALED REFUSED SERVICE_FAILED "
    "OVERLOADED LEASE_LOST DEADLINE DEADLOCK REQUESTED"
).split()
CODES += "EXTERNAL_WRITE UNAVAILABLE DENIED REFUSED_AT_COMMIT SUSPENDED FAILED FORGOTTEN".split()
# What the workload itself asks for. Any other ending that is not to be retried is the system's doing.
OWN_ENDINGS = re.compile(
    r"on purpose|already in use with other input|other input|db2? answered (23514|23505)|venue answered 422"
    r"|denied|said no|held until the commit: call it first"
)
SHORT_HOLD = 6  # seconds, in the trials `holds` and `wild_waits`
RATE_WINDOW, RATE_SLACK = 10, 1.1  # seconds. A tenth may go together, and a request may be a second on its way
ROW_WRITES = {"pg_put", "pg_take", "pg_give", "pg_recount", "pg_order"}
ANY = object()
HARNESS = "the harness works"
DEADLINE, FEW_DEADLINES = "a fault or a rate accounts for each deadline", "few workflows end at their deadlines"


def read(folder):
    records = {path.stem: scan(path) for path in sorted(folder.glob("*.jsonl"))}

    def events(name):
        return records[name].events if name in records else []

    def whole(name):
        return json.loads((folder / name).read_text()) if (folder / name).exists() else None

    clients = [
        event | {"worker": name} for name in fnmatch.filter(records, "[gpth][oyst][0-9]") for event in events(name)
    ]
    return SimpleNamespace(
        harness=events("harness"),
        clients=clients,
        services=events("services"),
        state=whole("state.json"),
        outcomes={outcome["id"]: outcome for outcome in events("outcomes")},
        restored=events("restored"),
        restored_state=whole("restored.json"),
        unfinished=Counter({name: record.unfinished for name, record in records.items()}),
        damaged=[line for record in records.values() for line in record.damaged],
    )


def of(events, kind):
    return [event for event in events if event["k"] == kind]


def plain(tool):
    """A tool of the second database does what its twin does in the first, on other keys."""
    return tool.replace("pg2_", "pg_")


class World:
    """The services, as one workflow at a time would leave them. A copy shares nothing that it changes."""

    def __init__(self, versions, values=None):
        self.versions, self.values, self.own, self.commits = (
            versions,
            {} if values is None else values,
            {},
            values is None,
        )

    def get(self, key, default=None):
        return self.own[key] if key in self.own else self.values.get(key, FIRST.get(key[0], default))

    def keep(self):
        self.values.update(self.own)
        self.own = {}

    def add(self, key, amount, low=None, high=None):
        total = (self.get(key) or 0) + amount
        if (low is not None and total < low) or (high is not None and total > high):
            return "refused"
        self.own[key] = total

    def put_document(self, key, value):
        for document, change in ((self.get(key), frozenset.difference), (value, frozenset.union)):
            for index in ("=" + document["owner"], "/" + key.split("/")[0]) if document and "owner" in document else ():
                self.own[index] = change(self.get(index, frozenset()), {key})
        self.own[key] = value

    def answer(self, tool, args, told):
        """Makes a call, and returns what it must have been told."""
        key, n = args.get("key"), args.get("n")
        match plain(tool):
            case "get" | "safe_get" | "pad_get" | "count_get" | "balance" | "docs.get":
                return self.get(key)
            case "check" | "covers":
                return self.get(key) >= n or "refused"
            case "put" | "safe_put" | "pad_put" | "pad_delete":
                self.own[key] = args.get("value")
            case "docs.put" | "docs.delete":
                self.put_document(key, args.get("value"))
            case "docs.find":
                keys = sorted(self.get("=" + args["equals"] if "field" in args else "/" + args["prefix"][:-1], ()))
                return [{"key": key, "value": self.get(key)} for key in keys[: args.get("limit")]]
            case "take" | "safe_take" | "debit" | "pg_take":
                return self.add(key, -n, low=0)
            case "give":
                return self.add(key, n, high=40)
            case "credit" | "count_add" | "pg_give" | "safe_give":
                return self.add(key, n)
            case "tally" | "notes" | "h_get":
                return {"n": self.get(key)}
            case "swap" | "h_swap":
                if tool == "h_swap" and n % 11 == 10:
                    return "refused"
                old, self.own[key] = self.get(key), n
                return {"id": told["id"] if isinstance(told, dict) else None, "n": old}
            case "bump" | "note":
                self.add(key, n if tool == "bump" else 1)
                return ANY
            case "h_set":
                self.own[key] = n
                return "held"
            case "book":
                return "refused" if n % 11 == 10 else "held"
            case "pay" | "h_pay":
                return "no commit" if n % 11 == 10 and self.commits else "held"
            case "pg_count":
                return {"qty": self.get(key)}
            case "pg_recount":
                self.own[key] = args["value"]["qty"]
            case "pg_orders":
                return {"count": 1, "rows": [{"n": len(self.get(key, ()))}]}
            case "pg_order":
                self.own[key] = (*self.get(key, ()), n)
                return "held"
            case "pg_get":  # the model holds a place among the row's versions, which moves on over the other program's
                return self.own.get("+" + key) or self.pg_get(key, told)
            case "pg_put":
                versions, place, self.own["+" + key] = self.versions[key], self.get(key, 0) + 1, args["value"]
                if self.commits and versions[place : place + 1] != [args["value"]]:
                    found = versions[place : place + 1]
                    return f"a write that directly follows version {place - 1}, where the database has {found}"
                self.own[key] = place if self.commits else place - 1
            case _:
                return ANY

    def pg_get(self, key, told):
        versions, place = self.versions[key], self.get(key, 0)
        while (
            versions[place] != told and place + 1 < len(versions) and versions[place + 1]["by"].startswith("outsider")
        ):
            place += 1
        self.own[key] = place
        return versions[place]

    def explains(self, calls):
        trial = World(self.versions, self.values)
        trial.own = dict(self.own)
        return not trial.wrong({"calls": calls})

    def wrong(self, trace):
        """Replays a run, and returns the calls whose answers it does not give. Calls that were made at once may take
        effect in any order.
        """
        found, calls, groups = [], list(trace["calls"]), dict(trace.get("groups", ()))
        for i in range(len(calls)):
            if end := groups.get(i):
                calls[i:end] = next(filter(self.explains, itertools.permutations(calls[i:end])), calls[i:end])
            tool, args, told = calls[i]
            if (due := self.answer(tool, args, told)) is not ANY and due != told:
                found.append((tool, args, told, due))
        return found


class Check:
    def __init__(self, record):
        self.r, self.counts, self.violations, self.figures = record, Counter(), defaultdict(list), Counter()
        try:
            self.apply(record)
        except Exception:
            self.rule(HARNESS, False, traceback.format_exc()[-900:])

    def apply(self, record):
        self.harness()
        cases.rules.apply(self)
        if record.harness[0].get("name") == "reports":
            reports.rules.apply(self)
        if record.harness[0].get("name") in ("stages", "stages_homes"):
            Stages(self).check()
        if record.state:
            self.commits = sorted(
                (o for o in record.outcomes.values() if o.get("state") == "COMMITTED"), key=lambda o: o["epoch"]
            )
            self.committed = {o["id"]: o for o in self.commits}
            self.begins = {event["call"]: event for event in of(record.clients, "begin")}
            self.ends = of(record.clients, "end")
            self.first_begin = {}
            for begin in sorted(self.begins.values(), key=lambda begin: begin["t"], reverse=True):
                self.first_begin[begin["id"]] = begin["t"]
            self.figures |= {
                "workflows": len(record.outcomes),
                "committed": len(self.commits),
                "calls": sum(len(o["result"]["calls"]) for o in self.commits),
            }
            self.figures.update("committed by " + o["result"]["by"][:2] for o in self.commits)
            for part in (
                self.answers,
                self.real_time,
                self.replay,
                self.effects,
                self.undo_order,
                self.database,
                self.shown,
                self.two_databases,
                self.rates,
                self.keys,
                self.people,
                self.parked,
                self.endings,
                self.history,
                self.backup,
            ):
                try:
                    part()
                except Exception:
                    self.rule(HARNESS, False, traceback.format_exc()[-900:])

    def rule(self, name, held, *detail):
        self.counts[name] += 1
        if not held:
            self.violations[name].append(" ".join(map(str, detail))[:900])

    def harness(self):
        self.figures["unfinished events"] += self.r.unfinished.total()
        ended = Counter(event["name"] for event in self.r.harness if event["k"] in ("killed", "died"))
        unexplained = self.r.unfinished - ended
        del unexplained["harness"]  # whose own end fails the trial
        self.rule(HARNESS, not unexplained, "more events are unfinished than their process was killed:", unexplained)
        self.rule(HARNESS, not self.r.damaged, "a record is damaged:", *self.r.damaged)
        for event in self.r.harness:
            if event["k"] == "verdict":
                self.rule(event["rule"], event["held"], event["detail"])
            elif event["k"] == "fault":
                self.figures["faults"] += 1
                self.figures[f"fault: {event['lane'].split()[0]} {event['fault']}"] += 1
                self.figures["real power loss"] += (
                    event["fault"] in ("power_loss", "blackout") and self.r.harness[0]["power"]
                )
                self.rule("no process ends by itself", True)
                if event["fault"] == "restart":
                    self.rule("a node ends after SIGTERM", True)
            elif event["k"] == "in_doubt":
                self.figures["faults beside a prepared transaction"] += 1
            elif event["k"] == "figures":
                self.figures.update(event["figures"])
                self.counts.update(event.get("passed", {}))
            elif event["k"] == "replay":
                self.figures["replayed"] += sum(map(int, re.findall(r"Replayed (\d+)", event["said"])))
            elif event["k"] == "died":
                self.rule("no process ends by itself", False, event["t"], event["name"], event["said"])

    def answers(self):
        epochs = Counter(o["epoch"] for o in self.commits)
        for outcome in self.r.outcomes.values():
            self.rule("everything drains", outcome.get("state") in ("COMMITTED", "ABORTED", "UNKNOWN"), outcome)
        for end in self.ends:
            outcome = self.committed.get(end["id"])
            trace = outcome["result"] if outcome else {}
            if "error" not in end:
                self.rule("a confirmed commit stays", outcome, end)
                if outcome:
                    self.rule(
                        "an id commits once, and all hear the same",
                        end["nonce"] == trace["nonce"]
                        and end.get("epoch", 0) in (0, outcome["epoch"])
                        and epochs[outcome["epoch"]] == 1,
                        end,
                        outcome,
                    )
                    self.rule(
                        "a caller is told the truth",
                        trace["salt"] == self.begins[end["call"]]["salt"],
                        "other input",
                        end,
                    )
            elif end["error"] == "FailedError":
                self.rule("a submitted workflow ends once", not outcome, end)
            elif end["error"] != "UnknownOutcomeError":
                self.rule("a caller is told the truth", trace.get("call") != end["call"], "it committed", end)
        for lost in of(self.r.clients, "lost_track"):
            self.rule(
                "a plain caller's calls are counted",
                not lost.get("careful") or lost["reply"]["code"] == "NOT_FOUND",
                "it neither hung up nor began again",
                lost,
            )
        for asked in of(self.r.clients, "asked"):
            self.rule(
                "an id commits once, and all hear the same",
                asked["state"] == "COMMITTED" and asked["epoch"] == self.committed.get(asked["id"], {}).get("epoch"),
                "stale",
                asked,
            )
        children = {
            told: args["id"] for o in self.commits for tool, args, told in o["result"]["calls"] if tool == "child"
        }
        for id in [event["id"] for event in of(self.r.clients, "submitted")] + list(children):
            outcome = self.r.outcomes.get(id, {})
            self.rule(
                "a submitted workflow is not lost",
                id in self.committed or outcome.get("error", {}).get("code") in ("FAILED", "DENIED"),
                outcome or id,
            )
        delays = defaultdict(list)
        for begin in self.begins.values():
            delays[begin["id"]].append(begin["t"] + (begin.get("delay") or 0) / 1000)
        for outcome in self.commits:
            trace = outcome["result"]
            if trace["id"].endswith("child"):
                self.rule(
                    "a submitted workflow starts only when it may",
                    children.get(outcome["id"]) == trace["id"],
                    "its parent did not commit",
                    outcome["id"],
                )
            elif not trace["call"]:
                self.rule(
                    "a submitted workflow starts only when it may",
                    trace["t1"] + 0.01 > min(delays[outcome["id"]]),
                    "early",
                    outcome["id"],
                )
        for stall in of(self.r.harness, "stall"):
            woke = [
                o["id"]
                for o in self.commits
                if (t := o["result"])["by"] == stall["name"]
                and t["call"]
                and 0 < t["t0"] < stall["began"]
                and t["t1"] > stall["t"]
            ]
            self.rule(
                "a stalled worker loses its lease and its workflows within 5 s", not woke, "it woke and committed", woke
            )

    def real_time(self):
        acks = sorted(
            (end["t"], self.committed[end["id"]]["epoch"])
            for end in self.ends
            if "error" not in end and end["id"] in self.committed
        )
        times, highest = [t for t, _ in acks], [0, *itertools.accumulate((epoch for _, epoch in acks), max)]
        self.epoch_before = lambda t: highest[bisect.bisect_left(times, t)]
        began, scoped, writers = [], [], defaultdict(list)
        for outcome in self.commits:
            trace = outcome["result"]
            if begin := self.begins.get(trace["call"]):
                start, tools = begin["t"], {tool for tool, _, _ in trace["calls"]}
                scoped += [
                    (key.split("/")[1], trace["t0"], outcome) for key in begin.get("scope") or () if "wire" not in tools
                ]
            elif not (start := self.first_begin.get(outcome["id"])):
                continue
            self.rule(
                "epochs follow real time",
                outcome["epoch"] > self.epoch_before(start),
                outcome["id"],
                outcome["epoch"],
                self.epoch_before(start),
            )
            began.append((start, outcome["epoch"]))
            for key in (args["key"] for tool, args, _ in trace["calls"] if tool == "put"):
                writers[key].append((start, outcome["id"], outcome["epoch"]))
        began.sort()
        starts, lowest = (
            [t for t, _ in began],
            [*itertools.accumulate((epoch for _, epoch in reversed(began)), min)][::-1] + [float("inf")],
        )
        self.epoch_after = lambda t: lowest[bisect.bisect_right(starts, t)]
        for key, begun, outcome in scoped:
            passed = [id for start, id, epoch in writers[key] if start > begun and epoch < outcome["epoch"]]
            self.rule("a scope is not passed", not passed, outcome["id"], key, passed)

    def replay(self):
        versions = defaultdict(list)
        for row in self.r.state["tables"]["versions"]:
            versions[row["key"]].append({"n": row["n"], "by": row["by"], "prev": row["prev"]})
        world = self.world = World(versions)
        # A run that declined must be right in some state between the commits that ended before it and those that began
        # after it.
        declines = sorted(
            (
                (self.epoch_before(self.begins[end["call"]]["t"]), self.epoch_after(end["t"]), end)
                for end in self.ends
                if end.get("error") == "declined"
            ),
            key=lambda d: -d[0],
        )
        watching, unproven = defaultdict(list), {}

        def prove(last, end):
            wrong = World(versions, world.values).wrong(end["trace"])
            if wrong:
                unproven[end["call"]] = end["id"], wrong
                key = wrong[0][1].get("key") or "find"
                watching[key].append((last, end))
            else:
                unproven.pop(end["call"], None)
                self.rule("a decline saw one moment", True)

        restored_at = max((o["epoch"] for o in self.r.restored if o.get("state") == "COMMITTED"), default=None)
        for outcome in self.commits + [{"epoch": float("inf")}]:
            while declines and declines[-1][0] < outcome["epoch"]:
                prove(*declines.pop()[1:])
            if "result" not in outcome:
                break
            calls = outcome["result"]["calls"]
            wrong = world.wrong(outcome["result"])
            for tool, args, _ in calls:
                self.counts[
                    RULE_OF_KEY.get(args.get("key", "d" if tool == "docs.find" else "-")[0], "records and tools replay")
                ] += 1
                if tool == "spoil":
                    self.counts["a function that raises writes nothing"] += 1
            for tool, args, told, due in wrong:
                self.rule(
                    RULE_OF_KEY.get(args.get("key", "d")[0], "records and tools replay"),
                    False,
                    outcome["id"],
                    outcome["epoch"],
                    tool,
                    args,
                    "was told",
                    told,
                    "and not",
                    due,
                )
                if "spoiled" in str(told):
                    self.rule("a function that raises writes nothing", False, outcome["id"])
            for (_read, _, old), (write, args, _) in zip(calls, calls[1:], strict=False):
                if plain(write) in ("put", "safe_put", "pg_put", "docs.put") and "n" in args["value"]:
                    self.rule(
                        "a step is reused only for its own input",
                        args["value"]["n"] == (old or {}).get("n", 0) + 1
                        and args["value"]["prev"] == (old or {}).get("by"),
                        outcome["id"],
                        old,
                        args,
                    )
            for key, value in world.own.items():
                if key[0] in "qfo":
                    self.rule(
                        "a broken constraint commits nothing",
                        value <= 40 if key[0] != "o" else len(set(value)) == len(value),
                        outcome["id"],
                        key,
                        value,
                    )
            changed = [*world.own, *(["find"] if any(key[0] in "=/" for key in world.own) else [])]
            world.keep()
            for last, end in [waiter for key in changed for waiter in watching.pop(key, ())]:
                if outcome["epoch"] < last:
                    prove(last, end)
            if outcome["epoch"] == restored_at:
                self.documents_at_backup = self.documents()
        for id, wrong in unproven.values():
            self.rule("a decline saw one moment", False, id, wrong)

        state = self.r.state
        real = {key: record["value"] for key, record in state["records"].items()} | {
            key: n for key, n in state["counters"].items() if "/" not in key
        }
        real |= {row["key"]: row["qty"] for row in state["tables"]["stock"]} | state["documents"]
        for key in real.keys() | {key for key in world.values if key[0] not in "=/+go"}:
            self.rule(
                "the final state is that of the replay",
                real.get(key, FIRST.get(key[0])) == world.get(key),
                key,
                "is",
                real.get(key),
                "and not",
                world.get(key),
            )

    def documents(self):
        return {key: value for key, value in self.world.values.items() if key[0] in "du" and value}

    def effects(self):
        made, undos, fenced = (
            defaultdict(list),
            defaultdict(list),
            {event["memo"] for event in of(self.r.services, "fenced")},
        )
        effects = {event["id"]: event for event in of(self.r.services, "effect")}
        for effect in effects.values():
            made[effect["tool"], effect["args"]["memo"]].append(effect)
        for undo in of(self.r.services, "undo"):
            undos[undo["id"]].append(undo)
            self.rule(
                "what does not commit is undone once", len(undos[undo["id"]]) == 1, "undone twice", effects[undo["id"]]
            )
        for call, times in Counter(effect["args"]["memo"].split("~")[0] for effect in effects.values()).items():
            if times >= 100:
                self.rule("a repair ends", False, call, "was made", times, "times")
        owned, last, written = set(), {}, set()
        for outcome in self.commits:
            trace, irreversible, booked = outcome["result"], [], None
            for tool, args, told in trace["calls"]:
                if tool in ("put", "pad_put", "safe_put"):
                    written.add((args["key"], args["value"]["by"], args["value"].get("n")))
                if told == "refused" or tool not in HELD | REVERSIBLE:
                    continue
                standing = [effect for effect in made.get((tool, args["memo"]), ()) if effect["id"] not in undos]
                owned.update(effect["id"] for effect in standing)
                if tool in UNKEYED:
                    self.rule(
                        "an effect without a key appears at most once, or is parked",
                        len(standing) == 1 or (tool in HELD and not standing and args["memo"] in fenced),
                        outcome["id"],
                        tool,
                        args,
                        standing,
                    )
                else:
                    self.rule(
                        f"each {'hosted ' * tool.startswith('h_')}effect of a commit appears once",
                        len(standing) == 1,
                        outcome["id"],
                        tool,
                        args,
                        standing,
                    )
                if len(standing) != 1:
                    booked = booked if tool != "book" else None
                    continue
                effect = standing[0]
                due = args | ({"ref": booked} if "ref" in args else {})
                self.rule(
                    "an effect has the committed arguments",
                    all(effect["args"].get(name) == value for name, value in due.items())
                    and (tool in HELD or not told or told["id"] == effect["id"]),
                    effect,
                    due,
                    told,
                )
                if tool == "book":
                    booked = effect["id"]
                    owned.add(hold := effect["args"]["hold"])
                    # None of its holds is undone after the commit, but each must have run out before the next was made.
                    # That excuses none from before the committed run's own, which an earlier run had to undo.
                    left = [other for other in made["hold", args["memo"]] if other["id"] not in undos]
                    own = max((other["t"] for other in left if other["t"] <= trace["t1"]), default=0)
                    left = [other for other in left if other["t"] >= own]
                    pairs = zip(left, left[1:], strict=False)
                    if all(new["t"] - old["t"] >= old.get("lifetime", float("inf")) for old, new in pairs):
                        owned.update(other["id"] for other in left)
                    self.rule(
                        "each effect of a commit appears once",
                        hold not in undos and effects[hold]["args"]["memo"] == args["memo"],
                        "its hold was undone",
                        effect,
                    )
                if tool in HELD:
                    self.rule("nothing is released early", effect["arrived"] > trace["t1"], effect)
                if tool in HELD - {"note", "pay", "h_pay"}:
                    irreversible.append(effect)
                if tool in ("mail", "note", "book", "h_set", "pay", "h_pay"):
                    self.rule(
                        "effects go out in order",
                        args["key"] not in last or last[args["key"]]["t"] < effect["t"],
                        "on one key",
                        last.get(args["key"]),
                        effect,
                    )
                    last[args["key"]] = effect
            if len(irreversible) > 1:
                # Purchases go first.
                order = sorted(irreversible, key=lambda effect: effect["tool"] != "book")
                self.rule(
                    "effects go out in order",
                    all(a["t"] < b["t"] for a, b in zip(order, order[1:], strict=False)),
                    "within a workflow",
                    irreversible,
                )
        for effect in effects.values():
            if effect["tool"] in HELD:
                self.rule("nothing held appears without its commit", effect["id"] in owned, effect)
            elif effect["id"] not in owned:
                self.rule("what does not commit is undone once", effect["id"] in undos, "never undone", effect)
            if effect["tool"] in UNKEYED:
                # Sluice may undo a call, and then make a new one with the same arguments. A call that is sent twice has
                # no undo in between.
                earlier = [
                    other
                    for other in made[effect["tool"], effect["args"]["memo"]]
                    if other["id"] != effect["id"] and other["t"] <= effect["t"]
                ]
                withdrawn = all(
                    any(
                        undo["t"] < effect["arrived"] and not undo.get("by_hand") for undo in undos.get(other["id"], ())
                    )
                    for other in earlier
                )
                known = (
                    not earlier or effect["id"] in owned or effect["id"] in undos
                )  # which a copy that lands after the undo is not
                self.rule(
                    "an effect without a key appears at most once, or is parked", withdrawn and known, "twice", effect
                )
        for write in of(self.r.services, "write"):
            if isinstance(value := write["value"], dict):
                self.rule(
                    "nothing held appears without its commit",
                    (write["key"], value["by"], value.get("n")) in written,
                    write,
                )
        self.counts["no purchase leaves without its hold"] += sum(tool == "book" for tool, _ in made)
        for unheld in of(self.r.services, "unheld"):
            self.rule("no purchase leaves without its hold", False, unheld)

    def undo_order(self):
        """Takes the runs that declined with nothing that a repair would repeat, so that all their calls stood until the
        abort.
        """
        made, undone = defaultdict(list), {undo["id"]: undo for undo in of(self.r.services, "undo")}
        refused, self.undo_pairs = {event["id"] for event in of(self.r.services, "undo_refused")}, []
        for effect in of(self.r.services, "effect"):
            made[effect["tool"], effect["args"]["memo"]].append(effect)
        sightings = [event for event in of(self.r.harness, "settled") if event.get("parked", {}).get("compensation")]

        def ties(tool: str) -> set[str]:
            """The order of two undos never lapses if they share one of these (I12)."""
            has_cell = tool == "swap" and self.r.harness[0].get("name") == "outages"
            return {SERVICE_OF[tool], SEGMENT_OF[tool], *["cell"] * has_cell}

        def is_parked(effect, t):
            """Says whether an operator saw an effect's undo parked both before and after a time, in one round."""
            rounds = defaultdict(list)
            for event in sightings:
                parked = event["parked"]
                if (parked["tool"], parked["arguments"].get("memo")) == (effect["tool"], effect["args"]["memo"]):
                    rounds[parked["effect"], parked["round"]].append(event["t"])
            return any(min(times) < t < max(times) for times in rounds.values())

        for end in self.ends:
            calls = end["trace"]["calls"] if end.get("error") == "declined" else []
            if any(
                told == "refused" or plain(tool) in ("tally", "notes", "h_get", "pg_orders") for tool, _, told in calls
            ):
                continue
            effects = [
                found[0]
                for tool, args, _ in calls
                if tool in SERVICE_OF
                and len(found := made.get((tool, args["memo"]), ())) == 1
                and found[0]["id"] in undone
                and found[0]["id"] not in refused
            ]
            groups = [
                {args.get("memo") for _, args, _ in calls[start:stop]}
                for start, stop in end.get("trace", {}).get("groups", ())
            ]
            for older, newer in itertools.combinations(effects, 2):
                if older["t"] < newer["arrived"] and not any(
                    {older["args"]["memo"], newer["args"]["memo"]} <= group for group in groups
                ):
                    first, second = undone[newer["id"]], undone[older["id"]]
                    lapsed = ties(older["tool"]).isdisjoint(ties(newer["tool"])) and (
                        second["t"] > newer["t"] + self.r.harness[0].get("retry_timeout", 30)
                        or is_parked(newer, second["t"])
                    )
                    self.rule("undos go newest first", first["t"] < second["t"] or lapsed, older, second, newer, first)
                    self.undo_pairs.append((first, second))

    def database(self):
        tables, due, holds = self.r.state["tables"], defaultdict(Counter), set()
        for outcome in self.commits:
            for tool, args, told in outcome["result"]["calls"]:
                tool = plain(tool)
                if tool in ("pg_order", "pg_send"):
                    due[tool][args["memo"]] += 1
                elif tool == "pg_put":
                    due[tool][args["key"] + " " + args["value"]["by"]] += 1
                elif tool == "pg_hold":
                    holds.add(told["rows"][0]["id"])
        real = {
            "pg_order": Counter(row["memo"] for row in tables["orders"]),
            "pg_send": Counter(row["memo"] for row in tables["sent"]),
            "pg_put": Counter(row["key"] + " " + row["by"] for row in tables["versions"] if row["by"][0] == "w"),
        }
        for tool, rows in real.items():
            for name in rows.keys() | due[tool].keys():
                self.rule(
                    "the database has the rows of the commits, and no others",
                    rows[name] == due[tool][name],
                    tool,
                    name,
                    "is there",
                    rows[name],
                    "times",
                )
        for row in tables["holds"]:
            self.rule(
                "the database has the rows of the commits, and no others",
                row["undone"] == (row["id"] not in holds),
                row,
            )
        self.rule(
            "the database has the rows of the commits, and no others",
            holds <= {row["id"] for row in tables["holds"]},
            "a hold is missing",
        )
        for key, versions in self.world.versions.items():
            for old, new in zip(versions, versions[1:], strict=False):
                self.rule(
                    "another program's write is not lost",
                    new["prev"] == old["by"] and new["n"] == old["n"] + 1,
                    key,
                    old,
                    new,
                )
                self.figures["writes of another program"] += new["by"].startswith("outsider")

    def shown(self) -> None:
        """Takes every run of a Go worker, also those that were repaired or aborted. A run sees its own writes."""
        if self.figures["fault: databases lose_commits"]:
            return
        versions = {(row["key"], row["n"], row["by"], row["prev"]) for row in self.r.state["tables"]["versions"]}
        for run in of(self.r.clients, "shown"):
            for _, args, row in run["reads"]:
                if isinstance(row, dict) and row["by"] != run["id"]:
                    committed = (args["key"], row["n"], row["by"], row["prev"]) in versions
                    self.rule("no run is shown a row that was never committed", committed, run["id"], args, row)

    def two_databases(self):
        """The replay shows that the rows are in both or in neither. These rules are about when they got there."""
        tables, told = self.r.state["tables"], defaultdict(list)
        if "at" not in tables["versions"][0]:
            return
        for left in of(self.r.harness, "prepared"):
            self.rule("no transaction stays prepared", not left["names"], left)
        for end in self.ends:
            if "error" not in end:
                told[end["id"]].append(end["t"])
        for effect in of(self.r.services, "effect"):
            if effect["tool"] in HELD:
                told[effect["args"]["memo"].partition("#")[0]].append(effect["arrived"])
        for row in tables["versions"] + tables["orders"]:
            if times := told.get(row.get("by") or row["memo"].partition("#")[0]):
                self.rule("rows are committed before anybody hears of it", row["at"] < min(times), row, min(times))
        for outcome in self.commits:
            calls = outcome["result"]["calls"]
            written = {tool[:3] for tool, _, answer in calls if plain(tool) in ROW_WRITES and answer != "refused"}
            self.figures["committed in two databases"] += len(written) == 2

    def rates(self):
        arrivals, verdicts = defaultdict(list), defaultdict(Counter)
        for request in of(self.r.services, "request"):
            verdicts[request["service"]][request["verdict"]] += 1
            self.figures["answered 429"] += request["verdict"] != "taken"
            if request["service"] == "board":
                arrivals["board", BOARD_RATE].append(request["t"])
            elif request["service"] == "venue" and request["n"] is not None:
                arrivals[f"venue {request['n']}", VENUE_RATE].append(request["t"])
        for (name, rate), times in arrivals.items():
            times.sort()
            most, start = max((bisect.bisect_left(times, t + RATE_WINDOW) - i, t) for i, t in enumerate(times))
            self.rule("a configured rate is kept", most <= rate * (RATE_WINDOW + RATE_SLACK) + 1, name, most, start)
        for service, seen in verdicts.items():
            if seen["limit"]:
                self.rule("429s slow a service", seen["limit"] < seen["taken"] / 4, service, seen)
        self.counts["a 429 parks nothing"] += self.figures["answered 429"]
        for parked in of(self.r.harness, "parked"):
            if "answered 429" in parked["reason"]:
                self.rule("a 429 parks nothing", False, parked)

    def keys(self):
        counters = self.r.state["counters"]
        self.rule("a key is a UUID", not counters.get("uuid/false"), counters.get("uuid/false"), "are not")

    def people(self):
        approved, words = defaultdict(list), defaultdict(set)
        for event in self.r.harness:
            if event["k"] == "judge" and event["word"] == "APPROVE":
                approved[event["id"]].append(event["effects"])
            elif event["k"] == "judge_reply" and event["word"] == "DENY" and event["failed"] is None:
                self.rule(
                    "nothing commits without its yes", event["id"] not in self.committed, "after a no", event["id"]
                )
            elif event["k"] == "answer":
                words[event["id"]].add(event["word"])
            elif event["k"] == "cancel_reply" and event["failed"] is None:
                self.rule(
                    "a cancellation says which came first",
                    event["state"] == ("COMMITTED" if event["id"] in self.committed else "FAILED"),
                    event,
                )
        for outcome in self.commits:
            calls = outcome["result"]["calls"]
            if any(tool == "wire" for tool, _, _ in calls):
                self.rule("a workflow that is approved is not starved", True)
                effects = [[tool, args] for tool, args, told in calls if plain(tool) not in READS and told != "refused"]
                self.rule(
                    "nothing commits without its yes",
                    effects in approved[outcome["id"]],
                    outcome["id"],
                    effects,
                    approved[outcome["id"]],
                )
            for told in (told for tool, _, told in calls if tool == "ask"):
                self.rule(
                    "a workflow goes on with the answer that it was given",
                    told in words[outcome["id"]],
                    outcome["id"],
                    told,
                )

    def parked(self):
        self.rule("only calls without a key are parked", True)
        for parked in of(self.r.harness, "parked"):
            self.figures["parked"] += 1
            self.rule(
                "a recovered home needs only a resend"
                if of(self.r.harness, "recover")
                else "only calls without a key are parked",
                parked.get("tool") in UNKEYED,
                {k: v for k, v in parked.items() if k not in ("k", "followers")},
            )
        stopped = {(parked["workflow"], parked["effect"]) for parked in of(self.r.harness, "parked")}
        left = {(parked["workflow"], parked["effect"]) for parked in self.r.state.get("parked", ())}
        for call in of(self.r.harness, "resent"):
            self.figures["listed while resent"] += 1
            keyed = call["tool"] in (REVERSIBLE | {"pg_hold"}) - UNKEYED and not call["compensation"]
            self.rule(
                "a call that is listed and resent needs no operator",
                keyed and (call["workflow"], call["effect"]) not in stopped | left,
                call,
            )
            if self.r.harness[0].get("name") != "clocks" and (
                began := self.first_begin.get(call["workflow"])
            ):  # a step of a gateway's clock ages its calls
                self.rule(
                    "only an overdue call is listed while it is resent",
                    call["t"] > began + self.r.harness[0].get("retry_timeout", 30) / 2,
                    began,
                    call,
                )
        self.figures["parked submissions"] += len(
            {event["workflow"] for event in of(self.r.harness, "parked_submission")}
        )

    def endings(self):
        """A failure names the call of `run` that it ended, which is "" for a submission, and when it was seen."""
        failures = [
            ("", float("inf"), o["id"], o["error"]["message"])
            for o in self.r.outcomes.values()
            if o.get("error", {}).get("code") == "FAILED"
        ]
        parked = {(e["workflow"], e.get("reason", "")): e["t"] for e in of(self.r.harness, "parked_submission")[::-1]}
        excuses = Excuses(self.r)
        failures += [("", t, id, reason) for (id, reason), t in parked.items() if not excuses.parking(id, reason, t)]
        for end in self.ends:
            self.counts["a repair ends"] += bool(end.get("repairs"))
            if "error" in end and end["error"] not in ("declined", "FailedError") and not end.get("impatient"):
                code = CODES[end["code"]] if isinstance(end.get("code"), int) else end.get("code")
                self.figures[f"error: {code}"] += 1
                if not end.get("retryable") and code != "DENIED":
                    message = f"{end['worker']} {end['error']} {code}: {end['message']}"
                    failures.append((end["call"], end["t"], end["id"], message))
        short_holds = defaultdict(set)
        for hold in of(self.r.services, "effect"):
            if hold["tool"] == "hold" and hold.get("lifetime") == SHORT_HOLD:
                id, _, op = hold["args"]["memo"].partition("~")[0].partition("#")
                short_holds[id].add(op)
        runs = defaultdict(list)
        for run in of(self.r.clients, "returned"):
            runs[run["id"], run["call"]].append((run["t"], run["purchases"]))
        late = {id for _, _, id, message in failures if "passed its deadline" in message}
        workflows = len(self.r.outcomes)
        self.rule(FEW_DEADLINES, len(late) <= MOST_AT_DEADLINE * workflows, len(late), "of", workflows)
        self.counts[DEADLINE] += workflows - len(late)
        for call, seen, id, message in failures:
            how = "run" if call else "submitted"
            if "approvals" in message:
                self.rule("a workflow that is approved is not starved", False, id, message)
                continue
            if "does not hold what Sluice committed" in message and of(self.r.harness, "recover") and how == "run":
                continue  # docs/runbooks.md says that a record with something withheld is refused
            if "passed its deadline" in message:
                self.figures[f"{how} ended at its deadline"] += 1
                began = self.begins[call]["t"] if call else self.first_begin.get(id, 0)
                self.rule(DEADLINE, excuses.deadline(began, seen), id, seen, message)
                continue
            excused = re.search("h_poke", message)
            if excused and not excuses.doubt(id, seen):
                excused = None
            # Two purchases fill half a lifetime if a decider or a write goes first. The refused run was the last.
            caller = "" if self.begins.get(call, {}).get("submit") else call
            _, purchases = max((run for run in runs[id, caller] if run[0] <= seen), default=(0, 0))
            if 1 < purchases <= len(short_holds[id]):
                excused = excused or re.search("too many purchases", message)
            self.figures[f"{how} ended by {excused[0]}" if excused else "ended on purpose"] += bool(
                excused or OWN_ENDINGS.search(message)
            )
            name = (
                "a submitted workflow fails only for a stated cause"
                if how == "submitted"
                else "a fault gives no final error"
            )
            self.rule(name, OWN_ENDINGS.search(message) or excused, id, message)

    def history(self):
        listed = Counter(map(tuple, self.r.state["listed"]))
        commits = {(o["id"], o["epoch"]) for o in self.commits if o["id"][0] == "w"}
        for row in listed.keys() | commits:
            self.rule(
                "the history lists each commit",
                listed[row] == 1 and row in commits,
                row,
                "is listed",
                listed[row],
                "times",
            )
        for text in self.r.state["histories"]:
            self.rule("the history shows nothing that is redacted", not re.search(r'prev\\*": ?\\*"[^(]', text), text)

    def backup(self):
        if not self.r.restored_state:
            return
        began, restoring = of(self.r.harness, "backup")[-1]["began"], of(self.r.harness, "restoring")[0]["t"]
        kept = {o["id"]: o for o in self.r.restored if o.get("state") == "COMMITTED"}
        last = max(self.epoch_before(began), *(o["epoch"] for o in kept.values()))
        for outcome in self.commits:
            if outcome["epoch"] <= last:
                self.rule("a backup has all that was confirmed", kept.get(outcome["id"]) == outcome, outcome["id"])
        self.rule(
            "a backup has all that was confirmed",
            self.r.restored_state["documents"] == self.documents_at_backup,
            "the embedded records differ",
        )
        sent = [event for event in self.r.services if event["t"] > restoring]
        self.rule(
            "a restored cluster sends nothing by itself",
            not sent and self.r.restored_state["epoch"] > self.commits[-1]["epoch"],
            sent[:3],
            self.r.restored_state["epoch"],
        )


def check_folder(folder, forge=False):
    gc.set_threshold(1_000_000)
    record = read(folder)
    check = Check(record)
    if forge and (record.state or check.figures["signals that won"] or of(record.harness, "case")):
        import forgeries

        for name, caught in forgeries.try_all(record, check):
            check.rule("the checker catches a forged record", caught, name)
            check.figures["forged records"] += 1
    return {
        "trial": folder.name,
        "counts": check.counts,
        "figures": +check.figures,
        "violations": {rule: {"count": len(found), "examples": found[:20]} for rule, found in check.violations.items()},
    }


def report(result):
    text = [
        "  "
        + ", ".join(f"{name} {n}" for name, n in sorted(result["figures"].items()) if not name.startswith("fault:"))
    ]
    for rule, found in result["violations"].items():
        text += [
            f"  BROKEN {found['count']} times in {result['counts'][rule]}: {rule}",
            *("    " + example for example in found["examples"][:4]),
        ]
    return "\n".join(text)


if __name__ == "__main__":
    print(report(result := check_folder(Path(sys.argv[1]), "--forge" in sys.argv)))
    sys.exit(bool(result["violations"]))
