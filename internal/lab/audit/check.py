"""Checks a record against the promises. It sees only what clients, services and the fault driver logged."""
import bisect
import itertools
import json
import math
import sys
from collections import Counter, defaultdict, deque
from pathlib import Path

import record
from record import CELLS, FIRST_BALANCE, FIRST_STOCK, GUARDED, MOST_STOCK, STOCKS

REVERSIBLE = {"debit", "credit", "swap", "bump", "hold"}
IRREVERSIBLE = {"book", "mail", "fax"}
HELD = IRREVERSIBLE | {"note", "flag"}
CHANGES = REVERSIBLE | HELD | {"put", "delete", "take", "give"}
LEASE_S, MOST_GATHERED, VERDICTS_KEPT = 5, 128, 1000
BUSY_SILENCE_S = 2
LEAST_IDLE_S = 0.75 * 6  # a starved gateway may count `idle` from a quarter of it too early


def content(tool, args):
    return tool, args["memo"], args["key"], args["n"]


def owner(memo):
    workflow, attempt, _ = memo.split(":")
    return workflow, int(attempt)


def name(event):
    return event["wf"], event["attempt"]


def changes(seal):
    """What a run's preview must show."""
    return [(c["tool"], c["args"]) for c in seal["calls"] if c["tool"] in CHANGES and c["kind"] in ("OK", "HELD")]


def shown(approval_request):
    return [(e["tool"], e["arguments"]) for e in approval_request["effects"]]


def code(event):
    return (event["outcome"].get("error") or {}).get("code")


class Model:
    """The services, used by one workflow at a time."""

    def __init__(self):
        self.items, self.accounts = dict.fromkeys(STOCKS, FIRST_STOCK), defaultdict(lambda: FIRST_BALANCE)
        self.tallies, self.notes, self.flags = defaultdict(int), defaultdict(list), {}

    def step(self, tool, args):
        """Applies a call, and returns the kind of its answer and, where it tells something, the value."""
        key, n = args["key"], args.get("n")
        if tool in ("get", "balance"):
            return "OK", self.items.get(key) if tool == "get" else self.accounts[key]
        if tool in ("tally", "notes"):
            return "OK", self.tallies[key] if tool == "tally" else len(self.notes[key])
        if tool in ("put", "delete"):
            self.items[key] = args.get("value")
        elif tool in ("check", "take", "give", "covers", "debit", "credit"):
            table = self.items if tool in ("check", "take", "give") else self.accounts
            after = table[key] + (n if tool in ("give", "credit") else -n)
            if after < 0 or (tool == "give" and after > MOST_STOCK):
                return "REFUSED", None
            if tool not in ("check", "covers"):
                table[key] = after
        elif tool == "swap":
            before, self.tallies[key] = self.tallies[key], n
            return "OK", before
        elif tool == "bump":
            self.tallies[key] += n
        elif tool == "note":
            self.notes[key].append(args["memo"])
        elif tool == "flag":
            self.flags[key] = args["memo"]
        elif tool == "book" and n % 7 == 6:
            return "REFUSED", None
        return "HELD" if tool in HELD else "OK", None


def told(call):
    if call["tool"] in ("tally", "notes", "swap") and call["kind"] == "OK":
        return "OK", call["value"]["n"]
    return call["kind"], call["value"] if call["tool"] in ("get", "balance") else None


class Check:
    def __init__(self, events):
        self.counts, self.violations, self.of = Counter(), defaultdict(list), defaultdict(list)
        for event in events:
            self.of[event["ev"]].append(event)
        self.begin, self.begun, self.heard = ({name(e): e for e in self.of[ev]} for ev in ("begin", "begun", "outcome"))
        self.seals = {(*name(e), e["run"]): e for e in self.of["seal"]}
        self.final = {e["wf"]: e["outcome"] for e in self.of["final"]}
        self.runs = Counter()
        for event in self.of["call"] + self.of["seal"] + self.of["repair"]:
            self.runs[name(event)] = max(self.runs[name(event)], event["run"])
        self.plan = self.of["run"][0]["plan"] if self.of["run"] else None
        self.guarded = defaultdict(list)  # each attempt's seals that need approval
        for seal in self.of["seal"] if self.plan in ("approvals", "verdicts") else ():
            if any(tool in GUARDED for tool, _ in changes(seal)):
                self.guarded[name(seal)].append(seal)
        self.undone = defaultdict(list)
        for event in self.of["undo"]:
            self.undone[event["id"]].append(event["t"])
        self.committed = sorted(self.winners(), key=lambda seal: seal["epoch"])
        self.winner = {name(seal): seal for seal in self.committed}
        for part in (self.harness, self.outcomes, self.real_time, self.replay, self.effects, self.compensations,
                     self.cut_short_repairs, self.delivery_order, self.release, self.claims, self.minorities, self.leases,
                     self.drains, self.approvals, self.denials, self.batches, self.admission, self.surge, self.hangups,
                     self.idleness):
            if self.of["state"] or part == self.harness:
                part()

    def expect(self, rule, ok, *evidence):
        self.counts[rule] += 1
        if not ok:
            self.violations[rule].append(json.dumps(evidence, default=str))

    def winners(self):
        for workflow, outcome in self.final.items():
            if outcome["state"] == "COMMITTED":
                seal = self.seals.get((workflow, outcome["attempt"], (outcome.get("result") or {}).get("run")))
                self.expect("commit was asked for", seal, workflow, outcome)
                if seal:
                    yield seal | {"epoch": outcome["epoch"]}

    def harness(self):
        self.expect("run finished", self.of["finished"])
        self.expect("no process died", not self.of["died"], self.of["died"])
        for e in self.of["fault"]:
            self.expect("commits resume", e["recovered"], e)
        for e in self.of["caught_up"]:
            self.expect("replica catches up", e["ok"], e)
        for e in self.of["moved"]:
            self.expect("replica is found at its new address", e["ready"] and e["address"] in e["shown"], e)
        for e in self.of["stopped"]:
            self.expect("stops cleanly on SIGTERM", e["code"] == 0, e)
        for e in self.of["drained"]:
            self.expect("drains", e["ok"], e)
        for e in self.of["parked"]:
            self.expect("parked only in doubt", e["parked"]["service"] == "fax" and e["parked"]["in_doubt"], e)
        for e in self.of["probe"]:
            self.expect("probe: " + e["name"], e["ok"], e["seen"])

    def outcomes(self):
        essence = lambda o: (o["state"], o["attempt"], o["epoch"], o.get("result"))
        self.acked = {}
        for e in sorted(self.of["outcome"] + self.of["asked"], key=lambda e: e["t"]):
            if e["outcome"]["state"] == "COMMITTED":
                self.acked.setdefault(e["wf"], e["t"])
                self.expect("commit stays", essence(e["outcome"]) == essence(self.final[e["wf"]]), e, self.final[e["wf"]])
            elif e["outcome"]["state"] == "ABORTED":
                self.expect("abort stays", (e["wf"], e["outcome"]["attempt"]) not in self.winner, e)
        for e in self.of["outcome"] + self.of["asked"]:
            if e["asked"] > self.acked.get(e["wf"], math.inf):
                self.expect("outcome is not stale", e["outcome"]["state"] == "COMMITTED", e)
        for a, b in zip(self.committed, self.committed[1:]):
            self.expect("epochs differ", a["epoch"] != b["epoch"], name(a), name(b))

    def real_time(self):
        acks = sorted((t, self.final[wf]["epoch"]) for wf, t in self.acked.items())
        highest = list(itertools.accumulate((epoch for _, epoch in acks), max))
        for seal in self.committed:
            if i := bisect.bisect(acks, (self.begin[name(seal)]["t"],)):
                self.expect("real-time order", seal["epoch"] > highest[i - 1], name(seal), highest[i - 1])

    def replay(self):
        model, values = Model(), defaultdict(deque)
        for seal in self.committed:
            for call in seal["calls"]:
                if call["kind"] != "FAILED":
                    expected = model.step(call["tool"], call["args"])
                    self.expect("answers match replay", told(call) == expected, name(seal), seal["epoch"], call, expected)
                    if call["tool"] in ("put", "delete", "take", "give") and expected[0] == "OK":
                        values[call["args"]["key"]].append((model.items[call["args"]["key"]], seal["t"]))
        for table in ("items", "accounts", "tallies", "notes", "flags"):
            ours, theirs = getattr(model, table), self.of["state"][0][table]
            for key in ours.keys() | theirs.keys():
                expected = ours.get(key) if table in ("items", "flags") else ours[key]
                self.expect("final state", (theirs.get(key) or None) == (expected or None), key, expected, theirs.get(key))
        for write in self.of["write"]:
            value, sent = values[write["key"]].popleft() if values[write["key"]] else (None, math.inf)
            self.expect("only committed writes, in order", value == write["value"] and sent < write["t"], write, value)
        for key, unwritten in values.items():
            self.expect("every committed write lands", not unwritten, key, list(unwritten))

    def effects(self):
        wanted = Counter()
        for call in (c for seal in self.committed for c in seal["calls"] if c["kind"] in ("OK", "HELD")):
            if call["tool"] in REVERSIBLE | HELD:
                wanted[content(call["tool"], call["args"])] += 1
            if call["tool"] == "book":
                wanted[content("hold", call["args"])] += 1
        standing = Counter(content(e["tool"], e["args"]) for e in self.of["effect"] if e["id"] not in self.undone)
        for effect, times in wanted.items():
            self.expect("exactly once", standing[effect] == times, effect, standing[effect])
        by_id = {e["id"]: e for e in self.of["effect"]}
        for e in self.of["effect"]:
            effect, args = content(e["tool"], e["args"]), e["args"]
            self.expect("nothing stands without a commit", e["id"] in self.undone or effect in wanted, e)
            for field, tool in (("quote", "book"), ("hold", "hold")):
                if field in args:
                    source = by_id.get(args[field])
                    self.expect("quotes are right", source and source["id"] not in self.undone and
                                (source["tool"], source["args"]["memo"]) == (tool, args["memo"]), e, source)

    def compensations(self):
        for effect, times in self.undone.items():
            self.expect("compensated once", len(times) == 1, effect)
        made = defaultdict(list)
        for e in self.of["effect"]:
            if e["tool"] in REVERSIBLE and self.runs[owner(e["args"]["memo"])] <= 1:
                made[owner(e["args"]["memo"])].append(e)
        for attempt, rounds in ((attempt, self.rounds(attempt, effects)) for attempt, effects in made.items()):
            for effects in rounds:
                times = [self.undone[e["id"]][0] for e in effects if e["id"] in self.undone]
                if attempt in self.winner and effects is rounds[-1]:
                    self.expect("no effect repeated on resume", not times, attempt, self.heard.get(attempt))
                elif len(times) > 1:
                    order = sorted((e for e in effects if e["id"] in self.undone), key=lambda e: self.undone[e["id"]][0])
                    self.expect("newest first", self.newest_first(attempt, order, effects), attempt, times)

    def rounds(self, attempt, effects):
        """An attempt that waits for approval may yield all its calls, which its gateway makes again after the yes, from the
        first and within the same run. So each yes to the attempt's own request may begin one more round of its effects."""
        digests = {e["digest"] for e in self.of["approval_request"] if name(e) == attempt}
        yeses = [e["t"] for e in self.of["judge"] if e["kind"] == "APPROVE" and e["digest"] in digests]
        sealed = min((e["t"] for e in self.of["seal"] if name(e) == attempt), default=math.inf) if yeses else math.inf
        rounds = [effects[:1]]
        for e in effects[1:]:
            last = rounds[-1]
            again = (content(e["tool"], e["args"]) == content(last[0]["tool"], last[0]["args"])
                     and any(last[-1]["t"] < yes < e["t"] for yes in yeses)
                     and all(old["id"] in self.undone and self.undone[old["id"]][0] > sealed for old in last))
            if again:
                rounds.append([])
            rounds[-1].append(e)
        return rounds

    def newest_first(self, attempt, order, effects):
        """A sealed run's stale tally is read again, after an undo of what the run then did to that key. So for each
        tally that it sealed and that another attempt disturbed, there may be one earlier round of undos: after the seal, and
        of exactly those calls. No repair begins after the abort, so both the seal and that write must be able to precede it."""
        decided = self.decided_by(attempt)
        for seal in (e for e in self.of["seal"] if name(e) == attempt and e["t"] < decided):
            for i, read in enumerate(seal["calls"]):
                later = {c["args"]["memo"] for c in seal["calls"][i:] if read["tool"] == "tally" and
                         c["tool"] in ("swap", "bump") and c["args"]["key"] == read["args"]["key"]}
                cleared = [e for e in reversed(effects) if e["args"]["memo"] in later and e["tool"] in ("swap", "bump") and e in order]
                if cleared and order[:len(cleared)] == cleared and (undo := self.undone[cleared[0]["id"]][0]) > seal["t"]:
                    sent = [e["sent"] for e in self.of["call"] if name(e) == attempt][i]
                    if self.disturbed(attempt, read["args"]["key"], sent, undo, decided):
                        order = order[len(cleared):]
        return order == [e for e in reversed(effects) if e in order]

    def decided_by(self, attempt):
        """When an attempt had surely been aborted: once it heard so, or once anyone heard of a commit with a later epoch."""
        heard = self.heard.get(attempt)
        if not heard or not (epoch := heard["outcome"]["epoch"]):
            return heard["t"] if heard else math.inf
        return min([heard["t"]] + [t for workflow, t in self.acked.items() if self.final[workflow]["epoch"] > epoch])

    def disturbed(self, attempt, key, start, end, decided):
        """Whether another attempt's write to a tally was sent before the end and the decision, and not yet committed or undone
        at the start."""
        for e in self.of["effect"]:
            if e["tool"] in ("swap", "bump") and e["args"]["key"] == key and (rival := owner(e["args"]["memo"])) != attempt:
                settled = self.undone[e["id"]][0] if e["id"] in self.undone else self.acked.get(rival[0], math.inf)
                sent = (c["sent"] for c in self.of["call"] if c["args"] == e["args"] and c["t"] > e["t"])
                if settled > start and min(e["arrived"], next(sent, math.inf)) < end:
                    asked = (c["sent"] for c in self.of["call"] if c["args"] == e["args"] and c["run"] == 1)
                    if next(asked, self.begin.get(rival, {"t": 0})["t"]) < decided:  # an unanswered call is not recorded
                        return True
        return False

    def cut_short_repairs(self):
        """An attempt that ended at its second run's first call has at most two rounds of undos: that call's, and the abort's."""
        went_on = {name(e) for e in self.of["call"] + self.of["seal"] if e["run"] > 1}
        undos = defaultdict(list)
        for e in self.of["effect"]:
            attempt = owner(e["args"]["memo"])
            if self.runs[attempt] == 2 and attempt not in went_on and e["id"] in self.undone:
                undos[attempt].append((self.undone[e["id"]][0], e["id"]))
        for attempt, done in undos.items():
            if len(ids := [effect for _, effect in sorted(done)]) > 1:
                self.expect("newest first in a cut-short repair", sum(a < b for a, b in zip(ids, ids[1:])) <= 1, attempt, ids)

    def delivery_order(self):
        last = {}
        for e in self.of["effect"]:
            seal = self.winner.get(owner(e["args"]["memo"]))
            if e["tool"] not in HELD or not seal:
                continue
            place = seal["epoch"], next((i for i, c in enumerate(seal["calls"]) if
                                         (c["tool"], c["args"].get("memo")) == (e["tool"], e["args"]["memo"])), -1)
            lanes = ([("own order", name(seal))] * (e["tool"] in IRREVERSIBLE) +
                     [("epoch order", (e["tool"], e["args"]["key"]))] * (e["tool"] in ("mail", "note", "flag")))
            for lane in lanes:
                if lane in last:
                    self.expect(lane[0], last[lane] < place, e, last[lane], place)
                last[lane] = place

    def release(self):
        """No request may even arrive before its own commit, and that of every lower epoch, was asked for."""
        sent = itertools.accumulate((seal["t"] for seal in self.committed), max)
        earliest = dict(zip(map(name, self.committed), sent))
        for e in self.of["request"]:
            if e["op"] in HELD:
                self.expect("not released early", e["t"] > earliest.get(owner(e["memo"]), math.inf), e)

    def claims(self):
        """An attempt that claimed a cell is decided before any conflicting one that began after its Begin was answered."""
        def cells(calls):
            return [(c["args"]["key"], c["tool"] != "get") for c in calls if c["args"]["key"] in CELLS]

        users, everything = defaultdict(list), self.of["run"][0]["claims"] == "begin"
        for seal in self.committed:
            for cell, writes in set(cells(seal["calls"])):
                users[cell].append((self.begin[name(seal)]["t"], seal["epoch"], writes, name(seal)))
        asked = {name(e) for e in self.of["approval_request"]}
        for attempt, begun in self.begun.items():
            first, scope = self.seals.get((*attempt, 1)), self.begin[attempt]["scope"]
            if not first or attempt not in self.winner or attempt in asked:  # guarantee 4 excuses those
                continue
            for cell, writes in set(cells(first["calls"])):
                if f"item/{cell}" in scope or (everything and not scope):
                    ahead = [u for u in users[cell] if u[0] > begun["t"] and u[1] < self.winner[attempt]["epoch"]
                             and (writes or u[2])]
                    self.expect("older claim goes first", not ahead, attempt, cell, self.winner[attempt]["epoch"], ahead)

    def minorities(self):
        for window in self.of["minority"]:
            for seal in self.of["seal"]:
                if window["start"] < seal["t"] < window["t"] and seal["gateway"] in window["gateways"]:
                    heard = self.heard.get(name(seal))
                    wrong = (heard and heard["t"] < window["t"] and heard["gateway"] in window["gateways"]
                             and name(seal) in self.winner and self.stayed(seal, heard, window))
                    self.expect("minority commits nothing", not wrong, window, heard)

    def stayed(self, seal, heard, window):
        """An attempt that moved or asked elsewhere may have heard from the majority, if some gateway reaches one."""
        asked_elsewhere = heard["incarnations"] > 1 or any(name(e) == name(seal) for e in self.of["abort"])
        return len(window["gateways"]) == 2 or not asked_elsewhere

    def leases(self):
        for stall in self.of["stall"]:
            self.expect("lease goes within 5 s", stall["t"] - stall["start"] <= LEASE_S, stall)
            held = {e["lease"] for e in self.of["lease"] if e["worker"] == stall["worker"] and e["t"] < stall["start"]}
            for attempt, begin in self.begin.items():
                if begin["lease"] in held and self.heard.get(attempt, {"t": math.inf})["t"] > stall["start"]:
                    self.expect("stalled worker is fenced", self.winner.get(attempt, {"t": 0})["t"] < stall["t"], attempt)
        stalled = {stall["worker"] for stall in self.of["stall"]}
        for fault in self.of["fault"]:
            if fault["single"]:
                lost = [e for e in self.of["lease_lost"] if fault["start"] < e["t"] < fault["t"] + 0.8
                        and not ("worker" in fault["name"] and e["worker"] in stalled)]
                self.expect("healthy worker keeps its lease", not lost, fault["name"], lost)

    def drains(self):
        """Where nodes only stop on SIGTERM, an attempt on a lease moves: it neither runs out of time nor loses the lease."""
        for e in self.of["outcome"] if self.of["stopped"] else ():
            if self.begin[name(e)]["lease"]:
                self.expect("a drain aborts no leased attempt", e["outcome"].get("error", {}).get("code") not in ("DEADLINE", "LEASE_LOST"), e)

    def verdicts(self, kind):
        """Every verdict of a kind that was sent, with its answer and when that came."""
        answers = {e["by"]: {"answer": e["answer"], "answered": e["t"]} for e in self.of["judged"]}
        return [e | answers.get(e["by"], {"answer": "UNANSWERED", "answered": math.inf})
                for e in self.of["judge"] if e["kind"] == kind]

    def approvals(self):
        if not self.of["verdicts"]:
            return
        # With no tokens, the name that goes before the colon in `by` is empty.
        approval_requests, asked = {e["digest"]: e for e in self.of["approval_request"]}, defaultdict(list)
        for e in self.of["approval_request"]:
            asked[name(e)].append(e)
            self.expect("a preview is all of a sealed run", shown(e) == shown(approval_requests[e["digest"]]) and
                        any(shown(e) == changes(s) and s["t"] < e["t"] for s in self.guarded.get(name(e), ())), e)
        yeses, allowed = defaultdict(list), {}
        for e in self.verdicts("APPROVE"):
            yeses[e["wf"]].append(e)
        for seal in self.committed:
            by = self.final[seal["wf"]].get("approved_by")
            if not any(tool in GUARDED for tool, _ in changes(seal)):
                continue
            fitting = [e for e in yeses[seal["wf"]] if (q := approval_requests.get(e["digest"])) and name(q) == name(seal)
                       and shown(q) == changes(seal) and e["t"] < self.acked.get(seal["wf"], math.inf)]
            self.expect("nothing commits without its yes", fitting, name(seal), changes(seal), yeses[seal["wf"]])
            self.expect("the outcome names the approver", by in [":" + e["by"] for e in fitting], name(seal), by)
            allowed[name(seal)] = min((e["t"] for e in fitting), default=math.inf)
        released = [(e, e["memo"]) for e in self.of["request"] if e["op"] in HELD]
        released += [(e, e["value"]["memo"]) for e in self.of["write"] if isinstance(e["value"], dict)]
        for e, memo in released:
            if not memo.startswith("mark") and owner(memo) in allowed:
                self.expect("nothing is released before the yes", e["t"] > allowed[owner(memo)], e)
        names = [v["by"] for v in self.of["verdicts"][0]["kept"]]
        kept, taken = Counter(by.removeprefix(":") for by in names), defaultdict(list)
        everything = self.verdicts("APPROVE") + self.verdicts("DENY")
        for e in everything:
            if e["digest"] not in approval_requests or approval_requests[e["digest"]]["wf"] != e["wf"]:
                self.expect("a wrong digest is refused", e["answer"] != "OK" and not kept[e["by"]], e)
            elif e["answer"] == "NOT_FOUND":
                self.expect("a refused verdict has no effect", not kept[e["by"]], e)
            elif e["answer"] == "OK":
                taken[e["digest"]].append(e)
                if len(names) < VERDICTS_KEPT:
                    self.expect("a confirmed verdict is kept", kept[e["by"]] == 1 and ":" + e["by"] in names, e)
            for window in self.of["minority"]:
                if window["start"] < e["t"] < window["t"] and e["gateway"] in window["gateways"]:
                    self.expect("minority takes no verdict", e["answer"] != "OK" or e["answered"] > window["t"], e, window)
        for digest, given in taken.items():
            approval_request = approval_requests[digest]
            if all(changes(seal) == shown(approval_request) for seal in self.guarded[name(approval_request)]):
                self.expect("an approval request takes one answer", len(given) == 1, given)
                again = [e for e in asked[name(approval_request)] if e["asked"] > given[0]["answered"]]
                self.expect("an answer stands while the effects do", not again, given, again)

    def denials(self):
        noes, attempts = defaultdict(list), defaultdict(list)
        for e in self.verdicts("DENY"):
            noes[e["wf"]].append(e)
        for attempt, begin in self.begin.items():
            attempts[begin["wf"]].append(attempt)
        for workflow, sent in noes.items():
            if (since := min((e["answered"] for e in sent if e["answer"] == "OK"), default=None)) is not None:
                self.expect("a no ends the id", self.final[workflow]["state"] == "ABORTED", sent, self.final[workflow])
                for attempt in attempts[workflow]:
                    if self.begin[attempt]["t"] > since:
                        self.expect("no attempt begins after a no", attempt not in self.begun, attempt, self.heard.get(attempt))
        for e in self.of["outcome"]:
            if code(e) == "DENIED":
                self.expect("denied only by a no", any(no["t"] < e["t"] for no in noes[e["wf"]]), e)

    def batches(self):
        for e in self.of["store"]:
            self.expect("a request has at most 128 records", len(set(e["keys"])) <= MOST_GATHERED, e)
            if self.plan == "moves":
                self.expect("gather 0s shares no request", len(set(e["keys"])) == 1, e)
        if self.plan == "memory":
            self.expect("coverage: requests were shared", any(len(set(e["keys"])) > 1 for e in self.of["store"]))
            self.expect("coverage: slow reads were overtaken", any(e["overtaken"] for e in self.of["slow_read"]))

    def overloads(self):
        """Each attempt that was told OVERLOADED, by an error or by its outcome, and that error."""
        errors = {name(e): e["outcome"]["error"] for e in self.of["outcome"] if code(e) == "OVERLOADED"}
        return errors | {name(e): e["detail"][0] for e in self.of["abort"]
                         if e["why"] == "Rejected" and e["detail"][0]["code"] == "OVERLOADED"}

    def admission(self):
        refused = self.overloads()
        if self.plan == "overload":
            self.expect("coverage: Begins were refused", refused.keys() - self.begun.keys())
        for attempt, error in refused.items():
            if attempt not in self.begun:
                self.expect("a refused Begin has a retry hint", error.get("retryable") and error.get("retry_after_ms"), attempt, error)
        for attempt in self.begun:
            if attempt[0].startswith("f2-"):
                self.expect("an attempt that has begun is not refused", attempt not in refused, attempt, refused.get(attempt))

    def surge(self):
        if self.plan != "surge":
            return
        self.expect("coverage: a surge was refused", self.overloads().keys() - self.begun.keys())
        self.expect("an overload costs no lease", not self.of["lease_lost"], self.of["lease_lost"])
        for e in self.of["outcome"]:
            if self.begin[name(e)]["lease"]:
                self.expect("an overload costs no attempt its lease", code(e) != "LEASE_LOST", e)
        for fault in self.of["fault"]:
            heard = [fault["start"], *(e["t"] for e in self.of["beat"] if fault["start"] < e["t"] < fault["t"]), fault["t"]]
            silence = max(b - a for a, b in zip(heard, heard[1:]))
            self.expect("heartbeats are answered in an overload", silence <= BUSY_SILENCE_S, fault["name"], silence)

    def hangups(self):
        if self.plan != "hangups":
            return
        self.expect("coverage: callers hung up", {e["method"] for e in self.of["hung_up"]} == {"Begin", "Call", "Commit"})
        self.expect("hanging up costs no lease", not self.of["lease_lost"], self.of["lease_lost"])
        for attempt in self.begun:
            if attempt[0].startswith("lone-"):
                self.expect("a caller that hangs up and asks again commits", attempt in self.winner, self.heard.get(attempt))

    def idleness(self):
        """An answered request was taken in between its sending and its answer, which bounds each silence of its attempt."""
        if self.plan not in ("surge", "hangups"):
            return
        answered = defaultdict(list)
        for e in self.of["begun"]:
            answered[name(e)].append((self.begin[name(e)]["t"], e["t"]))
        for e in self.of["call"]:
            answered[name(e)].append((e["sent"], e["t"]))
        for e in self.of["repair"]:
            answered[name(e)].append((self.seals[*name(e), e["run"] - 1]["t"], e["t"]))
        for attempt, requests in answered.items():
            heard = self.heard.get(attempt)
            if heard and "was idle" in (heard["outcome"].get("error") or {}).get("message", ""):
                sent, answers = zip(*sorted(requests))
                decided = self.decided_by(attempt)
                silence = max(min(end, decided) - start for start, end in zip(sent, (*answers[1:], decided)))
                self.expect("an attempt that is being answered is not idle", silence >= LEAST_IDLE_S, attempt, silence)

    def figures(self):
        loads = [e["load"] for e in self.of["fault"]]
        aborts = Counter(e["outcome"]["error"]["code"] for e in self.of["outcome"] if e["outcome"]["state"] == "ABORTED")
        return {"committed": len(self.committed), "aborted": dict(aborts),
                "repairs": sum(runs - 1 for runs in self.runs.values()), "most_runs": max(self.runs.values(), default=0),
                "resumed": sum(e["incarnations"] > 1 for e in self.of["outcome"]), "effects": len(self.of["effect"]),
                "writes": len(self.of["write"]), "compensations": len(self.of["undo"]),
                "mishaps": sum(bool(e["mishap"]) for e in self.of["request"]), "faults": len(self.of["fault"]),
                "slowest_recovery_s": round(max((e["t"] - e["healed"] for e in self.of["fault"]), default=0), 2),
                "lease_gone_s": [round(e["t"] - e["start"], 2) for e in self.of["stall"]],
                "begins_refused": len(self.overloads().keys() - self.begun.keys()),
                "verdicts": dict(Counter(e["answer"] for e in self.of["judged"])),
                "reads_overtaken": sum(e["overtaken"] for e in self.of["slow_read"]),
                "shared_requests": sum(len(set(e["keys"])) > 1 for e in self.of["store"]),
                "load_average": round(max(loads, default=0), 1)}

    def report(self):
        lines = [json.dumps(self.figures())] if self.committed else []
        for rule, evidence in self.violations.items():
            lines.append(f"VIOLATED {rule}: {len(evidence)} of {self.counts[rule]}")
            lines += ["    " + line[:700] for line in evidence[:3]]
        return "\n".join(lines + [f"{sum(self.counts.values())} checks, {len(self.violations)} rules violated"])


if __name__ == "__main__":
    check = Check(record.read(Path(sys.argv[1])))
    print(check.report())
    sys.exit(bool(check.violations))
