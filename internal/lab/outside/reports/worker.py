"""Moves money between purses, and reports on them. It records what it sends and what it is told."""

import json
import random
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import sluice

folder, gateways = Path(sys.argv[1]), sys.argv[2].split(",")
record = open(folder / "py1.jsonl", "ab", buffering=0)
app = sluice.App(gateways, name="py1", connect_timeout=3600)
PURSES, MOVERS, THINK = 6, 4, 0.5
SIDES = (["db"], ["db2"], ["db", "db2"])
moves: list[float] = []  # when each was confirmed


def log(kind: str, **event: Any) -> None:
    record.write(b"\t" + json.dumps({"k": kind, "t": time.time(), **event}).encode() + b"\n")


def move(me: int) -> None:
    """The `own` purses of each database keep their sum, and the `far` ones of both. A `tick` counts one's moves."""
    sides, n = random.choice(SIDES), random.randint(1, 400)
    kind, tick = "own" if len(sides) == 1 else "far", f"tick{me}-{'-'.join(sides)}"
    source, target = (f"{kind}{random.randrange(PURSES)}" for _ in range(2))

    def run(tx: sluice.Tx) -> None:
        tx.call(f"{sides[0]}_add", {"key": target, "n": n})
        tx.call(f"{sides[-1]}_add", {"key": source, "n": -n})
        for side in sides:
            tx.call(f"{side}_add", {"key": tick, "n": 1})

    log("moving", tick=tick)
    app.run(run)
    log("moved", tick=tick)
    moves.append(time.time())


def listed(tx: sluice.Tx, tool: str) -> dict[str, int]:
    return {row["key"]: row["n"] for row in tx.call(tool, {})["rows"]}


def look(tx: sluice.Tx, sides: list[str], seed: float) -> dict[str, dict[str, int]]:
    """Takes some purses from a later read than the others."""
    seen = {side: listed(tx, f"{side}_list") for side in sides}
    for side, rows in seen.items():
        for key in random.Random(seed).sample(sorted(rows), 8):
            rows[key] = tx.call(f"{side}_get", {"key": key})["n"]
    return seen


def report(me: int) -> None:
    began, sides, runs = time.time(), SIDES[me], []

    def run(tx: sluice.Tx) -> Any:
        runs.append(tx.attempt)
        return tx.snapshot(lambda tx: look(tx, sides, began))

    seen = app.run(run).value
    log("report", began=began, seen=seen, repairs=runs.count(runs[-1]) - 1)


def glance(me: int) -> None:
    began, (side,) = time.time(), SIDES[me]
    seen = app.run(lambda tx: listed(tx, f"{side}_glance")).value
    log("report", began=began, seen={side: seen})


def misuse(me: int) -> None:
    """Either write would also spoil a sum."""

    def write_back(tx: sluice.Tx) -> None:
        rows = tx.snapshot(lambda tx: listed(tx, "db_list"))
        tx.call("db_put", {"key": "own0", "value": {"n": rows["own0"] + 1}})

    def write_inside(tx: sluice.Tx) -> None:
        tx.snapshot(lambda tx: tx.call("db_add", {"key": "own0", "n": 1}))

    try:
        app.run(random.choice([write_back, write_inside]))
        log("misuse", committed=True)
    except sluice.SluiceError as error:
        log("misuse", committed=False, message=str(error))
    time.sleep(1)


def linger(me: int) -> None:
    """Goes on only once others have committed, both inside its snapshot and after it."""

    def await_moves() -> None:
        wanted, end = len(moves) + 10 * MOVERS, time.time() + 30
        while len(moves) < wanted and time.time() < end:
            time.sleep(0.05)
        log("lingered", passed=len(moves) >= wanted)

    app.run(lambda tx: [tx.snapshot(lambda tx: [listed(tx, "db_list"), await_moves()]), await_moves()])


@app.recorded
def think(rows: dict[str, int]) -> None:
    time.sleep(THINK)


def claim(me: int) -> None:
    runs, first = [], time.time()

    def run(tx: sluice.Tx) -> None:
        runs.append(tx.attempt)
        began = time.time()
        think(tx, listed(tx, "db_list"))
        if runs.count(tx.attempt) > 1:
            log("turn", began=began, attempt=f"{first}/{runs.index(tx.attempt)}")

    log("claiming")
    app.run(run)
    log("claimed")


def repeat(job: Callable[[int], None], copies: int, until: Callable[[], bool]) -> list[threading.Thread]:
    def loop(me: int) -> None:
        while not until():
            try:
                job(me)
            except sluice.SluiceError as error:
                log("failed", job=job.__name__, message=str(error))
            time.sleep(0.02)

    threads = [threading.Thread(target=loop, args=[me]) for me in range(copies)]
    for thread in threads:
        thread.start()
    return threads


def finish(*groups: list[threading.Thread]) -> None:
    for group in groups:
        for thread in group:
            thread.join()


def after(seconds: float) -> Callable[[], bool]:
    end = time.time() + seconds
    return lambda: time.time() > end


with app:
    over = (folder / "over").exists
    movers = repeat(move, MOVERS, over)
    finish(repeat(linger, 1, after(2)))
    finish(repeat(claim, 3, after(15)))
    log("started")
    finish(movers, repeat(report, 3, over), repeat(glance, 2, over), repeat(misuse, 1, over))
    log("drained")
    threading.Event().wait()
