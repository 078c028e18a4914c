"""B4, R1. A healthy MCP server of revision 2026-07-28 slows to 1.2 s a request, and its timeout is 2 s.
Three workflows in turn read from it. In the control only tools/call is slow."""

import time

from _mcp import reply
from _rig import main

DISCOVERED = {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}, "resultType": "complete"}


def test(rig):
    made, latency = [], [0.0]

    def server(r):
        method = r.body["method"] if r.body else r.command
        if method == "tools/call" or not rig.control:
            time.sleep(latency[0])
        if method == "server/discover":
            return 200, {"jsonrpc": "2.0", "id": r.body["id"], "result": DISCOVERED}
        answer = r.body and reply(r.body, made.append)
        return (200, answer) if answer else (202, b"")

    client = rig.cluster(f"""
services.desk = {{ driver = "mcp", url = "{rig.serve(server)}", timeout = "2s", retry_timeout = "10s", dedupe = "none", done.has = ["id"] }}
tools.quote = {{ service = "desk", tier = "read", resources = [], request.tool = "notify" }}
""")

    def quote(n):
        try:
            client.run(lambda tx: tx.call("quote", {"n": n}), id=f"w{n}", max_attempts=1)
        except Exception as error:
            return str(error)

    assert not quote(0)
    latency[0] = 1.2
    failures = [failure for n in (1, 2, 3) if (failure := quote(n))]
    return not failures, "3 quotes", f"{3 - len(failures)}, and the failures {failures[:1]}"


main(test)
