#!/usr/bin/env python3
"""SCRIPT BINARY: an ingress answers 502 at once, while the service goes on with the mail for 3 s of its 10 s time-out.
As soon as the mail is listed, an operator looks in the mailbox and resolves it. It must go out once."""

import sys
import time

from rig import Cluster, KeyedService, background, finish, must, wait_for

TOML = """
[services.mail]
url = "URL"
dedupe = "none"
done = { has = ["id"] }
[tools.mail]
service = "mail"
resources = []
may_refuse = true
schema.additionalProperties = true
request = { path = "/mails" }
"""
mails, working = [], []


def serve(path, body):
    if working:
        mails.append(body)
        return 200, {"id": 1}
    working.append(background(lambda: (time.sleep(3), mails.append(body))))
    return 502, {}


with Cluster(sys.argv[1], TOML.replace("URL", KeyedService(serve).url), gateways=1) as c:
    c.prepare("order", "g1", "mail", text="shipped").commit()
    effect = "{effect}.{round}".format(**must(wait_for(c.parked, 120), "nothing is parked")[0])
    said = c.cli("resolve", effect, "done" if mails else "retry")
    working[0].result()
    drained = wait_for(lambda: not c.ask("GetStatus").get("held_effects"), 60)
    finish(len(mails) != 1 or not drained, f"{len(mails)} mails were sent; resolve said: {said.stdout}{said.stderr}")
