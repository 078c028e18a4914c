#!/usr/bin/env python3
"""SCRIPT BINARY: an ingress answers 502 at once, while the service goes on with the mail for 3 s of its 10 s time-out.
As soon as the mail is listed, an operator looks in the mailbox and resolves it. It must go out once."""
from small_cluster import *
TOML = '[services.mail]\nurl = "URL"\ndedupe = "none"\ndone = { has = ["id"] }\n[tools.mail]\nservice = "mail"\nresources = []\nmay_refuse = true\nrequest = { path = "/mails" }\n'
mails, working = [], []

def serve(path, body):
    if working: mails.append(body); return 200, dict(id=1)
    working.append(background(lambda: (time.sleep(3), mails.append(body))))
    return 502, {}

with Cluster(TOML, serve) as c:
    c.begin('order'); c.call('order', 'mail', text='shipped'); c.commit('order', 1)
    effect = '{effect}.{round}'.format(**until(c.parked, 120)[0])
    said = c.cli('resolve', effect, 'done' if mails else 'retry')
    working[0].join()
    drained = until(lambda: not c.ask('GetStatus').get('held_effects'), 60)
    finish(len(mails) != 1 or not drained, f'{len(mails)} mails were sent; resolve said: {said.stdout}{said.stderr}')
