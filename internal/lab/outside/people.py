"""The operators, who approve, deny, answer, cancel and settle what is parked, while the faults go on."""

import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

UNKEYED = {"fax", "h_poke", "h_once"}
# A wild job's own mistakes, which park it. A retry may only repeat them, so the operator cancels it.
MISTAKES = re.compile(r"held until the commit: call it first|has too many (?:purchases|writes)|db2? answered 23514")


class People:
    def __init__(self, cluster):
        self.c, self.rng, self.words, self.pool = cluster, random.Random(cluster.seed), {}, ThreadPoolExecutor(16)
        self.cancelling, self.working, self.desk, self.pace = True, True, threading.Lock(), 0.3
        for duty in (self.approve, self.answer, self.cancel, self.resolve, self.retry):
            threading.Thread(target=self.repeat, args=[duty], daemon=True).start()

    def repeat(self, duty):
        while self.working and not self.c.over:
            duty()
            time.sleep(self.pace)

    @contextmanager
    def away(self):
        """Nobody settles a parked effect meanwhile."""
        with self.desk:
            yield

    def stop(self):
        self.working = False
        time.sleep(1)

    def tell(self, kind, method, event, /, **body):
        """Records what is about to be said, and then what came of it."""
        self.c.log(kind, **event)
        reply = self.c.ask(method, **body)
        self.c.log(kind + "_reply", **event, failed=reply.get("failed"), state=reply.get("state"))

    def approve(self):
        def judge(approval):
            id, digest = approval["workflow"], approval["digest"]
            kind = self.words.setdefault(digest, self.rng.choice(["APPROVE"] * 4 + ["DENY"]))
            effects = [[effect["tool"], effect["arguments"]] for effect in approval["preview"]["effects"]]
            self.tell(
                "judge",
                "Judge",
                {"id": id, "word": kind, "effects": effects},
                workflow=id,
                digest=digest,
                kind=kind,
                reason="no",
            )

        list(self.pool.map(judge, self.c.ask("ListApprovals").get("pending", [])))

    def answer(self):
        def answer(paused):
            id, key = paused["workflow"], paused["question"]["key"]
            word = self.words.setdefault((id, key), f"{id}/{self.rng.random()}")
            if self.cancelling and self.rng.random() < 0.1:
                self.pool.submit(
                    self.tell,
                    "cancel",
                    "Steer",
                    {"id": id},
                    workflow=id,
                    action="CANCEL",
                    reason="cancelled on purpose",
                )
            self.tell("answer", "Steer", {"id": id, "word": word}, workflow=id, action="ANSWER", key=key, answer=word)

        list(self.pool.map(answer, self.c.ask("ListSubmissions", state="PAUSED").get("submissions", [])))

    def cancel(self):
        if self.cancelling:
            state = self.rng.choice(["RUNNING", "RUNNING", "RUNNING", "WAITING", "AWAITING_APPROVAL", "APPROVED"])
            for id in [s["workflow"] for s in self.c.ask("ListSubmissions", state=state).get("submissions", [])[:2]]:
                self.tell("cancel", "Steer", {"id": id}, workflow=id, action="CANCEL", reason="cancelled on purpose")

    def retry(self):
        for parked in self.c.ask("ListSubmissions", state="PARKED").get("submissions", []):
            self.c.log("parked_submission", **parked)
            id = parked["workflow"]
            if MISTAKES.search(parked["reason"]):
                self.tell("cancel", "Steer", {"id": id}, workflow=id, action="CANCEL", reason="cancelled on purpose")
            else:
                self.c.ask("Steer", workflow=id, action="RETRY")

    def resolve(self):
        def resolve(parked):
            if (
                "still being resent" in parked["reason"]
            ):  # every failure here is an outage, so it must go away with nobody's help
                if (name := (parked["effect"], "resent")) not in self.words:
                    self.words[name] = True
                    self.c.log("resent", **parked)
                return
            undo, memo = parked.get("compensation", False), (parked.get("arguments") or {}).get("memo")
            if (name := (parked["effect"], parked["round"])) not in self.words:
                self.words[name] = True
                self.c.log("parked", **parked)
            word = {"action": "RETRY"}
            if memo and (parked["tool"] in UNKEYED or parked.get("in_doubt")) and not parked["tool"].startswith("pg_"):
                result = self.c.services("/settle", tool=parked["tool"], memo=memo, undo=undo)
                if result and "failed" in result:
                    return
                give_up = "GIVE_UP_AND_SEND_FOLLOWERS" if parked.get("has_followers_in_run") else "GIVE_UP"
                word = {"action": "DONE", "result": {"n": 0} | result} if result else {"action": give_up}
            if word["action"].startswith("GIVE_UP"):
                self.c.log("give_up", id=parked["workflow"])
            self.c.ask("Resolve", effect=parked["effect"], round=parked["round"], **word)
            if word["action"] == "GIVE_UP" and not undo:  # the call does not stand, so its workflow may make it again
                self.c.insist("Steer", workflow=parked["workflow"], action="RETRY")

        with self.desk:
            list(self.pool.map(resolve, self.c.ask("ListParked").get("parked", [])))
