#!/usr/bin/env python3
# A schedule ticks only in working hours. The cluster is off for a while outside them, and is back well before they
# begin.
# Seconds stand for hours here. --control leaves the cluster on.
# Sources: https://github.com/node-schedule/node-schedule/issues/632 , https://github.com/kelektiv/node-cron/issues/671
import time
from datetime import UTC, datetime

from _lab import SPARE_TOOL, Nodes, need, until, verdict
from launch import CONTROL

import sluice

nodes = Nodes()
app, ran = sluice.App(nodes.address), {}


@app.workflow
def dispatch(tx) -> None:
    tx.after_commit(ran.setdefault, tx.id, time.time())


opens = int(time.time()) + 60
while opens % 60 > 39:  # all five ticks are in one minute
    opens += 1
ticks = [datetime.fromtimestamp(opens + 5 * n, UTC) for n in range(5)]
nodes.apply(
    SPARE_TOOL
    + f'schedules.dispatch.cron = "{",".join(str(t.second) for t in ticks)} {ticks[0].minute} {ticks[0].hour} * * *"'
)
need(until(lambda: f"{ticks[0]:%FT%TZ}" in nodes.cli("schedules")[1], 10), "the first tick is not shown")
if not CONTROL:
    nodes.stop()
    time.sleep(25)
    nodes.start()
app.start()
dispatch.options(id="by-hand").start().result()
spare = opens - time.time()
need(spare > 5, "the cluster was not back in time")
print(nodes.cli("schedules")[1])
ids = {f"dispatch@{t:%FT%TZ}": t.timestamp() for t in ticks}
until(lambda: list(ids)[-1] in ran, spare + 50)
print(nodes.cli("schedules")[1])
late = [round(ran[id] - at) if id in ran else "never" for id, at in ids.items()]
verdict(
    "never" not in late,
    f"5 runs, since the cluster and a worker were up from {spare:.0f} s before the first tick",
    f"{5 - late.count('never')}, late by {late} s",
)
