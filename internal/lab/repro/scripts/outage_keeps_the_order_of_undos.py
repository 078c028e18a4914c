#!/usr/bin/env python3
"""SCRIPT BINARY: a workflow opens an order and adds a line, whose answer is lost as its service goes down. The workflow is aborted.
The line must be listed while it holds up the order's undo. After the outage it must be undone first, with no operator."""
from small_cluster import *
TOML = '[services.shop]\nurl = "URL"\ndedupe = "key"\ndone = { has = ["id"] }\nretry_timeout = "2s"\n' + ''.join(f'''
[tools.{name}]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = []
request = {{ path = "/{name}" }}
undo = {{ path = "/undo/{name}" }}
''' for name in ['order', 'line'])
up, undone = threading.Event(), []

def serve(path, body):
    if path != '/order' and not up.is_set(): return 503, dict(error='down')
    if path.startswith('/undo/'): undone.append(path)
    return 200, dict(id='1')

with Cluster(TOML, serve) as c:
    c.forgotten_statuses = [503]
    c.begin('w'); c.call('w', 'order'); background(c.call, 'w', 'line'); until(lambda: c.sent('/line'), 60); c.abort('w')
    listed = until(c.parked, 120); early = c.sent('/undo/order'); up.set()
    drained = until(lambda: len(undone) == 2 and not c.parked(), 120)
    finish(not listed or early or not drained or undone != ['/undo/line', '/undo/order'], f'{len(listed)} listed, {len(early)} undos sent early, and then {undone}')
