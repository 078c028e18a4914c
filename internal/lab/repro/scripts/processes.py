"""What the harnesses in slow share: named processes on loopback, PostgreSQL's programs, and a slow link."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import launch
from ports import free_port

T = TypeVar("T")

PG_BIN = Path(launch.PG_BIN)
# PostgreSQL will not run as root.
OWNER = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] if os.getuid() == 0 else []
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(condition: Callable[[], T], limit: float, pause: float = 0.1) -> T:
    """Returns the condition's first true value, or its last one after `limit` seconds."""
    end = time.time() + limit
    while not (got := condition()) and time.time() < end:
        time.sleep(pause)
    return got


def later(job: Callable[..., object], *args: object) -> threading.Thread:
    (thread := threading.Thread(target=job, args=args, daemon=True)).start()
    return thread


class Processes:
    """Processes with names, each with a port and a log. The name of a PostgreSQL server starts with `pg`."""

    def __init__(self) -> None:
        self.binary, self.dir = launch.SLUICE, Path(tempfile.mkdtemp(prefix="sluice-story-"))
        self.dir.chmod(0o755)
        self.procs: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, list[str]] = {}
        self.ports: dict[str, int] = {}
        self.env: dict[str, str] = {}
        self.own_env: dict[str, dict[str, str]] = {}

    @classmethod
    def main(cls, story: Callable[[Any, bool], tuple[object, object, object]], limit: int) -> NoReturn:
        """Judges a story, which is given the processes, and whether to leave its trigger out."""
        lab = cls()
        launch.judge(lambda: story(lab, launch.CONTROL), lab.close, limit)

    def port(self, name: str) -> int:
        if name not in self.ports:
            self.ports[name] = free_port()
        return self.ports[name]

    def address(self, name: str) -> str:
        return f"127.0.0.1:{self.port(name)}"

    def run(self, name: str, *command: object) -> None:
        """Starts a process. With no command, it starts that process again."""
        self.commands[name] = [str(word) for word in command] or self.commands[name]
        environment = os.environ | self.env | self.own_env.get(name, {})
        with open(self.dir / f"{name}.log", "ab") as out:
            self.procs[name] = subprocess.Popen(
                self.commands[name], stdout=out, stderr=out, cwd=self.dir, env=environment
            )

    def signal(self, name: str, number: int) -> None:
        """Signals a process, and its children."""
        pid = self.procs[name].pid
        children = [
            child for file in Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()
        ]
        for each in pid, *map(int, children):
            with contextlib.suppress(ProcessLookupError):
                os.kill(each, number)

    def stop(self, name: str, number: int | None = None) -> None:
        """A crash, unless another signal is given."""
        if self.procs[name].poll() is None:
            self.signal(name, signal.SIGCONT)
        process = self.procs.pop(name)
        process.send_signal(number or (signal.SIGQUIT if name.startswith("pg") else signal.SIGKILL))
        process.wait(30)

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def tail(self, name: str, size: int = 2000) -> str:
        return self.log(name)[-size:]

    def cli(self, *args: object, gateway: str = "g1", timeout: float = 90) -> tuple[bool, str]:
        """Returns whether a command of `sluice` succeeded, and all that it said."""
        done = subprocess.run(
            [self.binary, *map(str, args)],
            timeout=timeout,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=self.dir,
            env=os.environ | self.env | {"SLUICE_GATEWAY": self.address(gateway)},
        )
        return done.returncode == 0, done.stdout

    def ask(self, method: str, gateway: str = "g1", limit: float = 20, **body: object) -> Any:
        """Returns a gateway's answer, or the error under the key `failed`."""
        headers = {"Content-Type": "application/json", "Sluice-Cluster": "lab"}
        request = urllib.request.Request(
            f"http://{self.address(gateway)}/v1/{method}", json.dumps(body).encode(), headers
        )
        try:
            with OPENER.open(request, timeout=limit) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            return {"failed": error.read().decode()}
        except OSError as error:
            return {"failed": str(error)}

    def close(self) -> None:
        for name in sorted(self.procs, key=lambda name: name.startswith("pg")):
            self.stop(name)
        shutil.rmtree(self.dir, ignore_errors=True)


class PostgresFiles:
    """The base of a harness's PostgreSQL, which makes its folders as their owner."""

    lab: Processes

    def folder(self, name: str) -> Path:
        shutil.rmtree(data := self.lab.dir / name, ignore_errors=True)
        data.mkdir(mode=0o700)
        if OWNER:
            shutil.chown(data, "postgres", "postgres")
        return data

    def tool(self, program: str, *args: object) -> str:
        done = subprocess.run([*OWNER, PG_BIN / program, *map(str, args)], capture_output=True, cwd="/")
        assert done.returncode == 0, done.stderr
        return done.stdout.decode()


class Link:
    """A TCP proxy to the port `target`. What the target sends arrives `delay` seconds late.

    `watch` sees all that is sent to the target, which arrives `upward` seconds late.
    """

    def __init__(self, target: int, delay: float = 0) -> None:
        self.target, self.port, self.delay, self.upward = target, free_port(), delay, 0.0
        self.watch: Callable[[bytes], object] = lambda data: None
        self._open: set[asyncio.StreamWriter] = set()
        ready = threading.Event()
        later(asyncio.run, self._serve(ready))
        ready.wait()

    def move(self, target: int) -> None:
        """Leads elsewhere from now on, and ends the open connections."""
        self.target = target
        self._loop.call_soon_threadsafe(lambda: [writer.transport.abort() for writer in list(self._open)])

    async def _pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_upward: bool) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            while True:
                try:
                    data = await reader.read(1 << 18)
                except OSError:
                    data = b""
                if is_upward:
                    self.watch(data)
                queue.put_nowait((time.time(), data))
                if not data:
                    return

        taking = asyncio.create_task(take())
        self._open.add(writer)
        while True:
            sent, data = await queue.get()
            while (left := sent + (self.upward if is_upward else self.delay) - time.time()) > 0:
                await asyncio.sleep(min(left, 0.05))
            if not data:
                break
            if not writer.is_closing():
                writer.write(data)
        await taking
        self._open.discard(writer)
        writer.close()

    async def _serve(self, ready: threading.Event) -> None:
        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.target)
            except OSError:
                return writer.close()
            await asyncio.gather(self._pump(reader, far_writer, True), self._pump(far_reader, writer, False))

        self._loop = asyncio.get_running_loop()
        server = await asyncio.start_server(join, "127.0.0.1", self.port)
        ready.set()
        await server.serve_forever()
