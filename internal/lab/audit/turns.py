"""Probes of how attempts take turns on a contested resource, of a repeated Begin, and of the floor under admission."""
from asyncio import create_task, gather, sleep
from collections import Counter

from approval import ApprovalProbes
from callers import PatientAttempt
from cluster import REPLICAS
from faults import Trial
from probes import end
from progress import RIVALS, ProgressProbes

FEWER_THAN_THE_FLOOR = 125  # admission refuses nothing below 128 open attempts


class TurnProbes(ProgressProbes, ApprovalProbes):
    async def waits_its_turn(self, attempt, holder, memo, tool="bump", key="elsewhere"):
        """Whether the attempt's first reversible call is not made until the holder has committed."""
        call = create_task(end(attempt.call(tool, key=key, n=1, memo=memo)))
        await sleep(1)
        self.seen.append(seen := [call.done(), await self.applied(memo), await end(holder.commit()), await call])
        return seen == [False, [], "COMMITTED", "OK"]

    async def probe_a_loser_makes_no_reversible_call_before_its_turn(self):
        loser, holder = await self.lose("turn"), await self.open()
        await holder.call("swap", key="turna", n=5, memo="turn holder")
        waited = await self.waits_its_turn(again := await self.open(workflow=loser, gateway=1), holder, "turn again")
        return waited and await end(again.commit()) == "COMMITTED", self.seen

    async def shared(self, key, post, then):
        """Two attempts make calls that commute, and deadlock on their next. The loser comes back behind a third that did the first."""
        a, b = await self.open(), await self.open()
        for attempt in (a, b):
            await attempt.call(post, key=key, n=1, memo=key)
        lost = [*await gather(*(end(t.call(then, key=key, n=1, memo=key)) for t in (a, b))), await end(a.commit())]
        await (holder := await self.open()).call(post, key=key, n=1, memo=key)
        waited = await self.waits_its_turn(await self.open(workflow=b.name["workflow"]), holder, key + " again", post, key)
        return lost == ["OK", "ABORTED DEADLOCK", "COMMITTED"] and waited, [lost, self.seen]

    async def probe_a_loser_waits_to_have_an_account_to_itself(self):
        return await self.shared("posted", "credit", "statement")

    async def probe_a_loser_waits_to_have_an_opaque_resource_to_itself(self):
        return await self.shared("bumped", "bump", "swap")

    async def throng(self, key, post, then):
        """As crowd, but each attempt's first reversible call is somewhere else. Newcomers keep coming until the first ids have won."""
        first, tally = set(range(RIVALS)), Counter()
        self.seen.append(tally)

        async def run(workflow):
            attempt = await PatientAttempt(self.http, len(workflow) % 2, workflow).begin()
            while True:
                for tool, on in (("bump", workflow), (post, key), (then, key)):
                    await attempt.call(tool, key=on, n=1, memo=key)
                    await sleep(0.02)
                await attempt.commit()

        async def agent(i):
            while first:
                workflow, attempts = f"{key}-{next(self.ids)}", 1
                while (state := await end(run(workflow))) != "COMMITTED":
                    tally[state], attempts = tally[state] + 1, attempts + 1
                    tally["most attempts"] = max(tally["most attempts"], attempts)
                tally["commits"] += 1
                first.discard(i)

        await gather(*map(agent, range(RIVALS)))
        return tally["ABORTED DEADLOCK"], tally

    async def probe_every_id_wins_an_account_though_it_calls_elsewhere_first(self):
        return await self.throng("thronged", "credit", "statement")

    async def probe_every_id_wins_an_opaque_resource_though_it_calls_elsewhere_first(self):
        return await self.throng("mobbed", "bump", "swap")

    async def gives_way(self, key, tool):
        """An attempt posts, looks and asks. A holder then looks, which undoes that posting, and posts."""
        a, holder = await self.open(), await self.open(gateway=1)
        await a.call("credit", key=key, n=1, memo=key)
        await a.call("statement", key=key)
        await a.call(tool, memo=key + " effect")
        commit, approval_request = await self.asks(a)
        await holder.call("statement", key=key)
        await holder.call("credit", key=key, n=1, memo=key + " holder")
        return a, holder, commit, approval_request

    async def probe_an_approved_repair_waits_its_turn(self):
        a, holder, commit, approval_request = await self.gives_way("yes", "wire")
        await self.judge(approval_request)

        async def repair():
            while (state := await (commit if a.run == 1 else end(a.commit()))) == "REPAIR":
                await a.call("credit", key="yes", n=1, memo="yes")
                await a.call("statement", key="yes")
                await a.call("wire", memo="yes effect")
            return state

        repaired = create_task(repair())
        await sleep(1)
        seen = [await self.applied("yes"), await end(holder.commit()), await repaired]
        await sleep(0.7)
        seen.append(await self.applied("yes holder", "yes", "yes effect"))
        return seen == [[], "COMMITTED", "COMMITTED", ["yes holder", "yes", "yes effect"]], seen

    async def probe_the_attempt_after_an_expired_request_waits_its_turn(self):
        a, holder, commit, _ = await self.gives_way("expired", "rush")
        self.seen.append(ended := await commit)
        again = await self.open(workflow=a.name["workflow"])
        waited = await self.waits_its_turn(again, holder, "expired again", "credit", "expired")
        return ended == "ABORTED DEADLINE" and waited and await end(again.commit()) == "COMMITTED", self.seen

    async def probe_a_begin_that_is_sent_three_times_gives_an_attempt_that_works(self):
        """The caller hangs up on two copies while the replicas are paused (F20)."""
        async def run(key):
            attempt = PatientAttempt(self.http, 0, key, [f"item/{key}"])
            for incarnation in (0, 1):
                await end(attempt.begin(incarnation=incarnation, patience=0.04))
            await attempt.begin(incarnation=2)
            await attempt.call("bump", key=key, n=1, memo=key)
            await attempt.commit()

        states = Counter()
        for _ in range(3):
            pauses = gather(*(Trial(self.c).pause(name, 0.25) for name in REPLICAS))
            states.update(await gather(*(end(run(f"thrice{next(self.ids)}")) for _ in range(30))))
            await pauses
        return set(states) == {"COMMITTED"}, states

    async def probe_a_starved_gateway_with_few_attempts_refuses_none(self):
        await sleep(1)
        starved, states = create_task(Trial(self.c).stutter(["g1"], 12)), Counter()

        async def run(key):
            attempt = await PatientAttempt(self.http, 0, key, [f"item/{key}"]).begin()
            await attempt.call("put", key=key, value=1)
            await attempt.commit()

        async def agent():
            while not starved.done():
                states[await end(run(f"few{next(self.ids)}"))] += 1

        await gather(*(agent() for _ in range(FEWER_THAN_THE_FLOOR)))
        return set(states) == {"COMMITTED"}, states
