"""B11, D11b. An MCP server of revision 2026-07-28 is behind a limit of 5 requests a second with no burst, as
nginx's limit_req is by default. The service has rate = 1, and is owed five effects.
In the control the limit counts only tools/call."""

import collections
import threading
import time

from _mcp import reply
from _rig import main, until

DISCOVERED = {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}, "resultType": "complete"}


def test(rig):
    lock, last, made, answers = threading.Lock(), [0.0], [], collections.Counter()

    def server(r):
        method = r.body["method"] if r.body else r.command
        with lock:
            if method == "tools/call" or not rig.control:
                if time.monotonic() < last[0] + 0.2:
                    answers[method, 429] += 1
                    return 429, b"<html>too many requests</html>"
                last[0] = time.monotonic()
            answers[method, 200] += 1
        if method == "server/discover":
            return 200, {"jsonrpc": "2.0", "id": r.body["id"], "result": DISCOVERED}
        answer = r.body and reply(r.body, made.append)
        return (200, answer) if answer else (202, b"")

    client = rig.cluster(f"""
services.desk = {{ driver = "mcp", url = "{rig.serve(server)}", dedupe = "none", rate = 1, done.has = ["id"] }}
tools.notify = {{ service = "desk", resources = [], never_refuses = true, schema.additionalProperties = true }}
""")
    for n in range(5):
        client.run(lambda tx: tx.call("notify", {"n": n}) and None, id=f"w{n}")
    until(lambda: len(made) == 5, 60)
    return len(made) == 5, "5 effects within 60 s", f"{len(made)}, {len(rig.parked())} parked, after {dict(answers)}"


main(test)
