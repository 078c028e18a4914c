"""The workers of `sluice bench --sdk python`.

The bench draws every arrival into a file of plans, or submits each plan. This program runs them through the SDK, and
logs what it sent and was told. internal/lab/load/plans.go describes the plans, and internal/lab/history/lines.go the
log. The steps mean what they mean in internal/lab/load/script.go.
"""

import asyncio
import json
import os
import random
import string
import sys
import time
from functools import partial
from pathlib import Path

from pydantic_core import to_json

import sluice

MISTAKES = {"INVALID", "UNKNOWN_TOOL", "TOO_LARGE", "ID_REUSED", "REFUSED_AT_COMMIT"}
VALUED = {"get": "n", "balance": "balance", "quote": "price"}  # where the number is, if the answer is an object
NOISE = "".join(random.Random(1).choices(string.ascii_lowercase, k=256 << 10))


class Declined(sluice.Fail):
    """The workflow gives up after a refusal."""


class Withdrawn(sluice.Fail):
    """The workflow aborts by its own choice."""


def now():
    return time.time_ns() // 1000


def code_of(error):
    return error.code.name if isinstance(error, sluice.SluiceError) else ""


def status_of(error):
    if error is None:
        return "committed"
    if isinstance(error, Declined) or code_of(error) == "REFUSED_AT_COMMIT":
        return "declined"
    return "aborted" if isinstance(error, Withdrawn) else "failed"


def padding(workflow, index, size):
    start = (workflow * 7919 + index * 104729) % len(NOISE)
    piece = NOISE[start : start + size]
    while len(piece) < size:
        piece += NOISE[: size - len(piece)]
    return piece


class Branch:
    """One speculative copy of a workflow, and what it has paid over all its attempts."""

    def __init__(self, workflow, number, plan):
        self.workflow, self.number, self.plan, self.shape = workflow, number, plan, workflow.shape
        self.begin = {}  # when that of its attempt was sent and acknowledged
        self.ended = 0
        self.error = None
        self.think = self.repairs = self.rethinks = self.repeated = 0
        self.waits = []
        self.thought_in = {}  # by step, the last attempt that finished its pause
        self.called = set()
        self.placeholders = {}
        self.attempt, self.steps = 0, []  # of the latest run
        self.seen = []  # the steps of the attempt's last run that was not fenced
        self.fenced = self.outward = False  # as in history.Run

    async def run(self, tx):
        if self.attempt == self.workflow.attempt:
            self.repairs, self.seen = self.repairs + 1, self.seen if self.fenced else self.steps
        else:
            self.seen = []
        self.attempt, self.steps, self.fenced, self.outward = self.workflow.attempt, [], tx.fenced, False
        ending = await self.make_steps(tx, self.seen)
        name = f"t{self.attempt}.b{self.number}.r{tx.run}"
        self.workflow.log(
            "run",
            name=name,
            ending=ending,
            qty=self.plan["qty"],
            at=now(),
            declared=self.workflow.plan.get("declared"),
            steps=self.steps,
            fenced=self.fenced,
            outward=self.outward,
            **self.begin,
        )
        if ending == "refused":  # the caller of a submitted workflow goes by these words
            raise Declined("declined after a refusal")
        if ending == "withdrawn":
            raise Withdrawn("aborted by its own choice")
        return name

    async def make_steps(self, tx, seen):
        may_rethink = self.shape["rethink"]
        for index, step in enumerate(self.shape["steps"]):
            if self.plan["think"]:
                await tx.step(str(index), None, partial(self.pause, index), pure=True)
            made = await self.call(tx, index, step["verb"])
            self.steps.append(made)
            if may_rethink and index < len(seen) and any(made[f] != seen[index][f] for f in ("value", "refused")):
                may_rethink = False
                await tx.step(f"rethink {tx.run}", None, partial(self.rethink, tx.run), pure=True)
            if made["refused"] and not step["optional"]:
                return "refused"
        return "withdrawn" if self.plan["abort"] else "sealed"

    async def pause(self, index):
        self.outward = True
        await asyncio.sleep(self.plan["think"][index] / 1e6)
        if "until" in self.workflow.setup:
            self.workflow.log("pause", attempt=self.attempt, step=index, think=self.plan["think"][index])
        if index not in self.thought_in:
            self.think += self.plan["think"][index]
        elif self.thought_in[index] == self.attempt:
            self.repeated += 1
        self.thought_in[index] = self.attempt

    async def rethink(self, run):
        self.rethinks, self.outward = self.rethinks + 1, True
        await asyncio.sleep(self.plan["rethink"][run % len(self.plan["rethink"])] / 1e6)

    async def call(self, tx, index, verb):
        key = self.plan["keys"][index]
        made = {"verb": verb, "key": key, "amount": self.amount(verb, key), "value": 0, "refused": False}
        arguments = self.arguments(index, verb, key, made["amount"])
        made["sent"] = now()
        call = tx.start("put" if verb == "rewrite" else verb, arguments, repeat=True)
        try:
            answer = await call.result()
        except sluice.RefusedError:
            made["refused"] = True
            return made
        finally:
            made["answered"] = now()
            self.note_wait(index, made, call.waits)
        if verb in ("charge", "credit") and not self.shape["steps"][index]["stub"]:
            entry = {"account": key, "amount": -made["amount"] if verb == "charge" else made["amount"]}
            await tx.start("enter", {"id": arguments["memo"], "entry": entry}, repeat=True).result()
        elif verb == "book":
            self.placeholders[index] = answer
        elif verb in VALUED:
            made["value"] = answer[VALUED[verb]] if isinstance(answer, dict) else answer
        return made

    def note_wait(self, index, made, waits):
        self.outward |= bool(waits)
        if waits and index not in self.called and self.shape["steps"][index]["stub"]:
            requests = [[int(w.answered), round(w.elapsed * 1e6), round(w.service * 1e6)] for w in waits]
            self.waits.append({**made, "requests": requests})
        self.called.add(index)

    def amount(self, verb, key):
        qty = self.plan["qty"]
        if verb in ("put", "rewrite"):
            read = next((s["value"] for s in reversed(self.steps) if s["verb"] == "get" and s["key"] == key), 0)
            return read + qty if verb == "put" else (31 * read + qty) % 1_000_003
        if verb in ("charge", "credit") and self.shape["priced"]:
            return qty + sum(s["value"] for s in self.steps if s["verb"] in ("get", "balance")) % 10
        return qty if verb in ("check", "reserve", "restock", "charge", "credit") else 0

    def arguments(self, index, verb, key, amount):
        if verb == "quote":
            return {}
        if verb == "get":
            return {"key": key}
        if verb == "balance":
            return {"account": key}
        if verb in ("check", "reserve", "restock"):
            return {"key": key, "qty": amount}
        if verb in ("put", "rewrite"):
            return {"key": key, "value": amount if self.shape["steps"][index]["stub"] else {"n": amount}}
        memo = f"w{self.workflow.number}.t{self.attempt}.b{self.number}.s{index}"
        if verb in ("charge", "credit"):
            return {"account": key, "amount": amount, "memo": memo}
        effect = {"subject": key, "memo": memo, "padding": padding(self.workflow.number, index, self.shape["payload"])}
        return effect if verb == "book" else {**effect, "body": " ".join(self.mail_body())}

    def mail_body(self):
        for index, step in enumerate(self.steps):
            if step["refused"]:
                yield f"{step['verb']}{index}=refused"
            elif step["verb"] in VALUED:
                yield f"{step['verb']}{index}={step['value']}"
            elif step["verb"] == "book":
                yield f"book{index}={self.placeholders[index].ref('reference')}"


class Workflow(sluice.Observer):
    """Drives one arrival to its end, and writes its history."""

    def __init__(self, setup, log_file, plan):
        self.setup, self.log_file, self.plan = setup, log_file, plan
        self.number, self.shape, self.attempt = plan["workflow"], setup["shapes"][plan["shape"]], 0
        self.branches = [Branch(self, number, branch) for number, branch in enumerate(plan["branches"])]

    def log(self, kind, **fields):
        """Ends the process if it fails: a history with a hole cannot be checked, and the run must not commit."""
        try:
            self.log_file.write(to_json({"kind": kind, "workflow": self.number, **fields}) + b"\n")
            if self.setup["exposed"] or kind == "run":
                self.log_file.flush()
        except OSError as error:
            print(f"write the history: {error}", file=sys.stderr)
            os._exit(1)

    async def run(self, client):
        self.log("arrival", shape=self.plan["shape"], at=self.plan["at"])
        backoff = 0.01
        while True:
            deciding = await self.attempt_once(client)
            error = deciding.error
            if not isinstance(error, sluice.SluiceError) or code_of(error) in MISTAKES:
                break
            pause = error.retry_after + random.random() * backoff
            if now() + pause * 1e6 > self.plan["at"] + self.setup["patience"]:
                break
            await asyncio.sleep(pause)
            backoff = min(2 * backoff, 1)
        if status_of(error) == "failed":
            print(f"workflow {self.number} failed: {error!r}", file=sys.stderr)
        self.log(
            "end",
            status=status_of(error),
            code=code_of(error),
            at=deciding.ended,
            attempt=self.attempt,
            think=deciding.think,
            waits=deciding.waits,
            **{count: sum(getattr(b, count) for b in self.branches) for count in ("repairs", "rethinks", "repeated")},
        )
        self.branches.clear()  # they point back, so only the collector could free them

    async def attempt_once(self, client):
        """Returns the branch that committed; else one that failed, since it might have; else the last to give up."""
        self.attempt += 1
        try:
            result = await client.run(
                lambda tx: self.branches[tx.branch].run(tx),
                id=self.plan["id"],
                input=self.plan["shape"],
                scope=self.plan.get("scope", []),
                branches=len(self.branches),
                max_attempts=1,
                give_up_after=max(self.plan["at"] + self.shape["hang_limit"] - now(), 1) / 1e6,
                observer=self,
            )
            return self.branches[result.branch]
        except Exception as error:
            deciding = max(self.branches, key=lambda b: (status_of(b.error) == "failed", b.ended))
            if deciding.error is None:
                deciding.error, deciding.ended = error, now()
            return deciding

    def beginning(self, info):
        self.branches[info.branch].begin["begin_sent"] = now()

    def begun(self, info):
        self.branches[info.branch].begin["begin_acked"] = now()

    def ended(self, info, outcome, error):
        branch = self.branches[info.branch]
        branch.ended, branch.error = now(), error
        if outcome is not None:
            self.log(
                "outcome",
                attempt=self.attempt,
                branch=info.branch,
                state=outcome.state,
                epoch=outcome.epoch,
                name=outcome.value,
                code=code_of(outcome.error),
                at=branch.ended,
            )


class Stints(sluice.Observer):
    """Runs the attempts of submitted workflows. Only its first run says which workflow an attempt belongs to."""

    def __init__(self, setup, log_file):
        self.setup, self.log_file = setup, log_file
        self.begins, self.workflows = {}, {}  # by attempt

    async def run(self, tx, plan):
        if tx.attempt not in self.workflows:
            self.workflows[tx.attempt] = workflow = Workflow(self.setup, self.log_file, plan)
            workflow.attempt, workflow.branches[0].begin = tx.attempt.number, self.begins[tx.attempt]
            workflow.log("stint", attempt=workflow.attempt, started=self.begins[tx.attempt]["begin_sent"])
        return await self.workflows[tx.attempt].branches[0].run(tx)

    def beginning(self, info):
        self.begins[info] = {"begin_sent": now()}

    def begun(self, info):
        self.begins[info]["begin_acked"] = now()

    def ended(self, info, outcome, error):
        started = self.begins.pop(info)["begin_sent"]
        if workflow := self.workflows.pop(info, None):
            workflow.ended(info, outcome, error)
            paid = {name: getattr(workflow.branches[0], name) for name in ("waits", "repairs", "rethinks")}
            workflow.log("stint", attempt=workflow.attempt, started=started, at=now(), **paid)
            workflow.branches.clear()


async def serve(setup, log_file, clients):
    stints = Stints(setup, log_file)
    options = {"slots": 100_000, "loop": asyncio.get_running_loop(), "observer": stints}
    servers = await asyncio.gather(*(asyncio.to_thread(c.serve, {"bench": stints.run}, **options) for c in clients))
    while not os.path.exists(setup["until"]):
        await asyncio.sleep(0.1)
    await asyncio.gather(*(asyncio.to_thread(server.stop) for server in servers))


async def run_own(setup, log_file, clients, plans):
    async with asyncio.TaskGroup() as workflows:
        for plan in map(json.loads, plans):
            await asyncio.sleep((plan["at"] - now()) / 1e6)
            workflows.create_task(Workflow(setup, log_file, plan).run(clients[plan["worker"]]))
        await asyncio.sleep((setup["end"] - now()) / 1e6)  # a fault may yet hit an idle worker


async def main(plans):
    setup = json.loads(next(plans))
    tls = sluice.TLS(ca=Path(setup["ca"]).read_bytes()) if setup["ca"] else None

    def connect(name):
        local = setup["local_gateway"]
        return sluice.AsyncClient(setup["gateways"], local_gateway=local, name=name, tls=tls, connect_timeout=120)

    clients = await asyncio.gather(*(asyncio.to_thread(connect, name) for name in setup["workers"]))
    with open(setup["log"], "ab") as log_file:
        await (serve(setup, log_file, clients) if "until" in setup else run_own(setup, log_file, clients, plans))
    for client in clients:
        client.close()


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        asyncio.run(main(file))
