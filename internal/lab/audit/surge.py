"""The flood of the plan `surge`. It records its heartbeats, and gives a busy gateway twice as long, as Lease.busy asks."""
import asyncio
import signal
import sys
from types import SimpleNamespace

from client import Link
from record import now
from worker import FLOOD_AGENTS, Flood


class TimedLink(Link):
    async def beat(self, stream):
        sent, replies = now(), []

        async def ask(**body):
            replies.append(await stream.ask(**body))
            return replies[0]

        await super().beat(SimpleNamespace(ask=ask))
        for reply in replies:
            self.log("beat", sent=sent, busy=reply.busy)
            self.heard += reply.busy


class Surge(Flood):
    """Its agents do not wait for their earlier workflows, so Begins keep arriving whatever those wait for."""

    async def agent(self):
        async with asyncio.TaskGroup() as workflows:
            async for key in self.arrivals():
                workflows.create_task(self.attempt(key))


async def main(folder, name, seed, *gateways):
    worker = Surge(folder, name, "http", seed, gateways)
    worker.link = TimedLink(gateways, name, worker.log, 0)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, setattr, worker, "stopping", True)
    await asyncio.gather(*(worker.agent() for _ in range(2 * FLOOD_AGENTS)))
    await worker.http.session.close()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
