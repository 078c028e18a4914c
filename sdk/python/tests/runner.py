"""Plays the scenarios with the Python SDK: runner.py sync|asyncio GATEWAYS. See sdk/scenarios/README.md."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import os
import queue
import sys
import threading
from decimal import Decimal
from functools import partial

import pydantic

import sluice

ERROR_TYPES = {
    sluice.RefusedError: "refused",
    sluice.CallError: "call",
    sluice.AbortedError: "aborted",
    sluice.UnknownOutcomeError: "unknown",
}

writing = threading.Lock()
numbers = itertools.count(1)
inboxes = {}
servers = []
bodies = {}  # of the steps that are being called, by thread or by task
app, steps, declaring = sluice.App(), {}, threading.Lock()  # it only declares steps, and never starts
background = []  # asyncio does not keep its tasks alive


def as_json(value):
    return float(value) if isinstance(value, Decimal) else str(value)


def write(event, **members):
    with writing:
        print(json.dumps({"event": event, **members}, default=as_json), flush=True)


def describe(error):
    if isinstance(error, sluice.CommitRefusedError):
        return {"type": "commit_refused", "retryable": error.retryable, "reason": error.reason}
    if isinstance(error, sluice.FailedError):
        return {"type": "failed", "code": error.code.name, "reason": error.reason}
    if isinstance(error, sluice.ParkedError):
        return {"type": "parked", "reason": error.reason}
    if type(error) is sluice.SluiceError:
        return {"type": "own", "code": error.code.name}
    kind = ERROR_TYPES.get(type(error), "own")
    if kind in ("call", "aborted"):
        return {"type": kind, "code": error.code.name, "retryable": error.retryable}
    return {"type": kind}


class Lossy(pydantic.BaseModel):
    lost: int = pydantic.Field(1, exclude=True)


def expand(value):
    return Lossy() if value == "$lossy" else value


def settings(order):
    names = ("id", "input", "scope", "branches", "max_attempts", "begin_first")
    options = {name: order[name] for name in names if name in order}
    return {**options, "input": expand(order.get("input")), "timeout": order.get("timeout_ms", 0) / 1000}


class Function:
    """One entry into a workflow's function."""

    def __init__(self, job, input, tx, deliver):
        self.fn, self.error = next(numbers), ValueError("the function's own error")
        self.value = None  # the last answer
        inboxes[self.fn] = deliver
        changes = [change.description for change in tx.changes]
        write(
            "entered",
            job=job,
            fn=self.fn,
            branch=tx.branch,
            run=tx.run,
            changes=changes,
            attempt=tx.attempt.number,
            value=str(input),
        )

    def close(self):
        del inboxes[self.fn]
        write("left", fn=self.fn)

    def arguments(self, call):
        arguments = {name: expand(value) for name, value in call["arguments"].items()}
        return {**arguments, call["with"]: self.value} if "with" in call else arguments

    def answer(self, order, values):
        asked, answers = order["calls"] if order["op"] == "calls" else [order], []
        for call, value in zip(asked, values, strict=True):
            if isinstance(value, Exception):
                self.error = value
                answers.append({"error": describe(value)})
            else:
                self.value = value
                answers.append({"value": value.ref(call["ref"]) if "ref" in call else value})
        write("answered", fn=self.fn, answers=answers)


def try_call(action, *arguments):
    try:
        return action(*arguments)
    except (sluice.SluiceError, TypeError) as error:
        return error


def declared_step(name, is_async):
    def blocking(input):
        return bodies[threading.current_thread()]()

    async def awaiting(input):
        return await bodies[asyncio.current_task()]()

    with declaring:
        if name not in steps:
            steps[name] = app.recorded(name=name)(awaiting if is_async else blocking)
        return steps[name]


def action(tx, order, body):
    """Returns what carries out an order that has one answer."""
    if order["op"] == "pause":
        return partial(tx.pause, order["value"])
    if order["op"] == "child":
        return partial(tx.submit, order["name"], order.get("input"), delay=order.get("delay_ms", 0) / 1000)
    if order.get("pure"):
        return partial(tx.step, order["name"], expand(order.get("input")), body, pure=True)
    is_async = isinstance(tx, sluice.AsyncTx)
    bodies[asyncio.current_task() if is_async else threading.current_thread()] = body
    return partial(declared_step(order["name"], is_async), tx, expand(order.get("input")))


def start(tx, function, order):
    return [try_call(partial(tx.start, repeat=True), call["tool"], function.arguments(call)) for call in order["calls"]]


def perform(tx, function, order):
    if order["op"] != "calls":
        return [try_call(action(tx, order, lambda: order.get("value")))]
    return [call if isinstance(call, Exception) else try_call(call.result) for call in start(tx, function, order)]


def obey(job, input, tx):
    inbox = queue.Queue()
    with contextlib.closing(Function(job, input, tx, inbox.put)) as function:
        while True:
            tx.check()
            try:
                order = inbox.get(timeout=0.01)
            except queue.Empty:
                continue
            match order:
                case {"op": "return", "value": value}:
                    return expand(value)
                case {"op": "throw", "final": True}:
                    raise sluice.Fail("the function's own error")
                case {"op": "throw"}:
                    raise function.error
                case {"op": "change_input"}:
                    input["changed"] = True
                case {"op": "calls", "background": True}:
                    start(tx, function, order)
                case {"background": True}:  # Python refuses such a step before its body can say this
                    write("thinking", fn=function.fn)
                    (thread := threading.Thread(target=perform, args=[tx, function, order])).start()
                    thread.join()
                case _:
                    function.answer(order, perform(tx, function, order))


async def try_await(action):
    try:
        return await action()
    except (sluice.SluiceError, TypeError) as error:
        return error


async def perform_async(tx, function, order):
    if order["op"] != "calls":
        return [await try_await(action(tx, order, lambda: asyncio.sleep(0, order.get("value"))))]
    calls = start(tx, function, order)
    return [call if isinstance(call, Exception) else await try_await(call.result) for call in calls]


async def obey_async(job, input, tx):
    inbox, loop = asyncio.Queue(), asyncio.get_running_loop()
    with contextlib.closing(
        Function(job, input, tx, lambda o: loop.call_soon_threadsafe(inbox.put_nowait, o))
    ) as function:
        while True:
            match order := await inbox.get():
                case {"op": "return", "value": value}:
                    return expand(value)
                case {"op": "throw", "final": True}:
                    raise sluice.Fail("the function's own error")
                case {"op": "throw"}:
                    raise function.error
                case {"op": "change_input"}:
                    input["changed"] = True
                case {"op": "calls", "background": True}:
                    start(tx, function, order)
                case {"background": True}:  # Python refuses such a step before its body can say this
                    write("thinking", fn=function.fn)
                    background.append(asyncio.create_task(perform_async(tx, function, order)))
                case _:
                    function.answer(order, await perform_async(tx, function, order))


def steer(client, function, wait, order):
    """Carries out an order about submitted workflows."""
    id = order.get("id")
    match order["op"]:
        case "serve":
            workflow = partial(enter_async if function is obey_async else enter, order["job"])
            servers.append(client.serve({order["name"]: workflow}, slots=order.get("slots") or 100))
        case "stop":
            servers.pop().stop(0)
        case "submit":
            times = {"delay": order.get("delay_ms", 0) / 1000, "first_tried": order.get("first_tried_ms", 0) / 1000}
            return {"value": wait(client.submit(order["name"], expand(order.get("input")), id=id, **times))}
        case "result":
            return {"value": wait(client.result(id))}
        case "signal":
            return {"value": wait(client.signal(id, order.get("value"))) == "ACCEPTED"}
        case "cancel":
            return {"value": wait(client.cancel(id, "as agreed"))}
        case "status":
            status = wait(client.status(id))
            return {"state": status.state, "steps": status.steps, "value": status.question}
        case "answer":
            wait(client.answer(wait(client.status(id)), order["value"]))
    return {}


def enter(job, tx, input):
    return obey(job, input, tx)


async def enter_async(job, tx, input):
    return await obey_async(job, input, tx)


def serve(client, function, wait, order):
    try:
        if order["op"] not in ("run", "outcome"):
            write("done", job=order["job"], **steer(client, function, wait, order))
        elif order["op"] == "outcome":
            outcome = wait(client.outcome(order["id"]))
            write("done", job=order["job"], state=outcome.state, epoch=outcome.epoch)
        else:
            result = wait(client.run(lambda tx: function(order["job"], order.get("input"), tx), **settings(order)))
            write("done", job=order["job"], **dataclasses.asdict(result))
    except Exception as error:
        write("done", job=order["job"], error=describe(error))


def main(style, gateways):
    config = {"token": os.environ.get("SLUICE_TOKEN"), "local_gateway": os.environ.get("SLUICE_LOCAL_GATEWAY")}
    if style == "sync":
        client, function, wait = sluice.Client(gateways, **config, connect_timeout=60), obey, lambda value: value
    else:
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        client, function = sluice.AsyncClient(gateways, **config, connect_timeout=60), obey_async

        def wait(job):
            return asyncio.run_coroutine_threadsafe(job, loop).result()

    write("ready", tools=[tool.name for tool in client.tools])
    for order in map(json.loads, sys.stdin):
        if "job" in order:
            threading.Thread(target=serve, args=[client, function, wait, order]).start()
        elif deliver := inboxes.get(order["fn"]):
            deliver(order)
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
