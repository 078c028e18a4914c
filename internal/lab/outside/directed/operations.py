"""Gateways that are starved, cut off or told to stop."""

import time
from functools import partial
from http.client import HTTPConnection
from signal import SIGCONT, SIGSTOP, SIGTERM

from cluster import members

from .desk import Attempt, Desk, Suite, end, eventually, expect, together

probe = Suite()

FEWER_THAN_THE_FLOOR = 125  # admission refuses nothing below 128 open attempts


def status_of(d: Desk, path: str) -> int:
    connection = HTTPConnection(d.c.address("g1"), timeout=5)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except OSError:
        return 0
    finally:
        connection.close()


def pause(d: Desk, seconds: float, *names: str) -> None:
    d.c.signal(SIGSTOP, *names)
    time.sleep(seconds)
    d.c.signal(SIGCONT, *names)


@probe("R1")
def a_begin_that_is_sent_three_times_gives_an_attempt_that_works(d: Desk) -> None:
    def run() -> str:
        key = f"thrice{next(d.ids)}"
        a = Attempt(d.c, "g1", key)
        for incarnation, patience in enumerate((0.04, 0.04, 60)):  # it hangs up on two
            a.send("Begin", patience, scope=[f"item/{key}"], incarnation=incarnation)
        a.call("bump", key)
        return a.commit()

    for _ in range(3):
        expect(set(together(partial(pause, d, 0.25, *members(0)), *[run] * 30)[1:]), {"COMMITTED"})


@probe("D30")
def a_starved_gateway_with_few_attempts_refuses_none(d: Desk) -> None:
    over = time.time() + 12

    def starve() -> None:
        while time.time() < over:
            pause(d, 0.2, "g1")
            time.sleep(0.005)

    def agent() -> None:
        while time.time() < over:
            key = f"little{next(d.ids)}"
            a = Attempt(d.c, "g1", key)
            told = [a.send("Begin", scope=[f"item/{key}"]), a.call("put", key, value=1), a.commit()]
            expect(told, ["ANSWERED", "OK", "COMMITTED"])

    together(starve, *[agent] * FEWER_THAN_THE_FLOOR)


@probe("B16")
def readiness_needs_a_majority(d: Desk) -> None:
    d.c.cut("probe", members(0), members(0))
    time.sleep(4)
    assert status_of(d, "/health") == 200 and status_of(d, "/ready") not in (0, 200)


def open_on_a_gateway_that_may_end(d: Desk, **options: int) -> Attempt:
    d.c.may_end.add("g1")  # and is then started again
    eventually(lambda: status_of(d, "/ready") == 200)
    return d.open(**options)


@probe("D54")
def a_gateway_drains_on_sigterm(d: Desk) -> None:
    a, gateway = open_on_a_gateway_that_may_end(d), d.c.processes["g1"]
    a.call("fax", "drained")
    a.call("debit", "a-drained", "before")
    d.c.signal(SIGTERM, "g1")
    time.sleep(1.5)
    expect([status_of(d, path) == 200 for path in ("/health", "/ready")], [True, False])
    assert end(d.open().reply) != "ANSWERED"
    expect([a.call("debit", "a-drained", "after"), a.commit(), gateway.wait(10)], ["OK", "COMMITTED", 0])
    d.drain()
    expect(d.standing("before", "after", "drained"), ["before", "after", "drained"])


@probe("D54")
def a_second_signal_ends_the_drain(d: Desk) -> None:
    a, gateway = open_on_a_gateway_that_may_end(d, timeout_ms=5000), d.c.processes["g1"]
    expect(a.call("debit", "a-second"), "OK")
    for _ in range(2):
        d.c.signal(SIGTERM, "g1")
        time.sleep(0.5)
    gateway.wait(3)
    eventually(lambda: not d.standing("a-second"))


@probe("D30")
def a_list_has_at_most_1000(d: Desk) -> None:
    for _ in range(51):
        together(*[partial(d.open, gateway="g2")] * 20)
    d.attempts.clear()  # this is the last probe
    assert 100 < len(d.c.ask("ListWorkflows", "g2", limit=5000)["workflows"]) <= 1000
