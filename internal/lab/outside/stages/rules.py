"""Holds what each run of a stage saw against what senders were told, what the service got and what was parked."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

Event = dict[str, Any]

DRAINS = "every stage ends"
ONCE = "a stage takes effect exactly once"
SAME = "every run of a stage sees the same"
SIGNAL = "a stage sees the signal that was accepted, and no other"
EARLY = "no timeout or delay is early"
EFFECTS = "a stage hears the truth about its effects"
JOIN = "a join hears the truth about its children"
HANDLER = "a handler runs once for each failure but a cancellation"
EITHER = "what is given up is told or parked, and never both"
PARKS = "a restore parks each stage that would wake"
REPEATS = "a restore repeats no stage"

ROUNDING = 0.002  # seconds: the log and JavaScript count in whole milliseconds


def jobs_in(submits: list[Event]) -> dict[str, Event]:
    jobs = {}
    for order in (event["request"]["input"]["job"] for event in submits):
        handlers = [child["handler"] for child in order["submits"] if child["handler"]]
        jobs |= {job["id"]: job | {"order": order["id"]} for job in (order, *order["submits"], *handlers)}
    return jobs


def grouped(events: Iterable[Event], key: Callable[[Event], Any]) -> dict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


class Stages:
    def __init__(self, check: Any) -> None:
        self.rule, self.figures = check.rule, check.figures
        self.events = events = grouped(check.r.harness, lambda e: e["k"])
        self.jobs = jobs_in(events["Submit"])
        self.runs = grouped(events["ran"], lambda e: e["id"])
        self.received = grouped(events["received"], lambda e: (e["id"], e["tool"]))
        self.signals = grouped(events["Signal"], lambda e: e["request"]["workflow"])
        self.outcomes = {e["request"]["workflow"]: e["answer"] for e in events["GetOutcome"]}
        self.parked = {e["workflow"] for e in events["parked_submission"]}
        self.parked_refusals = {e["id"] for e in events["parked_refusal"]}

    def check(self) -> None:
        kinds = {"SIGNAL": self.signal, "EFFECTS": self.effects, "CHILDREN": self.join}
        for id, outcome in self.outcomes.items():
            job, run = self.jobs[id], outcome.get("result")
            if job["calls"] == ["report"]:
                reports = [event["run"] for event in self.received[id, "report"]]
                self.rule(ONCE, reports == ([run] if run or job["after"] else []), id, outcome, reports)
            if job["after"] and run:
                self.figures[f"stages in {run['by'][:2]}"] += 1
                kinds[job["after"]](job, run["saw"])
            if job["handler"]:
                self.handler(job, outcome)
            self.every_run(job)
            self.figures.update(workflows=1, committed=bool(run))
        for restoring, restored, settling in zip(
            *(self.events[k] for k in ("restoring", "restored", "settling")), strict=False
        ):
            self.restore(restoring["t"], restored["ids"], settling["t"])

    def every_run(self, job: Event) -> None:
        runs, parent = self.runs[job["id"]], self.outcomes[job["order"]].get("result", {})
        for run in runs[1:] if job["after"] else ():
            self.rule(SAME, run["saw"] == runs[0]["saw"], runs)
        for run in runs:
            if job["delay_ms"] or job["after"] and run["saw"]["timed_out"]:
                wait = (job["delay_ms"] + job["timeout_ms"]) / 1000
                self.rule(EARLY, wait and parent and run["t"] + ROUNDING >= parent["t"] + wait, wait, parent, run)

    def signal(self, job: Event, saw: Event) -> None:
        sent = self.signals[job["id"]]
        values = [event["request"]["value"] for event in sent]
        self.rule(SIGNAL, saw["signal"] is None if saw["timed_out"] else saw["signal"] in values, job["id"], saw)
        for event, value in zip(sent, values, strict=False):
            due = "ACCEPTED" if value == saw["signal"] else "LATE"
            self.rule(SIGNAL, event["answer"].get("result") == due, saw, event)
        self.figures["timeouts that won" if saw["timed_out"] else "signals that won"] += 1

    def heard(self, rule: str, job: Event, saw: Event, truth: list[list[Any]]) -> None:
        pending = ["PENDING", None]
        right = len(saw["endings"]) == len(truth) and all(
            e in (pending, t) for e, t in zip(saw["endings"], truth, strict=False)
        )
        self.rule(rule, right and saw["timed_out"] == (pending in saw["endings"]), job["id"], saw, truth)

    def effects(self, job: Event, saw: Event) -> None:
        order = self.jobs[job["order"]]
        refused = "overbook" in order["calls"]
        done = ["DONE", {"booking": order["id"]}]
        self.heard(EFFECTS, job, saw, [["FAILED", None], ["DROPPED", None]] if refused else [done, done])
        counts = [len(self.received[order["id"], tool]) for tool in order["calls"]]
        self.rule(EFFECTS, counts == [1, 0 if refused else 1], order["id"], order["calls"], counts)
        if refused:
            told = saw["endings"][0][0] == "FAILED"
            self.rule(EITHER, told != (order["id"] in self.parked_refusals), order["id"], saw)
            self.figures["refusals told" if told else "refusals parked"] += 1

    def join(self, job: Event, saw: Event) -> None:
        outcomes = [self.outcomes[id] for id in job["children"]]
        self.heard(JOIN, job, saw, [["DONE" if o.get("result") else "FAILED", o.get("result")] for o in outcomes])
        for id, outcome, (state, _) in zip(job["children"], outcomes, saw["endings"], strict=False):
            listened = state != "PENDING" or bool(self.jobs[id]["handler"])
            if id in self.parked or self.jobs[id]["ending"] == "raise" and not cancelled(outcome):
                self.rule(EITHER, listened != (id in self.parked), id, outcome, saw)
                self.figures["children told" if listened else "children parked"] += 1

    def handler(self, job: Event, outcome: Event) -> None:
        told = [event["run"]["saw"]["endings"] for event in self.received[job["handler"]["id"], "report"]]
        failed = not outcome.get("result") and not cancelled(outcome)
        self.rule(HANDLER, told == [[["FAILED", None]]] * failed, job["id"], outcome, told)
        self.figures["handlers"] += failed

    def restore(self, began: float, ids: list[str], settling: float) -> None:
        """Nothing runs before the operator's word, and afterwards only what had never run."""
        for id, runs in self.runs.items():
            if id in ids or runs and runs[-1]["t"] > began:
                times = [run["t"] for run in runs]
                self.rule(REPEATS, all(t < began for t in times) or all(t > settling for t in times), id, times)
        self.figures["restored submissions"] += len(ids)
        backup = self.events["backup"][-1]["began"]
        for id in self.jobs.keys() - self.outcomes.keys():  # they had no signal, and the restored cluster lacks them
            booked = self.received[self.jobs[id]["order"], self.jobs[self.jobs[id]["order"]]["calls"][0]]
            if self.jobs[id]["after"] == "SIGNAL":
                self.rule("a backup has all that was confirmed", all(event["t"] > backup for event in booked), id)


def cancelled(outcome: Event) -> bool:
    return "called off" in outcome.get("error", {}).get("message", "")
