"""The runner of the scenarios about records: see sdk/scenarios/README.md. It takes a style and the gateways."""

import asyncio
import dataclasses
import json
import queue
import sys
import threading
from collections import defaultdict
from functools import partial

import sluice

STYLE, GATEWAYS = sys.argv[1:]
ASYNC = STYLE == "asyncio"


@dataclasses.dataclass(frozen=True)
class Order:
    by: str
    n: int = 0
    paid: bool = False


class OwnError(Exception):
    pass


app = sluice.App(GATEWAYS, connect_timeout=120)
orders = app.records("orders", Order, index=["by", "n", "paid"])
printing, permits = threading.Lock(), defaultdict(queue.SimpleQueue)


def emit(**event):
    with printing:
        print(json.dumps(event), flush=True)


@app.irreversible(dedupe="key", key_lifetime=86400, resources=[], may_refuse=True)
def mail(text: str) -> None:
    emit(event="mailed", value=text)


def complete(job):
    """Runs a coroutine that never suspends, so that one interpreter serves both styles."""
    try:
        job.send(None)
    except StopIteration as returned:
        return returned.value


async def done(value):
    return await value if ASYNC else value


async def obey(tx, verb, *arguments):
    match verb, arguments:
        case "get", [key]:
            order = await done(orders.get(tx, key))
            return order and order.n
        case "set", [key, value]:
            await done(orders.set(tx, key, Order(**value)))
        case "delete", [key]:
            await done(orders.discard(tx, key))
        case "find", [where, more]:
            return list(await done(orders.find(tx, where, **more)))
        case "change" | "update", [key, field, value]:
            await done(orders.update(tx, key, **{field: value}))
        case "count", [key]:
            n = await obey(tx, "get", key)
            await obey(tx, "get", key + "/pause")
            await done(orders.update(tx, key, n=n + 1))
        case "toggle", [by, key]:
            found = await obey(tx, "find", {"by": by}, {})
            await done(orders.set(tx, key, Order(by)) if len(found) < 3 else orders.discard(tx, found[0]))
            return found
        case "mail", [text]:
            await done(mail(tx, text))
        case "try", [operations]:
            return await attempt(tx, operations)
        case "throw", []:
            raise OwnError()


async def interpret(tx, operations):
    return [await obey(tx, *operation) for operation in operations]


transact = app.transactional(interpret if ASYNC else lambda tx, operations: complete(interpret(tx, operations)))


async def attempt(tx, operations):
    try:
        return await done(transact(tx, operations))
    except (OwnError, ValueError, TypeError, sluice.CallError):
        return "thrown"


async def workflow(tx, job, script):
    def think():
        emit(event="thinking", job=job)
        permits[job].get()

    answers = []
    for step in script:
        if "call" in step:
            answers.append(await done(transact(tx, step["call"])))
        elif "try" in step:
            answers.append(await attempt(tx, step["try"]))
        elif "together" in step:
            await done(tx.all(*(partial(transact, operations=each) for each in step["together"])))
        elif ASYNC:
            await tx.step("think", answers, lambda: asyncio.to_thread(think), pure=True)
        else:
            tx.step("think", answers, think, pure=True)
    return answers


async def run(job, id, script, **_):
    try:
        options = {"id": id, "max_attempts": 100}
        if ASYNC:
            result = await app.async_client.run(lambda tx: workflow(tx, job, script), **options)
        else:
            result = app.client.run(lambda tx: complete(workflow(tx, job, script)), **options)
        emit(event="done", job=job, value=result.value, epoch=result.epoch, repairs=result.repairs)
    except Exception as error:
        emit(
            event="done",
            job=job,
            error={"type": "own" if isinstance(error, OwnError) else "other", "reason": repr(error)},
        )


with app:
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    emit(event="ready")
    for order in map(json.loads, sys.stdin):
        if order["op"] == "go":
            permits[order["job"]].put(None)
        elif ASYNC:
            asyncio.run_coroutine_threadsafe(run(**order), loop)
        else:
            threading.Thread(target=complete, args=[run(**order)], daemon=True).start()
