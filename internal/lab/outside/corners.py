"""Probes of the corners where two rules meet: undos behind a failing call, declines, refusals over a wait, tokens'
shares, versions and a panic.
"""

import itertools
import json
import random
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import builds
from cluster import GATEWAYS, members, post, until
from faults import Gateways, OneAtATime, Replicas
from probes import change, python, reaches, say_yes, standing, state, submit
from records import lines
from verdicts import EARLY_TURN, FAILED_READ, REPEATED, UNCHECKED

RETRY_TIMEOUT, RETRY_FOR = 3, 10
IMPATIENT = {'timeout = "1500ms"': f'timeout = "1500ms"\nretry_timeout = "{RETRY_TIMEOUT}s"'}
ATTENDED = 8
UNUSABLE = (  # its answer is too large
    'unusable = { service = "db", tier = "read", resources = ["orders/{key}"], '
    """request = { sql = "SELECT repeat($1::text, 4000000) AS text", params = ["{key}"] } }"""
)


def history(c, id):
    """What the services did for a workflow, in order: a call's memo, or its memo after a minus for its undo."""
    events = lines(c.folder / "services.jsonl")
    memos = {
        event["id"]: event["args"]["memo"]
        for event in events
        if event["k"] == "effect" and event["args"]["memo"].startswith(id + "#")
    }
    return [
        "-" * (event["k"] == "undo") + memos[event["id"]][len(id) + 1 :]
        for event in events
        if event["k"] in ("effect", "undo") and event["id"] in memos
    ]


def listed(c, id):
    return [parked for parked in c.insist("ListParked", limit=1000)["parked"] if parked["workflow"] == id]


def failing(c, _):
    """The last of three calls to one service keeps failing, and its workflow aborts. Then the failures end by
    themselves, or an operator settles the call, while nodes are killed.
    """
    c.boot()

    def abort(id, mishap):
        c.services("/control", failing={id + "#c": mishap})
        names = {"workflow": id, "attempt": 1}
        c.ask("Begin", "g1", **names)
        for name in "abc":
            tool, arguments = change("debit", f"a{id}{name}", f"{id}#{name}")
            c.ask("Call", "g1", 1 if name == "c" else 20, **names, tool=tool, arguments=arguments)
        c.insist("Abort", **names)

    def judge_order(id, reached):
        due = ["a", "b", *["c", "-c"] * reached, "-b", "-a"]
        until(lambda: len(history(c, id)) >= len(due), 40, 0.5)
        c.judge("undos go newest first", history(c, id) == due, [id, history(c, id), listed(c, id)])

    for kill in (False, True):
        if kill:
            c.boot_group(1)
        alone = {f"alone-{mishap}-{kill}": mishap for mishap in ("error", "broken", "busy", "lost")}
        settled = {
            f"{word}-{kill}": mishap
            for word, mishap in (("DONE", "broken"), ("GIVE_UP", "error"), ("RETRY", "error"), ("raced", "error"))
        }
        c.log("fault", lane="services", fault="failing")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda each: abort(*each), (alone | settled).items()))
        for id in settled:
            c.judge(
                "a call that always fails is listed, and can be settled",
                until(lambda: listed(c, id), 40, 0.5),
                [id, history(c, id)],
            )
        if kill:
            c.log("fault", lane="nodes", fault="kill_all")
            c.kill(*GATEWAYS, *members(0))
            c.start(*GATEWAYS, *members(0))
        for id in settled:
            word, replies = id.split("-")[0], []
            for turn in range(2):
                for parked in until(lambda: listed(c, id), 0 if turn else 40, 0.5):
                    if (
                        word == "raced" and not turn
                    ):  # a resend lands after the operator has found that the call had no effect
                        c.services("/control", failing={id + "#c": "broken"})
                        until(lambda: "c" in history(c, id), 20)
                    made = "c" in history(c, id) and (turn or word != "raced")
                    result = {"result": c.services("/settle", tool="debit", memo=id + "#c")} if made else {}
                    action = "DONE" if made else "GIVE_UP" if word == "raced" else word
                    if action == "RETRY" and turn:
                        c.services("/control", failing={id + "#c": ""})
                    replies.append(
                        [
                            parked,
                            c.insist(
                                "Resolve", effect=parked["effect"], round=parked["round"], action=action, **result
                            ),
                        ]
                    )
                    time.sleep(2)
            c.log("settled", id=id, replies=replies)
            c.services("/control", failing={id + "#c": ""})
            c.judge(
                "a call that always fails is listed, and can be settled",
                replies and "failed" not in replies[-1][1] and not listed(c, id),
                [id, replies],
            )
            judge_order(id, word != "GIVE_UP")
        with ThreadPoolExecutor(
            8
        ) as pool:  # the same ids and the same accounts are used again, while their calls are listed
            again = [
                pool.submit(c.workflow, name, [change("debit", f"a{id}a", "again")], None, 60)
                for id in alone
                for name in (id, id + "-rival")
            ]
            time.sleep(RETRY_TIMEOUT)
            for id in alone:
                c.services("/control", failing={id + "#c": ""})
        for answers, end in (job.result() for job in again):
            errors = [
                error
                for reply in (*answers, end)
                if (error := reply if "failed" in reply else reply.get("outcome", {}).get("error"))
            ]
            c.judge("a fault gives no final error", not errors or errors[0].get("retryable"), errors[:1])
        for id in alone:
            judge_order(id, True)
            c.judge("a call that is listed and resent needs no operator", not listed(c, id), listed(c, id))


def declines(c, _):
    """Another program counts up two rows, two balances and two tallies in turn. Workflows read some of them and
    decline, while nodes fail. What they saw must have held at one moment of their attempt, but for the
    tools that their outcome names as unchecked.
    """
    c.boot()
    reads = [("pg_get", "g1"), ("balance", "a1"), ("tally", "t1"), ("pg_get", "g2"), ("balance", "a2"), ("tally", "t2")]
    steps, end, seen = [0, 0], time.time() + 60, []  # how many of its writes have begun, and how many have ended

    def count():
        for tool, key in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(reads)):
            steps[0] += 1
            if tool == "tally":
                assert "id" in post(
                    c.address("services") + "/board/bump",
                    {"key": key, "n": 1, "memo": "outsider"},
                    60,
                    **{"Idempotency-Key": str(steps[0])},
                )
            else:
                assert (
                    c.services("/enter", key=key, n=1)
                    if tool == "balance"
                    else c.sql(f"UPDATE registers SET n = n + 1 WHERE key = '{key}'").returncode == 0
                )
            steps[1] += 1
            time.sleep(random.choice([0, 0, 0.02, 0.1, 0.4]))

    def decline(id, rng):
        gateway, names, first = rng.choice(GATEWAYS), {"workflow": id, "attempt": 1}, steps[1]
        calls = [(tool, {"key": key}) for tool, key in rng.sample(reads, rng.randint(1, 4))]
        for extra in rng.sample(
            [
                change("debit", "a" + id, id),
                ("get", {"key": "r1"}),
                ("pg_give", {"key": "q1", "n": 1}),
                change("bump", "t" + id, id),
            ],
            rng.randint(0, 2),
        ):
            calls.insert(rng.randint(0, len(calls)), extra)
        if "failed" in c.ask("Begin", gateway, 20, **names):
            return time.sleep(0.1)
        repairs = 0
        while repairs < 20:
            told = {}
            for tool, arguments in calls:
                if "answer" not in (reply := c.ask("Call", gateway, 20, **names, tool=tool, arguments=arguments)):
                    return c.insist("Abort", **names)
                told[tool, arguments["key"]] = reply["answer"].get("value")
                time.sleep(rng.choice([0, 0, 0.05]))
            if "repair" not in (reply := c.ask("Commit", gateway, 30, **names, calls=len(calls), decline="no")):
                break
            repairs += 1
        seen.append(declined := reply.get("outcome", {}).get("declined"))
        if declined:
            # Only an opaque tool may be unchecked, or a balance that has sent the run back.
            unchecked = set(reply["outcome"].get("unchecked", ()))
            opaque = {tool for tool, _ in calls} & {"tally", "bump"}
            c.judge(
                UNCHECKED,
                opaque <= unchecked <= opaque | ({"balance", "debit"} if repairs else set()),
                [id, calls, "unchecked", sorted(unchecked), "after repairs", repairs],
            )
            told = {read: value for read, value in told.items() if read[0] not in unchecked}
            counts = {
                i: told[read] - 5000 if read[0] == "balance" else told[read]["n"]
                for i, read in enumerate(reads)
                if read in told
            }
            held = any(
                all(n == (step + len(reads) - 1 - i) // len(reads) for i, n in counts.items())
                for step in range(first, steps[0] + 1)
            )
            c.judge("a decline saw one moment", held, [id, calls, counts, "between the writes", first, steps[0]])

    def caller(number):
        rng = random.Random(f"{c.seed}/{number}")
        for i in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            decline(f"d{number}-{i}", rng)

    lanes = [
        Replicas(c, 0, ["kill", "restart", "pause"], rest=(5, 10)),
        Gateways(c, ["restart", "pause", "resets", "slow_links"], rest=(2, 5)),
    ]
    lanes[1].nodes = lambda: GATEWAYS
    with ThreadPoolExecutor(11) as pool:
        for job in [
            pool.submit(count),
            *(pool.submit(lane.play, end) for lane in lanes),
            *(pool.submit(caller, number) for number in range(8)),
        ]:
            job.result()
    c.log("declines", ended=len(seen), validated=sum(map(bool, seen)))
    assert any(seen), "no decline was validated"


def outlasted(c, _):
    """Four services are down for several times their `retry_for`, while nodes are killed. Nothing may be parked
    meanwhile, and the backlog must drain with nobody's help.
    """
    c.boot()
    c.boot_group(1)
    ids, listings = [f"owed-{i}" for i in range(40)], []
    for id in ids:  # these are undone during the outage
        c.ask("Begin", "g1", workflow="un" + id, attempt=1)
        for tool, key in (("debit", "a"), ("swap", "t"), ("credit", "p")):
            c.ask(
                "Call",
                "g1",
                20,
                workflow="un" + id,
                attempt=1,
                **dict(zip(("tool", "arguments"), change(tool, key + id, f"un{id}#{tool}"), strict=False)),
            )
    c.log("fault", lane="services", fault="outage")
    c.services("/control", down=["post", "board", "depot", "bank"])
    for id in ids:
        c.insist("Abort", workflow="un" + id, attempt=1)
        assert (
            state(
                c.workflow(
                    id,
                    [
                        change("note", "n" + id, id),
                        change("mail", id[-1], id),
                        ("count_add", {"key": "c" + id, "n": 1}),
                    ],
                    patience=20,
                )[1]
            )
            == "COMMITTED"
        )
    lanes, end = (
        [Replicas(c, group, ["kill", "restart"], rest=(4, 8)) for group in (0, 1)]
        + [Gateways(c, ["kill", "restart"], rest=(4, 8))],
        time.time() + 4 * RETRY_FOR,
    )
    lanes[2].nodes = lambda: GATEWAYS

    def drained():
        listings.extend(c.insist("ListParked", limit=1000)["parked"])
        return c.insist("GetStatus").get("held_effects") == 0

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(lane.play, end) for lane in lanes]
        until(lambda: drained() or all(job.done() for job in jobs), 150, 0.5)
    c.services("/control", down=[])
    c.judge("everything drains", until(drained, 90, 0.5))
    c.judge("an outage parks nothing", not listings, [len(listings), listings[:2]])
    counts = c.services("/state")["records"]
    for id in ids:
        c.judge(
            "each effect of a commit appears once",
            standing(c, id) == ["mail", "note"] and counts.get("c" + id, {}).get("value") == 1,
            [id, standing(c, id)],
        )
        told = history(c, "un" + id)
        c.judge(
            "undos go newest first",
            sorted(told[3:]) == ["-credit", "-debit", "-swap"] and told.index("-credit") < told.index("-debit"),
            [id, told],
        )


def withdrawn(c, _):
    """What is left of two promises that level 4 withdrew: a run catches a read's error, and a yes is spoiled."""
    c.boot()
    names = {"workflow": "caught", "attempt": 1}
    c.ask("Begin", "g1", 30, **names)
    calls = [("unusable", {"key": "t1"}), change("bump", "t2", "caught#1"), change("mail", "m1", "caught#2")]
    answers = [c.ask("Call", "g1", 30, **names, tool=tool, arguments=arguments) for tool, arguments in calls]
    end = c.ask("Commit", "g1", 30, **names, calls=1)  # only the mail counts, since the others fail
    c.judge(FAILED_READ, state(end) == "ABORTED" and "its read unusable" in json.dumps(end), end)

    def quote(id):
        names = {"workflow": id, "attempt": 1}
        n = c.ask("Call", "g1", 30, **names, tool="get", arguments={"key": "r1"})["answer"]["value"]["n"]
        c.ask("Call", "g1", 30, **names, tool="wire", arguments=change("wire", "z", id, n)[1])
        return c.ask("Commit", "g1", 30 * ATTENDED, **names, calls=2)

    def finish(pending):
        """Follows the repairs that the sales cause. It gets only one more yes, which must not be spoiled."""
        reply = pending.result()
        while "repair" in reply:
            reply = quote("quote")
        return reply

    def sell(n):
        began = time.time()
        _, end = c.workflow(f"sale{n}", [("put", {"key": "r1", "value": {"n": n}})], patience=30)
        assert state(end) == "COMMITTED", end
        return time.time() - began

    def shown():
        return c.insist("ListApprovals").get("pending", [])

    def approve():
        for request in shown():
            c.insist("Judge", workflow=request["workflow"], digest=request["digest"], kind="APPROVE")

    sell(1)
    with ThreadPoolExecutor(3) as pool:
        c.ask("Begin", "g1", 30, workflow="quote", attempt=1)
        first = pool.submit(quote, "quote")
        assert until(shown, 30), "nobody is asked"
        waited = sell(2)
        c.judge("a waiting workflow blocks nobody", waited < ATTENDED / 2, waited)
        approve()
        assert "repair" in first.result(), first.result()
        second = pool.submit(quote, "quote")
        assert until(shown, 30), "nobody is asked again"
        since, waited = time.time(), sell(3)  # the person is away
        c.judge(REPEATED, waited < ATTENDED + 3, ["a sale waited for", waited])
        approve()
        assert "repair" in second.result(), second.result()
        third = pool.submit(quote, "quote")
        assert until(shown, 20 * ATTENDED), "the request is never shown"
        rested = time.time() - since - waited
        c.judge(EARLY_TURN, ATTENDED / 3 - 1 < rested < ATTENDED, ["it was shown after", rested])
        c.judge(EARLY_TURN, (held := sell(4)) < 2, ["a sale waited for", held])

        last, sales = pool.submit(finish, third), itertools.count(5)
        while until((sale := pool.submit(sell, next(sales))).done, 2):  # the record is in use, so it must rest
            assert time.time() - since < 20 * ATTENDED, "the request's turn never came"
            time.sleep(0.5)
        again = time.time() - 2 - since
        c.judge(REPEATED, again > 10 * (waited - 2), [waited, "and again after", again])
        approve()
        c.judge(REPEATED, state(last.result()) == "COMMITTED", last.result())
        sale.result()
    c.judge(FAILED_READ, history(c, "caught") == [], answers)


def refusals(c, _):
    """A call is refused, a later one on its resource is not, and people are asked three times. The refusal's cause ends
    before one of their answers, or never.
    """
    c.boot()
    c.boot_worker("go1")
    shapes = list(itertools.product(("debit", "h_swap", "book"), ("ask", "wire"), (0, 1, 2, None)))
    refusing = {f"no{i}#first~0" for i, (tool, _, _) in enumerate(shapes) if tool != "debit"}
    c.services("/control", refusing=list(refusing))
    for i, (tool, last, lifted) in enumerate(shapes):
        id, key = f"no{i}", {"debit": "p", "h_swap": "e", "book": "v"}[tool] + str(i)
        submit(
            c,
            id,
            change(tool, key, id + "#first", 100),
            change(tool, key + "b" * (tool == "book"), id + "#second", 30),
            {"do": "ask"},
            {"do": "ask"},
            {"do": "ask"} if last == "ask" else change("wire", "z", id + "#wire"),
        )
        for wait in range(3):
            status = reaches(c, id, "PAUSED", "AWAITING_APPROVAL", "COMMITTED", "FAILED", "PARKED")
            if wait == lifted:
                refusing.discard(id + "#first~0")
                c.services("/enter", key=key, n=100) if tool == "debit" else c.services(
                    "/control", refusing=list(refusing)
                )
            if wait < 2 and "question" in status:
                c.insist("Steer", workflow=id, action="ANSWER", key=status["question"]["key"], answer="yes")
        if c.judge("a repair ends", (status := say_yes(c, id)).get("state") == "COMMITTED", [shapes[i], status]):
            first, second = (told for _, _, told in status["outcome"]["result"]["calls"][:2])
            c.judge(
                "no answer is kept over a wait for a person",
                (first == "refused") == (lifted is None) and second != "refused",
                [shapes[i], first, second],
            )
            if tool == "h_swap":
                c.judge(
                    "hosted functions replay",
                    second["n"] == (0 if first == "refused" else 100),
                    [shapes[i], first, second],
                )
            due = [tool, "hold"] if tool == "book" else [tool]
            c.judge(
                "each effect of a commit appears once",
                until(
                    lambda: (
                        (standing(c, id + "#first~0"), standing(c, id + "#second~0"))
                        == (due * (first != "refused"), due)
                    ),
                    20,
                ),
                [shapes[i], history(c, id)],
            )


def kept(c, _):
    """Submitted workflows charge, and then read a store that is down for many passes. Meanwhile others change what they
    have used, some are cancelled, and nodes are killed.
    """
    c.boot()
    c.boot_worker("go1")
    c.log("fault", lane="services", fault="outage")
    c.services("/control", down=["shop"])
    cases = list(enumerate(["left", "rival", "paid", "cancelled"] * 3))
    for i, _ in cases:
        id = f"kept{i}"
        submit(
            c,
            id,
            ("balance", {"key": f"a{i}"}),
            change("debit", f"a{i}", id + "#debit"),
            change("swap", f"t{i}", id + "#swap", 7),
            ("get", {"key": f"r{i}"}),
            change("mail", f"m{i}", id + "#mail"),
        )
    time.sleep(8 * RETRY_TIMEOUT)
    for i, case in cases:
        if case == "rival":
            rival = until(
                lambda: (
                    state((made := c.workflow(f"rival{i}", [change("swap", f"t{i}", "rival", 5)], patience=30))[1])
                    == "COMMITTED"
                    and made
                ),
                60,
            )
            c.judge("records and tools replay", rival and rival[0][0]["answer"]["value"]["n"] == 0, rival)
        elif case == "paid":
            c.services("/enter", key=f"a{i}", n=100)
        elif case == "cancelled":
            c.insist("Steer", workflow=f"kept{i}", action="CANCEL", reason="cancelled on purpose")
    c.log("fault", lane="nodes", fault="kill_all")
    c.kill(*GATEWAYS, *members(0))
    c.start(*GATEWAYS, *members(0))
    time.sleep(3 * RETRY_TIMEOUT)
    c.services("/control", down=[])
    for i, case in cases:
        id, status = f"kept{i}", reaches(c, f"kept{i}", "COMMITTED", "FAILED")
        c.judge(
            "a submitted workflow fails only for a stated cause",
            status.get("state") == ("FAILED" if case == "cancelled" else "COMMITTED"),
            [case, status],
        )
        due = [[tool] * (status.get("state") == "COMMITTED") for tool in ("debit", "swap", "mail")]
        c.judge(
            "each effect of a commit appears once",
            until(lambda: [standing(c, f"{id}#{tool}~0") for tool in ("debit", "swap", "mail")] == due, 30),
            [case, history(c, id)],
        )
        c.log("kept", case=case, history=history(c, id))
        if status.get("state") == "COMMITTED":
            told = [told for _, _, told in status["outcome"]["result"]["calls"]]
            c.judge("records and tools replay", told[2]["n"] == 5 * (case == "rival"), [case, told])
            c.judge("balances replay", told[0] == 5000 or (case == "paid" and told[0] == 5100), [case, told])


def shares(c, _):
    """One token takes all the room for approvals, and then as much of a small gateway's memory as it can. Another must
    still get its work done.
    """
    c.boot()
    tokens, rule = c.folder / "tokens.toml", "a token that fills a bound leaves others their share"
    ann, eve = (c.cli("token", tokens, name, "worker", "--tools", "*")[1].split()[0] for name in ("ann", "eve"))
    boss = c.cli("token", tokens, "boss", "operator")[1].split()[0]
    c.kill(*GATEWAYS)
    c.commands["g1"][0].extend(["--tokens", str(tokens)])
    c.commands["g1"][1]["GOMEMLIMIT"] = "256MiB"
    c.start("g1")
    until(lambda: c.cli("ready", c.address("g1"))[0], 30)

    def ask(token, method, patience=30, **body):
        return post(f"{c.address('g1')}/v1/{method}", body, patience, Authorization="Bearer " + token)

    def run(token, id, calls, commit=True, patience=30):
        names = {"workflow": id, "attempt": 1}
        for method, body in [
            ("Begin", {}),
            *(("Call", {"tool": tool, "arguments": arguments}) for tool, arguments in calls),
            *[("Commit", {"calls": len(calls)})] * commit,
        ]:
            if "failed" in (reply := ask(token, method, patience, **names, **body)) or state(reply) not in (
                None,
                "OPEN",
            ):
                break
        return reply

    def overloaded(reply):
        return (error := reply.get("outcome", {}).get("error", reply)).get("code") == "OVERLOADED" and error.get(
            "retryable"
        )

    def pending():
        return {each["workflow"]: each["digest"] for each in ask(boss, "ListApprovals", limit=1000).get("pending", [])}

    c.log("fault", lane="workers", fault="greedy")
    with ThreadPoolExecutor(40) as pool:
        greedy = [pool.submit(run, eve, f"wire{i}", [change("wire", "z", "eve")]) for i in range(24)]
        c.judge(
            rule,
            until(lambda: sum(job.done() for job in greedy) == 8 and len(pending()) == 16, 20)
            and all(overloaded(job.result()) for job in greedy if job.done()),
            ["the bound", pending()],
        )
        modest = pool.submit(run, ann, "wire", [change("wire", "z", "ann")])
        c.judge(rule, until(lambda: "ann:wire" in pending(), 10), ["an approval", modest.done() and modest.result()])
        for id, digest in pending().items():
            ask(boss, "Judge", workflow=id, digest=digest, kind="APPROVE" if id == "ann:wire" else "DENY", reason="no")
        c.judge(
            rule,
            state(modest.result()) == "COMMITTED"
            and until(lambda: standing(c, "ann") == ["wire"], 10)
            and not standing(c, "eve"),
            modest.result(),
        )

    def large(i):
        return [("docs.put", {"key": f"big/{i}/{k}", "value": "x" * 60000}) for k in range(10)]

    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda i: run(eve, f"large{i}", large(i), commit=False), range(600)))
    failures = [reply for reply in replies if "answer" not in reply]
    c.judge(
        rule,
        failures and all(map(overloaded, failures)),
        ["memory", len(failures), [reply for reply in failures if not overloaded(reply)][:2]],
    )
    c.judge(rule, state(reply := run(ann, "large", large("ann"))) == "COMMITTED", ["beside a full share", reply])
    c.log(
        "memory",
        refused=len(failures),
        peak=[
            line for line in Path(f"/proc/{c.processes['g1'].pid}/status").read_text().splitlines() if "VmHWM" in line
        ],
    )
    for i in range(600):
        ask(eve, "Abort", workflow=f"large{i}", attempt=1)
    c.judge(
        rule,
        until(lambda: state(run(eve, f"again{random.random()}", large("eve"))) == "COMMITTED", 20, 1),
        "the share was not given back",
    )


def steps(c, _):
    """One gateway or the leader is lost at a time, while a healthy worker runs workflows that share nothing."""
    c.boot()
    with ThreadPoolExecutor(1) as pool:
        done, lane, end = pool.submit(python, c, "steps", 70), OneAtATime(c), time.time() + 55
        assert until(lane.leases, 30)
        for name in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(("g1", None, "g2"))):
            c.log("fault", lane="nodes", fault="lose")
            lane.lose(name or c.leader(0))
            lane.settle("lose")
            time.sleep(1)
    until(lambda: not c.insist("GetStatus").get("held_effects"), 30)
    made = Counter(event["args"]["memo"] for event in lines(c.folder / "services.jsonl") if event["k"] == "effect")
    for step, times in json.loads(done.result()).items():
        id = step.split("/")[0]
        c.judge(
            "a lost node repeats no step and no call",
            times == made[id + "#debit"] == made[id + "#mail"] == 1,
            [step, times, made[id + "#debit"], made[id + "#mail"]],
        )


def contracts(c, _):
    """A function's worker ends while a call of it is open, and the workflow aborts. Then workers with another contract,
    another version and the old one start.
    """
    c.boot()
    names, rule = {"workflow": "loan", "attempt": 1}, "a contract is fixed, and an undo keeps its version"
    with ThreadPoolExecutor(1) as pool:
        old = pool.submit(python, c, "offer", 1, "shelf", 10)
        assert until(lambda: "lend" in str(c.ask("ListTools", "g1")), 30)
        c.ask("Begin", "g1", **names)
        assert "answer" in c.ask("Call", "g1", 10, **names, tool="lend", arguments={"n": 1})
        c.judge(rule, (said := python(c, "offer", 1, "other", 0)) == "refused", ["while it is offered", said])
        old.result()
    c.insist("Abort", **names)
    c.log("fault", lane="nodes", fault="kill_all")
    c.kill(*GATEWAYS, *members(0))
    c.start(*GATEWAYS, *members(0))
    until(lambda: all(c.cli("ready", c.address(name))[0] for name in GATEWAYS), 60)
    for version, contract, due in ((1, "other", "refused"), (2, "other", ""), (1, "shelf", "undo 1 of1")):
        c.judge(
            rule,
            (said := python(c, "offer", version, contract, 8)) == due,
            ["while it is owed", version, contract, said],
        )


def remembered(c, _):
    """`outcome_memory` is 10 s. An id stays committed for that long, and for as long as its mail is owed, while a home
    is added and every node is killed.
    """
    c.boot()
    c.services("/control", down=["post"])
    ids, rule = [], "an id commits once, and all hear the same"

    def ask_again(id, calls, epoch, end):
        while time.time() < end:
            reply = c.workflow(id, calls)[1]
            c.judge(
                rule,
                time.time() > end or state(reply) != "COMMITTED" or reply["outcome"]["epoch"] == epoch,
                [id, epoch, reply],
            )
            reply = c.ask("GetOutcome", workflow=id)
            c.judge(rule, time.time() > end or "failed" in reply or reply.get("epoch") == epoch, [id, epoch, reply])
            time.sleep(0.3)

    def commit(id, tool, end):
        began, calls = time.time(), [change(tool, id, id)]
        if state(reply := c.workflow(id, calls)[1]) == "COMMITTED":
            ids.extend([id] * (tool == "mail"))
            ask_again(id, calls, reply["outcome"]["epoch"], end if tool == "mail" else began + 10)

    def faults():
        time.sleep(3)
        c.boot_group(1)
        for names in (members(1), [*members(0), *GATEWAYS]):
            time.sleep(6)
            c.log("fault", lane="nodes", fault="kill_all")
            c.kill(*names)
            c.start(*names)

    with ThreadPoolExecutor(64) as pool:
        end, jobs = time.time() + 45, [pool.submit(faults)]
        for i in range(30):
            jobs += [pool.submit(commit, f"{tool}{i}", tool, end) for tool in ("mail", "note")]
            time.sleep(0.8)
        for job in jobs:
            job.result()
    c.services("/control", down=[])
    for id in ids:
        c.judge("each effect of a commit appears once", until(lambda: standing(c, id), 30) == ["mail"], id)


def certified(c, _):
    """Every node has a certificate. Only its authority's other certificates may reach a replica."""
    c.boot()
    for authority in ("ours", "theirs"):
        assert (done := c.cli("certs", c.folder / authority, "127.0.0.1"))[0], done
    c.kill(*GATEWAYS, *members(0))
    for name in members(0):
        c.commands[name][0].extend(["--certs", str(c.folder / "ours/127.0.0.1")])
    c.start(*members(0))

    def reach(command, authority, *args):
        return c.cli(
            command,
            c.address("r1"),
            *args,
            *["--certs", c.folder / f"{authority}/127.0.0.1"] * bool(authority),
            patience=8,
        )

    assert until(lambda: reach("replica", "ours")[0] and reach("backup", "ours", c.folder / "allowed.backup")[0], 40), (
        reach("replica", "ours")
    )
    shutil.copytree(
        c.folder / "theirs", c.folder / "trusting"
    )  # a stranger who trusts our replicas, so that the refusal is theirs
    shutil.copy(c.folder / "ours/ca.pem", c.folder / "trusting/127.0.0.1/ca.pem")
    for authority in (None, "theirs", "trusting"):
        c.judge(
            "strangers stay out",
            not reach("replica", authority)[0] and not reach("backup", authority, c.folder / "stolen.backup")[0],
            authority,
        )
    c.start("g1")
    c.judge(
        "strangers stay out",
        not until(lambda: state(c.workflow("stranger", [], "g1", 1)[1]) == "COMMITTED", 5),
        "a gateway with no certificate",
    )


def poisoned(c, _):
    """Under load, the state machine panics on one workflow's id. A build without that fault then takes over, or the
    entry is left out, as docs/runbooks.md says.
    """
    faulty, rule = builds.with_poison(c), "a panic of the state machine stops it, and loses no commit"
    c.binary = faulty
    c.boot()
    c.may_end |= set(members(0))
    confirmed = {}

    def work(name, over):
        for i in itertools.takewhile(lambda _: not over, itertools.count()):
            id = f"{name}-{i}"
            if (
                state(
                    end := c.workflow(id, [("docs.put", {"key": id, "value": 1}), change("mail", id, id)], patience=2)[
                        1
                    ]
                )
                == "COMMITTED"
            ):
                confirmed[id] = end["outcome"]["epoch"]

    def recover(name, poison, *flags):
        replicas = ",".join(f"{each[-1]}={c.address(each)}" for each in members(0))
        done = subprocess.run(
            [
                faulty,
                "recover",
                "--cluster",
                "check",
                "--replicas",
                replicas,
                "--id",
                name[-1],
                "--data",
                c.data(name),
                *flags,
            ],
            env={"POISON": poison},
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=60,
        )
        c.log("recover", name=name, said=done.stdout)
        return done.stdout

    for way in ("fixed", "left-out"):
        c.kill(*members(0))
        for name in members(0):
            c.commands[name][1]["POISON"] = poison = f"poison-{way}"
            (c.folder / f"{name}.log").write_text("")
        c.start(*members(0))
        over, before = [], len(confirmed)
        with ThreadPoolExecutor(8) as pool:
            for i in range(8):
                pool.submit(work, f"{way}{i}", over)
            until(lambda: len(confirmed) > before + 100, 60)
            c.log("fault", lane="orderer", fault="panic")
            end = c.workflow(poison, [change("mail", "m", poison)])[1]
            stopped = until(
                lambda: (
                    sum(
                        "the state machine failed on entry" in (c.folder / f"{name}.log").read_text()
                        for name in members(0)
                    )
                    >= 2
                ),
                30,
            )
            over.append(True)
        c.judge(rule, stopped and state(end) != "COMMITTED" and not standing(c, poison), [end, c.tail("r1")])
        c.kill(*members(0), *GATEWAYS)
        if way == "fixed":
            for name in members(0):
                del c.commands[name][1]["POISON"]
        else:
            survivor = next(name for name in members(0) if "fail" in recover(name, poison))
            recover(survivor, poison, "--accept-loss")
            for name in set(members(0)) - {survivor}:
                shutil.rmtree(c.data(name))
        c.start(*members(0), *GATEWAYS)
        c.open()
        c.judge(rule, until(lambda: state(c.workflow(f"after-{way}", [])[1]) == "COMMITTED", 60), [way, c.tail("r1")])
        c.insist("Resolve", action="RESEND", service="post")
        until(lambda: not c.insist("GetStatus").get("held_effects"), 30, 0.5)
        mails = [event["args"]["memo"] for event in lines(c.folder / "services.jsonl") if event["k"] == "effect"]
        owed = {parked["workflow"] for parked in c.insist("ListParked", limit=1000)["parked"] if way == "left-out"}
        for id, epoch in confirmed.items():
            c.judge(
                rule,
                c.insist("GetOutcome", workflow=id).get("epoch") == epoch
                and (mails.count(id) == 1 or (id in owed and id not in mails)),
                [way, id, mails.count(id)],
            )


PROBES = {
    "failing": (failing, {"words": IMPATIENT}),
    "outlasted": (
        outlasted,
        {
            "words": {
                'timeout = "1500ms"': f'timeout = "1500ms"\nretry_timeout = "{RETRY_TIMEOUT}s"\n'
                f'retry_for = "{RETRY_FOR}s"'
            }
        },
    ),
    "declines": (declines, {}),
    "withdrawn": (withdrawn, {"words": {"IDLE": f"{ATTENDED}s", "[tools]": "[tools]\n" + UNUSABLE}}),
    "refusals": (refusals, {}),
    "kept": (kept, {"words": IMPATIENT}),
    "shares": (shares, {"words": {"# RUNTIME": "max_approvals = 16"}}),
    "steps": (steps, {}),
    "contracts": (contracts, {}),
    "remembered": (
        remembered,
        {"words": {'timeout = "90s"': 'timeout = "10s"\nmax_timeout = "10s"\noutcome_memory = "10s"', "IDLE": "5s"}},
    ),
    "certified": (certified, {}),
    "poisoned": (poisoned, {}),
}
