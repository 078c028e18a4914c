"""D11a. A ledger takes 5 requests a second for each account. Some workflows ask
for the statement of one account, and others for its balance.
All tools have the rate's argument. In the control the others debit it instead."""

import asyncio
import bisect
import time

import database_lab

CONFIG = """
[services]
bank = { url = "${STUBS}/bank", rate = { per_second = 5, key = "{account}" }, done = { has = ["id"] }, refused = { status = [402], has = ["why"] }, dedupe = "key", key_lifetime = "24h", remembers_refusals = true }
[records]
account = { service = "bank", account = true, load = { path = "/load/{@record}" } }
[tools]
balance = { records = "account", op = "get", key = "{account}", schema.properties.account.type = "string" }
debit = { records = "account", op = "add", key = "{account}", schema.properties.account.type = "string", amount = 1, fee = 0, negate = true, min = 0, undo_leaves_trace = false, request = { path = "/debit", body = { key = "{@record}", amount = "{@amount}" } }, undo = { path = "/undo", body = { id = "{@result.id}" } } }
statement = { service = "bank", tier = "read", resources = [], schema.properties.account.type = "string", request = { path = "/tally/{account}", done = { has = ["n"] } } }
"""


def story(lab, control):
    import sluice

    lab.stubs(), lab.write_config(CONFIG), lab.cluster()

    async def lane(app, tool):
        async def one(tx):
            await tx.call(tool, {"account": "ann"})

        end = time.time() + 8
        while time.time() < end:
            await app.run_async(one)

    async def load():
        async with sluice.App([lab.addr("g1")]) as app:
            await asyncio.gather(*[lane(app, tool) for tool in ["statement", "debit" if control else "balance"] * 3])

    asyncio.run(load())
    times = lab.stub("/state")["arrivals"]["bank"]
    most = max(bisect.bisect(times, t + 5) - i for i, t in enumerate(times))
    return most <= 29, "about 25 requests for the account in any 5 s", most


database_lab.main(story)
