"""D11, D11b. An MCP server with sessions answers one read with a 429, and that read's workflow times out. Later the
server restarts, and answers 500 to the sessions that it has forgotten. The next workflow's effect goes into the kept
session with no ping, because the session's last call was throttled, however long ago. It is parked in doubt, and
never ran. In the control the read gets no 429."""

import contextlib
import os
import time

from _mcp import reply
from _rig import main, until


def test(rig):
    sessions, made, limited = set(), [], [not rig.control]

    def server(r):
        method, session = r.body["method"] if r.body else r.command, r.headers.get("Mcp-Session-Id")
        if session and session not in sessions:
            return 500, b"<html>no such session</html>"
        if method == "tools/call" and limited[0]:
            return 429, b"<html>too many requests</html>"
        answer, headers = r.body and reply(r.body, lambda arguments: made.extend(arguments)), {}
        if method == "initialize":
            headers["Mcp-Session-Id"] = session = os.urandom(8).hex()
            sessions.add(session)
        return (200, answer, headers) if answer else (202, b"")

    client = rig.cluster(f"""
services.desk = {{ driver = "mcp", url = "{rig.serve(server)}", dedupe = "none", done.has = ["id"] }}
tools.notify = {{ service = "desk", resources = [], never_refuses = true, schema.additionalProperties = true }}
tools.look = {{ service = "desk", tier = "read", resources = [], request.tool = "notify" }}
""")
    import sluice

    with contextlib.suppress(sluice.SluiceError):
        client.run(lambda tx: tx.call("look", {}), id="read", timeout=2)
    time.sleep(3)
    limited[0] = False
    sessions.clear(), made.clear()
    client.run(lambda tx: tx.call("notify", {"n": 1}) and None, id="mail")
    until(lambda: made or rig.parked(), 40)
    return len(made) == 1, "1 effect", f"{len(made)}, and {len(rig.parked())} parked"


main(test)
