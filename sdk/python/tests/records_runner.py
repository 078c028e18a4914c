"""The runner of the scenarios about records: see sdk/scenarios/README.md. It takes a style and the gateways."""

import asyncio
import dataclasses
import json
import queue
import sys
import threading
from collections import defaultdict
from contextvars import copy_context

import sluice

STYLE, GATEWAYS = sys.argv[1:]
ASYNC = STYLE == "asyncio"


@dataclasses.dataclass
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


@app.irreversible(dedupe="key", resources=[], may_refuse=True)
def mail(text: str) -> None:
    emit(event="mailed", value=text)


def complete(job):
    """Runs a coroutine that never suspends, so that one interpreter serves both styles."""
    try:
        job.send(None)
    except StopIteration as returned:
        return returned.value


async def get(key):
    return await orders.get_async(key) if ASYNC else orders.get(key)


async def find(where, **more):
    return await orders.find_async(where, **more) if ASYNC else orders.find(where, **more)


async def obey(verb, *arguments):
    match verb, arguments:
        case "get", [key]:
            order = await get(key)
            return order and order.n
        case "set", [key, value]:
            orders[key] = Order(**value)
        case "delete", [key]:
            orders.discard(key)
        case "find", [where, more]:
            return list(await find(where, **more))
        case "change", [key, field, value]:
            setattr(await get(key), field, value)
        case "count", [key]:
            n = (await get(key)).n
            await get(key + "/pause")
            orders[key] = Order("counter", n + 1)
        case "toggle", [by, key]:
            found = list(await find({"by": by}))
            if len(found) < 3:
                orders[key] = Order(by)
            else:
                orders.discard(found[0])
            return found
        case "mail", [text]:
            await sluice.to_thread(mail, text) if ASYNC else mail(text)
        case "try", [operations]:
            return await attempt(operations)
        case "throw", []:
            raise OwnError()


async def interpret(operations):
    return [await obey(*operation) for operation in operations]


transact_async = app.transactional(interpret)
transact = app.transactional(lambda operations: complete(interpret(operations)))


async def call(operations):
    return await transact_async(operations) if ASYNC else transact(operations)


async def attempt(operations):
    try:
        return await call(operations)
    except (OwnError, ValueError, TypeError, sluice.CallError):
        return "thrown"


async def workflow(tx, job, script):
    def think():
        emit(event="thinking", job=job)
        permits[job].get()

    answers = []
    for step in script:
        if "call" in step:
            answers.append(await call(step["call"]))
        elif "try" in step:
            answers.append(await attempt(step["try"]))
        elif "together" in step and ASYNC:
            await asyncio.gather(*map(call, step["together"]))
        elif "together" in step:
            threads = [threading.Thread(target=copy_context().run, args=[transact, each]) for each in step["together"]]
            [thread.start() for thread in threads]
            [thread.join() for thread in threads]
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
