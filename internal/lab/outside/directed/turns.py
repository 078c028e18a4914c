"""Attempts take turns on a contested resource, and the loser of a deadlock wins in the end."""

import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from .approvals import asks, judge
from .desk import FIRST_BALANCE, Attempt, Desk, Json, Suite, eventually, expect, meanwhile, together

probe = Suite()

RIVALS = 24


def cross(a: Attempt, b: Attempt, key: str) -> list[str]:
    """Deadlocks two attempts. Each takes its own tally, a first, and then wants the other's."""
    a.call("swap", key + "a")
    b.call("swap", key + "b")
    return together(partial(a.call, "swap", key + "b"), partial(b.call, "swap", key + "a"))


def lose(d: Desk, key: str) -> str:
    """Returns an id whose attempt was the youngest of a deadlock, while it waited for tally/KEYa."""
    a, b = d.open(), d.open()
    expect([*cross(a, b, key), a.commit()], ["OK", "ABORTED DEADLOCK", "COMMITTED"])
    return b.workflow


def waits_its_turn(d: Desk, a: Attempt, holder: Attempt, tool: str, key: str) -> None:
    """The attempt's first reversible call must not be made until the holder has committed."""
    call = meanwhile(a.call, tool, key, key + " again")
    time.sleep(1)
    expect([call.done(), d.standing(key + " again")], [False, []])
    expect([holder.commit(), call.result(), a.commit()], ["COMMITTED", "OK", "COMMITTED"])


@probe("D29")
def a_loser_keeps_its_age(d: Desk) -> None:
    for gateway in ("g1", "g2"):
        loser = lose(d, f"old-{gateway}")
        rival, again = d.open(), d.open(loser, gateway)
        expect([*cross(rival, again, f"older-{gateway}"), again.commit()], ["ABORTED DEADLOCK", "OK", "COMMITTED"])


@probe("D29")
def a_loser_claims_what_it_lost(d: Desk) -> None:
    again = d.open(lose(d, "lost"))
    again.call("swap", "elsewhere")
    rival = meanwhile(d.once, "swap", "losta")
    time.sleep(1)
    expect([rival.done(), again.call("swap", "losta"), again.commit()], [False, "OK", "COMMITTED"])
    rival.result()


@probe("D29")
def a_loser_makes_no_reversible_call_before_its_turn(d: Desk) -> None:
    loser, holder = lose(d, "turn"), d.open()
    holder.call("swap", "turna")
    waits_its_turn(d, d.open(loser, "g2"), holder, "bump", "elsewhere")


@probe("D29")
def a_loser_waits_to_have_a_shared_resource_to_itself(d: Desk) -> None:
    for key, commuting, then in (("a-posted", "credit", "statement"), ("bumped", "bump", "swap")):
        a, b = d.open(), d.open()
        a.call(commuting, key)
        b.call(commuting, key)
        expect(together(partial(a.call, then, key), partial(b.call, then, key)), ["OK", "ABORTED DEADLOCK"])
        expect(a.commit(), "COMMITTED")
        holder = d.open()
        holder.call(commuting, key)
        waits_its_turn(d, d.open(b.workflow), holder, commuting, key)


def crowd(d: Desk, calls: Callable[[str], list[tuple[str, str]]], fault: Callable[[], None]) -> list[Any]:
    """Runs workflows that deadlock, with newcomers, until the first ids have all won and the fault is over.

    Returns the value of each one's last call, in epoch order.
    """
    first, wins, states, blow = set(range(RIVALS)), {}, set(), meanwhile(fault)

    def run(a: Attempt) -> Any:
        for call in calls(a.workflow):
            time.sleep(0.02)
            states.add(a.call(*call))
        return a.reply.get("answer", {}).get("value")

    def agent(i: int) -> None:
        while first or not blow.done():
            workflow = f"crowd{next(d.ids)}"
            while (a := d.open(workflow, f"g{1 + i % 2}", scope=[])).finish(run) != "COMMITTED":
                a.abort()
            wins[int(a.reply["outcome"]["epoch"])] = a.reply["outcome"]["result"]
            first.discard(i)

    together(*(partial(agent, i) for i in range(RIVALS)))
    assert "ABORTED DEADLOCK" in states, states
    return [wins[epoch] for epoch in sorted(wins)]


def crowd_on_an_account(d: Desk, key: str, fault: Callable[[], None]) -> None:
    seen = crowd(d, lambda _: [("credit", key), ("statement", key)], fault)
    expect([statement["balance"] - FIRST_BALANCE for statement in seen], list(range(1, len(seen) + 1)))
    eventually(lambda: d.stored(key) == FIRST_BALANCE + len(seen))


@probe("D29")
def every_id_of_a_deadlocking_crowd_wins(d: Desk) -> None:
    crowd_on_an_account(d, "a-crowd", partial(time.sleep, 4))


@probe("D29")
def every_id_of_a_deadlocking_crowd_wins_though_the_leader_dies(d: Desk) -> None:
    def kill_the_leader() -> None:
        time.sleep(0.5)
        d.bounce(d.c.leader(0))

    crowd_on_an_account(d, "a-leaderless", kill_the_leader)


@probe("D29")
def every_id_wins_an_account_though_it_calls_elsewhere_first(d: Desk) -> None:
    crowd(d, lambda own: [("bump", own), ("credit", "a-throng"), ("statement", "a-throng")], lambda: None)


@probe("D29")
def every_id_wins_an_opaque_resource_though_it_calls_elsewhere_first(d: Desk) -> None:
    crowd(d, lambda own: [("bump", own), ("bump", "mobbed"), ("swap", "mobbed")], lambda: None)


def post_and_ask(a: Attempt, key: str, tool: str) -> None:
    a.call("credit", key)
    a.read("statement", key)
    a.call(tool, memo=key + " effect")


def gives_way(d: Desk, key: str, tool: str) -> tuple[Attempt, Attempt, Future[Any], Json]:
    """An attempt posts, looks and asks a person. A holder then looks, which undoes that posting, and posts."""
    a, holder = d.open(), d.open(gateway="g2")
    post_and_ask(a, key, tool)
    commit, request = asks(d, a)
    holder.read("statement", key)
    holder.call("credit", key, key + " holder")
    return a, holder, commit, request


@probe("D29")
def an_approved_repair_waits_its_turn(d: Desk) -> None:
    a, holder, commit, request = gives_way(d, "a-yes", "wire")
    judge(d, request)
    repair = partial(a.finish, lambda a: post_and_ask(a, "a-yes", "wire"))
    ended = meanwhile(lambda: repair() if commit.result() == "REPAIR" else commit.result())
    time.sleep(1)
    expect([d.standing("a-yes"), holder.commit(), ended.result()], [[], "COMMITTED", "COMMITTED"])
    d.drain()
    memos = ["a-yes holder", "a-yes", "a-yes effect"]
    expect(d.standing(*memos), memos)


@probe("D29")
def the_attempt_after_an_expired_request_waits_its_turn(d: Desk) -> None:
    a, holder, commit, _ = gives_way(d, "a-expired", "rush")
    expect(commit.result(), "ABORTED DEADLINE")
    waits_its_turn(d, d.open(a.workflow), holder, "credit", "a-expired")


@probe("B8")
def a_slow_workflow_is_not_starved(d: Desk) -> None:
    def count(think: float) -> bool:
        def run(a: Attempt) -> None:
            n = a.read("get", "hot") or 0
            time.sleep(think)
            a.call("put", "hot", value=n + 1)

        return d.open().finish(run) == "COMMITTED"

    def hammer() -> int:
        return sum(count(0.02) for _ in iter(slow.done, True))

    slow = meanwhile(count, 1.2)
    commits = sum(together(*[hammer] * 4))
    expect([slow.result(), d.value("hot")], [True, commits + 1])
