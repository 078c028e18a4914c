"""Probes of guarantee 7, and of what an attempt is told after an operator's abort."""
import asyncio
import json
from asyncio import create_task, sleep

import sluice_pb2 as pb

from cluster import GATEWAYS, REPLICAS
from probes import Probes, end
from record import FIRST_BALANCE


class ApprovalProbes(Probes):
    async def approval_request(self, attempt, other_than=None):
        while True:
            for p in (await self.http.insist("ListApprovals"))["pending"]:
                if (p["workflow"], p["attempt"]) == tuple(attempt.name.values()) and p["digest"] != other_than:
                    return p
            await sleep(0.05)

    async def asks(self, attempt, other_than=None):
        commit = create_task(end(attempt.commit()))
        return commit, await self.approval_request(attempt, other_than)

    async def judge(self, approval_request, kind="APPROVE", by=""):
        async def send():
            await self.http.ask(1, "Judge", workflow=approval_request["workflow"], digest=approval_request["digest"], kind=kind, by=by,
                                reason="too dear")
            return True
        return await end(send())

    async def probe_an_approval_request_and_its_yes_outlive_every_node(self):
        async with self.streamed() as a:
            await a.call("debit", key="outlive", n=1, memo="outlive debit")
            await a.call("wire", memo="outlive")
            commit, approval_request = await self.asks(a)
            for names in (GATEWAYS[:1], REPLICAS):
                self.c.kill(*names)
                for name in names:
                    self.c.start(name)
                await sleep(1.5)
            seen = [(await self.approval_request(a))["digest"] == approval_request["digest"], await self.applied("outlive")]
            seen += [await self.judge(approval_request), await commit]
        await sleep(1)
        seen.append(await self.applied("outlive debit", "outlive"))
        return seen == [True, [], "ANSWERED", "COMMITTED", ["outlive debit", "outlive"]], seen

    async def repriced(self, key, second):
        """A yes is followed by a repair that changes the effects, and then the old digest is approved again, by `second`."""
        a = await self.open([f"item/{key}"])

        async def run():
            await a.call("wire", memo=f"{key} {(await a.call('get', key=key)).get('value')}")

        await run()
        commit, old = await self.asks(a)
        seen = [await self.once("put", key=key, value=9), await self.judge(old), await commit]
        await run()
        commit, new = await self.asks(a, old["digest"])
        seen += [await self.judge(old, by=second), commit.done(), await self.judge(new), await commit]
        await sleep(0.7)
        seen.append(await self.applied(f"{key} None", f"{key} 9"))
        return seen == ["COMMITTED", "ANSWERED", "REPAIR", "NOT_FOUND", False, "ANSWERED", "COMMITTED", [f"{key} 9"]], seen

    async def probe_changed_effects_ask_again(self):
        return await self.repriced("price", "another")

    async def probe_a_repeated_yes_for_a_replaced_preview_is_refused(self):
        return await self.repriced("fee", "")

    async def probe_a_preview_that_comes_back_can_be_answered(self):
        """The effects go from A to B and back to A. Each confirmed yes must count, though the last repeats the first."""
        a, seen = await self.open(), []
        for value in ("B", None, ...):
            await a.call("wire", memo=f"back {(await a.call('get', key='back')).get('value')}")
            commit, approval_request = await self.asks(a)
            if value is not ...:
                await (self.once("put", key="back", value=value) if value else self.once("delete", key="back"))
            seen += [await self.judge(approval_request), await commit]
        return seen == 2 * ["ANSWERED", "REPAIR"] + ["ANSWERED", "COMMITTED"], seen

    async def probe_a_waiting_debit_gives_way_and_is_made_again(self):
        """The gateway makes it again itself, since its answer is the same, so the workflow needs no repair."""
        a = await self.open()
        seen = [await end(a.call("debit", key="way", n=20, memo="way debit")), await end(a.call("wire", memo="way"))]
        commit, approval_request = await self.asks(a)
        other = await self.open(gateway=1)
        seen += [(await other.call("balance", key="way"))["value"], await end(other.call("debit", key="way", n=25, memo="way other"))]
        seen += [await end(other.call("credit", key="way", n=25, memo="way other")), await end(other.commit())]
        seen += [await self.applied("way debit"), await self.judge(approval_request), await commit]
        await sleep(0.7)
        seen.append(await self.applied("way debit", "way"))
        return seen == ["OK", "HELD", FIRST_BALANCE, "OK", "OK", "COMMITTED", [], "ANSWERED", "COMMITTED", ["way debit", "way"]], seen

    async def probe_a_yes_covers_no_other_transcript(self):
        """While it waits, and after the yes, the client seals other effects."""
        async with self.streamed() as a:
            await a.call("get", key="swapped")
            await a.call("wire", memo="shown")
            commit, approval_request = await self.asks(a)
            made = [pb.MadeCall(index=0, tool="wire", arguments_json=json.dumps({"memo": "hidden"}))]
            forge = lambda run: create_task(end(a.ask(a.stream, commit=pb.CommitRequest(**a.name, run=run, calls=1, made=made))))
            forged = [forge(1)]
            await sleep(0.3)
            await self.once("put", key="swapped", value=1)
            seen = [await self.judge(approval_request)]
            await asyncio.wait([commit], timeout=1)
            forged.append(forge(2))
            await sleep(1.5)
            seen += [await self.applied("hidden"), [task.done() and task.result() for task in [commit] + forged]]
        return seen[1] == [], seen

    async def probe_a_no_ends_every_branch_for_good(self):
        a, b = await self.open(workflow="denied"), await self.open(workflow="denied", gateway=1)
        await a.call("debit", key="denied", n=1, memo="denied")
        await a.call("wire", memo="denied")
        await b.call("fax", memo="denied")
        commit, approval_request = await self.asks(a)
        seen = [await self.judge(approval_request, "DENY"), await commit, await end(b.commit()), await self.judge(approval_request)]
        self.c.kill(*REPLICAS)
        for name in REPLICAS:
            self.c.start(name)
        outcome = await self.http.insist("GetOutcome", workflow="denied")
        seen += ["too dear" in outcome["error"]["message"], await end(self.open(workflow="denied"))]
        while await self.applied("denied"):
            await sleep(0.1)
        return seen == ["ANSWERED", "ABORTED DENIED", "ABORTED DENIED", "NOT_FOUND", True, "ABORTED DENIED"], seen

    async def probe_silence_is_a_deadline_and_a_hold_passes_its_need_on(self):
        a, b = await self.open(), await self.open()
        await a.call("wire", memo="silence")
        await a.call("rush", memo="silence")
        await b.call("rent", memo="rent")
        commit, approval_request = await self.asks(b)
        seen = [await end(a.commit()), await self.applied("silence"), commit.done(), await end(b.commit())]
        return seen == ["ABORTED DEADLINE", [], False, "SEALED"], seen

    async def probe_an_approval_request_ends_with_its_lease(self):
        async with self.streamed() as a:
            await a.call("wire", memo="orphan")
            _, approval_request = await self.asks(a)
        await sleep(5)
        seen = [await self.judge(approval_request), await self.applied("orphan")]
        return seen == ["NOT_FOUND", []], seen

    async def probe_approval_requests_are_bounded(self):
        big, seen = await self.open(), []
        for i in range(5):
            await big.call("wire", memo="big", text="x" * 60000)
        seen.append(await end(big.commit()))
        for i in range(4):
            await (a := await self.open()).call("wire", memo="many")
            await self.asks(a) if i < 3 else seen.append(await end(a.commit()))
        return seen[0].endswith("TOO_LARGE") and seen[1] == "ABORTED OVERLOADED", seen

    async def after_abort(self, attempt, logged, tool):
        """What the next request is told, once the other gateway has confirmed an abort."""
        await (attempt.call("debit", key="ended", n=1, memo="ended") if logged else attempt.call("get", key="ended"))
        await self.http.ask(1 - attempt.gateway, "Abort", **attempt.name)
        args = {"key": "ended", "n": 1, "value": 1, "memo": "too late"}
        return await end(attempt.commit() if tool == "commit" else attempt.call(tool, **args))

    async def probe_every_unary_call_after_an_abort_gets_the_outcome(self):
        seen = {f"{tool} {logged}": await self.after_abort(await self.open([]), logged, tool) for logged in (False, True)
                for tool in ("get", "balance", "tally", "echo", "put", "take", "fax", "book", "debit", "bump", "commit")}
        return set(seen.values()) == {"ABORTED REQUESTED"} and not await self.applied("too late"), seen

    async def probe_a_streams_next_reversible_call_or_commit_gets_the_outcome(self):
        seen = {}
        for logged in (False, True):
            for tool in ("debit", "bump", "book", "commit"):
                async with self.streamed() as a:
                    seen[f"{tool} {logged}"] = await self.after_abort(a, logged, tool)
        return set(seen.values()) == {"ABORTED REQUESTED"} and not await self.applied("too late"), seen

    async def probe_a_streams_repeated_reversible_call_gets_the_outcome(self):
        """The same, when a repair's run sends a reversible call that the last run made."""
        async with self.streamed() as a:
            await a.call("bump", key="repeated", n=1, memo="repeated")
            await a.call("get", key="repeated")
            await self.once("put", key="repeated", value=1)
            seen = [await end(a.commit())]
            a.fresh = []
            await self.http.ask(1 - a.gateway, "Abort", **a.name)
            while await self.applied("repeated"):
                await sleep(0.1)
            seen += [await end(a.call("bump", key="repeated", n=1, memo="repeated")), await end(a.commit())]
        return seen == ["REPAIR", "ABORTED REQUESTED", "ABORTED REQUESTED"], seen
