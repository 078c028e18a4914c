"""N36. A Python worker has workflow_slots=2. Its submitted workflows are plain functions that block for longer than their
timeout, as on a model that hangs. Each deadline frees a slot while its thread still runs, so ever more run at once.

With --control the timeout is long enough.
"""

import time

import _rig
from launch import CONTROL

import sluice


def trial():
    app, running = sluice.App(_rig.dev(), workflow_slots=2), []

    @app.workflow(timeout=60 if CONTROL else 1)
    def ask(tx, n: int) -> None:
        running.append(n)
        time.sleep(30)

    app.start()
    for n in range(8):
        ask.start(n)
    deadline = time.monotonic() + 20
    while len(running) < 2 and time.monotonic() < deadline:  # on a slow host
        time.sleep(0.05)
    time.sleep(4)
    return "2 running at once", f"{len(running)} running at once"


_rig.main(trial)
