"""Probes of docs/operations.md and guarantee 6, on a cluster with TLS and tokens."""
import asyncio
import contextlib
import json
import shutil
import signal
import ssl
from asyncio import create_task, sleep

import aiohttp
import sluice_pb2 as pb

import record
from client import Decided, Http, HttpAttempt, Rejected, Stream, Unanswered
from cluster import GATEWAYS, REPLICAS, free_port
from probes import Probes, end
from record import now

TOKENS = {"ann": ["worker", "--tools", "*"], "bob": ["worker", "--tools", "get,put,book"], "ops": ["operator"],
          "eye": ["viewer"], "few": ["worker", "--tools", "*", "--max-open", "2"]}
ADMIN = ["GetStatus", "GetActivity", "ListLeases", "ListWorkflows", "ListParked", "ListResolutions"]
PAGE = 'page = { service = "pager", resources = [], may_refuse = true, request = { path = "/page" } }\n'
CHECKPOINT_S = 12  # a backup is "a few seconds old"
REFUSAL_S, NEVER_S = 2, 1000


async def served(request):
    """Whether a request got an answer other than an error."""
    try:
        await request
        return True
    except (Rejected, Unanswered, json.JSONDecodeError):
        return False


class Operations(Probes):
    """Workflows run as ann unless a probe says otherwise."""
    staged = False  # set by a probe that leaves the services as the next one needs them

    async def boot(self):
        c, self.tokens = self.c, {}
        self.ca, self.certs, file = c.folder / "certs/ca.pem", c.folder / "certs/127.0.0.1", c.folder / "tokens.toml"
        for folder in ("certs", "foreign"):
            await c.cli("certs", c.folder / folder, "127.0.0.1")
        for name, role in TOKENS.items():
            self.tokens[name] = max((await c.cli("token", file, name, *role))[1].split(), key=len)
        self.by = {name: Http(c.gateways, self.ca, token) for name, token in self.tokens.items()}
        self.plain, c.http, self.http = c.http, self.by["ops"], self.by["ann"]
        await c.boot(["sluice.toml", "operations.toml"], [], ["--certs", self.certs], ["--certs", self.certs, "--tokens", file])
        return self

    async def tidy(self):
        for name in set(REPLICAS + GATEWAYS) - set(self.c.processes):
            self.c.start(name)
        await self.ready()
        if not self.staged:
            await super().tidy()
        self.staged = False

    async def page(self, gateway, path, who=None):
        """The status and the text of a GET."""
        headers = {"authorization": f"Bearer {self.tokens[who]}"} if who else {}
        try:
            async with self.plain.session.get(f"https://{self.c.gateways[gateway]}{path}", headers=headers,
                                              ssl=ssl.create_default_context(cafile=self.ca)) as reply:
                return reply.status, await reply.text()
        except aiohttp.ClientError:
            return None, ""

    async def ready(self):
        for gateway in (0, 1):
            while (await self.page(gateway, "/ready"))[0] != 200:
                await sleep(0.1)

    async def all_parked(self, n):
        while len(parked := (await self.by["ops"].insist("ListParked"))["parked"]) < n:
            await sleep(0.1)
        return parked

    async def landed(self, *memos):
        while len(set(await self.applied(*memos))) < len(memos):
            await sleep(0.1)
        await sleep(0.5)
        return await self.applied(*memos)

    async def leased(self, who):
        stream = Stream(self.c.gateways[0], self.ca, self.tokens[who])
        return stream, (await stream.ask(heartbeat=pb.Heartbeat(worker=who))).id

    async def listed(self, lease):
        return lease in [int(entry["id"]) for entry in (await self.by["ops"].insist("ListLeases"))["leases"]]

    def replica(self, name):
        return f"127.0.0.1:{self.c.ports[name]}"

    async def probe_only_a_token_reaches_a_gateway(self):
        seen, hashes = [], (self.c.folder / "tokens.toml").read_text()
        stolen = max(hashes.replace('"', " ").replace("'", " ").split(), key=len)
        for ca, token in ((self.ca, None), (self.ca, self.tokens["ops"][:-1]), (self.ca, stolen), (None, self.tokens["ops"])):
            http, stream = Http(self.c.gateways, ca, token), Stream(self.c.gateways[0], ca, token)
            seen += [m for m in ADMIN + ["ListTools"] if await served(http.ask(0, m))]
            seen += [m for m in ("Begin", "GetOutcome") if await served(http.ask(0, m, workflow="stranger"))]
            seen += ["Work"] * await served(stream.ask(heartbeat=pb.Heartbeat(worker="stranger")))
            await http.session.close()
        open_pages = [(await self.page(0, path))[0] for path in ("/health", "/ready", "/metrics", "/debug/pprof/")]
        kept = [name for name, token in self.tokens.items() if token in hashes]
        return not seen + kept and [s == 200 for s in open_pages] == [True, True, False, False], [seen, kept, open_pages]

    async def probe_only_a_node_reaches_a_replica(self):
        foreign, file = self.c.folder / "foreign/127.0.0.1", self.c.folder / "stolen"
        shutil.copy(self.ca, foreign / "ca.pem")  # it trusts the replica, so the replica must be the one to refuse
        asks = [[*command, *certs] for certs in ([], ["--certs", foreign])
                for command in (["replica", self.replica("r1")], ["backup", self.replica("r1"), file])]
        seen = await asyncio.gather(*(self.c.cli(*ask) for ask in asks))
        own = await self.c.cli("replica", self.replica("r1"), "--certs", self.certs)
        return all(code for code, _ in seen) and own[0] == 0 and not file.exists(), [seen, own]

    async def probe_nothing_is_open_beyond_loopback(self):
        serve = ["serve", "--cluster", "audit", "--replicas", ",".join(f"{r[1]}=127.0.0.1:{free_port()}" for r in REPLICAS)]
        gateway = [*serve, "--config", self.c.folder / "sluice.toml", "--listen"]
        asks = [[*gateway, f"{host}:{free_port()}", *flags] for host in ("", "0.0.0.0", "[::]")
                for flags in ([], ["--certs", self.certs], ["--tokens", self.c.folder / "tokens.toml"])]
        asks.append([*serve, "--id", 1, "--data", self.c.folder / "open", "--peer-listen", f":{free_port()}"])
        seen = [await self.c.cli(*ask, patience=3) for ask in asks]
        return all(code and "--insecure" in text for code, text in seen), seen

    async def probe_each_role_has_its_limits(self):
        await self.c.services(refuse=["role"])
        await self.once("page", memo="role")
        effect, a, seen = (await self.all_parked(1))[0]["effect"], await self.open([]), {}
        await a.call("debit", key="role", n=1, memo="role debit")
        await self.c.services(refuse=[])
        asks = {m: {} for m in ADMIN} | {"GetTimeline": {"workflow": "ann:" + a.name["workflow"]},
                                         "Begin": {"workflow": "role", "scope": ["unused/role"], "timeout_ms": 500},
                                         "Resolve": {"effect": effect, "round": 1, "action": "RETRY", "by": "ann"}}
        for who in ("bob", "eye", "ops"):
            seen[who] = [m for m, body in asks.items() if await served(self.by[who].ask(0, m, **body))]
            await served(self.by[who].ask(0, "Abort", **a.name | asks["GetTimeline"]))
            seen[who].append(await end(a.call("debit", key="role", n=1, memo="role debit")))
        seen["ann"] = await end(a.commit())
        by = (await self.by["eye"].insist("ListResolutions"))["resolutions"][0]["by"]
        views = ADMIN + ["GetTimeline"]
        while await self.applied("role debit"):  # the operator's abort must undo every debit
            await sleep(0.1)
        return by.startswith("ops:") and await self.landed("role") == ["role"] and seen == {
            "bob": ["Begin", "OK"], "eye": views + ["OK"], "ops": views + ["Resolve", "ABORTED REQUESTED"],
            "ann": "ABORTED REQUESTED"}, [seen, by]

    async def probe_a_read_after_an_operators_abort_gets_the_outcome(self):
        a = await self.open()
        await a.call("debit", key="ended", n=1, memo="ended")
        told = await self.by["ops"].ask(0, "Abort", **a.name | {"workflow": "ann:" + a.name["workflow"]})
        seen = [told["state"], await end(a.call("get", key="ended"))]
        return seen == ["ABORTED", "ABORTED REQUESTED"], seen

    async def probe_nobody_touches_anothers_workflow(self):
        a, bob, seen = await self.open(workflow="mine"), self.by["bob"], []
        await a.call("debit", key="mine", n=1, memo="mine")
        stream, lease = await self.leased("bob")
        for workflow in ("mine", "ann:mine", ":ann:mine", "../ann:mine"):
            name = a.name | {"workflow": workflow}
            for gateway in (0, 1):
                await served(bob.ask(gateway, "Call", **name, tool="put", arguments={"key": "mine", "value": "bob"}))
                await served(bob.ask(gateway, "Commit", **name, calls=1))
            await served(stream.ask(begin=pb.BeginRequest(**name, lease=lease, incarnation=5, scope=["unused/mine"])))
            await served(bob.ask(0, "Abort", **name))
        await stream.close()
        seen += [await end(a.commit("private")), await self.value("mine"), await self.applied("mine")]
        told = [await self.by[who].insist("GetOutcome", workflow=w) for who, w in
                (("bob", "mine"), ("bob", "ann:mine"), ("ann", "mine"), ("eye", "ann:mine"))]
        seen.append(["private" in json.dumps(outcome) for outcome in told])
        return seen == ["COMMITTED", None, ["mine"], [False, False, True, True]], seen

    async def probe_a_lease_serves_only_its_name(self):
        (ann, lease), (bob, own) = await self.leased("ann"), await self.leased("bob")
        seen = [await self.listed(lease)]
        for stream in (bob, ann):
            name = {"workflow": "leased", "attempt": 7}
            await served(stream.ask(begin=pb.BeginRequest(**name, lease=lease, scope=["unused/leased"])))
            await served(stream.ask(call=pb.CallRequest(**name, run=1, tool="put", arguments_json='{"key":"l","value":1}')))
            await served(stream.ask(commit=pb.CommitRequest(**name, run=1, calls=1)))
        start, clock = now(), 0
        while now() - start < 5 and await self.listed(lease):
            # Bob's own lease gives him a fresh clock, and shows that such heartbeats do renew.
            clock = (await bob.ask(heartbeat=pb.Heartbeat(lease=own, clock_us=clock))).clock_us
            with contextlib.suppress(Rejected):
                await bob.ask(heartbeat=pb.Heartbeat(lease=lease, clock_us=clock))
            await sleep(0.25)
        seen.append(now() - start < 5)
        await sleep(0.5)
        seen.append(await self.listed(own))
        await asyncio.gather(ann.close(), bob.close())
        seen += [(await self.by[who].insist("GetOutcome", workflow="leased"))["state"] == "COMMITTED" for who in ("bob", "ann")]
        return seen == [True, True, True, False, True], seen

    async def probe_a_heartbeat_for_anothers_lease_is_not_confirmed(self):
        (ann, lease), (bob, _) = await self.leased("ann"), await self.leased("bob")
        try:
            confirmed = bool(await bob.ask(heartbeat=pb.Heartbeat(lease=lease)))
        except Rejected:
            confirmed = False
        own = (await ann.ask(heartbeat=pb.Heartbeat(lease=lease))).id == lease
        await asyncio.gather(ann.close(), bob.close())
        return own and not confirmed, {"confirmed": confirmed, "the owner's is": own}

    async def probe_a_token_causes_effects_only_through_its_tools(self):
        listed = sorted(tool["name"] for tool in (await self.by["bob"].insist("ListTools"))["tools"])
        b = await HttpAttempt(self.by["bob"], 0, "tools", ["unused/tools"]).begin()
        seen = [await end(b.call(tool, key="t", n=1, memo="tools")) for tool in ("mail", "debit", "hold", "book")]
        seen.append(await end(b.commit()))
        stream, lease = await self.leased("bob")
        name, made = {"workflow": "smuggle", "attempt": 7}, pb.MadeCall(tool="fax", arguments_json='{"memo":"smuggled"}')
        await stream.ask(begin=pb.BeginRequest(**name, lease=lease, scope=["unused/smuggle"]))
        reply = await stream.ask(commit=pb.CommitRequest(**name, run=1, calls=1, made=[made]))
        await stream.close()
        await sleep(1)
        seen += [reply.HasField("repair"), await self.applied("smuggled", "tools")]
        return listed == ["book", "get", "put"] and seen == 3 * ["UNKNOWN_TOOL"] + [
            "HELD", "COMMITTED", True, ["tools", "tools"]], [listed, seen]

    async def probe_a_token_has_bounds(self):
        self.attempts += [HttpAttempt(self.by["few"], 0, f"few{i}", [f"unused/few{i}"]) for i in range(3)]
        seen = [await end(attempt.begin()) for attempt in self.attempts]
        seen += [await served(self.http.ask(0, "Begin", workflow="huge", input="x" * 2**22)), await self.once("get", key="few")]
        return seen == ["ANSWERED", "ANSWERED", "OVERLOADED", False, "COMMITTED"], seen

    async def probe_a_read_asks_its_service_once(self):
        seen = [await self.once("look", key="looked"), (await self.c.services())["reads"].get("looked")]
        return seen == ["COMMITTED", 1], seen

    async def probe_calls_wait_in_a_bounded_line(self):
        memos, calls = [f"line{i}" for i in range(10)], []
        await self.c.services(delay=dict.fromkeys(memos[:2], 3))
        attempts = [await self.open() for _ in memos]
        for attempt, memo in zip(attempts, memos):
            calls.append(create_task(end(attempt.call("queue", memo=memo))))
            await sleep(0.1)
        early, other = await self.applied(*memos), await self.once("put", key="line", value=1)
        await self.http.insist("Abort", **attempts[3].name)
        answers = await asyncio.gather(*calls)
        made = [memo for memo, attempt, answer in zip(memos, attempts, answers)
                if answer == "OK" and await end(attempt.commit()) == "COMMITTED"]
        await sleep(1)
        stood = sorted(await self.applied(*memos))
        return (not early and other == "COMMITTED" and stood == made and 4 <= len(made) <= 5
                and set(answers[6:]) == {"OVERLOADED"}), [early, other, answers, made, stood]

    async def probe_a_gateway_drains_on_sigterm(self):
        a = await self.open()
        await a.call("fax", memo="drained")
        await a.call("debit", key="drained", n=1, memo="before")
        self.c.signal("g1", signal.SIGTERM)
        await sleep(1.5)
        seen = [(await self.page(0, path))[0] == 200 for path in ("/health", "/ready")]
        seen += [await served(self.open()), await end(a.call("debit", key="drained", n=1, memo="after")), await end(a.commit())]
        seen += [await self.c.exited("g1", 10), await self.landed("before", "after", "drained")]
        return seen == [True, False, False, "OK", "COMMITTED", 0, ["before", "after", "drained"]], seen

    async def probe_a_second_signal_ends_the_drain(self):
        a = await self.open(timeout_ms=5000)
        await a.call("debit", key="second", n=1, memo="second")
        for _ in range(2):
            self.c.signal("g1", signal.SIGTERM)
            await sleep(0.5)
        code = await self.c.exited("g1", 3)
        while await self.applied("second"):
            await sleep(0.2)
        return code is not None, code

    async def probe_ready_needs_a_majority(self):
        self.c.net.sever(REPLICAS, REPLICAS)
        try:
            await sleep(4)
            seen = [(await self.page(0, path))[0] for path in ("/health", "/ready")]
        finally:
            self.c.net.cut.clear()
        return seen[0] == 200 and seen[1] not in (200, None), seen

    async def configure(self, old, new, park_unroutable=False):
        """Applies the file with one change, and waits until both gateways have had time to load it."""
        text, ops = (self.c.folder / "sluice.toml").read_text(), self.by["ops"]
        assert old in text, old
        version = (await ops.insist("GetConfiguration"))["version"]
        try:
            await ops.ask(0, "Configure", text=text.replace(old, new), replaces=version, park_unroutable=park_unroutable)
        except Rejected as error:
            return "refused" if "still owed" in error.args[0]["message"] else error.args[0]
        await sleep(1)
        return "applied"

    async def with_page(self, line, park_unroutable=False):
        """Gives the cluster another declaration of the tool `page`."""
        return await self.configure(PAGE, line, park_unroutable)

    async def probe_an_owed_tool_is_retired_but_not_changed(self):
        await self.c.services(down=["pager"])
        seen = [await self.once("page", memo="owed")]
        for change in ('"telex"', '"pager", tier = "bufferable"', '"pager", dedupe = "none"'):
            seen.append(await self.with_page(PAGE.replace('"pager"', change)))
        seen += [await self.with_page(""), await self.with_page(PAGE.replace('"pager"', '"pager", retired = true'))]
        seen.append(await served(self.once("page", memo="new")))
        await self.c.services(down=[])
        seen.append(await self.landed("owed"))
        await self.with_page(PAGE)
        return seen == ["COMMITTED"] + 4 * ["refused"] + ["applied", False, ["owed"]], seen

    async def probe_a_stranded_effect_is_parked_and_kept(self):
        await self.c.services(down=["pager"])
        seen = [await self.once("page", memo="stranded"), await self.with_page("", park_unroutable=True)]
        parked = (await self.all_parked(1))[0]
        await self.c.services(down=[])
        seen.append(await self.with_page(PAGE))
        await self.by["ops"].ask(0, "Resolve", effect=parked["effect"], round=parked["round"], action="RETRY")
        seen.append(await self.landed("stranded"))
        return seen == ["COMMITTED", "applied", "applied", ["stranded"]], seen

    async def stored(self, key, value):
        while (await self.c.services())["items"].get(key) != value:
            await sleep(0.1)

    async def back_up(self, file):
        """Waits for a checkpoint, with commits that owe nothing, and copies it."""
        start = now()
        while now() - start < CHECKPOINT_S:
            await self.once("get", key="backup")
            await sleep(0.2)
        return await self.c.cli("backup", self.replica("r2"), self.c.folder / file, "--certs", self.certs)

    async def restore(self, file, old):
        c = self.c
        c.kill(*set(REPLICAS + GATEWAYS) & set(c.processes))
        for name in REPLICAS:
            (c.folder / name).rename(c.folder / f"{old}-{name}")
        self.restored, code = now(), (await c.cli("restore", c.folder / file, "--id", 1, "--data", c.folder / "r1"))[0]
        for name in REPLICAS + GATEWAYS:
            c.start(name)
        await self.ready()
        for service in (await self.by["ops"].insist("GetStatus"))["services"]:
            if service["owed"]:
                await self.by["ops"].ask(0, "Resolve", action="RESEND", service=service["name"])
        return code

    def since_restore(self, ev):
        return [e for e in record.read(self.c.folder) if e["ev"] == ev and e["t"] > self.restored]

    async def refused(self, tool, key, **args):
        """Whether the call is refused on each gateway, within REFUSAL_S and by an error that names the record.

        Notes what came instead, and what then became of the commit."""
        verdicts = []
        for gateway in (0, 1):
            attempt, error = await self.open(gateway=gateway), None
            start = now()
            try:
                told = await attempt.call(tool, key=key, **args)
                error = told.get("error") if told["kind"] in ("REFUSED", "FAILED") else None
            except (Decided, Rejected) as reply:
                error = (told := reply.args[0]).get("error", told)
            except Unanswered:
                told = "UNANSWERED"
            took = now() - start
            verdicts.append(bool(error) and key in error["message"] and took < REFUSAL_S)
            self.seen.append({"call": [tool, key], "told": told, "s": round(took, 3), "refused": verdicts[-1],
                              "commit": None if error else await end(attempt.commit())})
            await self.http.insist("Abort", **attempt.name)
        return all(verdicts)

    async def probe_a_backup_is_taken_while_effects_are_owed(self):
        """Sets the scene for the next probe. No record write is owed, but the backup remembers a record's old value."""
        assert await self.configure('record_memory = "2s"', 'record_memory = "10m"') == "applied"
        await self.tidy()
        await self.once("put", key="backup", value=0)
        await self.stored("backup", 0)
        while sum(s["owed"] for s in (await self.by["ops"].insist("GetStatus"))["services"]):
            await sleep(0.1)
        await self.c.services(down=["pager", "fax"])
        kept, undecided = await self.open(workflow="kept"), await self.open()
        await kept.call("page", memo="owed at backup")
        await kept.call("fax", memo="fax at backup")
        await undecided.call("debit", key="backup", n=1, memo="open at backup")
        seen, loads = self.seen, (await self.c.services())["reads"].get("backup")
        seen += [await end(kept.commit()), await self.back_up("backup")]
        remembered = (await self.c.services())["reads"].get("backup") == loads
        seen.append(await end(undecided.commit()))
        await self.c.services(down=[])
        seen.append(await self.landed("owed at backup", "fax at backup"))
        later = await self.open(workflow="later")
        await later.call("put", key="backup", value="later")
        await later.call("page", memo="later")
        seen += [await end(later.commit()), await self.landed("later")]
        self.epoch = (await self.http.insist("GetOutcome", workflow="later"))["epoch"]
        return seen[0] == seen[2] == seen[4] == "COMMITTED" and seen[1][0] == 0 and remembered, [seen, remembered]

    async def probe_a_restore_does_what_its_table_says(self):
        seen = self.seen
        seen.append(await self.restore("backup", "old"))
        seen += [(await self.http.insist("GetOutcome", workflow=w))["state"] for w in ("kept", "later")]
        seen.append(sorted((p["service"], p["compensation"], p["in_doubt"]) for p in await self.all_parked(2)))
        again = await self.open(workflow="later")
        seen.append((await again.call("get", key="backup"))["value"])
        await again.call("page", memo="again")
        seen += [await end(again.commit()), await self.landed("again")]
        seen.append((await self.http.insist("GetOutcome", workflow="later"))["epoch"] > self.epoch)
        seen.append(await self.applied("open at backup", "owed at backup", "fax at backup"))
        seen.append(self.since_restore("store"))
        return seen == [0, "COMMITTED", "UNKNOWN", [("bank", True, True), ("fax", False, True)], "later", "COMMITTED",
                        ["again"], True, ["open at backup", "owed at backup", "fax at backup"], []], seen

    async def probe_a_disk_of_the_old_cluster_is_refused(self):
        c = self.c
        c.kill("r3")
        shutil.rmtree(c.folder / "r3")
        (c.folder / "old-r3").rename(c.folder / "r3")
        c.start("r3")
        await sleep(4)
        seen = [await c.cli("replica", self.replica("r3"), "--certs", self.certs), await self.once("put", key="old", value=1)]
        await c.exited("r3", 0)
        shutil.rmtree(c.folder / "r3")
        return seen[0][0] != 0 and seen[1] == "COMMITTED", seen

    async def probe_a_balance_with_a_parked_undo_is_refused(self):
        return await self.refused("balance", "backup"), self.seen

    async def probe_giving_up_a_restored_undo_keeps_the_call(self):
        for parked in await self.all_parked(2):
            await self.by["ops"].ask(0, "Resolve", effect=parked["effect"], round=parked["round"], action="GIVE_UP" if parked["compensation"] else "DONE")
        await sleep(1)
        a, seen = await self.open(), self.seen
        seen += [(await a.call("balance", key="backup"))["value"], await end(a.commit())]
        seen += [await self.applied("open at backup", "fax at backup"), await self.all_parked(0)]
        return seen == [record.FIRST_BALANCE - 1, "COMMITTED", ["open at backup", "fax at backup"], []], seen

    async def probe_a_backup_is_taken_while_a_write_and_mails_are_owed(self):
        """Sets the scene for the rest. After the backup the write and one mail land, and the record moves on."""
        await self.c.services(delay=dict.fromkeys(["moved", "sent mail", "unsent mail"], NEVER_S))
        seen = self.seen
        seen += [await self.once("put", key="moved", value="owed"), await self.once("mail", key="sent", memo="sent mail"),
                 await self.once("mail", key="unsent", memo="unsent mail"), (await self.back_up("backup2"))[0]]
        seen += [(await self.c.services())["items"].get("moved"), await self.applied("sent mail", "unsent mail")]
        await self.c.services(delay={"unsent mail": NEVER_S})
        await self.stored("moved", "owed")
        seen.append(await self.once("put", key="moved", value="later"))
        await self.stored("moved", "later")
        await self.landed("sent mail")
        seen.append(await self.applied("sent mail", "unsent mail"))
        self.staged = True
        return seen == 3 * ["COMMITTED"] + [0, None, [], "COMMITTED", ["sent mail"]], seen

    async def probe_a_restored_record_is_refused_while_its_write_is_on_its_way(self):
        self.c.kill(*REPLICAS, *GATEWAYS)
        await self.c.services(delay={"moved": NEVER_S})
        self.seen.append(code := await self.restore("backup2", "older"))
        while not self.since_restore("store"):
            await sleep(0.1)
        return await self.refused("get", "moved") and code == 0, self.seen

    async def probe_a_restored_write_is_parked_if_its_record_moved_on(self):
        self.seen.append(parked := await self.all_parked(1))
        self.seen.append(value := (await self.c.services())["items"]["moved"])
        return [(p["service"], p["compensation"]) for p in parked] == [("shop", False)] and value == "later", self.seen

    async def probe_a_record_with_a_parked_write_is_refused(self):
        return all([await self.refused("get", "moved"), await self.refused("put", "moved", value="too soon")]), self.seen

    async def probe_other_work_goes_on_beside_a_parked_write(self):
        a, seen = await self.open(), self.seen
        seen.append((await a.call("get", key="backup"))["value"])
        await a.call("put", key="beside", value=1)
        await a.call("page", memo="beside")
        seen.append(await end(a.commit()))
        seen.append(await self.landed("beside"))
        await self.stored("beside", 1)
        seen.append("shop" in [p["service"] for p in await self.all_parked(0)])
        return seen == ["later", "COMMITTED", ["beside"], True], seen

    async def probe_a_record_works_once_its_parked_write_is_done(self):
        parked = (await self.all_parked(1))[0]
        await self.by["ops"].ask(0, "Resolve", effect=parked["effect"], round=parked["round"], action="DONE")
        a, seen = await self.open(gateway=1), self.seen
        seen.append((await a.call("get", key="moved"))["value"])
        await a.call("put", key="moved", value="settled")
        seen.append(await end(a.commit()))
        await self.stored("moved", "settled")
        seen += [await self.value("moved"), await self.all_parked(0),
                 [e["value"] for e in self.since_restore("write") if e["key"] == "moved"]]
        return seen == ["later", "COMMITTED", "settled", [], ["settled"]], seen

    async def probe_restored_lookup_effects_appear_once(self):
        await self.landed("sent mail", "unsent mail")
        await sleep(2)  # beyond another attempt's deadline
        seen = [await self.applied("sent mail", "unsent mail"), [e["memo"] for e in self.since_restore("request") if e["op"] == "mail"],
                [p for p in await self.all_parked(0) if p["service"] == "post"]]
        return seen[0] == ["sent mail", "unsent mail"] and "sent mail" not in seen[1] and not seen[2], seen
