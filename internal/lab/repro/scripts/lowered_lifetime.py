#!/usr/bin/env python3
"""A hold is made while its lifetime is raised, and its answer is lost. The lifetime is lowered again before an operator
resolves it.

usage: lowered_lifetime.py SLUICE [--stays-raised]
It exits with 1 if the next workflow is refused the seat. --stays-raised is the control.
"""

import sys
import threading
import time

from rig import Cluster, Service, must, wait_for

BRIEF, LONG = 3, 20


class Venue:
    """Has one seat, which it releases by name. It turns requests away until it opens, and loses its first answer."""

    def __init__(self):
        self.open, self.asked, self.held_until = False, False, 0

    def __call__(self, path, key, body):
        self.asked = True
        if not self.open:
            return 429, {}
        if path == "/release":
            self.held_until = 1
        elif self.held_until > time.monotonic():
            return 422, {"error": "taken"}
        else:
            first, self.held_until = not self.held_until, time.monotonic() + LONG
            if first:
                return 502, {}
        return 200, {"id": 1}


def config(lifetime):
    return f"""
[services.venue]
url = "{url}"
dedupe = "none"
timeout = "30s"
clock_error = "100ms"
done = {{ has = ["id"] }}
refused = {{ status = [422], has = ["error"] }}
[tools.hold]
service = "venue"
tier = "reversible"
undo_leaves_trace = false
lifetime = "{lifetime}s"
late_undo = "skip"
resources = ["seat"]
request = {{ path = "/hold" }}
undo = {{ path = "/release" }}
"""


def apply(c, lifetime, replaces):
    open(c.path("next.toml"), "w").write(f"# after version {replaces}" + config(lifetime))
    must(
        c.cli("config", "apply", c.path("next.toml"), "--replaces", str(replaces)).returncode == 0,
        "applying a lifetime",
    )


venue = Venue()
url = Service(venue).url
with Cluster(sys.argv[1], config(BRIEF)) as c:
    threading.Thread(target=c.begin("first").call, args=["hold"], daemon=True).start()
    must(wait_for(lambda: venue.asked, 30), "the first request")
    apply(c, LONG, 0)
    venue.open = True
    parked = must(wait_for(c.parked, 30), "the hold is parked")[0]
    time.sleep(BRIEF)  # its undo is now late
    apply(c, LONG if "--stays-raised" in sys.argv else BRIEF, 1)
    must(
        c.cli("resolve", f"{parked['effect']}.{parked['round']}", "done", "--result", '{"id":1}').returncode == 0,
        "resolving the hold",
    )
    answer = must(
        c.begin("second", timeout=180, timeout_ms=170_000).call("hold").get("answer"), "the second hold has no answer"
    )
    print("the second workflow's hold is", answer["kind"])
    sys.exit(answer["kind"] != "OK")
