#!/usr/bin/env python3
# A provider hands out the same token until it ends, with the whole seconds that are left, so in the last second it says
# "expires_in": 0. Its API reports an ended token in the body of a 200. --control never says less than 1.
# Sources: https://github.com/rudderlabs/rudder-transformer/pull/2432 , https://github.com/n8n-io/n8n/issues/32423
import json
import os
import threading
import time

from _lab import Nodes, mock, need, until, verdict
from launch import CONTROL

import sluice

LIFE, lock = 6, threading.Lock()
token, ends, told, leads, stale = 0, 0.0, [], [], []


def crm(request, body):
    global token, ends
    with lock:
        now = time.time()
        if request.path == "/token":
            if now >= ends:
                token, ends = token + 1, now + LIFE
            told.append(max(int(ends - now), 1 if CONTROL else 0))
            return 200, {"access_token": f"made-up-token-{token}", "token_type": "bearer", "expires_in": told[-1]}, {}
        if request.headers["Authorization"] != f"Bearer made-up-token-{token}" or now >= ends:
            stale.append(now)
            return 200, {"success": False, "errors": [{"code": "602"}]}, {}
        leads.append(json.loads(body)["n"])
        return 200, {"success": True}, {}


url, os.environ["CRM_SECRET"] = mock(crm), "made-up-secret"
nodes = Nodes(f'''
    [services.crm]
    url = "{url}"
    oauth = {{ url = "{url}/token", client_id = "shop", client_secret = "${{CRM_SECRET}}" }}
    dedupe = "key"
    key_lifetime = "24h"
    done.body.success = true
    [tools.add_lead]
    service = "crm"
    resources = []
    never_refuses = true
    schema.additionalProperties = true
    request.path = "/leads"
''')
client, sent, began = sluice.Client(nodes.address), 0, time.time()
while time.time() - began < 9 * LIFE:  # long enough for each gateway to have its turn
    client.run(lambda tx: tx.call("add_lead", {"n": sent}) and None, id=f"lead/{sent}")
    sent += 1
    time.sleep(0.2)
need(CONTROL or 0 in told, f"no renewal fell in a token's last second: {told}")
until(lambda: len(set(leads)) == sent, 50)
print(nodes.cli("status")[1])
verdict(
    sorted(leads) == list(range(sent)),
    f"{sent} leads, with a new token after each one's end",
    f"{len(leads)}; the lifetimes given were {told}, and {len(stale)} requests had an ended token",
)
