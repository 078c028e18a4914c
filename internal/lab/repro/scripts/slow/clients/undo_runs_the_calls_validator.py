"""B12, D46, P69. A Python undo is promised to need no validator. It still runs the call's validators, and takes what they say then.

Two reversible functions have the undo hints that the SDK asks for. Each workflow makes its call, and then says no.
  debit:  a validator caps the amount at the wallet's balance. 80 of 100 is debited, the validator now says 20, and 20 is refunded.
  redeem: a validator looks a voucher up in a dict of open ones. Once it is used that is a KeyError, and the undo never runs.
--control makes the same two checks inside the functions.
"""

import json

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import json, sys, time, urllib.request
from typing import Annotated
import pydantic, sluice
app, bank, control = sluice.App(sys.argv[1]), sys.argv[2], sys.argv[3] == "True"

def ask(path, **body):
    return json.load(urllib.request.urlopen(bank + path, json.dumps(body).encode()))

def at_most_the_balance(cents: int) -> int:
    return min(cents, ask("/state")["balance"])

def is_open(code: str) -> str:
    ask("/state")["vouchers"][code]
    return code

Cents = int if control else Annotated[int, pydantic.AfterValidator(at_most_the_balance)]
Voucher = str if control else Annotated[str, pydantic.AfterValidator(is_open)]
terms = dict(undo_leaves_trace=False, dedupe="key", key_lifetime=86400)

def refund(result: None, cents: int) -> None:
    ask("/add", cents=cents, key=sluice.idempotency_key())

@app.reversible(undo=refund, resources=["wallet/ada"], **terms)
def debit(cents: Cents) -> None:
    ask("/add", cents=-at_most_the_balance(cents), key=sluice.idempotency_key())

def reopen(result: None, code: str) -> None:
    ask("/voucher", code=code, open=True)

@app.reversible(undo=reopen, resources=["voucher/all"], **terms)
def redeem(code: Voucher) -> None:
    ask("/voucher", code=is_open(code), open=False)

@app.workflow
def pay(tx) -> None:
    debit(tx, 80)
    raise sluice.Fail("out of stock")

@app.workflow
def use(tx) -> None:
    redeem(tx, "SPRING")
    raise sluice.Fail("out of stock")

with app:
    time.sleep(600)
"""


def trial():
    state, keys, calls = {"balance": 100, "vouchers": {"SPRING": 10}}, set(), []

    def bank(method, path, headers, body):
        body = json.loads(body)
        if path == "/add" and body["key"] not in keys:
            keys.add(body["key"]), calls.append(body["cents"])
            state["balance"] += body["cents"]
        if path == "/voucher":
            calls.append(body["open"])
            state["vouchers"] = {"SPRING": 10} if body["open"] else {}
        return 200, state

    gateway = _rig.Cluster().gateway
    _rig.spawn([*_rig.python_command(WORKER), gateway, _rig.service(bank), CONTROL])
    for name in "pay", "use":
        assert until(
            lambda: "http" not in _rig.post(gateway, "Submit", {"workflow": name, "name": name, "input": {}}), 40
        ), _rig.tail()
        ended = _rig.post(gateway, "GetSubmission", {"workflow": name, "wait_ms": 20000})
        assert "out of stock" in str(ended), ended
    until(lambda: len(calls) == 4, 20)
    print("the bank was asked for", calls)
    print(_rig.cli(gateway, "status"), _rig.tail(size=500))
    return {"balance": 100, "vouchers": {"SPRING": 10}}, state


_rig.main(trial)
