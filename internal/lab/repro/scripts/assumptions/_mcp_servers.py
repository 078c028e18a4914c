"""Two releases of one MCP server, which appends each call to a file. Usage: new|old PORT FILE."""

import http.server
import json
import sys
import uuid

release, port, notes = sys.argv[1], int(sys.argv[2]), sys.argv[3]
sessions = set()


def note(n: int) -> str:
    with open(notes, "a") as file:
        print(n, file=file)
    return "ok"


class Old(http.server.BaseHTTPRequestHandler):
    """Revision 2025-11-25, with sessions. Like release 1.30 of the official
    Python SDK, it answers 400 to a request that has none."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        method, session = request["method"], self.headers["Mcp-Session-Id"]
        status, reply = 200, {"result": {}}
        if method == "initialize":
            sessions.add(session := uuid.uuid4().hex)
            reply["result"] = {
                "protocolVersion": "2025-11-25",
                "capabilities": {"tools": {}},
                "serverInfo": {"name": "notes", "version": "1"},
            }
        elif session not in sessions:
            status, reply = (
                404 if session else 400,
                {"id": "server-error", "error": {"code": -32600, "message": "this request has no known session"}},
            )
        elif "id" not in request:
            status = 202
        elif method == "tools/list":
            reply["result"] = {"tools": [{"name": "note", "inputSchema": {"type": "object"}}]}
        elif method == "tools/call":
            reply["result"] = {"content": [{"type": "text", "text": note(**request["params"]["arguments"])}]}
        body = b"" if status == 202 else json.dumps({"jsonrpc": "2.0", "id": request.get("id")} | reply).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        if session in sessions:
            self.send_header("Mcp-Session-Id", session)
        self.end_headers()
        self.wfile.write(body)


if release == "old":
    http.server.ThreadingHTTPServer(("127.0.0.1", port), Old).serve_forever()
else:
    from mcp.server.mcpserver import MCPServer

    server = MCPServer("notes")
    server.tool()(note)
    server.run("streamable-http", host="127.0.0.1", port=port)
