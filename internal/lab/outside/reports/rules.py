"""What the worker's record must show, and a forged record for each rule."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]
WHOLE, FRESH, REAL = (
    "a snapshot shows each workflow whole",
    "a snapshot shows each commit that was confirmed before it",
    "a snapshot shows no workflow twice, or before it began",
)
INPUT, UNWRITTEN = "a snapshot never makes its caller stale", "a snapshot is neither written in nor written back"
PASSED = "writers pass a snapshot and its caller"
SHARE, ENDS = "wide claims have a tenth of the time", "a workflow with a wide claim ends"
COVERS = {"D25a": [WHOLE, FRESH, REAL], "D25b": [INPUT, UNWRITTEN], "D29a": [PASSED], "D29b": [SHARE, ENDS]}
WAIVED = 1  # second of all the rests
TURN = 1  # second, which is twice the worker's step. Time beyond a turn does not count


def judge(events: list[Event]) -> Iterator[tuple[str, bool, Any]]:
    by_kind, times = defaultdict(list), defaultdict(list)
    for e in events:
        by_kind[e["k"]].append(e)
        times[e["k"], e.get("tick")].append(e["t"])
    for e in by_kind["report"]:
        yield WHOLE, is_whole(list(e["seen"].values())), e
        ticks = [(key, n) for rows in e["seen"].values() for key, n in rows.items() if key.startswith("tick")]
        yield FRESH, all(n >= bisect(times["moved", key], e["began"]) for key, n in ticks), e
        yield REAL, all(n <= bisect(times["moving", key], e["t"]) for key, n in ticks), e
        if "repairs" in e:
            yield INPUT, not e["repairs"], e
    for e in by_kind["misuse"]:
        yield UNWRITTEN, not e["committed"], e
    for e in by_kind["lingered"]:
        yield PASSED, e["passed"], e
    yield ENDS, len(by_kind["claimed"]) == len(by_kind["claiming"]) > 0, by_kind["failed"][:3]
    writes = [
        wait
        for kind, tick in list(times)
        if kind == "moving" and "db" in tick.split("-")
        for wait in zip(times["moving", tick], times["moved", tick], strict=False)
    ]
    yield from judge_turns(sorted(by_kind["turn"], key=lambda turn: turn["began"]), writes)


def judge_turns(turns: list[Event], writes: list[tuple[float, float]]) -> Iterator[tuple[str, bool, Any]]:
    """A turn holds writers up from when the first of them comes that outlasts it. The next may begin only after the
    rest, unless it joins the first of its group, or repairs an attempt whose turn is running.
    """
    held, until, joinable, attempts = 0.0, 0.0, 0.0, set()
    for turn in turns:
        began, ended = turn["began"], min(turn["t"], turn["began"] + TURN)
        if began >= joinable and turn["attempt"] not in attempts:
            if attempts:
                yield SHARE, held <= (began - turns[0]["began"] + WAIVED) / 10, [held, began, turns]
            joinable, attempts = turn["t"], set()
        attempts.add(turn["attempt"])
        came = min((sent for sent, done in writes if done >= ended), default=ended)
        held, until = held + max(0, ended - max(began, came, until)), max(until, ended)


def is_whole(sides: list[dict[str, int]]) -> bool:
    def total(rows: dict[str, int], kind: str) -> int:
        return sum(n for key, n in rows.items() if key.startswith(kind))

    if any(total(rows, "own") for rows in sides):
        return False
    if len(sides) == 1:
        return True
    a, b = sides
    return total(a, "far") == -total(b, "far") and all(a[key] == b[key] for key in a if key.endswith("-db-db2"))


def forgeries(events: list[Event]) -> Iterator[tuple[str, list[Event]]]:
    """Yields a rule, and further events that must break it."""
    last = [e for e in events if e["k"] == "report" and len(e["seen"]) == 2][-1]

    def changed(key: str, by: int) -> list[Event]:
        rows = last["seen"]["db"]
        return [last | {"seen": last["seen"] | {"db": rows | {key: rows[key] + by}}}]

    for key in ("own0", "far0", "tick0-db-db2"):
        yield WHOLE, changed(key, 1)
    yield FRESH, changed("tick0-db", -(10**6))
    yield REAL, changed("tick0-db", 10**6)
    yield INPUT, [last | {"repairs": 1}]
    yield UNWRITTEN, [{"k": "misuse", "t": 0, "committed": True}]
    yield PASSED, [{"k": "lingered", "t": 0, "passed": False}]
    yield ENDS, [{"k": "claiming", "t": 0}]
    writer = [{"k": "moving", "tick": "forged-db", "t": 0}, {"k": "moved", "tick": "forged-db", "t": 100}]
    for every in (1, 9):  # no rest at all, and a ninth of the time
        yield SHARE, writer + [{"k": "turn", "began": every * i, "t": every * i + 1, "attempt": i} for i in range(5)]


def apply(check: Any) -> None:
    events = check.r.clients
    for rule, held, detail in judge(events):
        check.rule(rule, held, detail)
    check.figures.update(f"reports: {e['k']}" for e in events if e["k"] in ("moved", "turn", "failed"))
    check.figures.update("snapshots of " + " and ".join(e["seen"]) for e in events if e["k"] == "report")
    check.rule("the harness works", both := check.figures["snapshots of db and db2"], "no snapshot of both has ended")
    for rule, forged in forgeries(events) if both else ():
        broken = sum(name == rule and not held for name, held, _ in judge(events + forged))
        check.rule("the checker catches a forged record", broken > len(check.violations.get(rule, ())), rule)
        check.figures["forged records"] += 1
