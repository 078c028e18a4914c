"""Stub services that keep a record of every effect, and a proxy whose links can be cut. Run by database_lab.py."""

import asyncio
import json
import random
import sys
import time
import urllib.parse
from collections import defaultdict

S = {"delay": 0.0, "flaky": 0.0, "slow": {}, "lifetime": 600}
effects, seen, arrivals = [], {}, []
store, bank, tally, notes = {}, defaultdict(lambda: [100, 1]), defaultdict(int), defaultdict(int)


def apply(service, op, body):
    key, n, answer = body.get("key"), body.get("n"), {}
    e = {
        "id": len(effects) + 1,
        "op": op,
        "key": key,
        "n": n,
        "memo": body.get("memo"),
        "ref": body.get("ref"),
        "t": time.time(),
    }

    def money(k):
        return {"key": k, "balance": bank[k][0], "version": bank[k][1]}

    if op == "undo":
        of = effects[body["id"] - 1]
        e["of"] = of["id"]
        if service == "bank":
            bank[of["key"]][0] -= of["amount"]
            bank[of["key"]][1] += 1
            answer = money(of["key"])
        elif of["op"] == "swap":
            tally[of["key"]] = of["old"]
        elif of["op"] == "bump":
            tally[of["key"]] -= of["n"]
    elif service == "bank":
        if bank[key][0] + body["amount"] < 0:
            return 402, {"why": "funds"} | money(key)
        e["amount"] = body["amount"]
        bank[key][0] += body["amount"]
        bank[key][1] += 1
        answer = money(key)
    elif op == "swap":
        e["old"] = answer["old"] = tally[key]
        tally[key] = n
    elif op == "bump":
        tally[key] += n
    elif op == "note":
        notes[key] = (notes[key] * 31 + n) % 1000003
    elif op in ("pay", "hold") and n == 7:
        return 422, {"why": "no"}
    elif op == "book":
        e["hold"] = body["hold"]
    effects.append(e)
    return 200, answer | {"id": e["id"]}


async def services(path, headers, body):
    if path == "/set":
        S.update(body)
        return 200, {}
    if path == "/state":
        return 200, {
            "effects": effects,
            "store": store,
            "bank": bank,
            "tally": tally,
            "notes": notes,
            "arrivals": arrivals[-200:],
        }
    _, service, op, *rest = urllib.parse.unquote(path).split("/")
    key, luck = "/".join(rest), random.random() / (S["flaky"] or 1e-30)
    arrivals.append(op)
    await asyncio.sleep(random.random() * S["delay"] + (2 if luck < 0.15 else 0) + S["slow"].get(op, 0))
    while op in S.get("stuck", []):
        await asyncio.sleep(0.02)
    if 0.15 <= luck < 0.4:
        return 503, {}
    if op == "load" and service == "bank":
        answer = 200, {"key": key, "balance": bank[key][0], "version": bank[key][1]}
    elif op == "load":
        answer = (
            (200, {"key": key, "value": store[key][0], "version": store[key][1]})
            if key in store
            else (404, {"error": "none"})
        )
    elif op == "store":
        answer = 200, {"ok": True}
        for w in body["writes"]:
            value, version = store.get(w["key"], (None, 0))
            if version != w["version"]:
                answer = 409, {"key": w["key"], "value": value, "version": version}
                break
            store[w["key"]] = w.get("value"), version + 1
    elif op in ("tally", "notes"):
        answer = 200, {"n": (tally if op == "tally" else notes)[key]}
    elif op == "lookup":
        answer = seen.get(key, (404, {"error": "unseen"}))
    elif "deadline" in headers:
        if int(headers["deadline"]) < time.time() * 1000:
            return None
        answer = seen[headers["reference"]] = apply(service, op, body)
    else:
        if (k := headers["idempotency-key"]) not in seen:
            seen[k] = apply(service, op, body)
        answer = seen[k]
    await asyncio.sleep(random.random() * S["delay"] + (2 if 0.4 <= luck < 0.55 else 0))
    return None if 0.55 <= luck < 0.8 else (500, {}) if 0.8 <= luck < 1 else answer


cuts, links, tasks = set(), {}, set()


async def pump(reader, writer, pair):
    try:
        while True:
            data = await reader.read(1 << 18)
            while pair in cuts:
                await asyncio.sleep(0.02)
            if not data:
                break
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def network(path, headers, body):
    if path == "/cut":
        cuts.clear(), cuts.update(map(tuple, body))
        return 200, {}
    source, target, address = body

    async def join(reader, writer):
        tasks.add(me := asyncio.current_task())
        try:
            r, w = await asyncio.open_connection(*address.split(":"))
            await asyncio.gather(pump(reader, w, (source, target)), pump(r, writer, (target, source)))
        except OSError:
            writer.close()
        tasks.discard(me)

    if (source, target) not in links:
        links[source, target] = await asyncio.start_server(join, "127.0.0.1", 0, backlog=1024)
    return 200, {"address": "127.0.0.1:%d" % links[source, target].sockets[0].getsockname()[1]}


async def serve(reader, writer):
    try:
        while True:
            lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
            headers = {k.lower(): v.strip() for k, _, v in (line.partition(":") for line in lines[1:])}
            raw = await reader.readexactly(int(headers.get("content-length", 0)))
            answer = await globals()[sys.argv[1]](lines[0].split()[1], headers, json.loads(raw or "{}"))
            if not answer:
                break
            text = json.dumps(answer[1]).encode()
            writer.write(
                b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                % (answer[0], len(text), text)
            )
            await writer.drain()
    except (OSError, asyncio.IncompleteReadError):
        pass
    writer.close()


async def run():
    await (await asyncio.start_server(serve, *sys.argv[2].split(":"), backlog=2048)).serve_forever()


asyncio.run(run())
