"""An MCP server over HTTP takes 5 requests a second, and answers the rest with
429 and Retry-After. 40 effects are owed to it.
A call and its ping are two requests, so they need about 16 s. In the control
the same limit counts only tools/call, at half the rate."""

import collections
import threading
import time
import uuid

from _mcp import reply
from _rig import main, until

EFFECTS = 40


def test(rig):
    rate = 2.5 if rig.control else 5
    lock, bucket, made, taken, throttled = (
        threading.Lock(),
        [5, time.monotonic()],
        [],
        collections.Counter(),
        collections.Counter(),
    )

    def server(r):
        method = r.body["method"] if r.body else r.command
        with lock:
            now = time.monotonic()
            bucket[:] = min(5, bucket[0] + (now - bucket[1]) * rate), now
            if method == "tools/call" or not rig.control:
                if bucket[0] < 1:
                    throttled[method] += 1
                    return 429, {"error": "too many requests"}, {"Retry-After": 1}
                bucket[0] -= 1
            taken[method] += 1
        answer = r.body and reply(r.body, made.append)
        return (
            (200, answer, {"Mcp-Session-Id": uuid.uuid4().hex} if method == "initialize" else {})
            if answer
            else (202, b"")
        )

    client = rig.cluster(f"""
[services.desk]
driver = "mcp"
url = "{rig.serve(server)}"
dedupe = "none"
done.has = ["id"]
retry_for = "40s"
[tools.notify]
service = "desk"
resources = []
never_refuses = true
schema.additionalProperties = true
request.tool = "notify"
""")
    start = time.monotonic()
    for n in range(EFFECTS):
        client.run(lambda tx: tx.call("notify", {"n": n}) and None, id=f"w{n}")
    until(lambda: len(made) == EFFECTS, 100)
    parked = rig.parked()
    print("taken:", dict(taken), "\nthrottled:", dict(throttled), "\n", rig.status().get("services"), parked[:1])
    return (
        len(made) == EFFECTS and not parked,
        f"{EFFECTS} effects within 100 s, and none parked",
        f"{len(made)} in {time.monotonic() - start:.0f} s, {len(parked)} parked, and {sum(throttled.values())} requests answered with 429",
    )


main(test)
