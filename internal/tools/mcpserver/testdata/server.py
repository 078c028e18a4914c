"""An upstream server on the official Python SDK, for the tests of the MCP driver.

Each tool appends a line to the file $EFFECTS when it runs. With the argument "http", it serves streamable HTTP,
and prints its port.
"""

import os
import socket
import sys

import uvicorn
from mcp.server.mcpserver import MCPServer
from mcp.server.mcpserver.exceptions import ToolError

server = MCPServer("upstream")


def took(effect: str) -> None:
    with open(os.environ["EFFECTS"], "a") as effects:
        print(effect, file=effects)


@server.tool()
def reserve() -> int:
    took("reserve")
    return 1790112233445566771


@server.tool()
def release(id: int) -> None:
    took(f"release {id}")


@server.tool()
def malformed() -> int:
    took("charge")
    return "seven"


@server.tool()
def decline() -> int:
    raise ToolError("card declined")


if len(sys.argv) > 1:
    listener = socket.create_server(("127.0.0.1", 0))
    print(listener.getsockname()[1], flush=True)
    uvicorn.Server(uvicorn.Config(server.streamable_http_app(host="127.0.0.1"), log_level="warning")).run([listener])
else:
    server.run()
