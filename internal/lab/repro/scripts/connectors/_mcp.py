"""A small MCP server of revision 2025-06-18, with one tool. As a program it serves
stdio: _mcp.py LOG START_SECONDS CALL_SECONDS [EXIT_SECONDS]."""

import json
import sys
import time


def reply(message, call):
    method = message.get("method")
    if "id" not in message:
        return None
    results = {
        "initialize": lambda: {
            "protocolVersion": "2025-06-18",
            "capabilities": {"tools": {}},
            "serverInfo": {"name": "desk", "version": "1"},
        },
        "ping": dict,
        "tools/list": lambda: {"tools": [{"name": "notify", "inputSchema": {"type": "object"}}]},
        "tools/call": lambda: (
            call(message["params"]["arguments"]) or {"content": [{"type": "text", "text": '{"id": 1}'}]}
        ),
    }
    answer = (
        {"result": results[method]()} if method in results else {"error": {"code": -32601, "message": "no such method"}}
    )
    return {"jsonrpc": "2.0", "id": message["id"]} | answer


if __name__ == "__main__":

    def call(arguments):
        time.sleep(float(sys.argv[3]))
        with open(sys.argv[1], "a") as log:
            print(arguments, file=log)

    time.sleep(float(sys.argv[2]))
    for line in sys.stdin:
        if answer := reply(json.loads(line), call):
            print(json.dumps(answer), flush=True)
    time.sleep(float(sys.argv[4]) if sys.argv[4:] else 0)
