"""A service has rate = 10. Workflows wait their turns for a reversible call
while the cluster has no leader for 6 s, since two
replicas are paused. The requests whose turns came meanwhile then leave together. The control pauses only a follower."""

import signal
import time

from _rig import main, spawn, until

RATE = 10


def test(rig):
    times = []
    client = rig.cluster(f"""
[services.carrier]
url = "{rig.serve(lambda r: times.append(time.monotonic()) or ((404, {"error": "unseen"}) if r.command == "GET" else (200, {"id": len(times)})))}"
rate = {RATE}
dedupe = "lookup"
key_lifetime = "24h"
done.has = ["id"]
lookup = {{ path = "/lookup/{{@key}}", found.has = ["id"], not_seen = {{ status = [404], body.error = "unseen" }} }}
[tools.reserve]
service = "carrier"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/reserve"
undo.path = "/cancel"
""")
    threads = [spawn(lambda i: client.run(lambda tx: tx.call("reserve", {"n": i}), id=f"w{i}"), i) for i in range(150)]
    assert until(lambda: len(times) > 30, 20)
    leader = int(rig.status()["leader"]) - 1
    victims = [rig.replicas[(leader + i) % 3].process for i in ([1] if rig.control else [0, 1])]
    [v.send_signal(signal.SIGSTOP) for v in victims], time.sleep(6), [v.send_signal(signal.SIGCONT) for v in victims]
    [t.join() for t in threads]

    def most(span):
        return max(sum(t <= u < t + span for u in times) for t in times)

    return (
        most(1) <= RATE + 3,
        f"at most {RATE + 3} requests in any second at rate = {RATE}",
        f"{most(1)} in one second, and {most(0.1)} in a tenth",
    )


main(test)
