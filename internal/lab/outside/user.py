"""Small programs on the Python SDK, for probes.py. Each prints what happened."""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from cluster import post

import sluice

first, second, part, *args = sys.argv[1:]
app = sluice.App([first])


def late_answer(ending):
    @app.workflow(name="discount_" + ending)
    def discount(tx) -> str:
        return tx.pause("how much?")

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
    @app.read(name="fresh" + number, resources=[])
    def fresh() -> int:
        return 1

    names = {"workflow": "fresh" + number, "attempt": 1}
    post(second + "/v1/Begin", names)
    os.kill(int(pid), signal.SIGSTOP)
    with app:
        os.kill(int(pid), signal.SIGCONT)
        print(
            json.dumps(
                post(second + "/v1/Call", names | {"tool": "fresh" + number, "arguments": {}}, 10),
                separators=(",", ":"),
            )
        )


def mistake(kind):
    debit, given = ("debit", {"key": "a9", "n": 1, "memo": kind}), {"items": [1]}

    async def careless(tx):
        if kind == "unawaited":
            tx.start(*debit)
        elif kind == "cancelled":
            with contextlib.suppress(Exception):
                async with asyncio.timeout(0.0005):
                    await tx.call(*debit)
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
    client, value = (
        sluice.Client(first),
        {"big": 2**63 + 1, "fine": Decimal("0.12345678901234567890123"), "text": "\u2028\x00é😀", "none": [None]},
    )
    client.run(lambda tx: tx.call("docs.put", {"key": "odd", "value": value}), id="put")
    back = client.run(lambda tx: tx.call("docs.get", {"key": "odd"}), id="get").value
    print("kept" if back == value else back)


def stale_global():
    client = sluice.Client(first)
    client.run(lambda tx: tx.call("docs.put", {"key": "count", "value": 10}), id="first")

    def sell(tx):
        global count
        count = tx.call("docs.get", {"key": "count"})
        left = subtract(tx)
        if tx.run == 1:
            client.run(lambda other: other.call("docs.put", {"key": "count", "value": 5}), id="meddle")
        tx.call("docs.put", {"key": "count", "value": left})
        return left

    try:
        print("right" if client.run(sell, id="sell").value == 4 else "wrong")
    except sluice.SluiceError:
        print("aborted")


def steps(seconds):
    """Workflows that share nothing, so that only a fault could make one of them repeat a step."""
    client, end, ran = sluice.Client([first, second]), time.time() + float(seconds), Counter()

    @app.recorded
    def think(name):
        ran[name] += 1
        time.sleep(0.3)

    def work(tx, id):
        tx.call("docs.get", {"key": id})
        think(tx, id + "/first")
        tx.call("debit", {"key": "a" + id, "n": 1, "memo": id + "#debit"})
        think(tx, id + "/second")
        tx.call("mail", {"key": id, "n": 1, "memo": id + "#mail"})

    def caller(number):
        for i in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            client.run(functools.partial(work, id=f"s{number}-{i}"), id=f"s{number}-{i}")

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(caller, range(16)))
    print(json.dumps(ran))


def offer(version, contract, seconds):
    """Offers a reversible function for a while, and prints which version's undo it has run."""

    @app.reversible(
        name="lend",
        version=int(version),
        dedupe="key",
        key_lifetime=86400,
        resources=[contract],
        undo_leaves_trace=False,
        undo=lambda receipt, n: print("undo", version, receipt, flush=True),
    )
    def lend(n: int) -> str:
        return "of" + version

    try:
        with app:
            time.sleep(float(seconds))
    except Exception:
        print("refused")


@app.recorded
def subtract():
    return count - 1


globals()[part](*args)
