"""The rules for the record of schedules and limited keys, and a forged record that each must catch."""

import copy
import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

ONCE = "no tick runs twice"
EARLY = "no tick runs early"
GOES_ON = "a schedule outlives its runs and the nodes"
RESTORED = "a restore repeats no tick"
LIMIT = "a key keeps to its concurrency"
SERVED = "a limited key's workflows all end"
COVERS = {"D45m": [ONCE], "D45n": [EARLY], "D45o": [GOES_ON], "D45p": [RESTORED], "D45q": [LIMIT], "D45r": [SERVED]}

LIMITS = {"lone": 1, "limited": 2, "raced": 2}
SCHEDULES = ["steady", "failing", "parking", "overlapping"]


@dataclass
class Record:
    starts: list[dict[str, Any]]  # of each run, with the id and the time
    accepted: list[str]
    shown: dict[str, dict[str, Any]]  # what GetSubmission says of each id, before the restore
    keys: dict[str, tuple[str, str]]  # the name and the key that each id was given
    healed: float
    restored: float


def is_tick(id: str) -> bool:
    return "@" in id


def results(r: Record) -> dict[str, dict[str, Any]]:
    return {id: shown["outcome"]["result"] for id, shown in r.shown.items() if shown.get("state") == "COMMITTED"}


def most_at_once(r: Record) -> dict[tuple[str, str], int]:
    """Counts only runs that committed. Any other may be that of a stalled worker, which has lost it."""
    changes = defaultdict(list)
    for id, result in results(r).items():
        if id in r.keys:
            changes[tuple(r.keys[id])] += [(result["began"], 1), (result["ended"], -1)]
    return {key: max(itertools.accumulate(by for _, by in sorted(some))) for key, some in changes.items()}


def judge(r: Record) -> Iterator[tuple[str, bool, Any]]:
    ticks = [start for start in r.starts if is_tick(start["id"])]
    lost = {start["id"] for start in ticks if start["t"] < r.restored}
    for start in ticks:
        yield EARLY, start["t"] >= datetime.fromisoformat(start["id"].split("@")[1]).timestamp(), start
        if start["t"] >= r.restored:
            yield RESTORED, start["id"] not in lost, start
    for id, result in results(r).items():
        if is_tick(id):
            yield ONCE, result["count"] == 1, [id, result]
    for name, (since, to) in itertools.product(SCHEDULES, [(r.healed, r.restored), (r.restored, float("inf"))]):
        yield GOES_ON, len(ticks_of(ticks, name, since, to)) >= 2, [name, since]
    for (name, key), most in most_at_once(r).items():
        yield LIMIT, most <= LIMITS[name], [name, key, most]
    for id in r.accepted:
        yield SERVED, r.shown[id].get("state") == ("FAILED" if "fail" in id else "COMMITTED"), [id, r.shown[id]]


def ticks_of(starts: list[dict[str, Any]], schedule: str, since: float, to: float) -> set[str]:
    return {start["id"] for start in starts if start["id"].startswith(schedule + "@") and since <= start["t"] < to}


def forge(true: Record) -> Iterator[tuple[str, Record]]:
    tick = next(filter(is_tick, results(true)))
    results(r := copy.deepcopy(true))[tick]["count"] = 2
    yield ONCE, r
    (r := copy.deepcopy(true)).starts.append({"id": tick, "t": 0})
    yield EARLY, r
    (r := copy.deepcopy(true)).starts.append({"id": tick, "t": true.restored})
    yield RESTORED, r
    r = copy.deepcopy(true)
    r.starts = [start for start in r.starts if start["t"] < r.healed or not start["id"].startswith("failing@")]
    yield GOES_ON, r
    for result in results(r := copy.deepcopy(true)).values():
        result["ended"] += 0.5
    yield LIMIT, r
    (r := copy.deepcopy(true)).shown[true.accepted[0]] = {"state": "WAITING"}
    yield SERVED, r
