"""An MCP server on stdio does not exit when its input ends, as a Node server
with a timer does not. An operator changes its service.
About a minute later the gateway closes the old server, and /ready hangs
meanwhile. In the control the server exits at once."""

import json
import os
import sys
import time
import urllib.request

from _rig import main, until


def test(rig):
    server = [
        sys.executable,
        "-B",
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "_mcp.py"),
        rig.path("calls"),
        "0",
        "0",
        "0" if rig.control else "20",
    ]
    client = rig.cluster(f"""
[services.desk]
driver = "mcp"
command = {json.dumps(server)}
timeout = "2s"
dedupe = "none"
[tools]
notify = {{ service = "desk", resources = [], never_refuses = true, schema.additionalProperties = true, request.tool = "notify" }}
""")
    client.run(lambda tx: tx.call("notify", {}) and None, id="order")
    assert until(lambda: rig.read("calls"), 15)
    print(rig.command("config", "apply", rig.write("next.toml", rig.command("config").replace('"2s"', '"3s"'))))
    longest, end = 0, time.monotonic() + 70
    while (start := time.monotonic()) < end:
        urllib.request.urlopen(f"http://{rig.gateway}/ready", timeout=30).read()
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.2)
    return longest < 3, "/ready to answer within 3 s throughout", f"{longest:.1f} s"


main(test)
