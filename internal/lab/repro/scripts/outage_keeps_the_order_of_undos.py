#!/usr/bin/env python3
"""SCRIPT BINARY: a workflow opens an order and adds a line, whose answer is lost as its service goes down. The workflow
is aborted. The line must be listed while it holds up the order's undo. After the outage it must be undone first, with
no operator.
"""

import sys
import threading

from rig import Cluster, KeyedService, background, finish, wait_for

TOML = (
    '[services.shop]\nurl = "URL"\ndedupe = "key"\nkey_lifetime = "24h"\n'
    'done = { has = ["id"] }\nretry_timeout = "2s"\n'
    + "".join(
        f"""
[tools.{name}]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = []
request = {{ path = "/{name}" }}
undo = {{ path = "/undo/{name}" }}
"""
        for name in ["order", "line"]
    )
)
up, undone = threading.Event(), []


def serve(path, body):
    if path != "/order" and not up.is_set():
        return 503, dict(error="down")
    if path.startswith("/undo/"):
        undone.append(path)
    return 200, dict(id="1")


shop = KeyedService(serve, forgotten=[503])
with Cluster(sys.argv[1], TOML.replace("URL", shop.url), gateways=1) as c:
    t = c.begin("w", timeout=120)
    t.call("order")
    background(t.call, "line")
    wait_for(lambda: shop.sent("/line"), 60)
    t.abort()
    listed = wait_for(c.parked, 120) or []
    early = shop.sent("/undo/order")
    up.set()
    drained = wait_for(lambda: len(undone) == 2 and not c.parked(), 120)
    finish(
        not listed or early or not drained or undone != ["/undo/line", "/undo/order"],
        f"{len(listed)} listed, {len(early)} undos sent early, and then {undone}",
    )
