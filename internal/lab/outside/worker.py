"""A worker on the Python SDK. It interprets the programs of lab/plan.go, as lab/worker.go does."""

import asyncio
import json
import logging
import random
import secrets
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import sluice

folder, me, services, gateways = sys.argv[1:]
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
record = open(f"{folder}/{me}.jsonl", "ab", buffering=0)
app = sluice.App(gateways.split(","), name=me, connect_timeout=3600)
docs = app.records("docs", dict, index=["owner"])
CELL = {"resources": ["cell/{key}"], "timeout": 3}


def log(kind, **event):
    record.write(b"\t" + json.dumps({"k": kind, "t": time.time(), **event}).encode() + b"\n")


def send(path, body=None, key=""):
    request = urllib.request.Request(
        f"http://{services}{path}", body and json.dumps(body).encode(), {"Idempotency-Key": key}
    )
    with urllib.request.urlopen(request, timeout=1.5) as reply:
        return json.load(reply)


def post(path, **body):
    try:
        return {"n": 0} | send(path, body, sluice.idempotency_key())
    except urllib.error.HTTPError as error:
        raise {422: sluice.Refused("refused on purpose"), 503: sluice.Retry(after=0.05)}.get(
            error.code, error
        ) from None


@app.read(**CELL)
def h_get(key: str) -> dict:
    try:
        return send(f"/host/count/{key}")
    except OSError:
        raise sluice.Retry(after=0.05) from None


def unswap(receipt: dict, key: str, n: int, memo: str) -> None:
    post("/host/undo", **receipt)


def unpoke(receipt: dict, key: str, n: int, memo: str) -> None:
    post("/bare/undo", **receipt)


@app.reversible(undo=unswap, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, remembers_refusals=True, **CELL)
def h_swap(key: str, n: int, memo: str) -> dict:
    return post("/host/h_swap", key=key, n=n, memo=memo)


@app.irreversible(dedupe="key", key_lifetime=86400, never_refuses=True, **CELL)
def h_set(key: str, n: int, memo: str) -> Any:  # a dict would disagree with Go's, which has an id
    return post("/host/h_set", key=key, n=n, memo=memo)


@app.reversible(undo=unpoke, undo_leaves_trace=False, dedupe="none", resources=[], timeout=3)
def h_poke(key: str, n: int, memo: str) -> dict:
    return post("/bare/h_poke", key=key, n=n, memo=memo)


@app.irreversible(dedupe="none", resources=[], never_refuses=True, timeout=3)
def h_once(key: str, n: int, memo: str) -> Any:
    return post("/bare/h_once", key=key, n=n, memo=memo)


@app.irreversible(dedupe="key", key_lifetime=86400, remembers_refusals=True, decides=True, **CELL)
def h_pay(key: str, n: int, memo: str) -> Any:
    return post("/host/h_pay", key=key, n=n, memo=memo)


class Declined(sluice.Fail):
    def __init__(self, trace):
        super().__init__("declined on purpose")
        self.trace = trace


@app.transactional
async def use_docs(tx, tool: str, args: dict):
    if tool == "docs.get":
        value = await docs.get(tx, args["key"])
        return value and dict(value)
    if tool == "docs.find":
        where = {"owner": args["equals"]} if "field" in args else {}
        found = await docs.find(tx, where, prefix=args.get("prefix", ""), limit=args.get("limit"))
        return [{"key": key, "value": dict(value)} for key, value in found.items()]
    if tool == "docs.delete":
        await docs.discard(tx, args["key"])
    else:
        await docs.discard(tx, args["key"])  # so that a record which has been read may be replaced
        await docs.set(tx, args["key"], args["value"])
    if tool == "spoil":
        raise sluice.Refused("this write must leave no trace")


@app.recorded
async def model(given, ms, result):
    await asyncio.sleep(ms / 1000)
    return result


class ThroughTx:
    def __init__(self, tx):
        self.call, self.pause, self.tx = tx.call, tx.pause, tx

    async def think(self, given, ms, result):
        if ms % 2 == 0:
            return await model(self.tx, given, ms, result)
        return await self.tx.step("think", given, lambda: model.__wrapped__(given, ms, result), pure=True)

    async def submit(self, job):
        return await self.tx.submit("app_program" if job.get("app") else "program", {"job": job})


class ThroughApp:
    def __init__(self, tx):
        self.pause, self.tx = tx.pause, tx

    async def call(self, tool, args):
        if tool.startswith("h_"):
            return await globals()[tool](self.tx, **args)
        return await use_docs(self.tx, tool, args)

    async def think(self, given, ms, result):
        return await model(self.tx, given, ms, result)

    async def submit(self, job):
        return (await app_program.submit(self.tx, job)).id


async def interpret(way, job, call_id=""):
    trace = {
        "id": job["id"],
        "salt": job["salt"],
        "by": me,
        "call": call_id,
        "nonce": secrets.token_hex(6),
        "t0": 0,
        "calls": [],
    }
    held, refused, seen = None, False, 0

    async def call(tool, way=way, /, **args):
        nonlocal held, refused
        try:
            value, refused = await way.call(tool, args), False
        except sluice.RefusedError:
            value, refused = "refused", True
        except sluice.CallError:
            if not job.get("wild") or not ("memo" in args or tool in ("tally", "notes", "h_get")):
                raise
            refused = False
            return None
        if isinstance(value, sluice.Placeholder):
            held, value = value, "held"
        trace["calls"].append([tool, args, value])
        trace["t0"] = trace["t0"] or time.time()
        return value

    wild, ops = job.get("wild") and way.tx.run <= 6, list(enumerate(job["ops"]))
    fresh = "calm" if job.get("wild") and not wild else trace["nonce"]
    for i, op in random.sample(ops, len(ops)) if wild and job.get("shuffle") else ops:
        if wild and op.get("maybe") and random.random() < 0.5:
            continue
        key, tool, ms = op.get("key"), op.get("tool", ""), op.get("ms", 0)
        if op["do"] == "call":
            args = dict(op["args"])
            if "memo" in args:
                args["memo"] += f"~{fresh if op.get('fresh') else seen}"
            if op.get("ref") and not refused:
                args["ref"] = str(held.ref("id"))
            await call(tool, **args)
            if refused and op.get("must"):
                raise Declined(trace)
        elif op["do"] == "together":
            first, renamed = (
                len(trace["calls"]),
                lambda each: {"memo": f"{each['args']['memo']}~{fresh}"} if each.get("fresh") else {},
            )
            await way.tx.all(
                *(
                    lambda tx, each=each: call(each["tool"], type(way)(tx), **each["args"] | renamed(each))
                    for each in op["ops"]
                )
            )
            trace.setdefault("groups", []).append([first, len(trace["calls"])])
        elif op["do"] == "update":
            old = await call(tool + "get", key=key)
            seen = (old or {}).get("n", 0)
            value = await way.think([i, old], ms, {"n": seen + 1, "by": job["id"], "prev": (old or {}).get("by")})
            await call(tool + "put", key=key, value=value)
        elif op["do"] == "room":
            owned = {"field": "owner", "equals": key}
            found = await call(
                "docs.find", **[owned, {"prefix": key + "/"}, owned | {"limit": 3}, owned | {"field": "tag"}][ms]
            )
            if len(found) < 3:
                await call("docs.put", key=f"{key}/{job['id']}", value={"owner": key, "tag": key, "by": job["id"]})
            else:
                await call("docs.delete", key=found[0]["key"])
                await call("docs.put", key=found[1]["key"], value={"owner": tool, "tag": tool, "by": job["id"]})
        elif op["do"] == "spoil" and isinstance(way, ThroughApp):
            try:
                await use_docs(way.tx, "spoil", {"key": key, "value": {"n": -1, "by": "spoiled"}})
            except sluice.Refused:
                trace["calls"].append(["spoil", {"key": key}, None])
        elif op["do"] == "think":
            await way.think(i, ms, i)
        elif op["do"] == "ask":
            question = {"id": job["id"], "op": i}
            trace["calls"].append(["ask", question, await way.pause(question)])
        elif op["do"] == "child":
            trace["calls"].append(["child", {"id": op["child"]["id"]}, await way.submit(op["child"])])
        elif op["do"] == "fail":
            raise Declined(trace)
    if any(op.get("tool") == "book" for op in job["ops"]):
        purchases = sum(tool == "book" and told == "held" for tool, _, told in trace["calls"])
        log("returned", id=job["id"], call=call_id, purchases=purchases)
    return trace | {"t1": time.time()}


@app.workflow
async def app_program(tx, job: dict) -> dict:
    return await interpret(ThroughApp(tx), job)


async def program(tx, given):
    return await interpret(ThroughTx(tx), given["job"])


def describe(error):
    if isinstance(error, Declined):
        return {"error": "declined", "trace": error.trace}
    return {
        "error": type(error).__name__,
        "message": str(error) + "".join(map(repr, getattr(error, "exceptions", ()))),
        "code": getattr(error, "code", None),
        "retryable": getattr(error, "retryable", None),
    }


async def result_of(client, id):
    """Also waits while the workflow is parked, since the operator may retry it."""
    while True:
        try:
            return await client.result(id)
        except sluice.ParkedError:
            await asyncio.sleep(0.5)


async def play(client, job):
    names = {"id": job["id"], "call": secrets.token_hex(6)}
    log("begin", **names, salt=job["salt"], submit=job.get("submit"), scope=job.get("scope"), delay=job.get("delay"))
    options = {
        "id": job["id"],
        "input": {"job": job},
        "scope": job.get("scope", ()),
        "branches": job.get("branches", 1),
    }
    try:
        if job.get("submit"):
            await client.submit(
                "app_program" if job.get("app") else "program",
                {"job": job},
                id=job["id"],
                delay=job.get("delay", 0) / 1000,
            )
            log("submitted", **names)
            return log("end", **names, nonce=(await result_of(client, job["id"]))["nonce"])
        if job.get("app"):
            result = await app.run_async(lambda tx: interpret(ThroughApp(tx), job, names["call"]), **options)
        else:
            result = await client.run(lambda tx: interpret(ThroughTx(tx), job, names["call"]), **options)
        log(
            "end",
            **names,
            epoch=result.epoch,
            repeat=result.repeat,
            nonce=result.value["nonce"],
            attempts=result.attempts,
            repairs=result.repairs,
        )
    except Exception as error:
        log("end", **names, **describe(error))


async def main():
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(400))
    async with app:
        client, tasks = sluice.AsyncClient(gateways.split(","), name=me + "-plain", connect_timeout=3600), set()
        if asyncio.iscoroutine(server := client.serve({"program": program}, slots=20)):
            await server
        log("started")
        while True:
            await asyncio.sleep(0.03)
            try:
                plan = await asyncio.to_thread(
                    send, "/next", {"name": me, "language": "python", "room": 200 - len(tasks)}
                )
            except OSError:
                continue
            for job in plan["jobs"]:
                tasks.add(task := asyncio.create_task(play(client, job)))
                task.add_done_callback(tasks.discard)
            if plan["stop"] and not tasks:
                log("drained")
                await asyncio.Event().wait()


asyncio.run(main())
