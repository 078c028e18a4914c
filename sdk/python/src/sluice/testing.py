"""A throwaway cluster for your own tests. docs/testing.md is the guide."""

import asyncio
import contextlib
import inspect
import itertools
import json
import os
import shutil
import subprocess
import sysconfig
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

from ._app.base import BaseApp
from ._app.declared import declared
from ._errors import Refused, Retry
from ._runs.submissions import Delay, milliseconds
from ._values.codec import plain
from ._values.json import encode
from ._worker.approver import Approver
from ._worker.client import Client

__all__ = ["Cluster", "ClusterError", "Fake"]

_GRACE_SECONDS = 1


class ClusterError(Exception):
    """The cluster could not start, fake a tool or settle, or it has refused a call that is neither faked nor real."""


@dataclass(frozen=True)
class Fake:
    """What a faked tool has been sent. Arguments are plain JSON, by name."""

    _answer: Callable[..., Any] | None = field(repr=False)
    calls: list[dict[str, Any]] = field(default_factory=list)
    """Those of each call so far, refused ones included."""
    undone: list[dict[str, Any]] = field(default_factory=list)
    """Those of each call that has been undone."""


class Cluster:
    """A real cluster with its data in memory, for the length of a `with`.

    It starts the apps against itself, whatever gateways they were given, and stops them at the end.
    `config` is the path of a sluice.toml. The program is $SLUICE_BINARY, or else the `sluice` that is installed.

    `real` has the functions, and the names of the services, tools and collections, that may really be called. HTTP and
    PostgreSQL servers on loopback need no naming. Any other call that has no fake is refused, and fails the test.
    """

    gateway: str
    """Its address, for more clients. The console is there too."""

    def __init__(
        self,
        *apps: BaseApp,
        config: str | os.PathLike[str] | None = None,
        real: Sequence[str | Callable[..., Any]] = (),
    ):
        if isinstance(real, str):
            raise TypeError(f"real must be a list, such as [{real!r}]")
        self._apps = apps
        self._flags = ["--config", os.fspath(config)] if config else []
        self._flags += [f"--real={_name_of(tool)}" for tool in real]

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self._process = stack.enter_context(contextlib.closing(_Process(self._flags)))
            self.gateway = self._process.started.result()["gateway"]
            stack.callback(self._process.refuse_owed)
            for app in self._apps:
                stack.enter_context(_running(app, self.gateway))
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stack.close()
        self._process.raise_failure()

    def fake(self, tool: str | Callable[..., Any], answer: Callable[..., Any] | None = None) -> Fake:
        """Answers a tool's calls in place of its service or its function. The tool keeps its tier.

        `answer` takes the arguments by name, and may raise `Refused` or `Retry`. Any other exception fails the test.
        Without it every call is accepted, with the result None.
        """
        name, fake = _name_of(tool), Fake(answer)
        self._process.fakes[name] = fake
        self._process.ask(fake=name)
        return fake

    @property
    def approver(self) -> Approver:
        """Answers the workflows that wait for a yes."""
        return Approver(self.gateway)

    def skip(self, time: Delay, *, timeout: float = 60) -> None:
        """Lets time pass for delays, time-outs of stages, pauses between tries and schedules.

        It settles at each moment at which one of them is due. No clock of this machine changes.
        """
        try:
            self._process.ask(skip_ms=milliseconds(time), patience_ms=milliseconds(timeout))
        finally:
            self._process.raise_failure()

    def settle(self, *, timeout: float = 60) -> None:
        """Waits until every submitted workflow that can run has run, and every effect is delivered or parked."""
        self.skip(0, timeout=timeout)


def _name_of(tool: str | Callable[..., Any]) -> str:
    if isinstance(tool, str):
        return tool
    if declaration := declared(tool):
        return declaration.name
    raise TypeError(f"{tool!r} is not a tool: give one of an app's functions, or a tool's name")


@contextlib.contextmanager
def _running(app: BaseApp, gateway: str) -> Iterator[None]:
    if app._started:
        raise ClusterError("the app is connected to another cluster: stop it first")
    connect, app._connect = app._connect, partial(Client, gateway, connect_timeout=app._connect_timeout)
    try:
        app.start()
        yield
    finally:
        app._connect = connect
        app.stop(_GRACE_SECONDS)


def _binary() -> str:
    installed = shutil.which("sluice", path=sysconfig.get_path("scripts")) or shutil.which("sluice")
    if binary := os.environ.get("SLUICE_BINARY") or installed:
        return binary
    raise ClusterError("the program sluice is not installed: put it on the PATH, or set SLUICE_BINARY")


class _Process:
    """`sluice test-cluster`. internal/node/throwaway/pipes.go has the lines that it reads and writes."""

    def __init__(self, flags: list[str]):
        self.started: Future[dict[str, Any]] = Future()
        self.fakes: dict[str, Fake] = {}
        self._failures: list[BaseException] = []
        self._asked, self._ids, self._lock = {0: self.started}, itertools.count(1), threading.RLock()
        pipe = subprocess.PIPE
        self._child = subprocess.Popen([_binary(), "test-cluster", *flags], stdin=pipe, stdout=pipe)
        assert self._child.stdin and self._child.stdout
        self._input, self._output = self._child.stdin, self._child.stdout
        self._reader = threading.Thread(target=self._read, name="sluice-testing", daemon=True)
        self._reader.start()

    def ask(self, **request: Any) -> None:
        ended: Future[dict[str, Any]] = Future()
        with self._lock:
            if self._input.closed:
                raise ClusterError("the cluster has stopped")
            self._asked[id := next(self._ids)] = ended
            self._write(encode({"id": id, **request}))
        ended.result()

    def refuse_owed(self) -> None:
        with contextlib.suppress(ClusterError):  # as after a Ctrl-C, which has ended it too
            self.ask(ends=True)

    def raise_failure(self) -> None:
        failures, self._failures = self._failures, []
        if failures:
            raise failures[0]

    def close(self) -> None:
        self._child.kill()  # it has nothing to save
        self._reader.join()

    def _write(self, line: str) -> None:
        with self._lock, contextlib.suppress(BrokenPipeError):  # which the reader reports
            if not self._input.closed:
                self._input.write(line.encode() + b"\n")
                self._input.flush()

    def _read(self) -> None:
        with self._output:
            for line in map(json.loads, self._output):
                if "call" in line:
                    threading.Thread(target=self._serve, args=[line], daemon=True).start()
                elif "failure" in line:
                    self._failures.append(ClusterError(line["failure"]))
                elif "error" in line:
                    self._asked.pop(line["id"]).set_exception(ClusterError(line["error"]))
                else:
                    self._asked.pop(line["id"]).set_result(line)
        with self._lock, contextlib.suppress(BrokenPipeError):
            self._input.close()
        status = self._child.wait()
        for ended in self._asked.values():
            ended.set_exception(ClusterError(f"sluice test-cluster has ended with status {status}"))

    def _serve(self, call: dict[str, Any]) -> None:
        try:
            answer = encode({"call": call["call"], **self._answer(call)})
        except BaseException as failure:  # as pytest.fail raises
            failure.add_note(f"in the fake of {call['tool']}")
            self._failures.append(failure)
            answer = encode({"call": call["call"], "kind": "refused", "reason": "its fake has failed"})
        self._write(answer)

    def _answer(self, call: dict[str, Any]) -> dict[str, Any]:
        fake, arguments = self.fakes[call["tool"]], call["arguments"]
        (fake.undone if "undo" in call else fake.calls).append(arguments)
        try:
            value = fake._answer(**arguments) if fake._answer and "undo" not in call else None
            return {"kind": "done", "value": plain(asyncio.run(value) if inspect.iscoroutine(value) else value)}
        except Refused as no:
            return {"kind": "refused", "reason": str(no), "value": plain(no.data)}
        except Retry as later:
            return {"kind": "retry", "reason": str(later)}
