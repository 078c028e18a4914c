"""The decorator that makes a workflow of a function, which can then be submitted by name."""

import contextlib
import dis
import functools
import inspect
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Generic, NoReturn, ParamSpec, Self, TypeVar, overload

from ._base_app import BaseApp
from ._client import Client
from ._current import current_tx
from ._errors import Code, CommittedError, SluiceError
from ._fingerprint import Fingerprint
from ._host import Host, current_invocation
from ._input import load_steady
from ._joining import must_be_awaited, outside_a_workflow
from ._json import decode, encode
from ._server import Offer, Server
from ._signature import DoesNotFit, Signature, plain, with_own_defaults
from ._style import Awaiting, Blocking, Style, finish
from ._submissions import Delay, Moment, Status, Submissions
from ._tasks import note_change
from ._tx import BaseTx
from ._types import Options, Result
from ._unset import as_carried

P = ParamSpec("P")
T = TypeVar("T")


class Workflows(BaseApp):
    """docs/durable.md is the guide. `AsyncClient` has the asynchronous forms of these methods: see `async_client`."""

    _server: Server | None = None

    @functools.cached_property
    def _offers(self) -> dict[str, Offer]:
        return {}

    @overload
    def workflow(self, function: Callable[P, Coroutine[Any, Any, T]], /) -> "Workflow[P, T]": ...
    @overload
    def workflow(self, function: Callable[P, T], /) -> "Workflow[P, T]": ...
    @overload
    def workflow(
        self, /, *, name: str | None = None, timeout: float = 0, scope: Sequence[str] = ()
    ) -> Callable[[Callable[P, Any]], "Workflow[P, Any]"]: ...
    def workflow(
        self,
        function: Callable[..., Any] | None = None,
        /,
        *,
        name: str | None = None,
        timeout: float = 0,
        scope: Sequence[str] = (),
    ) -> Any:
        """Makes a function a workflow that can be submitted, and offers to run it. Its arguments are its input.

        `timeout` limits each attempt, in seconds, and `scope` is as for `Client.run`.
        A function whose body is only `...` stands for another program's workflow, and is never run here.
        """
        if function is None:
            return functools.partial(self.workflow, name=name, timeout=timeout, scope=scope)
        if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
            raise TypeError(f"{function.__name__} is a generator, but a workflow has one result")
        workflow: Workflow[..., Any] = Workflow(self, name or function.__name__, function, Signature(function))
        if _is_stub(function):  # running it would commit, and spend the id, with nothing done
            return workflow
        offer = workflow._offer(Options(timeout=timeout, scope=scope))
        with self._lock:
            if workflow.name in self._offers:
                raise ValueError(f"this app has a workflow named {workflow.name} already: give one of them a name")
            self._offers[workflow.name] = offer
            if self._started:
                self._serve(self._started[0])
        return workflow

    def result(self, id: str, timeout: float | None = None) -> Any:
        """As `Client.result`. The value is plain JSON, whereas a `Handle` restores its type."""
        return self.client.result(id, timeout)

    def status(self, id: str, wait: float = 0) -> Status:
        """As `Client.status`."""
        return self.client.status(id, wait)

    def answer(self, paused: Status, answer: Any) -> None:
        """As `Client.answer`."""
        self.client.answer(paused, plain(answer))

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


def _is_stub(function: Callable[..., Any]) -> bool:
    """Reports whether a function's body is `...`. Without its source that looks like `pass`, which counts too."""
    try:
        return _only_returns_none(function) and "..." in inspect.getsource(function)
    except (OSError, TypeError):
        return True


def _only_returns_none(function: Callable[..., Any]) -> bool:
    code = getattr(inspect.unwrap(function), "__code__", None)
    if code is None:
        return False
    framing = {"RESUME", "NOP", "RETURN_GENERATOR", "POP_TOP", "RETURN_VALUE", "CALL_INTRINSIC_1", "RERAISE"}
    return all(
        each.opname in framing or (each.opname in ("LOAD_CONST", "RETURN_CONST") and each.argval is None)
        for each in dis.get_instructions(code)
    )


@dataclass(frozen=True)
class Workflow(Generic[P, T]):
    """A function that `App.workflow` has decorated."""

    _app: Workflows = field(repr=False)
    name: str
    function: Callable[P, Any] = field(repr=False)
    """The original. Called inside another workflow, it is a part of that one."""
    _signature: Signature = field(repr=False)
    _id: str | None = None
    _delay: Delay = 0
    _at: Moment | None = None
    _first_tried: Moment | None = None

    def options(
        self,
        *,
        id: str | None = None,
        delay: Delay | None = None,
        at: Moment | None = None,
        first_tried: Moment | None = None,
    ) -> Self:
        """Returns this workflow with the options of `Client.submit`, for the next `start` or `submit`.

        An option that is not given stays as an earlier call has set it.
        """
        given: dict[str, Any] = {"_id": id, "_delay": delay, "_at": at, "_first_tried": first_tried}
        return replace(self, **{name: value for name, value in given.items() if value is not None})

    def start(self, *args: P.args, **kwargs: P.kwargs) -> "Handle[T]":
        """Submits the workflow on its own, and returns once that is on a majority. Some worker then runs it.

        Inside another workflow it is an error, since it would stand even if that one aborts.
        """
        return finish(self._submit(Blocking(), True, args, kwargs))

    def start_async(self, *args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, "Handle[T]"]:
        """Like `start`, without blocking the event loop."""
        return must_be_awaited(f"{self.name}.start_async", self._submit)(Awaiting(), True, args, kwargs)

    def submit(self, *args: P.args, **kwargs: P.kwargs) -> "Handle[T]":
        """Submits the workflow as a part of the current one: it takes effect only if that one commits.

        Outside a workflow it is an error. With an `id`, which no such child can be given, it is the same as `start`.
        """
        return finish(self._submit(Blocking(), self._id is not None, args, kwargs))

    def submit_async(self, *args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, "Handle[T]"]:
        """Like `submit`, without blocking the event loop."""
        submit = must_be_awaited(f"{self.name}.submit_async", self._submit)
        return submit(Awaiting(), self._id is not None, args, kwargs)

    @property
    def __name__(self) -> str:
        return self.name

    def __call__(self, *args: object, **kwargs: object) -> NoReturn:
        name = self.function.__name__
        raise TypeError(f"{name} is a workflow: use {name}.start(...), or in another workflow {name}.submit(...)")

    def handle(self, id: str) -> "Handle[T]":
        """Stands for a submission of this workflow that was made earlier, or by another process."""
        return Handle(id, self)

    async def _submit(self, style: Style, alone: bool, args: Sequence[Any], kwargs: dict[str, Any]) -> "Handle[T]":
        input, _ = self._signature.dump(args, kwargs)
        # So that a mistake is the caller's error, and not the workflow's failure.
        load_steady(self.name, self._signature, encode(input))
        if tx := current_tx():
            if self._id is not None:
                raise SluiceError("the id of a workflow that another submits cannot be chosen", Code.INVALID)
            if alone:
                message = f"{self.name} would start even if this workflow aborts: use submit inside a workflow"
                raise SluiceError(message, Code.INVALID)
            note_change(tx, self.name)
            input = as_carried(input, tx._state.link.carries_unset)
            return Handle(tx.submit(self.name, input, delay=self._delay, at=self._at), self, tx)
        if (outer := current_invocation.get(None)) and self._id is None:
            message = f"{outer.name} would submit {self.name} each time that it is run: give an id, such as its key"
            raise SluiceError(message, Code.INVALID)
        if not alone:
            raise outside_a_workflow(f"{self.name} was submitted", "use start in place of submit")
        link = self._app.client._link
        submissions, input = Submissions(link, style), as_carried(input, link.carries_unset)
        return Handle(
            await submissions.submit(self.name, input, self._id, self._delay, self._at, self._first_tried), self
        )

    def _dump_result(self, value: Any) -> Any:
        with contextlib.suppress(DoesNotFit):  # which `Handle.result` reports. It is not taken for another value
            self._signature.result.round_trip(value)
        return self._signature.result.shortened(value)

    def _offer(self, options: Options) -> Offer:
        def call(tx: BaseTx, input_json: str) -> Any:
            bound, twin = load_steady(self.name, self._signature, input_json or "{}")
            loaded = Fingerprint(self.name, bound.arguments, twin.arguments)
            with tx._state.link.lock:
                tx._run.given.add("input", loaded.digest)
                tx._run.why_input_is_unsteady = loaded.why_unsteady
            bound = with_own_defaults(bound)
            return self.function(*bound.args, **bound.kwargs)

        async def call_async(tx: BaseTx, input_json: str) -> Any:
            return self._dump_result(await call(tx, input_json))

        if inspect.iscoroutinefunction(self.function):
            return Offer(call_async, True, options)
        return Offer(lambda tx, input_json: self._dump_result(call(tx, input_json)), False, options)


@dataclass(frozen=True)
class Handle(Generic[T]):
    """One submitted workflow. Keep its `id` to ask about it from another process."""

    id: str
    _workflow: Workflow[..., T] = field(repr=False)
    _parent: BaseTx | None = field(default=None, repr=False)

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
        if self._parent is not None and self._parent is current_tx():
            message = f"{self._workflow.name} starts only after this workflow has committed, which cannot wait for it"
            raise SluiceError(message, Code.INVALID)
        outcome = await Submissions(self._workflow._app.client._link, style).commit(self.id, timeout)
        try:
            value: T = self._workflow._signature.result.load(outcome.result_json or "null")
        except Exception as error:  # any other error would say that it has not committed
            result = Result(decode(outcome.result_json), outcome.epoch, outcome.attempt, True, 0, 0, 0)
            raise CommittedError(self.id, result, error) from error
        return value
