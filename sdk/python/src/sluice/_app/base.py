"""An app's connection and its declarations. Each kind of declaration is a class that derives from this one."""

import asyncio
import dataclasses
import inspect
import os
import threading
import uuid
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar, Unpack

from .. import sluice_pb2 as pb
from .._errors import ClosedError, Retry, SluiceError
from .._tx.frame import Frame
from .._tx.handle import AsyncTx, BaseTx, Tx, refuse_inside_a_workflow
from .._types import TLS, Options, Result
from .._values.codec import Codec, plain
from .._wire.style import Job
from .._worker.client import AsyncClient, Client
from .._worker.host import Handler, Host
from .._worker.server import DEFAULT_SLOTS
from .declared import require_tx_parameter

T = TypeVar("T")

LINGER_SECONDS = 2
QUIET_SECONDS = 0.2


class BaseApp:
    def __init__(
        self,
        gateways: str | Sequence[str] | None = None,
        *,
        local_gateway: str | None = None,
        name: str | None = None,
        tls: TLS | None = None,
        token: str | None = None,
        connect_timeout: float = 15,
        slots: int = 16,
        workflow_slots: int = DEFAULT_SLOTS,
        bytes_are_base64: bool = False,
    ):
        """Does not connect, so an app can be made at import time. The arguments are those of `Client`.

        `gateways` defaults to $SLUICE_GATEWAY, or else to `sluice dev` on this machine, and `token` to $SLUICE_TOKEN.
        Without `tls`, $SLUICE_CA names a file with the cluster's authority, as it does for the `sluice` command.
        `slots` is how many held calls, or undos, of each function this process runs at once.
        `workflow_slots` is how many submitted workflows it runs at once. With 0 it only submits them.
        `bytes_are_base64` says that no record or input has `bytes` from 0.2.0. Only a cluster that ran it needs that.
        """
        if slots < 1:
            raise ValueError(f"slots must be at least 1, not {slots}")
        if tls is None and (authority := os.environ.get("SLUICE_CA")):
            tls = TLS(ca=Path(authority).read_bytes())
        self._connect = partial(
            Client,
            gateways or os.environ.get("SLUICE_GATEWAY") or "127.0.0.1:7420",
            local_gateway=local_gateway,
            name=name,
            tls=tls,
            token=token or os.environ.get("SLUICE_TOKEN"),
            connect_timeout=connect_timeout,
        )
        self._connect_timeout, self._slots = connect_timeout, slots
        self._workflow_slots, self._bytes_are_base64 = workflow_slots, bytes_are_base64
        self._declarations: list[pb.Declaration] = []
        self._handlers: dict[str, Handler] = {}
        self._lock = threading.RLock()
        self._loop: asyncio.AbstractEventLoop | None = None  # that of `async with`
        self._started: tuple[Client, Host] | None = None
        self._stopped = False

    def _require_base64(self, frame: Frame, codec: Codec, what: str) -> None:
        """Comes before code is given a stored value, whose bytes might be read as others."""
        if codec.has_bytes and frame.state.link.may_hold_text_bytes and not self._bytes_are_base64:
            frame.refuse(
                f"{what} has bytes, which 0.2.0 may have stored in this cluster as text, and which would now be read "
                "as base64. Declare what 0.2.0 has stored as str. Then pass bytes_are_base64=True to sluice.App"
            )

    @property
    def client(self) -> Client:
        """The app's worker. The first use starts the app."""
        if self._stopped:
            raise ClosedError("the app has been stopped")
        client, host = self._started or self._start()
        if host.refusal:
            raise SluiceError(str(host.refusal), host.refusal.code)
        return client

    @property
    def async_client(self) -> AsyncClient:
        """The same worker, for workflows that are coroutines."""
        twin = AsyncClient.__new__(AsyncClient)
        twin.__dict__ = self.client.__dict__
        return twin

    def start(self) -> None:
        """Connects, declares the app's functions to the cluster, and offers to run them. It blocks until then.

        It raises a `SluiceError` if the cluster refuses, as when a live worker has declared one of them differently.
        """
        self._stopped = False
        self._start()

    def _start(self) -> tuple[Client, Host]:
        with self._lock:
            if self._started is None:
                client = self._connect()
                host = Host(client._link, client._tools, self._slots, self._loop)
                try:
                    if self._declarations:
                        host.register(self._declarations, self._handlers, self._connect_timeout)
                except BaseException:
                    client.close()
                    raise
                self._started = client, host
            return self._started

    def stop(self, grace: float = 30) -> None:
        """Stops taking calls, waits up to `grace` seconds for the functions that are running, and disconnects."""
        self._forget_if_inherited()
        with self._lock:
            started = self._started
        try:
            if started:
                started[1].drain(min(LINGER_SECONDS, grace), QUIET_SECONDS, grace)
        finally:
            self._started, self._stopped = None, True
            if started:
                started[0].close()

    def _forget_if_inherited(self) -> bool:
        """Reports whether the app was started before a fork. Its connection is then the parent's, and is left alone."""
        started = self._started  # without the lock, which a thread of the parent may have held at the fork
        if started is None or not started[0]._link.is_inherited():
            return False
        self._lock, self._started, self._loop = threading.RLock(), None, None
        return True

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    async def __aenter__(self) -> Self:
        """Like `with`, and has the app's async functions run on this event loop rather than on one of their own."""
        self._loop = asyncio.get_running_loop()
        await asyncio.to_thread(self.start)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await asyncio.to_thread(self.stop)
        self._loop = None

    def run(
        self, function: Callable[[Tx], T], *, id: str | None = None, input: Any = None, **options: Unpack[Options]
    ) -> Result[T]:
        """Runs a function as one workflow, in this process: all that it does with its `tx` commits together.

        It is `Client.run`, but without an `id` it makes one up. Another workflow may not call it.
        """
        values = _Values(id)

        def blocking(tx: Tx) -> Any:
            value = function(tx)
            if inspect.iscoroutine(value):
                value.close()
                raise TypeError("the workflow is a coroutine: use `await app.run_async(function)`")
            return values.keep(tx, value)

        require_tx_parameter(function, by_name=False)
        refuse_inside_a_workflow("app.run", "call function(tx), with the tx that you were given")
        return values.restore(self.client.run(blocking, id=id or uuid.uuid4().hex, input=input, **options))

    async def run_async(
        self,
        function: Callable[[AsyncTx], Awaitable[T]],
        *,
        id: str | None = None,
        input: Any = None,
        **options: Unpack[Options],
    ) -> Result[T]:
        """Like `run`, for a coroutine function."""
        values = _Values(id)

        async def awaiting(tx: AsyncTx) -> Any:
            return values.keep(tx, await function(tx))

        require_tx_parameter(function, by_name=False)
        refuse_inside_a_workflow("app.run_async", "await function(tx), with the tx that you were given")
        if self._started is None:
            await asyncio.to_thread(lambda: self.client)  # which connects
        return values.restore(await self.async_client.run(awaiting, id=id or uuid.uuid4().hex, input=input, **options))

    def _on_loop(self, job: Job[T]) -> T:
        """Runs a coroutine where the app's async functions run, and blocks until it ends."""
        with self._lock:  # an undo can arrive while the app is starting
            started = self._started
        if started is None:
            job.close()
            raise Retry("its worker has stopped")
        return asyncio.run_coroutine_threadsafe(job, started[1].event_loop()).result()

    def _declare(self, declaration: pb.Declaration, name: str | None = None, handler: Handler | None = None) -> None:
        """Adds a declaration, and the handler of the invocations of `name`. A started app registers it at once."""
        with self._lock:
            if name in self._handlers:
                raise ValueError(f"this app has a function named {name} already: give one of them a name or a version")
            declarations = [*self._declarations, declaration]
            handlers = {**self._handlers, name: handler} if name and handler else self._handlers
            if self._started:
                try:
                    self._started[1].register(declarations, handlers, self._connect_timeout)
                except SluiceError:
                    self._started[1].register(self._declarations, self._handlers, self._connect_timeout)
                    raise
            self._declarations, self._handlers = declarations, handlers


class _Values:
    """Lets a workflow with no id return any value of an app's types, such as a record that has a date.

    Nobody can run it again, so its caller always gets the function's own value, and never the stored JSON.
    """

    def __init__(self, id: str | None):
        self._can_be_repeated = bool(id)
        self._by_branch: dict[int, Any] = {}

    def keep(self, tx: BaseTx, value: Any) -> Any:
        self._by_branch[tx.branch] = value
        return value if self._can_be_repeated else plain(value)

    def restore(self, result: Result[Any]) -> Result[Any]:
        return result if result.repeat else dataclasses.replace(result, value=self._by_branch[result.branch])
