"""An MCP server on stdio needs 9 s to start, as with npx, and 2 s for a call. The timeout is the default 10 s.
The call is sent with what is left of that, takes effect, and is parked in
doubt. In the control it starts in 12 s, which is even slower."""

import json
import os
import sys

from _rig import main, until


def test(rig):
    server = [
        sys.executable,
        "-B",
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "_mcp.py"),
        rig.path("calls"),
        "12" if rig.control else "9",
        "2",
    ]
    client = rig.cluster(f"""
[services.desk]
driver = "mcp"
command = {json.dumps(server)}
dedupe = "none"
done.has = ["id"]
[tools.notify]
service = "desk"
resources = []
never_refuses = true
schema.additionalProperties = true
request.tool = "notify"
""")
    client.run(lambda tx: [tx.call("notify", {"n": n}) for n in (1, 2)] and None, id="order")

    def made():
        return len(rig.read("calls").splitlines())

    until(lambda: made() == 2, 35)
    return made() == 2, "both of the workflow's effects", f"{made()}, and parked: {[p['reason'] for p in rig.parked()]}"


main(test)
