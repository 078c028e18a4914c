"""Small programs on the Python SDK, for probes.py. Each prints what happened."""
import asyncio
import contextlib
import json
import os
import signal
import sys
from decimal import Decimal

import sluice
from cluster import post

first, second, part, *args = sys.argv[1:]
app = sluice.App([first])


def late_answer(ending):
    @app.workflow(name="discount_" + ending)
    def discount() -> str:
        return sluice.pause("how much?")

    with app:
        handle = discount.start()
        paused = handle.status(wait=20)
        handle.cancel() if ending == "cancelled" else (app.answer(paused, "first"), handle.result())
        try:
            app.answer(paused, "late")
            print("accepted")
        except Exception:
            print("refused")


def new_tool(number, pid):
    @app.read(name="fresh" + number)
    def fresh() -> int:
        return 1

    names = {"workflow": "fresh" + number, "attempt": 1}
    post(second + "/v1/Begin", names)
    os.kill(int(pid), signal.SIGSTOP)
    with app:
        os.kill(int(pid), signal.SIGCONT)
        print(json.dumps(post(second + "/v1/Call", names | {"tool": "fresh" + number, "arguments": {}}, 10), separators=(",", ":")))


def mistake(kind):
    debit, given = ("debit", {"key": "a9", "n": 1, "memo": kind}), {"items": [1]}

    async def careless(tx):
        if kind == "unawaited":
            tx.start(*debit)
        elif kind == "cancelled":
            with contextlib.suppress(Exception):
                await asyncio.wait_for(tx.call(*debit), 0.0005)
        elif kind == "repeated":
            await tx.call(*debit)
            with contextlib.suppress(Exception):
                await tx.call(*debit)
        else:
            await tx.call(*debit)
            given["items"].append(2)

    try:
        asyncio.run(sluice.AsyncClient(first).run(careless, id=kind, input=given))
        print("committed")
    except sluice.SluiceError:
        print("aborted")


def values():
    client, value = sluice.Client(first), {"big": 2**63 + 1, "fine": Decimal("0.12345678901234567890123"), "text": "\u2028\x00é😀", "none": [None]}
    client.run(lambda tx: tx.call("docs.put", {"key": "odd", "value": value}), id="put")
    back = client.run(lambda tx: tx.call("docs.get", {"key": "odd"}), id="get").value
    print("kept" if back == value else back)


def stale_global():
    client = sluice.Client(first)
    client.run(lambda tx: tx.call("docs.put", {"key": "count", "value": 10}), id="first")

    def sell(tx):
        global count
        count = tx.call("docs.get", {"key": "count"})
        left = tx.step("subtract", None, subtract)
        if tx.run == 1:
            client.run(lambda other: other.call("docs.put", {"key": "count", "value": 5}), id="meddle")
        tx.call("docs.put", {"key": "count", "value": left})
        return left

    try:
        print("right" if client.run(sell, id="sell").value == 4 else "wrong")
    except sluice.SluiceError:
        print("aborted")


def subtract():
    return count - 1


globals()[part](*args)
