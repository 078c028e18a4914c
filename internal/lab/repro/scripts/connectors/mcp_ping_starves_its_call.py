"""B11, D11b. An MCP server with sessions, of revision 2025-06-18, takes 5 requests a second in each session, with no
burst. The service has rate = 1, and is owed three effects. Each try's ping takes the allowance, and its call gets a 429.
In the control the limit counts only tools/call."""

import collections
import os
import threading
import time

from _mcp import reply
from _rig import main, until


def test(rig):
    lock, last, made, answers = threading.Lock(), collections.defaultdict(float), [], collections.Counter()

    def server(r):
        method, session = r.body["method"] if r.body else r.command, r.headers.get("Mcp-Session-Id")
        with lock:
            if session and (method == "tools/call" or not rig.control):
                if time.monotonic() < last[session] + 0.2:
                    answers[method, 429] += 1
                    return 429, b"<html>too many requests</html>"
                last[session] = time.monotonic()
            answers[method, 200] += 1
        answer = r.body and reply(r.body, made.append)
        headers = {"Mcp-Session-Id": os.urandom(8).hex()} if method == "initialize" else {}
        return (200, answer, headers) if answer else (202, b"")

    client = rig.cluster(f"""
services.desk = {{ driver = "mcp", url = "{rig.serve(server)}", dedupe = "none", rate = 1, done.has = ["id"] }}
tools.notify = {{ service = "desk", resources = [], never_refuses = true, schema.additionalProperties = true }}
""")
    for n in range(3):
        client.run(lambda tx: tx.call("notify", {"n": n}) and None, id=f"w{n}")
    until(lambda: len(made) == 3, 60)
    return len(made) == 3, "3 effects within 60 s", f"{len(made)}, {len(rig.parked())} parked, after {dict(answers)}"


main(test)
