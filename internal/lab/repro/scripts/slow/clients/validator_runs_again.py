"""A validator caps an amount at a limit, which falls from 100 to 20 after the bank has hung up on a call's first try.

  pay:   an irreversible call of 80 has committed. It must be made as it was logged.
  debit: a keyed reversible call of 80 has been made, and its answer is lost. It must be repeated as it was logged.
--control keeps the limit.
"""

import json

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import json, sys, time, urllib.request
from typing import Annotated
import pydantic, sluice
app, bank = sluice.App(sys.argv[1]), sys.argv[2]

def ask(path, **body):
    return json.load(urllib.request.urlopen(bank + path, json.dumps(body).encode()))

def capped(name):
    return Annotated[int, pydantic.AfterValidator(lambda cents: min(cents, ask("/limit", name=name)))]

terms = dict(dedupe="key", key_lifetime=86400)

@app.irreversible(never_refuses=True, resources=[], **terms)
def pay(cents: capped("held")) -> None:
    ask("/move", name="held", cents=cents)

def refund(result: None, cents: int) -> None: ...

@app.reversible(undo=refund, undo_leaves_trace=False, resources=["wallet/ada"], **terms)
def debit(cents: capped("keyed")) -> None:
    ask("/move", name="keyed", cents=cents)

@app.workflow
def held(tx) -> None:
    pay(tx, 80)

@app.workflow
def keyed(tx) -> None:
    debit(tx, 80)

with app:
    time.sleep(600)
"""


def trial() -> tuple[object, object]:
    asked = {"held": [], "keyed": []}

    def bank(method: str, path: str, headers: object, body: str) -> tuple[int, int] | None:
        call = json.loads(body)
        tries = asked[call["name"]]
        if path == "/limit":
            return 200, 20 if tries and not CONTROL else 100
        tries.append(call["cents"])
        return (200, 0) if len(tries) > 1 else None

    gateway = _rig.Cluster().gateway
    _rig.spawn([*_rig.python_command(WORKER), gateway, _rig.service(bank)])
    for name in asked:
        assert until(
            lambda: "http" not in _rig.post(gateway, "Submit", {"workflow": name, "name": name, "input": {}}), 40
        ), _rig.tail()
    assert until(lambda: all(asked.values()), 20), _rig.tail()
    until(lambda: all(len(tries) > 1 for tries in asked.values()), 20)
    print(_rig.cli(gateway, "parked"))
    return {"held": [80, 80], "keyed": [80, 80]}, asked


_rig.main(trial)
