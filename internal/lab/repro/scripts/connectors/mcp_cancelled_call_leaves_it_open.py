"""An MCP client sends two calls at once, and cancels the second while the first
still runs. The control cancels the first."""

import json
import subprocess
import time

from _rig import main


def test(rig):
    seen = []
    rig.cluster(f"""
[services.shop]
url = "{rig.serve(lambda r: (seen.append(r.path), time.sleep(1.5), (200, {}))[2])}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.charge]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/charge"
undo.path = "/refund"
[tools.book]
service = "shop"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/book"
""")
    server = subprocess.Popen(
        [rig.binary, "mcp", "--gateway", rig.gateway], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    rig.callback(server.kill)

    def send(method, params, **id):
        return print(
            json.dumps({"jsonrpc": "2.0", "method": method, "params": params} | id), file=server.stdin, flush=True
        )

    def call(id, tool, **arguments):
        return send("tools/call", {"name": tool, "arguments": arguments}, id=id) or id

    def answer(id):
        return next(m for m in map(json.loads, server.stdout) if m.get("id") == id)["result"].get("structuredContent")

    (
        send(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "model", "version": "1"}},
            id=1,
        ),
        answer(1),
    )
    send("notifications/initialized", {})
    handle = answer(call(2, "begin"))["workflow"]
    call(3, "charge", workflow=handle), time.sleep(0.3), call(4, "book", workflow=handle), time.sleep(0.3)
    send("notifications/cancelled", {"requestId": 3 if rig.control else 4}), time.sleep(4)
    status = answer(call(5, "preview", workflow=handle))["status"]
    return status == "aborted", "aborted, and a refund", f"{status}, and {seen}"


main(test)
