"""A carrier and a mail service that record every effect, and a proxy whose links can be cut. Run by database_lab.py."""

import asyncio
import json
import random
import sys
import time

S = {"delay": 0.0, "flaky": 0.0, "stuck": []}
effects, seen, arrivals = [], {}, []


async def services(path, headers, body):
    if path == "/set":
        S.update(body)
        return 200, {}
    if path == "/state":
        return 200, {"effects": effects, "arrivals": arrivals[-200:]}
    op, luck = path.split("/")[-1], random.random() / (S["flaky"] or 1e-30)
    arrivals.append(op)
    await asyncio.sleep(random.random() * S["delay"])
    while op in S["stuck"]:
        await asyncio.sleep(0.02)
    if luck < 0.5:
        return 503, {}
    if (k := headers["idempotency-key"]) not in seen:
        if body.get("refuse"):
            seen[k] = 422, {"why": "no"}
        else:
            effects.append({"op": op, "t": time.time()} | body)
            seen[k] = 200, {"id": len(effects)}
    return None if luck < 1 else seen[k]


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
