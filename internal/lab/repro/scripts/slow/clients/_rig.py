"""What the scripts share: real processes, an HTTP service, and Node and Go programs."""

import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from launch import CHECKOUT, PYTHON, SLUICE, compare, judge
from ports import free_port
from processes import OPENER, until

TMP = tempfile.mkdtemp(prefix="sluice-clients-")
_children = []


def free_address():
    return f"127.0.0.1:{free_port()}"


def spawn(args, log="log", **options):
    out = open(f"{TMP}/{log}", "ab")
    child = subprocess.Popen(
        [str(a) for a in args], **{"stdout": out, "stderr": out, "cwd": TMP, "start_new_session": True, **options}
    )
    _children.append(child)
    return child


def tail(log="log", size=1500):
    return open(f"{TMP}/{log}", errors="replace").read()[-size:]


def write(name, text):
    Path(TMP, name).write_text(text)
    return f"{TMP}/{name}"


def post(gateway, method, body, timeout=30, token=None):
    data = body.encode() if isinstance(body, str) else json.dumps(body).encode()
    headers = {"Content-Type": "application/json"} | (
        {"Sluice-Cluster": os.environ["SLUICE_CLUSTER"]} if "SLUICE_CLUSTER" in os.environ else {}
    )
    if token := token or os.environ.get("SLUICE_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    try:
        return json.load(
            OPENER.open(urllib.request.Request(f"http://{gateway}/v1/{method}", data, headers), timeout=timeout)
        )
    except urllib.error.HTTPError as error:
        return {"http": error.code, **json.load(error)}


def cli(gateway, *args, token=None):
    done = subprocess.run(
        [SLUICE, *map(str, args)],
        timeout=60,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | {"SLUICE_GATEWAY": gateway} | ({"SLUICE_TOKEN": token} if token else {}),
    )
    return done.stdout


def tokens():
    """Returns the flags for a gateway, and an operator's token. Workers and `post` get a worker's."""

    def make(*words):
        return subprocess.run(
            [SLUICE, "token", f"{TMP}/tokens.toml", *words, "--cluster", "test"],
            check=True,
            capture_output=True,
            text=True,
        ).stdout.strip()

    os.environ["SLUICE_TOKEN"] = make("shop", "worker", "--tools", "*", "--offers", "*")
    return ["--tokens", f"{TMP}/tokens.toml"], make("ops", "operator")


def await_ready(gateway, process, log):
    def ready():
        assert process.poll() is None, tail(log)
        try:
            return OPENER.open(f"http://{gateway}/ready", timeout=2).read() or True
        except OSError:
            return False

    assert until(ready, 60), tail(log)
    return gateway


def dev(config=None):
    """Starts `sluice dev`, and returns its gateway's address."""
    address, flags = free_address(), ["--config", write("sluice.toml", config)] if config else []
    child = spawn(
        [SLUICE, "dev", "--no-browser", "--listen", address, "--data", tempfile.mkdtemp(dir=TMP), *flags], "dev.log"
    )
    return await_ready(address, child, "dev.log")


class Cluster:
    """Three replicas, r1 to r3, and the gateways g0 and so on, each a `sluice serve` of its own."""

    def __init__(self, config=None, gateways=1, flags=()):
        os.environ["SLUICE_CLUSTER"] = "test"
        self.replicas = [free_address() for _ in range(3)]
        common = [
            SLUICE,
            "serve",
            "--cluster",
            "test",
            "--replicas",
            ",".join(f"{i + 1}={a}" for i, a in enumerate(self.replicas)),
        ]
        self.gateways, self.nodes = [free_address() for _ in range(gateways)], {}
        self.commands = {f"r{i}": [*common, "--found", "--id", i, "--data", f"{TMP}/r{i}"] for i in (1, 2, 3)}
        for i, address in enumerate(self.gateways):
            self.commands[f"g{i}"] = [
                *common,
                "--listen",
                address,
                *flags,
                *(["--config", write("sluice.toml", config)] if config else ["--gateway"]),
            ]
        for name in self.commands:
            self.start(name)
        for i, address in enumerate(self.gateways):
            await_ready(address, self.nodes[f"g{i}"], f"g{i}.log")
        self.gateway = self.gateways[0]

    def start(self, name):
        self.nodes[name] = spawn(self.commands[name], f"{name}.log")


def service(answer):
    """Serves HTTP on loopback. answer(method, path, headers, body) returns a status and some JSON, as text or not, or None to hang up."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_POST(self):
            got = answer(
                self.command,
                self.path,
                self.headers,
                self.rfile.read(int(self.headers.get("Content-Length") or 0)).decode(),
            )
            if got is None:
                self.close_connection = True
                return
            text = (got[1] if isinstance(got[1], str) else json.dumps(got[1])).encode()
            self.wfile.write(
                b"HTTP/1.1 %d X\r\nDate: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                % (got[0], self.date_time_string().encode(), len(text), text)
            )

        do_GET = do_PUT = do_DELETE = do_PATCH = do_POST

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_):
            if not isinstance(sys.exception(), OSError):
                traceback.print_exc()

    server = Server(("127.0.0.1", free_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def python_command(source, name="program"):
    return [PYTHON, write(f"{name}.py", source)]


def node_command(source, name="program"):
    """Returns the command that runs some JavaScript, which may import sluice-runtime, zod and ai."""
    if not os.path.exists(modules := f"{TMP}/node_modules"):
        os.mkdir(modules)
        os.symlink(f"{CHECKOUT}/sdk/typescript", f"{modules}/sluice-runtime")
        for package in "zod", "ai":
            os.symlink(f"{CHECKOUT}/sdk/typescript/node_modules/{package}", f"{modules}/{package}")
    return ["node", write(f"{name}.mjs", source)]


def go_command(source, name="program"):
    """Builds a program against the checkout's Go SDK, with no change to the checkout."""
    overlay = write(
        "overlay.json", json.dumps({"Replace": {f"{CHECKOUT}/examples/zz{name}/main.go": write(f"{name}.go", source)}})
    )
    subprocess.run(
        ["go", "build", "-buildvcs=false", "-overlay", overlay, "-o", f"{TMP}/{name}", f"./examples/zz{name}"],
        cwd=CHECKOUT,
        check=True,
    )
    return [f"{TMP}/{name}"]


def output(command, *args, timeout=90):
    """Runs a program, and returns the JSON of its last line."""
    child = spawn([*command, *args], stdout=subprocess.PIPE, text=True)
    text = child.communicate(timeout=timeout)[0]
    if child.returncode:
        raise RuntimeError(f"{command[0]} exited with {child.returncode}: {text} {tail()}")
    return json.loads(text.splitlines()[-1])


def clean_up():
    for child in reversed(_children):
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
    shutil.rmtree(TMP, ignore_errors=True)


def main(trial, limit=115):
    """`trial` returns what was expected and what was got."""
    judge(lambda: compare(*trial()), clean_up, limit)
