"""What saves time changes no answer: reads that race a write, requests that writes share, and forgetting."""

import time
from collections.abc import Callable
from typing import Any

from cluster import members, until

from .desk import FIRST_BALANCE, Attempt, Desk, Suite, eventually, expect, meanwhile, together

probe = Suite({"MEMORY": "100ms", '"1500ms"': '"3s"', "item = { ": 'item = { gather = "300ms", '})


def commits_only_on(truth: Any, a: Attempt, read: Any) -> None:
    """A read that races a write may be answered either way, but must not commit if it missed it."""
    a.call("fax")
    expect(a.commit(), "COMMITTED" if read == truth else "REPAIR")


@probe("D17")
def a_read_is_overtaken_before_the_leader_hears_of_it(d: Desk) -> None:
    writer, a = d.open(gateway="g2"), d.open()
    for _ in range(200):  # records that the leader does not remember
        a.read("get", f"cold{next(d.ids)}")
    writer.call("put", "early", value=1)
    a = d.open()
    d.c.cut("probe", ["g1"], members(0), both=False)
    read = meanwhile(a.read, "get", "early")
    assert until(lambda: d.counter("read/early"), 1), "the service was not asked before the leader"
    writer.commit()
    eventually(lambda: d.stored("early") == 1)
    time.sleep(0.8)
    d.c.cut("probe")
    commits_only_on(1, a, read.result())


@probe("D17")
def a_read_sees_a_write_that_is_still_owed(d: Desk) -> None:
    d.services(delay={"owed": 1.5})
    d.once("put", "owed", value=1)
    time.sleep(0.7)
    a = d.open()
    commits_only_on(1, a, a.read("get", "owed"))


@probe("D17")
def a_slow_read_outlasts_the_memory_of_a_write(d: Desk) -> None:
    for tool, write in (("get", "put"), ("balance", "credit")):
        key, a = f"a-slow-{tool}", d.open()
        d.services(stale={key: 2.7})
        read = meanwhile(a.read, tool, key)
        eventually(lambda key=key: d.counter(f"read/{key}"))
        d.services(stale=None)
        expect(d.once(write, key, value=FIRST_BALANCE + 1), "COMMITTED")
        commits_only_on(FIRST_BALANCE + 1, a, read.result())


@probe("D5")
def many_records_are_split_over_requests(d: Desk) -> None:
    a, values = d.open(), {f"many{i}": i + 1 for i in range(200)}
    expect(a.finish(lambda a: len([a.call("put", key, value=value) for key, value in values.items()])), "COMMITTED")
    d.drain()
    expect({write["key"]: write["value"] for write in d.events("write") if write["key"] in values}, values)
    assert 1 < max(request["text"].count('"many') for request in d.events("store")) <= 128


@probe("D33")
def large_numbers_are_exact(d: Desk) -> None:
    a = d.open()
    a.call("put", "big", value=2**63 - 2)
    a.call("take", "big")
    expect(a.commit(), "COMMITTED")
    d.drain()
    assert any(str(2**63 - 3) in request["text"] for request in d.events("store"))


def overwrite(d: Desk, key: str) -> None:
    d.c.services("/shop/store", writes=[{"key": key, "version": 0, "value": "theirs"}])


def only_the_middle_one_parks(d: Desk, prefix: str, spoil: Callable[[str], None]) -> None:
    """Five workflows write a record each, in one request, and the middle one cannot land."""
    attempts = {f"{prefix}{i}": d.open() for i in range(5)}
    for key, attempt in attempts.items():
        attempt.call("put", key, value="ours")
    spoil(f"{prefix}2")
    expect({attempt.commit() for attempt in attempts.values()}, {"COMMITTED"})
    d.drain()
    expect([d.stored(key) == "ours" for key in attempts], [True, True, False, True, True])
    expect([effect["workflow"] for effect in d.parked(*attempts.values())], [attempts[f"{prefix}2"].workflow])


@probe("D10")
def a_foreign_write_parks_no_other_record_of_its_request(d: Desk) -> None:
    only_the_middle_one_parks(d, "outside", lambda key: overwrite(d, key))
    expect(d.stored("outside2"), "theirs")


@probe("D10")
def a_refused_write_parks_no_other_record_of_its_request(d: Desk) -> None:
    only_the_middle_one_parks(d, "refused", lambda key: d.services(refusing=[key]))


@probe("D10")
def calls_on_a_foreign_record_fail_until_it_is_settled(d: Desk) -> None:
    a = d.open()
    a.call("put", "theirs", value="ours")
    overwrite(d, "theirs")
    a.commit()
    parked = eventually(lambda: d.parked(a))[0]
    told = {d.open(gateway=g).call(tool, "theirs", value=1) for g in ("g1", "g2") for tool in ("get", "put")}
    expect(told, {"EXTERNAL_WRITE"})
    d.resolve(parked, "GIVE_UP")
    expect(d.value("theirs"), "theirs")


@probe("D33")
def an_add_that_passes_64_bits_does_not_wrap(d: Desk) -> None:
    key, first = "cbrink", 2**63 - 2
    expect(d.once("put", key, value=first), "COMMITTED")
    racers = [d.open(gateway=gateway) for gateway in ("g1", "g2")]
    expect([a.call("top_up", key) for a in racers], ["OK", "OK"])
    expect(together(*(a.commit for a in racers)).count("COMMITTED"), 1)
    d.tidy()
    assert d.once("top_up", key) != "COMMITTED"
    d.drain()
    expect(d.value(key), first + 1)
