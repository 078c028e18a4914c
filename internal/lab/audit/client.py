"""Two clients written from api/sluice.proto: HTTP/JSON, and the WebSocket stream with leases and resuming."""
import asyncio
import contextlib
import itertools
import json
import random
import ssl

import aiohttp
import sluice_pb2 as pb

from record import now


class Unanswered(Exception):
    """The request may or may not have been acted on."""


class Rejected(Exception):
    """Sluice answered with an error, which is args[0]."""


class Decided(Exception):
    """The attempt has an outcome, which is args[0]."""


class Http:
    def __init__(self, gateways, ca=None, token=None):
        self.gateways, self.scheme = gateways, "https" if ca else "http"
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca) if ca else True),
            headers={"authorization": f"Bearer {token}"} if token else {})

    async def ask(self, gateway, method, patience=8, **body):
        try:
            async with self.session.post(f"{self.scheme}://{self.gateways[gateway]}/v1/{method}", json=body,
                                         timeout=aiohttp.ClientTimeout(total=patience)) as reply:
                answer = await reply.json(content_type=None)
        except (aiohttp.ClientError, asyncio.TimeoutError) as error:
            raise Unanswered(repr(error)) from None
        if reply.status != 200:
            raise Rejected(answer)
        return answer

    async def insist(self, method, **body):
        """Asks either gateway until one answers."""
        for gateway in itertools.cycle(random.sample([0, 1], 2)):
            try:
                return await self.ask(gateway, method, 1.5, **body)
            except (Unanswered, Rejected):
                await asyncio.sleep(0.1)


class HttpAttempt:
    """An attempt that lives on one gateway, keeps no transcript and has no lease."""
    lease = None

    def __init__(self, http, gateway, workflow, scope=()):
        self.http, self.gateway, self.scope, self.run = http, gateway, list(scope), 1
        self.calls = 0  # of this run, that were answered
        self.name = {"workflow": workflow, "attempt": random.randrange(1, 2**31)}

    async def send(self, method, **body):
        reply = await self.http.ask(self.gateway, method, **self.name, **body)
        if reply.get("outcome", {}).get("state", "OPEN") != "OPEN":
            raise Decided(reply["outcome"])
        return reply

    async def begin(self, **options):
        await self.send("Begin", scope=self.scope, **options)
        return self

    async def call(self, tool, **args):
        answer = (await self.send("Call", tool=tool, arguments=args))["answer"]
        self.calls += 1
        return answer

    async def commit(self, result=None):
        """Raises Decided, or returns to ask for another run."""
        await self.send("Commit", result=result, calls=self.calls)
        self.run, self.calls = self.run + 1, 0


def outcome_of(message):
    return {"state": pb.Outcome.State.Name(message.state), "attempt": getattr(message, "attempt"), "epoch": message.epoch,
            "result": json.loads(message.result_json or "null"), "error": error_of(message.error)}


def error_of(message):
    return {"code": pb.Error.Code.Name(message.code), "message": message.message,
            "retryable": message.retryable, "retry_after_ms": message.retry_after_ms}


class Stream:
    """One Work stream to one gateway."""

    def __init__(self, address, ca=None, token=None):
        self.session = aiohttp.ClientSession(headers={"authorization": f"Bearer {token}"} if token else {})
        self.url = f"{'wss' if ca else 'ws'}://{address}/v1/Work"
        self.tls = ssl.create_default_context(cafile=ca) if ca else True
        self.queue, self.pending, self.ids, self.open = asyncio.Queue(), {}, itertools.count(1), True
        self.reader = asyncio.create_task(self.receive())

    async def transmit(self, socket):
        with contextlib.suppress(aiohttp.ClientError, OSError):  # receive notices too
            while request := await self.queue.get():
                await socket.send_bytes(pb.WorkRequest(requests=[request]).SerializeToString())

    async def receive(self):
        try:
            socket = await self.session.ws_connect(self.url, ssl=self.tls)
            await socket.receive()  # the Welcome
            self.writer = asyncio.create_task(self.transmit(socket))
            while (message := await socket.receive()).type == aiohttp.WSMsgType.BINARY:
                batch = pb.WorkResponse.FromString(message.data)
                for response in batch.responses:
                    waiter = self.pending.pop(response.id, None)
                    if waiter and not waiter.done():
                        waiter.set_result(response)
        except (aiohttp.ClientError, OSError, RuntimeError, asyncio.CancelledError):
            pass
        await self.close()

    async def close(self):
        self.open = False
        self.queue.put_nowait(None)
        while self.pending:
            waiter = self.pending.popitem()[1]
            if not waiter.done():
                waiter.set_exception(Unanswered("the stream ended"))
        await self.session.close()

    async def ask(self, **body):
        if not self.open:
            raise Unanswered("the stream ended")
        request = pb.Request(id=next(self.ids), **body)
        waiter = self.pending[request.id] = asyncio.get_running_loop().create_future()
        self.queue.put_nowait(request)
        response = await waiter
        if response.HasField("error"):
            raise Rejected(error_of(response.error))
        return getattr(response, response.WhichOneof("body"))


class Link:
    """A worker's lease, kept as the comment on Heartbeat says."""

    def __init__(self, gateways, worker, log, gateway):
        self.gateways, self.worker, self.log, self.gateway = gateways, worker, log, gateway
        self.lease = self.clock_us = self.heard = 0
        self.stream = None
        self.keeper = asyncio.create_task(self.keep())

    async def keep(self):
        while True:
            self.stream, self.heard = Stream(self.gateways[self.gateway]), now()
            while self.stream.open and now() - self.heard < 1:
                asyncio.create_task(self.beat(self.stream))
                await asyncio.sleep(0.25)
            await self.stream.close()
            self.gateway = 1 - self.gateway

    async def beat(self, stream):
        lease = self.lease
        try:
            reply = await stream.ask(heartbeat=pb.Heartbeat(lease=lease, worker=self.worker, clock_us=self.clock_us))
        except Rejected as error:
            if error.args[0]["code"] == "LEASE_LOST" and self.lease == lease:
                self.log("lease_lost", worker=self.worker, lease=lease)
                self.lease = 0
        except Unanswered:
            pass
        else:
            self.heard, self.clock_us = now(), max(self.clock_us, reply.clock_us)
            if not lease and not self.lease:
                self.lease = reply.id
                self.log("lease", worker=self.worker, lease=reply.id)

    async def ready(self):
        while not (self.lease and self.stream.open):
            await asyncio.sleep(0.02)
        return self


class StreamAttempt:
    """An attempt that follows its link from gateway to gateway."""

    def __init__(self, link, workflow, scope=()):
        self.link, self.scope, self.lease, self.stream = link, scope, link.lease, None
        self.name = {"workflow": workflow, "attempt": random.randrange(1, 2**31)}
        self.incarnation, self.run, self.receipts = 0, 1, []
        self.made, self.reported, self.last, self.fresh = [], 0, [], []

    @property
    def gateway(self):
        return self.link.gateway

    async def ask(self, stream, **body):
        reply = await stream.ask(**body)
        if reply.outcome.state > pb.Outcome.OPEN:
            raise Decided(outcome_of(reply.outcome))
        return reply

    async def resume(self, stream):
        request = pb.BeginRequest(**self.name, scope=self.scope, lease=self.lease, incarnation=self.incarnation, receipts=self.receipts)
        self.incarnation += 1
        await self.ask(stream, begin=request)
        self.stream, self.reported = stream, 0

    async def send(self, build):
        while True:
            stream = self.link.stream
            try:
                if stream is not self.stream:
                    await self.resume(stream)
                return build and await self.ask(stream, **build(self.made[self.reported:]))
            except Rejected as error:
                if error.args[0]["code"] != "UNAVAILABLE":
                    raise
                if "shutting down" in error.args[0]["message"]:
                    await stream.close()  # so that the link moves to the other gateway
            except Unanswered:
                pass
            self.stream = None
            await asyncio.sleep(0.1)

    async def begin(self):
        await self.send(None)
        return self

    def remembered(self, call):
        """The first shortcut in the comment on Repair."""
        same = lambda a, b: (a.tool, a.arguments_json) == (b.tool, b.arguments_json)
        calls = self.made + [call]
        if call.index < min(len(self.fresh), len(self.last)) and all(map(same, calls, self.last)):
            return self.fresh[call.index] if self.fresh[call.index].kind else None

    async def call(self, tool, **args):
        fields = {"index": len(self.made), "tool": tool, "arguments_json": json.dumps(args)}
        answer = self.remembered(pb.MadeCall(**fields))
        if answer is None:
            reply = await self.send(lambda made: {"call": pb.CallRequest(**self.name, **fields, run=self.run, made=made)})
            answer, self.reported = reply.answer, len(self.made) + 1
            self.keep_receipts([answer])
        self.made.append(pb.MadeCall(**fields, tag=answer.tag))
        return {"kind": pb.Answer.Kind.Name(answer.kind), "value": json.loads(answer.value_json or "null")}

    def keep_receipts(self, answers):
        self.receipts += [a.receipt for a in answers if a.receipt]

    async def commit(self, result=None):
        """Raises Decided, or returns to ask for another run. Odd attempts use the shortcut, even ones send every call."""
        reply = await self.send(lambda made: {"commit": pb.CommitRequest(
            **self.name, result_json=json.dumps(result), run=self.run, calls=len(self.made), made=made,
            slowest_step_ms=30)})
        self.keep_receipts(reply.repair.answers)
        self.fresh = list(reply.repair.answers) if self.name["attempt"] % 2 else []
        self.last, self.made, self.reported, self.run = self.made, [], 0, self.run + 1
