"""Only a yes to the very preview lets a run commit."""

from concurrent.futures import Future
from typing import Any

from cluster import members

from .desk import FIRST_BALANCE, Attempt, Desk, Json, Suite, end, eventually, expect, meanwhile

probe = Suite({"# RUNTIME": "max_approvals = 3"})
# A rival waits for a repeated request for `idle`, and the next request then waits for nine times as long.
briefly_attended = Suite({"IDLE": "1s"})


def asks(d: Desk, a: Attempt, other_than: str = "") -> tuple[Future[Any], Json]:
    """Commits, and returns that commit with the request that a person sees."""

    def requests() -> list[Json]:
        pending = d.c.insist("ListApprovals")["pending"]
        return [p for p in pending if a.name.items() <= p.items() and p["digest"] != other_than]

    return meanwhile(a.commit), eventually(requests)[0]


def judge(d: Desk, request: Json, kind: str = "APPROVE", by: str = "") -> str:
    names = {"workflow": request["workflow"], "digest": request["digest"]}
    return end(d.c.ask("Judge", "g2", 20, **names, kind=kind, by=by, reason="too dear"))


def wire_the_price(a: Attempt, key: str) -> None:
    a.call("wire", memo=f"{key} {a.read('get', key)}")


@probe("D44")
def changed_effects_ask_again_whoever_repeats_the_old_yes(d: Desk) -> None:
    for key, second in (("cost", "another"), ("toll", "")):
        a = d.open(scope=[f"item/{key}"])
        wire_the_price(a, key)
        commit, old = asks(d, a)
        expect([d.once("put", key, value=9), judge(d, old), commit.result()], ["COMMITTED", "ANSWERED", "REPAIR"])
        wire_the_price(a, key)
        commit, new = asks(d, a, old["digest"])
        expect([judge(d, old, by=second), commit.done()], ["NOT_FOUND", False])
        expect([judge(d, new), commit.result()], ["ANSWERED", "COMMITTED"])
        d.drain()
        expect(d.standing(f"{key} None", f"{key} 9"), [f"{key} 9"])


@briefly_attended("D44")
def a_preview_that_comes_back_can_be_answered(d: Desk) -> None:
    d.once("put", "back", value="A")
    a = d.open()
    for value in ("B", "A", None):
        wire_the_price(a, "back")
        commit, request = asks(d, a)
        if value:
            expect(d.once("put", "back", value=value), "COMMITTED")
        expect([judge(d, request), commit.result()], ["ANSWERED", "REPAIR" if value else "COMMITTED"])


@probe("D45")
def a_waiting_debit_gives_way_and_is_made_again(d: Desk) -> None:
    def run(a: Attempt) -> None:
        expect([a.call("debit", "a-way", "way debit", 20), a.call("wire", "way")], ["OK", "HELD"])

    a = d.open()
    run(a)
    commit, request = asks(d, a)
    other = d.open(gateway="g2")
    expect(other.read("balance", "a-way"), FIRST_BALANCE)
    expect([other.call(tool, "a-way", n=FIRST_BALANCE - 5) for tool in ("debit", "credit")], ["OK", "OK"])
    expect([other.commit(), d.standing("way debit"), judge(d, request)], ["COMMITTED", [], "ANSWERED"])
    expect(commit.result(), "COMMITTED")
    d.drain()
    expect(d.standing("way debit", "way"), ["way debit", "way"])


@probe("D44")
def a_no_ends_every_branch_for_good(d: Desk) -> None:
    a, b = d.open("denied"), d.open("denied", "g2")
    a.call("debit", "a-denied", "denied")
    a.call("wire", "denied")
    b.call("fax", "denied")
    commit, request = asks(d, a)
    expect([judge(d, request, "DENY"), commit.result(), b.commit()], ["ANSWERED", "ABORTED DENIED", "ABORTED DENIED"])
    expect(judge(d, request), "NOT_FOUND")
    d.bounce(*members(0), down=0)
    assert "too dear" in d.c.insist("GetOutcome", workflow="denied")["error"]["message"]
    expect(end(d.open("denied").reply), "ABORTED DENIED")
    eventually(lambda: not d.standing("denied"))


@probe("D44")
def silence_is_a_deadline_and_a_hold_passes_its_need_on(d: Desk) -> None:
    a, b = d.open(), d.open()
    a.call("wire", "unheard")
    a.call("rush", "unheard")
    b.call("rent")
    commit, _ = asks(d, b)
    expect([a.commit(), d.standing("unheard"), commit.done(), b.commit()], ["ABORTED DEADLINE", [], False, "SEALED"])


@probe("D30")
def requests_for_approval_are_bounded(d: Desk) -> None:
    big = d.open()
    for i in range(5):
        big.call("wire", n=i, text="x" * 60000)
    assert big.commit().endswith("TOO_LARGE"), big.reply
    *admitted, last = (d.open() for _ in range(4))
    for a in admitted:
        a.call("wire")
        asks(d, a)
    last.call("wire")
    expect(last.commit(), "ABORTED OVERLOADED")
