"""Probes of what saves time: reads that race a write, shared requests and forgetting. record_memory is 100 ms and gather 300 ms."""
from asyncio import create_task, sleep

from cluster import REPLICAS
from probes import Probes, end
from record import FIRST_BALANCE


class ShortcutProbes(Probes):
    async def read_cold(self):
        """Reads many records that the leader does not remember."""
        async with self.streamed() as a:
            for _ in range(200):
                await a.call("get", key=f"cold{next(self.ids)}")

    async def landed(self, **values):
        while not values.items() <= (await self.c.services())["items"].items():
            await sleep(0.03)

    async def overtaken(self, a, read, truth):
        """A read that races a write of `truth` may be answered either way, but must not commit if it missed it."""
        seen = [(await read).get("value"), await end(a.call("fax", memo="raced")), await end(a.commit())]
        return seen[2] == ("COMMITTED" if seen[0] == truth else "REPAIR"), seen

    async def probe_a_read_is_overtaken_before_the_leader_hears_of_it(self):
        """A cold read asks its service without waiting for the leader, whose answer must still decide."""
        await self.read_cold()
        writer = await self.open(gateway=1)
        await writer.call("put", key="early", value=1)
        async with self.streamed() as a:
            before = (await self.c.services())["reads"].get("early", 0)
            a.link.keeper.cancel()  # so that the attempt stays on its gateway; the lease outlasts the cut
            self.c.net.sever(["g1"], REPLICAS, both=False)
            try:
                read = create_task(a.call("get", key="early"))
                for _ in range(10):
                    await sleep(0.1)
                    if early := (await self.c.services())["reads"].get("early", 0) > before:
                        break
                await end(writer.commit())
                await self.landed(early=1)
                await sleep(0.8)
            finally:
                self.c.net.cut.clear()
            ok, seen = await self.overtaken(a, read, 1)
        return ok and early, [seen, {"the service was asked first": early}]

    async def probe_a_read_sees_a_write_that_is_still_owed(self):
        await self.read_cold()
        await self.c.services(delay={"owed": 1.5})
        await self.once("put", key="owed", value=1)
        await sleep(0.7)
        async with self.streamed() as a:
            return await self.overtaken(a, a.call("get", key="owed"), 1)

    async def slow_read(self, a, tool, key):
        await self.c.services(stale={key: 2.7})
        read = create_task(a.call(tool, key=key))
        await sleep(0.15)
        await self.c.services(stale={})
        await (self.once("put", key=key, value=1) if tool == "get" else self.once("credit", key=key, n=1, memo=key))
        return await self.overtaken(a, read, 1 if tool == "get" else FIRST_BALANCE + 1)

    async def probe_a_slow_read_outlasts_the_memory_of_a_write(self):
        results = []
        for tool in ("get", "balance"):
            results.append(await self.slow_read(await self.open(), tool, f"slow-{tool}"))
            await self.read_cold()
            async with self.streamed() as a:
                results.append(await self.slow_read(a, tool, f"streamed-{tool}"))
        return all(ok for ok, _ in results), results

    async def probe_many_records_are_split_over_requests(self):
        a, values = await self.open(), {f"many{i}": i + 1 for i in range(200)}
        for key, value in values.items():
            await a.call("put", key=key, value=value)
        seen = await end(a.commit())
        await self.landed(**values)
        stores = [line for line in (self.c.folder / "services.jsonl").open() if '"store"' in line and '"many' in line]
        sizes = [line.count('"many') for line in stores]
        return seen == "COMMITTED" and 1 < max(sizes) <= 128, [seen, sizes]

    async def shared(self, prefix, spoil):
        """Five workflows write a record each, and the middle one cannot land. Only that one may be parked."""
        keys = [f"{prefix}{i}" for i in range(5)]
        attempts = [await self.open() for _ in keys]
        for attempt, key in zip(attempts, keys):
            await attempt.call("put", key=key, value="ours")
        await spoil(keys[2])
        outcomes = [await end(attempt.commit()) for attempt in attempts]
        await sleep(3)
        items, names = (await self.c.services())["items"], [attempt.name["workflow"] for attempt in attempts]
        parked = [p["workflow"] for p in (await self.http.insist("ListParked"))["parked"] if p["workflow"] in names]
        seen = [set(outcomes) == {"COMMITTED"}, [items.get(key) == "ours" for key in keys], parked]
        return seen == [True, [True, True, False, True, True], [names[2]]], seen

    async def probe_a_foreign_write_parks_no_other_record_of_its_request(self):
        return await self.shared("foreign", lambda key: self.http.session.post(
            f"http://127.0.0.1:{self.c.ports['services']}/shop/store", json={"writes": [{"key": key, "version": 0, "value": "theirs"}]}))

    async def probe_a_refused_write_parks_no_other_record_of_its_request(self):
        return await self.shared("refused", lambda key: self.c.services(refuse=[key]))
