"""Plays the table of the contract: see sdk/scenarios/README.md. It takes a style and the gateways."""

import asyncio
import contextlib
import contextvars
import json
import queue
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from urllib.parse import quote

import pydantic

import sluice

STYLE, GATEWAYS = sys.argv[1:]
ASYNC = STYLE == "asyncio"


class Address(pydantic.BaseModel, frozen=True):
    city: str


class Product(pydantic.BaseModel, frozen=True):
    stock: int = 0
    buyer: str = ""
    crate_count: int = pydantic.Field(0, alias="crateCount")
    to: Address | None = None


app = sluice.App(GATEWAYS, connect_timeout=120)
money, products = app.records("money", int), app.records("products", Product)
routes = app.records("routes", list[Address])
collections = {"money": money, "products": products}
printing, permits, threads = threading.Lock(), queue.SimpleQueue(), ThreadPoolExecutor(100)
variables = {}


def write(**event):
    with printing:
        print(json.dumps(event), flush=True)


def word():
    return uuid.uuid4().hex


def complete(job):
    """Runs a coroutine that never suspends, so that one interpreter serves both styles."""
    try:
        job.send(None)
    except StopIteration as returned:
        return returned.value


async def done(value):
    return await value if ASYNC else value


def start(job):
    return asyncio.ensure_future(job) if ASYNC else threads.submit(complete, job)


steps = {
    name: app.recorded(name=name, pure="pure" in name)(lambda text: f"{text}#{word()}")
    for name in ("fresh", "pure_fresh")
}
echo = app.recorded(name="echo")(lambda value: value)
peek = app.recorded(name="peek")(lambda: variables["peeked"])


@app.recorded
def draft(emit) -> str:
    words = [word(), word()]
    threads.submit(lambda: list(map(emit, words))).result()
    return "".join(words)


def void(label: bytes, order: str) -> None:
    write(event="undone", value=label.hex())


@app.reversible(undo=void, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=[])
def label(order: str) -> bytes:
    return b"\xfb\xff\x00"


def stub(tool, arguments):
    return app.configured(name=tool)(eval(f"lambda {', '.join(arguments)}: None"))


async def obey(tx, answers, verb, *arguments):
    match verb, arguments:
        case "get", [collection, key]:
            record = await done(collections[collection].get(tx, key))
            return getattr(record, "stock", record)
        case "set", [collection, key, value]:
            await done(collections[collection].set(tx, key, value))
        case "delete", [collection, key]:
            await done(collections[collection].discard(tx, key))
        case "update", [key, members]:
            await done(products.update(tx, key, **members))
        case "find", [prefix]:
            return list(await done(products.find(tx, prefix=prefix)))
        case "add", [key, n]:
            await done(money.set(tx, key, await done(money.get(tx, key, 0)) + n))
        case "call", [tool, given]:
            return await done(stub(tool, given)(tx, **given))
        case "function", [script]:
            return await done(transact(tx, script))
        case "snapshot", [script]:
            return await done(tx.snapshot(lambda tx: play(tx, script=script)))
        case "all", scripts:
            return await done(tx.all(*(partial(play, script=script) for script in scripts)))
        case "try", [operation]:
            with contextlib.suppress(Exception):
                return await obey(tx, answers, *operation)
            return "caught"
        case "raise", []:
            raise ValueError("its own error")
        case "quit", []:
            raise SystemExit("it quits")
        case "fail", []:
            raise sluice.Fail("a deliberate no")
        case "gather", operations:
            jobs = [start(obey(tx, answers, *operation)) for operation in operations]
            return await asyncio.gather(*jobs) if ASYNC else [job.result() for job in jobs]
        case "start", [operation]:
            variables[word()] = start(swallow(tx, operation))
        case "wait", []:
            write(event="waiting")
            await done(asyncio.shield(asyncio.wrap_future(threads.submit(permits.get))) if ASYNC else permits.get())
        case "run", [script]:
            return (await done((app.run_async if ASYNC else app.run)(partial(play, script=script)))).value
        case "beside" | "apart", [operation]:
            context = contextvars.copy_context() if verb == "beside" else contextvars.Context()
            job = obey(tx, answers, *operation)
            return await context.run(start, job) if ASYNC else threads.submit(context.run, complete, job).result()
        case "keep", []:
            variables["tx"] = tx
        case "kept", [operation]:
            return await obey(variables["tx"], answers, *operation)
        case "step", [name, text]:
            return await done(steps[name](tx, text))
        case "echo", []:
            back = await done(echo(tx, given := {"id": word()}))
            return [back == given, back is given]
        case "peek", [key]:
            variables["peeked"] = await done(money.get(tx, key))
            return await done(peek(tx))
        case "draft", []:
            shown = []
            result = await done(draft(tx, emit=shown.append))
            return ["".join(shown), result]
        case "pause", [question]:
            return await done(tx.pause(question))
        case "label", [order]:
            return (await done(label(tx, order))).hex()
        case "branch", scripts:
            return await interpret(tx, scripts[tx.branch])
        case "by_run", scripts:
            return await interpret(tx, scripts[tx.run - 1])
        case "extend", [key, city]:
            await done(routes.set(tx, key, [*await done(routes.get(tx, key)), Address(city=city)]))
        case "booked", [order, operation]:
            ref = (await done(tx.call("book", {"order": order}))).ref("reference")
            filled = json.dumps(operation).replace("$ref", ref).replace("$url", quote(ref))
            return await obey(tx, answers, *json.loads(filled))
        case "quiet", [operation]:
            await obey(tx, answers, *operation)
        case "id", []:
            return tx.id
        case "text", [text]:
            return text
        case "submit", [id, script]:
            return (await done(workflows["play"].options(id=id).submit(tx, script))).id
        case "signal", [id, value]:
            return app.signal(id, value)
        case "show", []:
            write(event="shown", value=answers)
        case _:
            raise NotImplementedError(verb)


async def swallow(tx, operation):
    try:
        await obey(tx, [], *operation)
    except Exception:
        write(event="swallowed", value=operation)


async def interpret(tx, script: Any):
    answers = []
    for operation in script or ():
        answers.append(await obey(tx, answers, *operation))
    return answers


def interpret_blocking(tx, script: Any):
    return complete(interpret(tx, script))


play = interpret if ASYNC else interpret_blocking
transact = app.transactional(play)
workflows = {"play": app.workflow(name="play", tries=2)(play), "race": app.workflow(name="race", branches=2)(play)}


def run(job, id, script, name="", branches=1, **_):
    try:
        if name:
            return write(event="done", job=job, value=workflows[name].options(id=id).start(script).result())
        result = (app.run_async if ASYNC else app.run)(partial(play, script=script), id=id, branches=branches)
        result = asyncio.run(result) if ASYNC else result
        write(event="done", job=job, value=result.value, repairs=result.repairs)
    except Exception as error:
        kind = {sluice.FailedError: "failed", sluice.ParkedError: "parked"}.get(type(error), "other")
        write(event="done", job=job, error={"type": kind, "reason": str(error)})


with app:
    write(event="ready")
    for order in map(json.loads, sys.stdin):
        if order["op"] == "go":
            permits.put(None)
        else:
            threading.Thread(target=run, kwargs=order, daemon=True).start()
