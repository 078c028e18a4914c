"""Runs the code of docs/python.md against `sluice dev`, with a local server in place of OpenAI's."""

import json
import os
import re
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from conftest import MAX_WAIT_SECONDS

import sluice

RESERVE = {"name": "reserve", "arguments": json.dumps({"key": "stock/7", "qty": 2})}


class OpenAI(BaseHTTPRequestHandler):
    """A model that calls reserve once, and then says so."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        assert "reserve" in [tool.get("function", tool)["name"] for tool in request["tools"]]
        answer = self.completion(request["messages"]) if "messages" in request else self.response(request["input"])
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps({"id": "1", "model": request["model"], **answer}).encode())

    def completion(self, messages):
        message = {"role": "assistant", "content": "Reserved."}
        if messages[-1]["role"] != "tool":
            message |= {"content": None, "tool_calls": [{"id": "call", "type": "function", "function": RESERVE}]}
        return {"choices": [{"index": 0, "message": message, "finish_reason": "stop"}]}

    def response(self, items):
        if "output" not in items[-1]:
            return {"output": [{"type": "function_call", "call_id": "call", **RESERVE}]}
        text = {"type": "output_text", "text": "Reserved.", "annotations": []}
        return {
            "output": [{"type": "message", "id": "m", "role": "assistant", "status": "completed", "content": [text]}]
        }


@pytest.fixture
def openai():
    with ThreadingHTTPServer(("127.0.0.1", 0), OpenAI) as server:
        threading.Thread(target=server.serve_forever).start()
        yield {"OPENAI_BASE_URL": f"http://127.0.0.1:{server.server_port}/v1", "OPENAI_API_KEY": "unused"}
        server.shutdown()


@pytest.fixture
def dev():
    gateway = os.environ["FREE_ADDRESS"]
    with subprocess.Popen([os.environ["SLUICE_BINARY"], "dev", "--tidewater", "--listen", gateway]) as process:
        yield gateway
        process.terminate()


def test_the_code_blocks_run(dev, openai):
    page = (Path(__file__).parents[3] / "docs/python.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    assert [len(re.findall("# added|# changed", block)) for block in blocks[-2:]] == [5, 5]
    with sluice.Client(dev, connect_timeout=MAX_WAIT_SECONDS) as client:

        def stock(id):
            return client.run(lambda tx: tx.call("get", {"key": "stock/7"}), id=id).value

        before = stock("before")
        program = "\n".join(blocks).replace("127.0.0.1:7420", dev)
        subprocess.run([sys.executable, "-c", program], env=os.environ | openai, check=True, timeout=600)
        assert stock("after") == before - 4


TYPED_SNAPSHOT = """
    import dataclasses

    @dataclasses.dataclass(frozen=True)
    class Total:
        crates: int

    def total(tx: sluice.Tx) -> "Total":
        return Total(sum(orders.find(tx).values()))

    print(app.run(lambda tx: repr(tx.snapshot(total))).value)
"""


def test_the_report_runs_and_a_snapshot_keeps_its_declared_type(dev):
    page = (Path(__file__).parents[3] / "docs/reports.md").read_text()
    [block] = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    with sluice.Client(dev, connect_timeout=MAX_WAIT_SECONDS):
        command, env = [sys.executable, "-c", block + TYPED_SNAPSHOT], os.environ | {"SLUICE_GATEWAY": dev}
        printed = subprocess.check_output(command, env=env, text=True, timeout=MAX_WAIT_SECONDS)
    assert printed == "1 orders of 3 crates\nTotal(crates=3)\n"
