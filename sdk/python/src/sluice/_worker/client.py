"""A worker: one stream to a gateway and one lease, shared by any number of workflows."""

import asyncio
import copy
import functools
import inspect
import os
import socket
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError
from .._runs.assignment import Assignment
from .._runs.submissions import Signalled, Status, Submissions, SubmitOptions
from .._runs.workflow import Workflow
from .._tx.handle import AsyncTx, BaseTx, Tx, refuse_inside_a_workflow
from .._types import TLS, Observer, Options, Outcome, Result, Tool, outcome_from_wire
from .._values.json import decode, decode_floats
from .._wire.event import Event
from .._wire.link import Link
from .._wire.request import ask
from .._wire.stream import Stream
from .._wire.style import Awaiting, Blocking, Job, Style, finish
from .server import DEFAULT_SLOTS, DEFAULT_TRIES, Offer, Server

P = ParamSpec("P")
T = TypeVar("T")
X = TypeVar("X", bound=BaseTx)

POLL_SECONDS = 0.02


class BaseClient:
    def __init__(
        self,
        gateways: str | Sequence[str] = "127.0.0.1:7420",
        *,
        local_gateway: str | None = None,
        name: str | None = None,
        tls: TLS | None = None,
        token: str | None = None,
        connect_timeout: float = 15,
    ):
        """Connects to a gateway and takes a lease. It blocks until then, for `connect_timeout` seconds at most.

        `gateways` are host:port addresses, as a list or with commas between them; the client uses one at a time.
        If this machine has a gateway, give it as `local_gateway`, and the others are used only while it fails.
        `name` is what operators see this worker as. Without `tls` the connection is plain text.
        `token` is sent as a bearer token.
        """
        addresses = [address.strip() for address in (gateways.split(",") if isinstance(gateways, str) else gateways)]
        if not addresses or not all(address.rpartition(":")[2].isdigit() for address in addresses):
            raise ValueError(f"gateways must be one or more host:port addresses, not {gateways!r}")
        if any("://" in address for address in addresses):
            raise ValueError(f"gateways must be host:port addresses, with no scheme such as http://, not {gateways!r}")
        if local_gateway and not local_gateway.rpartition(":")[2].isdigit():
            raise ValueError(f"local_gateway must be a host:port address, not {local_gateway!r}")
        if token and not (token.isascii() and token.isprintable()):  # the handshake's own error would quote it
            raise ValueError("the token has a line break or another character that HTTP cannot carry: strip() it")
        self._link = Link(addresses, local_gateway, name or f"{socket.gethostname()}/{os.getpid()}", tls, token)
        self._connect_timeout = connect_timeout
        try:
            stream = finish(self._await_stream(Blocking(), time.monotonic() + connect_timeout, connect_timeout))
        except BaseException as error:
            self.close()
            if isinstance(error, SluiceError) and error.code == Code.UNAVAILABLE:
                advice = "start a cluster with `sluice dev`, or give a gateway's address, as in $SLUICE_GATEWAY"
                message = f"{error} from {', '.join(addresses)}: {advice}"
                raise SluiceError(message, error.code, retryable=True) from None
            raise
        self._tools = {tool.name: tool for tool in stream.welcome.tools}

    @property
    def tools(self) -> list[Tool]:
        """The tools that the cluster had when the client connected, by name."""
        tools = (self._tools[name] for name in sorted(self._tools))
        return [Tool(t.name, t.description, t.tier, decode_floats(t.schema_json) or {}, t.held) for t in tools]

    @property
    def lease(self) -> int:
        """The id of the worker's lease, or 0 while it is taking a new one."""
        return self._link.lease

    def close(self) -> None:
        """Ends the client at once. Its open workflows fail, and the cluster aborts them when the lease expires."""
        self._link.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    async def _run(
        self,
        style: Style,
        kind: type[X],
        function: Callable[[X], Any],
        id: str,
        input: Any,
        options: Options,
        assignment: Assignment | None = None,
    ) -> Result[Any]:
        self._link.check_process()
        workflow = Workflow(
            self._link, style, lambda state: kind._enter(state, self._tools, function), id, input, options
        )
        if assignment:
            workflow.assign(assignment)
        return await workflow.run()

    async def _outcome(self, style: Style, id: str, timeout: float | None) -> Outcome:
        request = pb.Request(outcome=pb.GetOutcomeRequest(workflow=id))
        return outcome_from_wire((await ask(self._link, style, request, timeout)).outcome)

    async def _signal(self, style: Style, id: str, value: Any) -> Signalled:
        refuse_inside_a_workflow("signal", "send it from an irreversible function")
        return await Submissions(self._link, style).signal(id, value)

    def serve(
        self,
        workflows: Mapping[str, Callable[[Any, Any], Any]],
        *,
        slots: int = DEFAULT_SLOTS,
        loop: asyncio.AbstractEventLoop | None = None,
        tries: int = DEFAULT_TRIES,
        branches: int = 1,
        on_failure: Mapping[str, str] | None = None,
        observer: Observer | None = None,
    ) -> Server:
        """Offers workflows by name, and runs up to `slots` of those that are submitted at once, in the background.

        Each function is given a `tx` and the input. A plain one runs on a thread, and a coroutine function on `loop`,
        or else on a loop of the server's own. This blocks until the names are known to the cluster.
        `tries` and `branches` are as for `App.workflow`, and `observer` as for `Client.run`.
        `on_failure` has, by a workflow's name, the name of its handler.
        """
        observer = observer or Observer()
        offers = {name: Offer.of(function, tries, branches, observer) for name, function in workflows.items()}
        for name, handler in (on_failure or {}).items():
            offers[name].terms.on_failure = handler
        server = Server(self._link, self._run, slots, loop)
        server.offer(offers, self._connect_timeout)
        return server

    async def _await_stream(self, style: Style, deadline: float, timeout: float | None) -> Stream:
        while time.monotonic() < deadline:
            with self._link.lock:
                if self._link.closed:
                    raise self._link.closed
                if self._link.stream and not self._link.stream.failed.is_set():
                    return self._link.stream
            await style.wait(Event(), POLL_SECONDS)
        raise SluiceError(f"no answer in {timeout} s ({self._link.last_error})", Code.UNAVAILABLE, retryable=True)


def _decorate(run: Callable[..., Any], id: str, options: Options, function: Callable[..., Any]) -> Callable[..., Any]:
    signature = inspect.signature(function)
    signature = signature.replace(parameters=list(signature.parameters.values())[1:])

    @functools.wraps(function)
    def workflow(*args: Any, **kwargs: Any) -> Any:
        bound = signature.bind(*args, **kwargs)
        bound.apply_defaults()
        input = copy.deepcopy(dict(bound.arguments))

        def call(tx: BaseTx) -> Any:
            own = inspect.BoundArguments(signature, copy.deepcopy(input))
            return function(tx, *own.args, **own.kwargs)

        return run(call, id=id.format_map(input), input=input, **options)

    workflow.__signature__ = signature  # type: ignore[attr-defined]
    return workflow


class Client(BaseClient):
    """A worker whose workflows are plain functions. Any number of threads may share it."""

    def run(self, function: Callable[[Tx], T], *, id: str, input: Any = None, **options: Unpack[Options]) -> Result[T]:
        """Runs a function as a workflow, and returns once its commit is on a majority.

        An `id` commits at most once: running it again returns the stored result, and with other `input` is an
        error. The input and the function's value must be JSON. If the function raises, the attempt aborts and that
        is raised here. It also aborts if the function changes `input`, or returns without having read the answer
        to every call. This never returns while the function is running.
        """
        return finish(self._run(Blocking(), Tx, function, id, input, options))

    def workflow(
        self, id: str, **options: Unpack[Options]
    ) -> Callable[[Callable[Concatenate[Tx, P], T]], Callable[P, Result[T]]]:
        """Makes a function a workflow. Its arguments are the input, and fill in an `id` such as "order/{order}".

        Each run gets its own copy of the arguments, so a repair never sees what an earlier run did to them.
        """
        return functools.partial(_decorate, self.run, id, options)

    def outcome(self, id: str, timeout: float | None = None) -> Outcome:
        """Says what became of a workflow id, whoever ran it. It is never stale, so it waits for a leader."""
        return finish(self._outcome(Blocking(), id, timeout))

    def submit(self, name: str, input: Any = None, **options: Unpack[SubmitOptions]) -> str:
        """Has some worker run a workflow, and returns its id once that is on a majority."""
        return finish(Submissions(self._link, Blocking()).submit(name, input, options))

    def result(self, id: str, timeout: float | None = None) -> Any:
        """Waits for a submitted workflow to end, whoever submitted it. Returns its value, or raises a `FailedError`.

        After `timeout` seconds it raises a `TimeoutError`, and the workflow carries on.
        """
        return decode(finish(Submissions(self._link, Blocking()).result(id, timeout)))

    def status(self, id: str, wait: float = 0) -> Status:
        """Says how a submitted workflow stands. It first waits up to `wait` seconds for it to end or need a person."""
        return finish(Submissions(self._link, Blocking()).status(id, wait))

    def answer(self, paused: Status, answer: Any) -> None:
        """Answers the question that `status` showed. Some worker then runs the workflow again."""
        finish(Submissions(self._link, Blocking()).answer(paused, answer))

    def signal(self, id: str, value: Any = None) -> Signalled:
        """Gives a value to the stage that waits for a SIGNAL under this id, or will. It is safe to repeat.

        The first value is ACCEPTED, and is the one that the stage sees. Any other is LATE, as is one after the timeout.
        """
        return finish(self._signal(Blocking(), id, value))

    def cancel(self, id: str, reason: str = "") -> bool:
        """Ends a submitted workflow, and returns False if it had committed first."""
        return finish(Submissions(self._link, Blocking()).cancel(id, reason))


class AsyncClient(BaseClient):
    """A worker whose workflows are coroutines. It belongs to no event loop, so it can be made at import time."""

    async def run(
        self, function: Callable[[AsyncTx], Awaitable[T]], *, id: str, input: Any = None, **options: Unpack[Options]
    ) -> Result[T]:
        """Like `Client.run`. Cancelling it aborts the attempt, unless its commit is already on the way."""
        return await self._run(Awaiting(), AsyncTx, function, id, input, options)

    def workflow(
        self, id: str, **options: Unpack[Options]
    ) -> Callable[[Callable[Concatenate[AsyncTx, P], Awaitable[T]]], Callable[P, Job[Result[T]]]]:
        """Like `Client.workflow`."""
        return functools.partial(_decorate, self.run, id, options)

    async def outcome(self, id: str, timeout: float | None = None) -> Outcome:
        """Like `Client.outcome`."""
        return await self._outcome(Awaiting(), id, timeout)

    async def submit(self, name: str, input: Any = None, **options: Unpack[SubmitOptions]) -> str:
        """Like `Client.submit`."""
        return await Submissions(self._link, Awaiting()).submit(name, input, options)

    async def result(self, id: str, timeout: float | None = None) -> Any:
        """Like `Client.result`."""
        return decode(await Submissions(self._link, Awaiting()).result(id, timeout))

    async def status(self, id: str, wait: float = 0) -> Status:
        """Like `Client.status`."""
        return await Submissions(self._link, Awaiting()).status(id, wait)

    async def answer(self, paused: Status, answer: Any) -> None:
        """Like `Client.answer`."""
        await Submissions(self._link, Awaiting()).answer(paused, answer)

    async def signal(self, id: str, value: Any = None) -> Signalled:
        """Like `Client.signal`."""
        return await self._signal(Awaiting(), id, value)

    async def cancel(self, id: str, reason: str = "") -> bool:
        """Like `Client.cancel`."""
        return await Submissions(self._link, Awaiting()).cancel(id, reason)
