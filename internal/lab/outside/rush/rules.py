"""What the record of a rush must satisfy, and what it must have reached."""

import bisect
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

Json = dict[str, Any]
Verdicts = Iterator[tuple[str, bool, Any]]

TOLD = "a rush's callers are told the truth"
ENDS = "a rush's submissions end, and fail only for a no"
TIME = "a rush's epochs follow real time"
SERIAL = "a rush replays"
ROWS = "a rush leaves the rows of its commits, and no others"
ONCE = "a rush's calls stand once, and only with their commits"
ORDER = "the yes, the rows of both databases, and then the mail and the answer"
LINE = "a database commits in epoch order"
FENCE = "only a fenced run sees a value that does not commit"
PENDING = "a fenced run sees only what some run has put"
HALF = "no report sees a part of a workflow"
FREED = "a rush leaves nothing reserved or parked"
LIMIT = "a yes is needed above the threshold, and only there"
REACHED = "the faults have met full lines, chains, both forms of promise and a backlog"
COVERED = [("B1", ROWS), ("B1", ONCE), ("B9", ONCE), ("B10", TOLD), ("B11", ONCE), ("B12", ONCE), ("B14", SERIAL)]
COVERED += [("D14a", ORDER), ("D14i", FREED), ("D14p", FENCE), ("D14q", FENCE), ("D14q", PENDING), ("D14r", LINE)]
COVERED += [("D14r", REACHED), ("D14s", ORDER), ("D14s", SERIAL), ("D13b", ONCE), ("D18", TIME), ("D38", ENDS)]
COVERED += [("D38d", ENDS), ("D44e", LIMIT), ("D25a", HALF)]

STANDING = ("book", "buy", "mail", "payout", "insure")
FRESH = {"n": 0, "author": "", "flaw": 0}


def canon(value: Any) -> str:
    return json.dumps(value, sort_keys=True)


def of(events: list[Json], kind: str) -> list[Json]:
    return [event for event in events if event["k"] == kind]


class Rules:
    def __init__(self, record: Json) -> None:
        self.r = record
        made = [outcome for outcome in record["outcomes"].values() if outcome.get("state") == "COMMITTED"]
        self.commits = {o["id"]: o.get("result") or [] for o in sorted(made, key=lambda o: int(o["epoch"]))}
        self.begun = {event["id"]: event["t"] for event in of(record["clients"], "begin")}
        self.acked = {event["id"]: event["t"] for event in of(record["clients"], "end") if "calls" in event}
        self.requests: dict[str, list[Json]] = defaultdict(list)
        for event in record["carrier"]:
            self.requests[(event["args"] or {}).get("key")].append(event)
        puts = [(tool, a) for calls in self.commits.values() for tool, a, _ in calls if "author" in a.get("value", ())]
        self.stored = {canon([f"{tool.partition('_')[0]}/{a['key']}", a["value"]]) for tool, a in puts}

    def all(self) -> Verdicts:
        for part in (self.answers, self.real_time, self.replay, self.rows, self.calls, self.order, self.fence):
            yield from part()
        yield from self.approvals()
        for event in of(self.r["clients"], "summed"):
            yield HALF, int(event["rows"][0]["drift"]) == 0, event
        for left in ("reserved", "parked"):
            yield from [(FREED, False, each) for each in self.r[left]] or [(FREED, True, "")]

    def has_a_no(self, id: str, said: str) -> bool:
        """Whether somebody has said the no that an error quotes."""
        if "on purpose" in said:
            return True
        if "manifests_flaw_check" in said:
            return id in self.flawed
        return "no room" in said and any(event["refused"] for event in self.requests[id])

    def answers(self) -> Verdicts:
        clients, outcomes = self.r["clients"], self.r["outcomes"]
        self.flawed = {event["id"] for event in of(clients, "shown") if event["put"]["flaw"]}
        submitted = {event["id"] for event in of(clients, "submitted")}
        for outcome in outcomes.values():
            yield TOLD, "unanswered" not in outcome and outcome["state"] != "OPEN", outcome
        for event in of(clients, "end"):
            id = event["id"]
            if "calls" in event:
                yield TOLD, (event["calls"] or []) == self.commits.get(id), event
            elif event["error"] != "UnknownOutcomeError":
                yield TOLD, id not in self.commits, event
                if event.get("code") == "REFUSED_AT_COMMIT" or id in submitted:
                    yield ENDS, self.has_a_no(id, event["message"]), event
        for id in submitted - self.commits.keys():
            yield ENDS, self.has_a_no(id, canon(outcomes[id].get("error"))), outcomes[id]
        for event in of(self.r["harness"], "retried"):
            yield ENDS, "lost" in event["reason"], event

    def real_time(self) -> Verdicts:
        epochs = [int(self.r["outcomes"][id]["epoch"]) for id in self.commits]
        yield TIME, len(set(epochs)) == len(epochs), "an epoch is shared"
        latest = (0.0, "")
        for id in self.commits:
            yield TIME, latest[0] < self.acked.get(id, float("inf")), [id, "was acknowledged before", latest]
            latest = max(latest, (self.begun[id], id))

    def replay(self) -> Verdicts:
        """Every answer about a row that only Sluice writes is that of the commits in epoch order. All rows add up."""
        counts: dict[str, int] = defaultdict(lambda: 40)
        values: dict[str, Json] = defaultdict(lambda: FRESH)
        for id, calls in self.commits.items():
            for tool, arguments, told in calls:
                table, _, verb = tool.partition("_")
                row, got, due = f"{table}/{arguments['key']}", None, None
                if table in ("manifests", "berths"):
                    got, due = (told, values[row]) if verb == "get" else (0, arguments["value"]["flaw"])
                    values[row] = arguments.get("value", values[row])
                elif verb == "get":
                    got, due = told["n"], counts[row]
                elif verb == "take":
                    got, due = told == "refused", counts[row] < arguments["n"]
                    counts[row] -= 0 if got else arguments["n"]
                elif verb == "give":
                    counts[row] += arguments["n"]
                if due is not None and arguments["key"][0] == "q":
                    yield SERIAL, got == due, [id, self.r["outcomes"][id]["epoch"], tool, arguments, got, due]
        for change in self.r["changes"]:
            counts[change["key"]] += change["n"]
        for table in ("goods", "accounts", "revenue", "manifests", "berths"):
            for final in self.r["tables"][table]:
                row = f"{table}/{final['key']}"
                due = values[row] if "author" in final else {"n": counts[row]}
                yield SERIAL, due.items() <= final.items(), [table, final, due]

    def rows(self) -> Verdicts:
        for table in ("parcels", "entries", "waybills"):
            made = Counter((row["key"], row["n"]) for row in self.r["tables"][table])
            calls = (a for calls in self.commits.values() for tool, a, _ in calls if tool.startswith(table))
            due = Counter((a["key"], a.get("value", a)["n"]) for a in calls)
            for row in made.keys() | due.keys():
                yield ROWS, made[row] == due[row], [table, row, made[row], due[row]]

    def calls(self) -> Verdicts:
        undone = Counter(event["of"] for event in of(self.r["carrier"], "undo"))
        undoable = {event["id"] for event in self.r["carrier"] if event["k"] in ("insure", "hold")}
        yield ONCE, undone.keys() <= undoable and set(undone.values()) <= {1}, undone.most_common(1)
        yield ONCE, not of(self.r["carrier"], "reused"), of(self.r["carrier"], "reused")
        for id in (self.requests.keys() | self.commits.keys()) - {None}:
            standing = [event for event in self.requests[id] if not event["refused"] and not undone[event["id"]]]
            made = sorted(canon([event["k"], event["args"]]) for event in standing if event["k"] in STANDING)
            due = sorted(canon([tool, a]) for tool, a, _ in self.commits.get(id, ()) if tool in STANDING)
            holds, bought = [event["id"] for event in of(standing, "hold")], [e["of"] for e in of(standing, "buy")]
            yield ONCE, made == due and holds == bought, [id, made, due, holds, bought]

    def order(self) -> Verdicts:
        written = defaultdict(list)
        for table in ("parcels", "entries", "waybills"):
            for row in self.r["tables"][table]:
                written[row["key"]].append(row["at"])
        for id in self.commits.keys() & written.keys():
            events = [event for event in self.requests[id] if not event["refused"]]
            before = [self.begun[id], *(event["t"] for event in events if event["k"] in ("book", "buy"))]
            after = [self.acked.get(id, float("inf")), *(e["t"] for e in events if e["k"] in ("mail", "payout"))]
            yield (
                ORDER,
                max(before) < min(written[id]) and max(written[id]) < min(after),
                [id, before, written[id], after],
            )
        for table in ("parcels", "entries"):  # a prepared promise's rows may come before its second pass
            at = {row["key"]: row["at"] for row in self.r["tables"][table] if not row["key"].startswith("prepared")}
            latest = (0.0, "")
            for id in filter(at.__contains__, self.commits):
                yield LINE, latest[0] <= at[id], [table, id, at[id], "came before", latest]
                latest = (at[id], id)

    def is_stored(self, saw: Any) -> bool:
        return saw[1] == FRESH or canon(saw) in self.stored

    def fence(self) -> Verdicts:
        shown = of(self.r["clients"], "shown")
        put = {canon([event["saw"][0], event["put"]]) for event in shown}
        for event in shown:
            if event["fenced"]:
                yield PENDING, event["saw"][1] == FRESH or canon(event["saw"]) in put, event
            else:
                yield FENCE, self.is_stored(event["saw"]), event
        left = [(event["saw"], event) for event in of(self.r["clients"], "thought")]
        left += [((event["args"] or {}).get("saw"), event) for event in self.r["carrier"]]
        errors = [event.get("message", "") for event in of(self.r["clients"], "end")]
        errors += [(outcome.get("error") or {}).get("message", "") for outcome in self.r["outcomes"].values()]
        left += [(json.loads(saw), error) for error in errors for saw in re.findall(r"having seen <(.*?)>", error)]
        for saw, where in left:
            if saw:
                yield FENCE, self.is_stored(saw), where

    def approvals(self) -> Verdicts:
        words = {event["id"]: event["word"] for event in of(self.r["harness"], "judged")}
        for id, calls in self.commits.items():
            total = sum(abs(Decimal(a["amount"])) for tool, a, _ in calls if tool == "payout")
            if total or id in words:
                yield LIMIT, words.get(id) == ("APPROVE" if total > 500 else None), [id, str(total), words.get(id)]

    def figures(self) -> Counter[str]:
        """What the run has reached. A fault has met a chain if a run was fenced in the second before it."""
        clients, harness = self.r["clients"], self.r["harness"]
        n = Counter({"workflows": len(self.begun), "committed": len(self.commits)})
        n.update("committed: " + id.partition("-")[0] for id in self.commits)
        fenced = [event for event in of(clients, "shown") if event["fenced"]]
        n["fenced runs"] = len(fenced)
        n["fenced runs whose value aborted"] = sum(not self.is_stored(event["saw"]) for event in fenced)
        n["fenced runs that committed"] = sum(self.is_stored([event["saw"][0], event["put"]]) for event in fenced)
        n["refused deciding calls"] = sum(event["refused"] for event in self.r["carrier"])
        n["takes that were refused"] = sum(told == "refused" for c in self.commits.values() for _, _, told in c)
        n["payouts that were judged"] = len({event["id"] for event in of(harness, "judged")})
        n["parked submissions"] = len(of(harness, "retried"))
        n["longest backlog"] = max((event["waiting"] for event in of(harness, "status")), default=0)
        n["looks at a window that limits"] = sum(bool(event["held_for"]) for event in of(harness, "status"))
        n.update(f"looks at a line of {e['followers'] + 1}" for e in of(harness, "looked") if e.get("followers"))
        times = sorted(event["t"] for event in fenced)
        for fault in of(harness, "struck"):
            n["faults that met a line"] += fault.get("followers", 0) >= 1
            n["faults that met a line of 3 or more"] += fault.get("followers", 0) >= 2
            n["faults that met a prepared promise"] += fault.get("prepared", 0) > 0
            n["faults that met a late promise"] += fault.get("late", 0) > 0
            n["faults that met a backlog"] += fault["waiting"] > 1000
            n["faults that met a chain"] += bisect.bisect(times, fault["t"]) > bisect.bisect(times, fault["t"] - 1)
        return n
