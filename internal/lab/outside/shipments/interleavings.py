"""Directed probes: each stops a shipment between two of its passes, and does one thing there."""

import contextlib
import itertools
import subprocess
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any

from cluster import GATEWAYS, Cluster, members, remove, until
from directed.approvals import asks, judge
from directed.desk import Attempt, Desk, expect, meanwhile

from .shop import Json, Shop

PATIENCE = 90  # seconds, for one wait
# The goods and the account, each with its held units, then the parcels, and what the carrier has seen.
UNTOUCHED, PROMISED = "10|0 10|0 0", "10|3 10|3 0"
SHIPPED, REFUSED = "7|0 7|0 1 booking mail", UNTOUCHED + " refusal"


def eventually(condition: Callable[[], Any]) -> Any:
    assert (result := until(condition, PATIENCE)), "it has waited in vain"
    return result


class Shipment:
    """Takes three of ten from rows of its own. The carrier keeps its answer until `answer`.

    Its parcel is prepared, unless it is `late`, and so has no depot."""

    numbers = itertools.count()

    def __init__(self, shop: Shop, book: str = "book", refuse: bool = False, late: bool = False) -> None:
        self.shop, self.desk, self.key = shop, Desk(shop.c), f"p{next(self.numbers)}"
        for table in ("goods", "accounts", "revenue", "depots"):
            eventually(lambda: not self.sql(table, "INSERT INTO THAT VALUES (KEY, 10) ON CONFLICT DO NOTHING"))
        shop.carrier.stalled.add(self.key)
        self.attempt = a = eventually(lambda: "failed" not in (a := self.desk.open(self.key)).reply and a)
        told = [a.call(tool, self.key, n=3) for tool in ("goods_take", "accounts_take", "revenue_give")]
        parcel = {"depot": None if late else self.key}
        told += [a.call(tool, self.key, value=parcel) for tool in ("parcels_get", "parcels_put")]
        expect(told + [a.call(book, self.key, refuse=refuse), a.call("mail", self.key)], 5 * ["OK"] + 2 * ["HELD"])

    def sql(self, table: str, text: str) -> str:
        return self.shop.sql(table, text.replace("THAT", table).replace("KEY", f"'{self.key}'"))

    def state(self) -> str:
        rows = [self.sql(table, "SELECT n, held FROM THAT WHERE key = KEY") for table in ("goods", "accounts")]
        parcels = self.sql("parcels", "SELECT count(*) FROM THAT WHERE key = KEY")
        return " ".join([*rows, parcels, *self.shop.carrier.kinds(self.key)])

    def call_out(self) -> "Shipment":
        meanwhile(self.attempt.commit)
        eventually(lambda: self.shop.carrier.kinds(self.key))
        assert self.state().startswith(PROMISED), self.state()
        return self

    def answer(self) -> None:
        self.shop.carrier.stalled.discard(self.key)

    def outcome(self) -> str:
        return self.shop.c.insist("GetOutcome", workflow=self.key).get("state", "")

    def ends(self, outcome: str, state: str) -> None:
        self.answer()
        until(lambda: (self.outcome(), self.state()) == (outcome, state), PATIENCE)
        expect([self.outcome(), self.state(), self.shop.reserved()], [outcome, state, []])

    def parked(self, reason: str) -> Json:
        return eventually(lambda: [p for p in self.desk.parked(self.attempt) if reason in p["reason"]])[0]

    def rival(self, tool: str, **arguments: Any) -> Future[str]:
        """Starts a workflow of one call on the same key, and gives the answer with which that commits."""
        a = self.desk.open(f"rival{next(self.numbers)}", "g2")

        def run(a: Attempt) -> str:
            return a.call(tool, self.key, **arguments)

        return meanwhile(lambda: a.reply["outcome"]["result"] if a.finish(run) == "COMMITTED" else str(a.reply))

    @contextlib.contextmanager
    def locked(self, table: str) -> Iterator[None]:
        """Another program locks a row, which keeps the next pass from being made."""
        command = [self.shop.c.tools.postgres / "psql", "-qAtX", self.shop.database(table).url()]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(command, text=True, **pipes) as psql:
            print(f"BEGIN; SELECT 1 FROM {table} WHERE key = '{self.key}' FOR UPDATE;", file=psql.stdin, flush=True)
            expect(psql.stdout.readline(), "1\n")
            yield


def waits(*rivals: Future[str]) -> None:
    assert not until(lambda: any(rival.done() for rival in rivals), 1), [r.done() and r.result() for r in rivals]


def another_program_cannot_spoil_a_promise(shop: Shop) -> None:
    s = Shipment(shop).call_out()
    replace = "WITH old AS (DELETE FROM THAT WHERE key = KEY RETURNING key) INSERT INTO THAT SELECT *, 0 FROM old"
    for table, text, error in [
        *((table, "UPDATE THAT SET n = 2 WHERE key = KEY", "violates") for table in ("goods", "accounts")),
        *((table, "DELETE FROM THAT WHERE key = KEY", "pinned") for table in ("goods", "accounts", "revenue")),
        ("depots", "DELETE FROM THAT WHERE key = KEY", "lock timeout"),
        ("depots", "UPDATE THAT SET key = 'other' WHERE key = KEY", "lock timeout"),
        ("parcels", "INSERT INTO THAT VALUES (KEY)", "lock timeout"),
        ("goods", replace, "pinned"),
    ]:
        assert error in s.sql(table, "SET lock_timeout = 200;" + text), text
    expect(s.sql("goods", "UPDATE THAT SET n = n - 7 WHERE key = KEY; ALTER TABLE THAT ADD colour text"), "")
    s.ends("COMMITTED", "0|0 7|0 1 booking mail")


def a_rival_waits_only_for_what_it_needs(shop: Shop) -> None:
    for refuse in (False, True):
        s = Shipment(shop, refuse=refuse).call_out()
        expect(s.rival("goods_take", n=2).result(PATIENCE), "OK")
        waits(last := s.rival("goods_take", n=8), parent := s.rival("depots_delete"))
        s.answer()
        expect([last.result(PATIENCE), parent.result(PATIENCE)], ["OK" if refuse else "REFUSED", "OK"])
        s.ends(*(("ABORTED", "0|0 10|0 0 refusal") if refuse else ("COMMITTED", "5|0 7|0 1 booking mail")))


def a_recount_and_a_statement_follow_the_booking(shop: Shop) -> None:
    for tool, left in (("goods_put", 20), ("goods_update", 27)):
        s = Shipment(shop).call_out()
        waits(s.rival(tool, n=20, value={"n": 20}))
        s.ends("COMMITTED", f"{left}|0 7|0 1 booking mail")


def a_promise_outlives_each_node_before_and_after_the_answer(shop: Shop) -> None:
    c = shop.c
    for names in (None, members(0), GATEWAYS, *([database.primary] for database in c.databases)):
        out, answered = ([Shipment(shop, refuse=refuse).call_out() for refuse in (False, True)] for _ in range(2))
        table = "accounts" if names == [c.databases[0].primary] else "goods"
        with answered[0].locked(table), answered[1].locked(table):
            for s in answered:
                s.answer()
            assert not until(lambda: any(s.outcome() != "OPEN" for s in answered), 1)
            Desk(c).bounce(*names or [c.leader(0)])
        for s in out:
            s.answer()
        eventually(lambda: not shop.reserved())
        for booked, refused in (out, answered):
            booked.ends("COMMITTED", SHIPPED)
            refused.ends("ABORTED", REFUSED)


def an_abort_counts_only_before_the_call(shop: Shop) -> None:
    s = Shipment(shop)
    with s.locked("accounts"):
        waits(meanwhile(s.attempt.commit))
        expect(s.attempt.abort(), "ABORTED")
    s.ends("ABORTED", UNTOUCHED)
    for refuse, outcome, state in ((False, "COMMITTED", SHIPPED), (True, "ABORTED", REFUSED)):
        s = Shipment(shop, refuse=refuse).call_out()
        waits(abort := meanwhile(s.attempt.abort))
        s.ends(outcome, state)
        expect(abort.result(), outcome)


def nothing_is_promised_before_its_approval(shop: Shop) -> None:
    for word, outcome, state in (("APPROVE", "COMMITTED", SHIPPED), ("DENY", "ABORTED", UNTOUCHED)):
        s = Shipment(shop, "book_approved")
        _, request = asks(s.desk, s.attempt)
        expect([s.state(), shop.reserved(), judge(s.desk, request, word)], [UNTOUCHED, [], "ANSWERED"])
        s.ends(outcome, state)


def a_promise_outlives_its_configuration(shop: Shop) -> None:
    s, version = Shipment(shop).call_out(), shop.c.insist("GetConfiguration")["version"]
    meanwhile(shop.reconfigure)
    eventually(lambda: shop.c.insist("GetConfiguration")["version"] != version)
    s.ends("COMMITTED", SHIPPED)


def an_operator_settles_a_call_in_doubt(shop: Shop) -> None:
    for action, refuse, outcome, state in (
        ("DONE", False, "COMMITTED", "6|0 7|0 1 booking mail"),
        ("RETRY", False, "COMMITTED", "6|0 7|0 1 booking mail"),
        ("GIVE_UP", True, "ABORTED", "9|0 10|0 0 refusal"),
    ):
        s = Shipment(shop, "book_forgetfully", refuse).call_out()
        parked = s.parked("stay reserved")
        expect(s.rival("goods_take").result(PATIENCE), "OK")
        s.answer()
        if action == "RETRY":  # which is for a call that the carrier has not taken
            shop.carrier.events.clear()
        expect(s.desk.resolve(parked, action), "ANSWERED")
        s.ends(outcome, state)


def an_operator_settles_a_broken_promise(shop: Shop) -> None:
    for action, outcome, state in (
        ("RETRY", "COMMITTED", SHIPPED),
        ("DONE", "COMMITTED", SHIPPED),
        ("GIVE_UP", "ABORTED", UNTOUCHED + " booking"),
    ):
        s = Shipment(shop, late=True).call_out()
        expect(s.sql("parcels", "INSERT INTO THAT VALUES (KEY)"), "")  # against own_keys
        s.answer()
        parked = s.parked("the promised writes cannot be made")
        expect(s.state(), "10|3 10|3 1 booking")
        if action == "DONE":
            for table in ("goods", "accounts"):
                s.sql(table, "UPDATE THAT SET n = n - 3 WHERE key = KEY")
        else:
            s.sql("parcels", "DELETE FROM THAT WHERE key = KEY")
        expect(s.desk.resolve(parked, action), "ANSWERED")
        s.ends(outcome, state)


def a_restore_parks_an_open_promise_and_keeps_its_rows(shop: Shop) -> None:
    c, s, backup = shop.c, Shipment(shop).call_out(), shop.c.folder / "copy"
    eventually(lambda: c.cli("backup", c.address(c.leader(0)), backup)[0])
    lost = Shipment(shop).call_out()
    c.kill(*GATEWAYS, *members(0))
    for name in members(0):
        remove(c.data(name))
    assert (done := c.cli("restore", backup, "--id", 1, "--data", c.data("r1"), patience=60))[0], done
    c.start(*members(0), *GATEWAYS)
    eventually(lambda: all(c.cli("ready", c.address(name))[0] for name in GATEWAYS))
    c.open()
    rivals = [lost.rival(tool, n=10) for tool in ("goods_take", "accounts_take")]

    def later() -> list[Json]:
        return [p for p in c.insist("ListParked").get("parked", []) if "after the backup" in p["reason"]]

    eventually(lambda: len(later()) == len(c.databases))
    waits(*rivals)
    expect([s.state(), lost.state()], 2 * [PROMISED + " booking"])
    for effect in [s.parked("with or without its writes"), *later()]:
        expect(s.desk.resolve(effect, "GIVE_UP"), "ANSWERED")
    expect([rival.result(PATIENCE) for rival in rivals], ["OK", "OK"])
    expect([s.state(), lost.state()], [UNTOUCHED + " booking", "0|0 0|0 0 booking"])
    Shipment(shop).call_out().ends("COMMITTED", SHIPPED)


PROBES = {
    another_program_cannot_spoil_a_promise: "D14j",
    a_rival_waits_only_for_what_it_needs: "D14k",
    a_recount_and_a_statement_follow_the_booking: "D14k",
    an_abort_counts_only_before_the_call: "D14i",
    nothing_is_promised_before_its_approval: "D14i",
    a_promise_outlives_its_configuration: "D14i",
    an_operator_settles_a_call_in_doubt: "D14l",
    an_operator_settles_a_broken_promise: "D14l",
    a_promise_outlives_each_node_before_and_after_the_answer: "D14i",
    a_restore_parks_an_open_promise_and_keeps_its_rows: "D14l",
}
COVERED = [(promise, probe.__name__.replace("_", " ")) for probe, promise in PROBES.items()]


def play(c: Cluster, _seconds: float) -> None:
    shop = Shop(c)
    for probe, (_, rule) in zip(PROBES, COVERED, strict=True):
        try:
            probe(shop)
            c.judge(rule, True)
        except Exception:
            c.judge(rule, False, traceback.format_exc()[-900:])
        shop.carrier.stalled.clear()
