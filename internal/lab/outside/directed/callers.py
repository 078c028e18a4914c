"""Callers with no lease: dead, paused, waiting and hanging up."""

import json
import time
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

from .desk import IDLE, Attempt, Desk, Suite, eventually, expect, meanwhile, together

probe = Suite()

QUEUED = 10  # attempts of a caller that dies
TURN = 0.35  # repair_budget, and 0.1 s


def unread(a: Attempt, method: str, **body: Any) -> HTTPConnection:
    """Sends a request on a connection of its own. A killed caller's is closed, and a paused one's is never read."""
    connection = HTTPConnection(a.c.address(a.gateway))
    connection.request("POST", f"/v1/{method}", json.dumps(a.name | body))
    return connection


def swap(key: str, memo: str) -> dict[str, Any]:
    return {"tool": "swap", "arguments": {"key": key, "n": 2, "memo": memo}}


def outlive(d: Desk, in_commits: bool, killed: bool, limit: float) -> None:
    """Times a newcomer behind a caller that has one attempt in front, and others waiting in calls or in commits."""
    key, connections = f"doomed{next(d.ids)}", []
    attempts = [d.open(f"{key}-{i}", f"g{1 + i % 2}", [f"item/{key}"] * in_commits) for i in range(QUEUED + 1)]
    for i, a in enumerate(attempts):
        if in_commits:
            a.read("get", key)
            a.call("put", key, value=i + 1)
        elif i == 0:
            a.call("swap", key)
        if i > 0:
            connections.append(unread(a, "Commit", calls=2) if in_commits else unread(a, "Call", **swap(key, key)))
    eventually(lambda: len(d.c.insist("ListWorkflows", waiting=True)["workflows"]) >= QUEUED)
    for connection in connections * killed:
        connection.close()
    began = time.time()
    state = d.open(gateway="g2").finish(lambda a: a.call("put" if in_commits else "swap", key, "new", 99, value=99))
    took = time.time() - began
    assert state == "COMMITTED" and took <= limit, (state, took)
    eventually(lambda: not d.standing(key) and (d.stored if in_commits else d.counter)(key) == 99)


@probe("D28")
def a_killed_caller_with_queued_calls_costs_one_idle(d: Desk) -> None:
    outlive(d, in_commits=False, killed=True, limit=1.5 * IDLE)


@probe("D28")
def a_killed_caller_with_queued_commits_costs_one_idle(d: Desk) -> None:
    outlive(d, in_commits=True, killed=True, limit=1.5 * IDLE)


@probe("D28")
def a_killed_grpc_caller_costs_one_idle(d: Desk) -> None:
    key, arguments = f"doomed{next(d.ids)}", []
    d.open().call("swap", key)
    for a in [d.open(gateway=f"g{1 + i % 2}") for i in range(QUEUED)]:
        request = a.name | {"tool": "swap", "arguments_json": json.dumps(swap(key, key)["arguments"])}
        arguments += [d.c.address(a.gateway), json.dumps(request)]
    d.c.run("caller", d.c.tools.lab, "caller", *arguments)
    eventually(lambda: len(d.c.insist("ListWorkflows", waiting=True)["workflows"]) >= QUEUED)
    d.c.kill("caller")
    began = time.time()
    expect(d.open(gateway="g2").finish(lambda a: a.call("swap", key, "new", 99)), "COMMITTED")
    assert (took := time.time() - began) <= 1.5 * IDLE, took
    eventually(lambda: not d.standing(key) and d.counter(key) == 99)


@probe("D28")
def a_paused_caller_costs_one_idle_and_a_budget_for_each_attempt(d: Desk) -> None:
    outlive(d, in_commits=False, killed=False, limit=1.5 * IDLE + QUEUED * TURN)


def linger(holder: Attempt, seconds: int) -> str:
    """Stays alive by making calls, and then commits."""
    for i in range(seconds):
        time.sleep(1)
        holder.read("tally", f"linger{i}")
    return holder.commit()


def wait_in_line(d: Desk, key: str, take_turn: Callable[[Attempt], None]) -> None:
    """Each waiter waits for over two idle limits, and all the while blocks a follower of its own."""
    holder, turns = d.open(), []
    holder.call("swap", key, "holder")
    for gateway in ("g1", "g2"):
        waiter, own = d.open(gateway=gateway), key + gateway
        waiter.call("swap", own)
        turns.append(meanwhile(waiter.finish, take_turn))
        turns.append(meanwhile(d.open().finish, lambda a, own=own: a.call("swap", own)))
    last = meanwhile(linger, holder, 2 * IDLE + 1)
    time.sleep(2 * IDLE)
    assert not any(turn.done() for turn in turns)
    expect([{turn.result() for turn in (last, *turns)}, d.standing(key)], [{"COMMITTED"}, [key, key]])


@probe("D28")
def a_live_caller_may_wait_for_longer_than_idle(d: Desk) -> None:
    def wait_and_think(a: Attempt) -> None:
        a.call("swap", "line")
        time.sleep(0.3 * IDLE)

    wait_in_line(d, "line", wait_and_think)


@probe("D28")
def a_caller_that_hangs_up_may_ask_again(d: Desk) -> None:
    def ask_again(a: Attempt) -> None:
        patience = 1 if a.gateway == "g1" else IDLE + 1
        while (told := a.send("Call", patience, run=1, index=1, **swap("again", "again"))) == "UNANSWERED":
            time.sleep(IDLE / 8)
        expect(told, "OK")

    wait_in_line(d, "again", ask_again)


@probe("D28")
def silence_aborts_no_attempt_that_is_sealed_or_blocks_nobody(d: Desk) -> None:
    holder, sealed, alone = d.open(scope=["item/quiet"]), d.open(scope=["item/quiet"]), d.open()
    alone.call("swap", "lone")
    sealed.call("put", "quiet", value=1)
    expect(sealed.commit(patience=0.5), "UNANSWERED")
    expect(together(lambda: linger(holder, IDLE + 3), lambda: d.once("put", "quiet", value=2)), ["COMMITTED"] * 2)
    expect([d.c.insist("GetOutcome", workflow=sealed.workflow)["state"], alone.commit()], ["COMMITTED"] * 2)


@probe("D28")
def a_late_answer_closes_its_connection(d: Desk) -> None:
    holder, waiter = d.open(), d.open()
    holder.call("swap", "late")
    last = meanwhile(linger, holder, IDLE // 2)
    reply = unread(waiter, "Call", **swap("late", "late")).getresponse()
    expect([reply.status, reply.headers.get("Connection"), last.result()], [200, "close", "COMMITTED"])
