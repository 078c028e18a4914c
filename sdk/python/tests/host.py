"""A worker with its own functions, as sdk/scenarios/README.md specifies. Its arguments are a style and the gateways."""

import asyncio
import contextlib
import contextvars
import dataclasses
import functools
import json
import os
import sys
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import sluice

ASYNC = sys.argv[1] == "asyncio"
app = sluice.App(sys.argv[2], slots=int(os.environ.get("HOST_SLOTS", 16)), connect_timeout=120)
output = threading.Lock()
threads = ThreadPoolExecutor(1000)


@dataclasses.dataclass
class Card:
    holder: str


def ask(function, result=None, **arguments):
    """Has the back end say what a function does."""
    key = "" if function == "price" else sluice.idempotency_key()
    body = dict(function=function, worker=os.environ["HOST_NAME"], key=key, arguments=arguments, result=result)
    with urllib.request.urlopen(os.environ["HOST_BACKEND"], json.dumps(body).encode()) as response:
        reply = json.load(response)
    match reply["do"]:
        case "refuse":
            raise sluice.Refused("the back end says no", reply["value"])
        case "retry":
            raise sluice.Retry("not now")
        case "throw":
            raise ValueError("the back end broke")
        case "lossy":
            return object()
        case "altered":
            return {"receipt": (reply["value"],)}
    return reply["value"]


def styled(function):
    """Makes a function async, if that is the style. It uses a thread of its own, since the back end may hold many."""
    if not ASYNC:
        return function

    @functools.wraps(function)
    async def awaited(*args, **kwargs):
        context = contextvars.copy_context()
        return await asyncio.wrap_future(threads.submit(context.run, function, *args, **kwargs))

    return awaited


@app.read(resources=["order/{order}"])
@styled
def price(order: str):
    return ask("price", order=order)


@styled
def refund(result, order, cents, card, rate):
    ask("refund", result, order=order, cents=cents)


@app.reversible(undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["order/{order}"])
@styled
def charge(order: str, cents: int, card: Card | None = None, rate: float = 0):
    """Takes a payment."""
    return ask("charge", order=order, cents=cents)


@app.irreversible(
    dedupe="key", key_lifetime=86400, version=int(os.environ.get("HOST_VERSION", 1)), resources=[], may_refuse=True
)
@styled
def book(order: str, text: int if os.environ.get("HOST_NUMBERED") else str) -> str:
    return ask("book", order=order, text=text)


@app.irreversible(dedupe="none", resources=[], may_refuse=True)
@styled
def email(order: str, text: str):
    return ask("email", order=order, text=text)


@app.irreversible(decides=True, dedupe="key", key_lifetime=86400, remembers_refusals=True, resources=[])
@styled
def confirm(order: str) -> str:
    return ask("confirm", order=order)


def write(**event):
    with output:
        print(json.dumps(event), flush=True)


def describe(error):
    if isinstance(error, sluice.RefusedError):
        return {"type": "refused", "reason": error.reason, "body": json.dumps(error.body, separators=(",", ":"))}
    return {"type": "other", "reason": str(error)}


def steps(tx, job, answers):
    """Yields each call's value, or its coroutine, and is sent the value."""
    answers.clear()
    for call in job["calls"]:
        last = {call["with"]: answers[-1]["value"]} if call.get("with") else {}
        answers.append({"value": (yield globals()[call["tool"]](*tx, **call["arguments"] | last))})
    if job["end"] == "throw":
        raise KeyError("it changed its mind")
    if job["end"] == "hang":
        write(event="hanging", job=job["job"])
        yield asyncio.Event().wait() if ASYNC else threading.Event().wait()


def run(job):
    def workflow(*tx):
        calls, value = steps(tx, job, answers), None
        with contextlib.suppress(StopIteration):
            while True:
                value = calls.send(value)

    answers, error = [], None
    try:
        workflow() if job["end"] == "alone" else app.run(workflow, id=job["id"])
    except Exception as raised:
        error = describe(raised)
    write(event="done", job=job["job"], answers=answers, error=error)


async def run_async(job):
    async def workflow(*tx):
        calls, value = steps(tx, job, answers), None
        with contextlib.suppress(StopIteration):
            while True:
                value = await calls.send(value)

    answers, error = [], None
    try:
        await (workflow() if job["end"] == "alone" else app.run_async(workflow, id=job["id"]))
    except Exception as raised:
        error = describe(raised)
    write(event="done", job=job["job"], answers=answers, error=error)


def serve(start):
    write(event="ready")
    for line in sys.stdin:
        start(json.loads(line))


async def main():
    loop = asyncio.get_running_loop()
    async with app:
        await asyncio.to_thread(serve, lambda job: asyncio.run_coroutine_threadsafe(run_async(job), loop))


try:
    if ASYNC:
        asyncio.run(main())
    else:
        with app:
            serve(lambda job: threading.Thread(target=run, args=[job], daemon=True).start())
    write(event="stopped")
except sluice.SluiceError as error:
    write(event="ready", error=describe(error))
