"""The decorator that makes a workflow of a function, which can then be submitted by name."""

import contextlib
import functools
import inspect
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Concatenate, Generic, NoReturn, ParamSpec, Self, TypeVar, Unpack, cast, overload

from .. import sluice_pb2 as pb
from .._errors import Code, CommittedError, SluiceError
from .._runs.assignment import digest
from .._runs.run import Run
from .._runs.submissions import Signalled, Status, Submissions, SubmitOptions, check_options
from .._tx.handle import AsyncTx, BaseTx, Tx, refuse_inside_a_workflow, require_tx
from .._types import Options, Result
from .._values.codec import DoesNotFit, plain
from .._values.json import Verbatim, decode, encode
from .._values.signature import Sent, Signature, signature_of, with_own_defaults
from .._wire.style import Awaiting, Blocking, Job, Style, finish
from .._worker.client import Client
from .._worker.host import Host, current_invocation
from .._worker.server import DEFAULT_TRIES, Offer, Server, terms_of
from .base import BaseApp
from .declared import is_stub, refuse_generator, require_tx_parameter

P = ParamSpec("P")
T = TypeVar("T")


class Workflows(BaseApp):
    """docs/durable.md is the guide. `AsyncClient` has the asynchronous forms of these methods: see `async_client`."""

    _server: Server | None = None

    @functools.cached_property
    def _offers(self) -> dict[str, Offer]:
        return {}

    @overload
    def workflow(self, function: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], /) -> "Workflow[P, T]": ...
    @overload
    def workflow(self, function: Callable[Concatenate[Any, P], T], /) -> "Workflow[P, T]": ...
    @overload
    def workflow(
        self,
        /,
        *,
        name: str | None = None,
        timeout: float = 0,
        scope: Sequence[str] = (),
        tries: int = ...,
        branches: int = 1,
        on_failure: "Workflow[..., Any] | None" = None,
    ) -> Callable[[Callable[Concatenate[Any, P], Any]], "Workflow[P, Any]"]: ...
    def workflow(
        self,
        function: Callable[..., Any] | None = None,
        /,
        *,
        name: str | None = None,
        timeout: float = 0,
        scope: Sequence[str] = (),
        tries: int = DEFAULT_TRIES,
        branches: int = 1,
        on_failure: "Workflow[..., Any] | None" = None,
    ) -> Any:
        """Makes a function a workflow that can be submitted, and offers to run it. It takes a `tx`, and then its input.

        `timeout` limits each attempt, in seconds, and `scope` and `branches` are as for `Client.run`.
        It is parked once it has raised `tries` times. An outage costs no try, and `Fail` or a refusal ends it for good.
        `on_failure` is another of this app's workflows, which is then submitted with the same input, in either case.
        A function whose body is only `...` stands for another program's workflow, and is never run here.
        """
        if function is None:
            return functools.partial(
                self.workflow,
                name=name,
                timeout=timeout,
                scope=scope,
                tries=tries,
                branches=branches,
                on_failure=on_failure,
            )
        refuse_generator(function)
        signature = Signature(function.__name__, signature_of(function, [require_tx_parameter(function)]))
        workflow: Workflow[..., Any] = Workflow(self, name or function.__name__, function, signature)
        if is_stub(function):  # running it would commit, and spend the id, with nothing done
            return workflow
        offer = workflow._offer(Options(timeout=timeout, scope=scope, branches=branches), terms_of(tries, branches))
        if on_failure is not None:
            offer.terms.on_failure = self._handler_name(on_failure, function)
        with self._lock:
            if workflow.name in self._offers:
                raise ValueError(f"this app has a workflow named {workflow.name} already: give one of them a name")
            self._offers[workflow.name] = offer
            if self._started:
                self._serve(self._started[0])
        return workflow

    def _handler_name(self, handler: "Workflow[..., Any]", failing: Callable[..., Any]) -> str:
        if not isinstance(handler, Workflow) or handler.name not in self._offers:
            raise TypeError(f"on_failure of {failing.__name__} must be another workflow that this app runs")
        if self._offers[handler.name].terms.on_failure:
            raise TypeError(f"{handler.name} handles failures, so it cannot have an on_failure of its own")
        taken = inspect.signature(handler.function).parameters
        if missing := [name for name in list(inspect.signature(failing).parameters)[1:] if name not in taken]:
            raise TypeError(f"{handler.name} gets the input of {failing.__name__}, so it must take {missing[0]} too")
        return handler.name

    def result(self, id: str, timeout: float | None = None) -> Any:
        """As `Client.result`. The value is plain JSON, whereas a `Handle` restores its type."""
        return self.client.result(id, timeout)

    def status(self, id: str, wait: float = 0) -> Status:
        """As `Client.status`."""
        return self.client.status(id, wait)

    def answer(self, paused: Status, answer: Any) -> None:
        """As `Client.answer`."""
        self.client.answer(paused, plain(answer))

    def signal(self, id: str, value: Any = None) -> Signalled:
        """As `Client.signal`."""
        return self.client.signal(id, plain(value))

    def cancel(self, id: str, reason: str = "") -> bool:
        """As `Client.cancel`."""
        return self.client.cancel(id, reason)

    def _start(self) -> tuple[Client, Host]:
        with self._lock:
            starting, started = self._started is None, super()._start()
            try:
                if starting:
                    self._serve(started[0])
            except BaseException:
                self._server = self._started = None
                started[0].close()
                raise
            return started

    def _serve(self, client: Client) -> None:
        if self._offers and self._workflow_slots:
            self._server = self._server or Server(client._link, client._run, self._workflow_slots, self._loop)
            self._server.offer(self._offers, self._connect_timeout)

    def stop(self, grace: float = 30) -> None:
        """Stops taking work, and waits up to `grace` seconds for running workflows, and as long again for functions.

        Submitted workflows that have not ended by then go to other workers.
        """
        if self._forget_if_inherited():
            self._server = None
        server, self._server = self._server, None
        try:
            if server:
                server.stop(grace)
        finally:
            super().stop(grace)


@dataclass(frozen=True)
class Workflow(Generic[P, T]):
    """A function that `App.workflow` has decorated."""

    _app: Workflows = field(repr=False)
    name: str
    function: Callable[Concatenate[Any, P], Any] = field(repr=False)
    """The original. Called with another workflow's `tx`, it is a part of that one."""
    _signature: Signature = field(repr=False)
    _options: SubmitOptions = field(default_factory=lambda: SubmitOptions(), hash=False)

    def options(self, **options: Unpack[SubmitOptions]) -> Self:
        """Returns this workflow with the options of `Client.submit`, for the next `start` or `submit`.

        An option that is not given stays as an earlier call has set it.
        """
        check_options(options)
        given = {name: value for name, value in options.items() if value is not None}
        return replace(self, _options=self._options | cast(SubmitOptions, given))

    def start(self, *args: P.args, **kwargs: P.kwargs) -> "Handle[T]":
        """Submits the workflow on its own, and returns once that is on a majority. Some worker then runs it.

        Inside another workflow it is an error, since it would stand after an abort. Use `submit` there.
        """
        return finish(self._start(Blocking(), args, kwargs))

    async def start_async(self, *args: P.args, **kwargs: P.kwargs) -> "Handle[T]":
        """Like `start`, without blocking the event loop."""
        return await self._start(Awaiting(), args, kwargs)

    @overload
    def submit(self, tx: Tx, /, *args: P.args, **kwargs: P.kwargs) -> "Handle[T]": ...
    @overload
    def submit(self, tx: AsyncTx, /, *args: P.args, **kwargs: P.kwargs) -> "Job[Handle[T]]": ...
    def submit(self, tx: Any = None, /, *args: Any, **kwargs: Any) -> Any:
        """Submits the workflow as a part of another: it takes effect only if that one commits."""
        tx = require_tx(tx, f"{self.function.__name__}.submit", ". Outside a workflow, use start")
        input = self._input(args, kwargs)
        return tx._submit(self.name, input, self._options, lambda id: Handle(id, self, tx._run))

    def __getattr__(self, name: str) -> NoReturn:
        advice = f": use await {self.name}.submit(tx, ...)" if name == "submit_async" else ""
        raise AttributeError(f"a workflow has no {name}{advice}")

    @property
    def __name__(self) -> str:
        return self.name

    def __call__(self, *args: object, **kwargs: object) -> NoReturn:
        name = self.function.__name__
        raise TypeError(f"{name} is a workflow: use {name}.start(...), or in another workflow {name}.submit(tx, ...)")

    def handle(self, id: str) -> "Handle[T]":
        """Stands for a submission of this workflow that was made earlier, or by another process."""
        return Handle(id, self)

    def _input(self, args: Sequence[Any], kwargs: dict[str, Any]) -> Sent:
        if args and isinstance(args[0], BaseTx):
            raise TypeError(f"start takes no tx. As a part of a workflow, use {self.function.__name__}.submit(tx, ...)")
        input, _ = self._signature.dump(args, kwargs)
        input = Sent(self._signature.parameters.marked(input.members), input.unset)
        self._parse(encode(input.members), input.unset)  # so that a mistake is the caller's error
        return input

    def _parse(self, input_json: str, unset_json: str) -> None:
        self._signature.load(input_json or "{}", unset_json)
        self._signature.parameters.codec.require_whole(input_json or "{}")

    async def _start(self, style: Style, args: Sequence[Any], kwargs: dict[str, Any]) -> "Handle[T]":
        input = self._input(args, kwargs)
        refuse_inside_a_workflow(f"{self.function.__name__}.start", f"use {self.function.__name__}.submit(tx, ...)")
        if (outer := current_invocation.get(None)) and "id" not in self._options:
            message = f"{outer.name} would submit {self.name} each time that it is run: give an id, such as its key"
            raise SluiceError(message, Code.INVALID)
        submissions = Submissions(self._app.client._link, style)
        id = await submissions.submit(self.name, input, self._options)
        return Handle(id, self)

    def _dump_result(self, value: Any) -> Any:
        with contextlib.suppress(DoesNotFit):  # which `Handle.result` reports. It is not taken for another value
            self._signature.result.round_trip(value)
        return Verbatim(self._signature.result.dump(value))

    def _offer(self, options: Options, terms: pb.Offer) -> Offer:
        def call(tx: BaseTx, given: pb.Assignment) -> Any:
            self._app._require_base64(tx._frame, self._signature.parameters.codec, f"the input of {self.name}")
            bound = with_own_defaults(self._signature.load(given.input_json or "{}", given.unset_json))
            return self.function(tx, *bound.args, **bound.kwargs)

        def blocking(tx: BaseTx, given: pb.Assignment) -> Any:
            return self._dump_result(call(tx, given))

        async def awaiting(tx: BaseTx, given: pb.Assignment) -> Any:
            return self._dump_result(await call(tx, given))

        def parse(given: pb.Assignment) -> None:
            self._parse(given.input_json, given.unset_json)

        terms.schema = int.from_bytes(digest(encode(self._signature.schema))[:8])
        is_async = inspect.iscoroutinefunction(self.function)
        return Offer(awaiting if is_async else blocking, is_async, options, terms, parse)


@dataclass(frozen=True)
class Handle(Generic[T]):
    """One submitted workflow. Keep its `id` to ask about it from another process."""

    id: str
    _workflow: Workflow[..., T] = field(repr=False)
    _parent: Run | None = field(default=None, repr=False)

    def result(self, timeout: float | None = None) -> T:
        """Waits for the workflow to end, and returns its value or raises a `FailedError`.

        After `timeout` seconds it raises a `TimeoutError`, and the workflow carries on.
        A committed value that does not fit the function's return hint is a `CommittedError`.
        """
        return finish(self._result(Blocking(), timeout))

    async def result_async(self, timeout: float | None = None) -> T:
        """Like `result`, without blocking the event loop."""
        return await self._result(Awaiting(), timeout)

    def status(self, wait: float = 0) -> Status:
        """As `Client.status`."""
        return self._workflow._app.status(self.id, wait)

    def cancel(self, reason: str = "") -> bool:
        """As `Client.cancel`."""
        return self._workflow._app.cancel(self.id, reason)

    async def _result(self, style: Style, timeout: float | None) -> T:
        if self._parent is not None and not self._parent.sealed:
            message = f"{self._workflow.name} starts only after this workflow has committed, which cannot wait for it"
            raise SluiceError(message, Code.INVALID)
        outcome = await Submissions(self._workflow._app.client._link, style).commit(self.id, timeout)
        try:
            value: T = self._workflow._signature.result.load(outcome.result_json or "null")
        except Exception as error:  # any other error would say that it has not committed
            result = Result(decode(outcome.result_json), outcome.epoch, outcome.attempt, True, 0, 0, 0)
            raise CommittedError(self.id, result, error) from error
        return value
