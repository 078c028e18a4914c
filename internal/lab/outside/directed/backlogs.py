"""A backlog is bounded, drains at its pace, and waits behind what is parked."""

import time
from functools import partial

from .desk import Attempt, Desk, Json, Suite, eventually, expect, meanwhile, together

probe = Suite()

BACKLOG, RATE, BURST_SECONDS = 300, 25, 5


def commit_many(d: Desk, tool: str, count: int) -> list[str]:
    memos = [f"{tool}{next(d.ids)}" for _ in range(count)]
    for i in range(0, count, 20):
        expect(set(together(*(partial(d.once, tool, memo) for memo in memos[i : i + 20]))), {"COMMITTED"})
    d.attempts.clear()
    return memos


def backlog(d: Desk, tool: str, count: int = BACKLOG) -> list[str]:
    d.services(down=["pager"])
    memos = commit_many(d, tool, count)
    time.sleep(BURST_SECONDS)
    d.services(down=[])
    return memos


def landings(d: Desk, memos: list[str]) -> list[float]:
    """Each effect must land once. Returns when they did."""
    d.drain()
    expect(sorted(d.standing(*memos)), sorted(memos))
    return sorted(effect["arrived"] for effect in d.events("effect") if effect["args"]["memo"] in memos)


def is_paced(d: Desk, tool: str, concurrency: int, count: int) -> None:
    """No interval may have more than the burst and its share. The slack is a second's worth, and those in flight."""
    times = landings(d, backlog(d, tool, count))
    burst = max(j - i + 1 - RATE * (times[j] - times[i]) for j in range(len(times)) for i in range(j + 1))
    assert burst <= RATE * (BURST_SECONDS + 1) + concurrency, burst


@probe("D11")
def new_effects_are_not_paced(d: Desk) -> None:
    memos, committed = commit_many(d, "spool", BACKLOG), time.time()
    assert landings(d, memos)[-1] - committed < 2


@probe("D11")
def a_backlog_behind_the_concurrency_is_paced(d: Desk) -> None:
    is_paced(d, "narrow", 8, BACKLOG)


@probe("D11")
def a_service_that_comes_back_meets_only_its_concurrency_and_the_burst(d: Desk) -> None:
    is_paced(d, "wide", 100, 100 + BACKLOG)


@probe("D11")
def a_backlog_within_the_default_concurrency_lands_once(d: Desk) -> None:
    landings(d, backlog(d, "spool"))


@probe("D11")
def a_paced_backlog_loses_nothing_when_nodes_die(d: Desk) -> None:
    memos = backlog(d, "narrow")
    time.sleep(1)
    assert len(d.standing(*memos)) < BACKLOG
    together(partial(d.bounce, d.c.leader(0)), partial(d.bounce, "g1"))
    landings(d, memos)


@probe("D30")
def a_full_backlog_refuses_only_its_own_work(d: Desk) -> None:
    d.services(down=["pager"])
    seen = []
    for i in range(10):
        seen.append(d.once("small", f"small{i}"))
        time.sleep(0.15)
    assert seen[0] == "COMMITTED" and "OVERLOADED" in seen[-1], seen
    expect(d.once("put", "other", value=1), "COMMITTED")


@probe("D30")
def calls_wait_in_a_bounded_line(d: Desk) -> None:
    attempts, calls = {f"line{i}": d.open() for i in range(10)}, {}
    d.services(delay={"line0": 3, "line1": 3})
    for memo, attempt in attempts.items():
        calls[memo] = meanwhile(attempt.call, "queue", memo)
        time.sleep(0.1)
    expect([d.standing(*attempts), d.once("put", "line", value=1)], [[], "COMMITTED"])
    attempts["line3"].abort()
    made = [memo for memo, call in calls.items() if call.result() == "OK" and attempts[memo].commit() == "COMMITTED"]
    d.drain()
    expect([sorted(d.standing(*attempts)), {call.result() for call in [*calls.values()][6:]}], [made, {"OVERLOADED"}])
    assert 4 <= len(made) <= 5, made


def park_with_a_follower(d: Desk, memo: str) -> tuple[Attempt, Json]:
    d.services(refusing=[memo])
    a = d.open()
    a.call("page", memo)
    a.call("fax", memo + " follower")
    a.commit()
    parked = eventually(lambda: d.parked(a))[0]
    expect([parked["in_doubt"], d.standing(memo, memo + " follower")], [False, []])
    d.services(refusing=[])  # so that another copy would land
    return a, parked


@probe("D10")
def a_refused_effect_parks_with_its_followers(d: Desk) -> None:
    _, parked = park_with_a_follower(d, "refused")
    expect([d.resolve(parked, "RETRY") == "ANSWERED" for _ in range(2)], [True, False])
    d.drain()
    expect(d.standing("refused", "refused follower"), ["refused", "refused follower"])


@probe("D10")
def giving_up_frees_the_followers_and_sends_nothing(d: Desk) -> None:
    a, parked = park_with_a_follower(d, "given up")
    give_up = "GIVE_UP_AND_SEND_FOLLOWERS"
    expect(
        [d.resolve(parked, action) for action in ("GIVE_UP", give_up, "RETRY")], ["INVALID", "ANSWERED", "NOT_FOUND"]
    )
    d.drain()
    kept = [r["action"] for r in d.c.insist("ListResolutions")["resolutions"] if r["effect"] == parked["effect"]]
    expect([d.standing("given up", "given up follower"), kept, d.parked(a)], [["given up follower"], [give_up], []])


@probe("D6")
def an_unanswered_effect_with_no_key_or_an_expired_one_parks_in_doubt(d: Desk) -> None:
    for tool in ("fax", "telex"):
        d.services(failing={tool: "unanswered"})
        a = d.open()
        a.call(tool, tool)
        expect(a.commit(), "COMMITTED")
        parked = eventually(partial(d.parked, a))[0]
        expect([parked["in_doubt"], d.resolve(parked, "DONE"), d.standing(tool)], [True, "ANSWERED", [tool]])
