"""Conflicting calls take effect in one order, however their tools are declared."""

import itertools
import json
import time

from .desk import FIRST_BALANCE, Desk, Suite, end, eventually, expect, meanwhile, together

probe = Suite()

PAIRS = [
    *itertools.permutations(("flag", "flag_all")),
    *itertools.product(("flag", "flag_lane"), repeat=2),
    *((held, "flag_now") for held in ("flag", "flag_two", "flag_lane", "flag_all")),
    ("flag_now", "flag"),
    ("flag_two", "flag_two"),
    ("flag_all", "flag_two"),
]


def write_twice(d: Desk, tools: tuple[str, ...], in_one_workflow: bool) -> None:
    """Makes two conflicting opaque writes, the first of them slow. Those that succeed must land once and in order."""
    key = f"flag{next(d.ids)}"
    memos = [key + "-first", key + "-second"]
    d.services(delay={memos[0]: 0.3})
    a, answers = d.open(), []
    for tool, memo in zip(tools, memos, strict=True):
        answers.append(a.call(tool, key, memo, other=memo))
        if memo == memos[1] or not in_one_workflow:
            expect(a.commit(), "COMMITTED")
            a = d.open()
    d.drain()
    # Only a reversible call that follows its own workflow's held write may fail.
    excused = in_one_workflow and tools[1] == "flag_now" and answers[1] == "INVALID"
    expect([tools, d.standing(*memos)], [tools, memos[:1] if excused else memos])


@probe("D12")
def opaque_writes_end_in_epoch_order(d: Desk) -> None:
    for pair in PAIRS:
        write_twice(d, pair, in_one_workflow=False)


@probe("D12")
def one_workflows_opaque_writes_end_in_its_order(d: Desk) -> None:
    for pair in PAIRS:
        write_twice(d, pair, in_one_workflow=True)


@probe("D17")
def two_opaque_resources_end_in_one_serial_order(d: Desk) -> None:
    d.services(delay={"first-y": 0.4})
    for turn in ("first", "second"):
        a = d.open()
        a.call("flag", "x", f"{turn}-x")
        a.call("flag_lane", "y", f"{turn}-y")
        a.commit()
    d.drain()
    for key in "xy":
        expect(d.standing(f"first-{key}", f"second-{key}"), [f"first-{key}", f"second-{key}"])


@probe("D8")
def a_compensation_does_not_undo_a_later_commit(d: Desk) -> None:
    a = d.open()
    a.call("swap", "clobber")
    later = meanwhile(d.once, "swap_later", "clobber", n=2)
    time.sleep(0.7)
    a.abort()
    expect(later.result(), "COMMITTED")
    d.drain()
    expect(d.counter("clobber"), 2)


@probe("D17")
def a_read_sees_every_resource_of_a_write(d: Desk) -> None:
    d.services(delay={"wide": 0.3})
    for tool, write, early in itertools.product(("notes", "notes_wide"), ("note", "note_two"), (True, False)):
        key, a = f"n{next(d.ids)}", d.open()
        if not early:
            expect(d.once(write, key, "wide"), "COMMITTED")
        n = a.read(tool, key)["n"]
        if early:
            expect(d.once(write, key, "wide"), "COMMITTED")
        assert (n, a.commit()) != (0, "COMMITTED"), (tool, write, early)
        a.abort()


@probe("D9")
def a_placeholder_never_reaches_a_service(d: Desk) -> None:
    for tool, field in (("put", "value"), ("bump", "quote"), ("mail", "quote")):
        a = d.open()
        expect(a.call("book", f"q-{tool}"), "HELD")
        a.call(tool, "q", **{field: a.reply["answer"]["value"]})
        a.commit()
    d.drain()
    assert "{{sluice:" not in json.dumps([d.stored("q"), d.events("effect")])


@probe("D17")
def a_read_older_than_the_record_memory_is_validated(d: Desk) -> None:
    pairs = {"get": "put", "balance": "credit", "tally": "bump", "notes": "note"}
    readers = [d.open() for _ in pairs]
    for reader, (read, write) in zip(readers, pairs.items(), strict=True):
        reader.read(read, f"aged-{read}")
        expect(d.once(write, f"aged-{read}", **({"value": 1} if write == "put" else {})), "COMMITTED")
    time.sleep(5)
    assert "COMMITTED" not in [reader.commit() for reader in readers]


@probe("D17")
def one_side_of_a_write_skew_is_repaired(d: Desk) -> None:
    a, b = d.open(), d.open(gateway="g2")
    for attempt, read, written in ((a, "x", "y"), (b, "y", "x")):
        attempt.read("get", read)
        attempt.call("put", written, value=1)
    expect(sorted(together(a.commit, b.commit)), ["COMMITTED", "REPAIR"])


def debit_beside(d: Desk, pending: str, n: int, debit: int) -> list[str]:
    """Debits an account on which another attempt has an entry, and then aborts that attempt."""
    a, b = d.open(), d.open(gateway="g2")
    expect(a.call(pending, f"a-{pending}", n=n), "OK")
    spend = meanwhile(b.call, "debit", f"a-{pending}", n=debit)
    time.sleep(0.7)
    a.abort()
    return [spend.result(), b.commit()]


@probe("D19")
def a_pending_credit_is_not_spent(d: Desk) -> None:
    assert debit_beside(d, "credit", 100, FIRST_BALANCE + 50) != ["OK", "COMMITTED"]


@probe("D19")
def a_pending_debit_causes_no_refusal(d: Desk) -> None:
    expect(debit_beside(d, "debit", FIRST_BALANCE, 5)[0], "OK")


@probe("D21")
def an_older_scope_holds_back_a_release(d: Desk) -> None:
    a, b = d.open(scope=[] if d.c.words["CLAIMS"] == "begin" else ["item/gate"]), d.open(gateway="g2")
    younger = meanwhile(b.finish, lambda b: [b.call("put", "gate", value="younger"), b.call("mail", "gated")])
    time.sleep(1.5)
    expect([younger.done(), d.standing("gated")], [False, []])
    a.call("put", "gate", value="older")
    expect([a.commit(), younger.result(), d.value("gate")], ["COMMITTED", "COMMITTED", "younger"])


@probe("D2")
def two_branches_of_an_id_commit_once(d: Desk) -> None:
    a, b = d.open("same", input=1), d.open("same", "g2", input=1)
    for attempt in (a, b):
        attempt.call("mail", "same")
    together(a.commit, b.commit)
    expect([end(d.open("same", input=n).reply) for n in (1, 2)], ["COMMITTED", "ID_REUSED"])
    d.drain()
    expect([a.abort(), d.standing("same")], ["COMMITTED", ["same"]])


@probe("D7")
def an_abort_outlasts_the_aborts_of_other_attempts(d: Desk) -> None:
    a = d.open("ghost", scope=[])
    a.call("mail", "ghost")
    expect(a.abort(), "ABORTED")
    for other in range(1, 101):
        d.c.ask("Abort", "g2", workflow="ghost", attempt=other)
    assert a.commit() != "COMMITTED"
    d.drain()
    expect(d.standing("ghost"), [])


@probe("D7")
def every_request_after_an_abort_gets_the_outcome(d: Desk) -> None:
    tools = ("get", "balance", "tally", "put", "take", "fax", "book", "debit", "bump", "")
    for first, tool in itertools.product(("get", "debit"), tools):
        a = d.open(scope=[])
        a.call(first, "a-ended")
        a.abort()  # through another gateway
        told = a.call(tool, "a-ended", "too late", value=1) if tool else a.commit()
        expect([first, tool, told], [first, tool, "ABORTED REQUESTED"])
    expect(d.standing("too late"), [])


@probe("D8")
def an_attempt_ends_at_its_deadline(d: Desk) -> None:
    a = d.open(timeout_ms=500)
    a.call("debit", "a-overdue")
    time.sleep(2)
    expect(d.standing("a-overdue"), [])
    assert a.commit() != "COMMITTED"


@probe("D8")
def an_abort_at_the_gate_undoes_the_newest_first(d: Desk) -> None:
    d.open(scope=["item/unrepaired"])
    a, calls = d.open(), {"shape": "bump", "a-shape-1": "debit", "a-shape-2": "credit"}
    a.read("tally", "shape")
    for key, tool in calls.items():
        a.call(tool, key)
    a.call("put", "unrepaired", value=1)
    expect(d.once("bump", "shape", "rival"), "COMMITTED")
    sealed = meanwhile(a.commit)
    time.sleep(1.5)
    listed = d.c.insist("ListWorkflows", workflow=a.workflow)["workflows"]
    expect([[(w["sealed"], w["repairs"]) for w in listed], d.standing(*calls)], [[(True, 0)], list(calls)])
    a.abort()
    expect(sealed.result(), "ABORTED REQUESTED")
    eventually(lambda: not d.standing(*calls))
    memos = {event["id"]: event["args"]["memo"] for event in d.events("effect")}
    expect([memos[undo["id"]] for undo in d.events("undo") if memos[undo["id"]] in calls], list(calls)[::-1])
