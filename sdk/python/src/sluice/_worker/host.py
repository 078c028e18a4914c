"""Offers a worker's functions on its stream, and runs them when a gateway asks."""

import asyncio
import contextvars
import inspect
import itertools
import logging
import sys
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import Code, Refused, Retry, SluiceError, from_wire
from .._values.codec import plain
from .._values.json import encode
from .._wire.link import Link
from .._wire.shortcut import shortcuts_of
from .._wire.stream import Stream
from .._wire.style import finish, start_on

Handler = Callable[[pb.Invocation], Any]
"""Runs a function, and returns what `done` makes of its result. It may be a coroutine function."""

MAX_RESULT_BYTES = 256 << 10
# Of an irreversible function's result, a gateway may keep only the parts that are quoted.
MAX_HELD_RESULT_BYTES = 4 << 20
MAX_MESSAGE_CHARACTERS = 1000
# A registration that was refused is tried again after this many heartbeats, since the other worker may have gone.
REFUSED_BEATS = 20

current_invocation: contextvars.ContextVar[pb.Invocation] = contextvars.ContextVar("sluice.invocation")


class _UnlessConfigured(logging.Handler):
    """Prints to standard error if the program has set up no logging. A function's traceback has nowhere else to go."""

    def emit(self, record: logging.LogRecord) -> None:
        others = [*logging.root.handlers, *logging.getLogger("sluice").handlers, *log.handlers]
        if logging.lastResort and all(h is self or isinstance(h, logging.NullHandler) for h in others):
            logging.lastResort.handle(record)


log = logging.getLogger("sluice.functions")
log.addHandler(_UnlessConfigured(logging.WARNING))


class Unrun(Refused):
    """A refusal of a function's arguments. It has not been asked, and an earlier run may have taken effect."""


class ResultLost(Exception):
    """A function has returned, so it has taken effect, but its result cannot be sent.

    `for_the_undo` is JSON that the workflow would take for another value, but with which the call can be undone.
    """

    def __init__(self, message: str, for_the_undo: str = ""):
        super().__init__(message)
        self.for_the_undo = for_the_undo


class Host:
    """A follower of the link, whose lock guards it.

    It keeps each result until a gateway has acknowledged it. So a call whose gateway dies is not left in doubt.
    """

    def __init__(self, link: Link, tools: dict[str, pb.Tool], slots: int, loop: asyncio.AbstractEventLoop | None):
        self._link, self._tools, self._slots, self._loop = link, tools, slots, loop
        self._own_loop = False
        self._changed = threading.Condition(link.lock)
        self._declarations: list[pb.Declaration] = []
        self._handlers: dict[str, Handler] = {}
        self._stream: Stream | None = None  # the last on which it registered
        self._registration = 0  # counts them, so that only the last one's answer is believed
        self._answered = True  # that has come, with
        self.refusal: SluiceError | None = None
        self._first = True
        self._beats = itertools.count()
        self._running: Counter[Stream] = Counter()
        self._unacknowledged: dict[int, tuple[pb.Return, Stream]] = {}  # by id(), with the stream that has each
        self._last_busy = time.monotonic()
        # Gateways keep to the slots. A limit here would let one function's calls hold up another's undos.
        self._threads = ThreadPoolExecutor(sys.maxsize, "sluice-function")
        with link.lock:
            link.attempts.add(self)
            link.is_registering = self._is_registering

    def _is_registering(self) -> bool:
        stream = self._link.stream
        answered = self._answered and stream is not None and stream is self._stream and not stream.failed.is_set()
        return bool(self._declarations) and not answered

    def register(self, declarations: list[pb.Declaration], handlers: dict[str, Handler], timeout: float) -> None:
        """Replaces what the worker offers, and blocks until the cluster has agreed."""
        with self._changed:
            self._declarations, self._answered, self._first = list(declarations), False, True
            self._handlers.update(handlers)
            self._registration += 1
            if self._stream is self._link.stream:
                self._stream = None
            self.advance()
            if not self._changed.wait_for(lambda: self._answered or self._link.closed, timeout):
                message = f"the functions were not registered in {timeout} s ({self._link.last_error})"
                raise SluiceError(message, Code.UNAVAILABLE, retryable=True)
            if error := self._link.closed or self.refusal:
                raise error

    def drain(self, linger: float, quiet: float, grace: float) -> None:
        """Stops taking calls, and gives those that are running `grace` seconds.

        First it goes on until it has been idle for `quiet` seconds, or for `linger` at most. A script
        that ends with a commit would otherwise leave that commit's held calls to the next worker.
        """
        with self._changed:
            self._last_busy = began = time.monotonic()
            while self._handlers and not self._link.closed and time.monotonic() < began + linger:
                if not self._running and time.monotonic() > self._last_busy + quiet:
                    break
                self._changed.wait(quiet / 4)
            self._declarations = []
            if self._handlers and self._stream and not self._stream.failed.is_set():
                self._register(self._stream)
            self._changed.wait_for(lambda: self._link.closed or not self._is_busy(), grace)
        self._threads.shutdown(wait=False)
        if self._loop and self._own_loop:
            self._loop.call_soon_threadsafe(self._loop.stop)

    def _is_busy(self) -> bool:
        withdrawing = not self._answered and self._stream is not None and not self._stream.failed.is_set()
        return bool(self._running or self._unacknowledged or withdrawing)

    def advance(self) -> None:
        self._changed.notify_all()
        stream = self._link.stream
        if stream is None or stream.failed.is_set():
            return
        for result, carrier in list(self._unacknowledged.values()):
            if carrier.failed.is_set():
                result.invocation = 0
                self._return(result, stream)
        if stream is not self._stream and (self._declarations or not self._answered):
            if self._stream and not self._stream.failed.is_set():  # or it would never be left idle
                self._stream.send(pb.Request(register=pb.Register()), lambda _: None)
            self._register(stream)

    def tick(self) -> None:
        if self.refusal and self._answered and next(self._beats) % REFUSED_BEATS == REFUSED_BEATS - 1:
            self._stream = None
        self.advance()

    def is_on(self, stream: Stream) -> bool:
        return stream in self._running

    def _register(self, stream: Stream) -> None:
        self._stream, self._answered, stream.on_invocation = stream, False, partial(self._invoke, stream)
        self._registration += 1
        register = pb.Register(
            declarations=self._declarations, slots=self._slots, first=self._first, completes=True, reads_unset=True
        )
        stream.send(pb.Request(register=register), partial(self._registered, stream, self._registration))

    def _registered(self, stream: Stream, registration: int, response: pb.Response) -> None:
        if registration != self._registration:
            return
        if response.HasField("registered"):
            stream.welcome.CopyFrom(response.registered)
            stream.shortcuts = shortcuts_of(stream.welcome)
            self._tools.update({tool.name: tool for tool in response.registered.tools})
            self.refusal, self._first = None, False
        else:
            self.refusal = from_wire(response.error)
            if not self._first:
                log.error("this worker no longer offers its functions: %s", self.refusal)
        self._link.outdated = self.refusal is not None and not self._first
        self._answered = True
        for follower in list(self._link.attempts):  # a server may have workflows that wait for this
            follower.advance()

    def _invoke(self, stream: Stream, invocation: pb.Invocation) -> None:
        self._running[stream] += 1
        context, handler = contextvars.Context(), self._handlers[invocation.name]
        context.run(current_invocation.set, invocation)
        try:
            if inspect.iscoroutinefunction(handler) and invocation.complete:  # whose caller may be blocking the loop
                self._threads.submit(context.run, self._run, stream, invocation, lambda asked: finish(handler(asked)))
            elif inspect.iscoroutinefunction(handler):
                job = self._run_async(stream, invocation, handler)
                context.run(start_on, self.event_loop(), job)
            else:
                self._threads.submit(context.run, self._run, stream, invocation, handler)
        except RuntimeError as error:  # the loop has closed, or the interpreter is exiting
            self._finish(stream, invocation, pb.Return(kind=pb.Return.RETRY, message=f"its worker is ending: {error}"))

    def event_loop(self) -> asyncio.AbstractEventLoop:
        with self._changed:
            if self._loop is None:
                self._loop, self._own_loop = asyncio.new_event_loop(), True
                threading.Thread(target=self._loop.run_forever, name="sluice-functions", daemon=True).start()
            return self._loop

    def _run(self, stream: Stream, invocation: pb.Invocation, handler: Callable[[pb.Invocation], pb.Return]) -> None:
        try:
            result = handler(invocation)
        except BaseException as error:
            result = _failed(invocation, error)
        self._finish(stream, invocation, result)

    async def _run_async(
        self, stream: Stream, invocation: pb.Invocation, handler: Callable[[pb.Invocation], Awaitable[pb.Return]]
    ) -> None:
        try:
            result = await handler(invocation)
        except BaseException as error:
            result = _failed(invocation, error)
        self._finish(stream, invocation, result)

    def _finish(self, stream: Stream, invocation: pb.Invocation, result: pb.Return) -> None:
        result.invocation, result.ticket = invocation.id, invocation.ticket
        with self._changed:
            self._running -= Counter([stream])
            self._last_busy = time.monotonic()
            self._return(result, stream)
            if stream.failed.is_set():
                self.advance()
            self._changed.notify_all()

    def _return(self, result: pb.Return, stream: Stream) -> None:
        def acknowledged(response: pb.Response) -> None:
            self._unacknowledged.pop(id(result), None)
            self._changed.notify_all()

        if result.ticket:
            self._unacknowledged[id(result)] = result, stream
        stream.send(pb.Request(**{"return": result}), acknowledged)  # type: ignore[arg-type]


def done(value_json: str, unset_json: str = "", limit: int = MAX_RESULT_BYTES) -> pb.Return:
    if (size := len(value_json.encode())) > limit:
        raise ResultLost(f"its result has {size} bytes, and the limit is {limit}")
    return pb.Return(kind=pb.Return.DONE, value_json=value_json, unset_json=unset_json)


def _failed(invocation: pb.Invocation, error: BaseException) -> pb.Return:
    """Only `Refused` and `Retry` say that nothing happened."""
    message = str(error)[:MAX_MESSAGE_CHARACTERS].encode(errors="replace").decode()
    if isinstance(error, Refused):
        return pb.Return(
            kind=pb.Return.REFUSED, message=message, value_json=_data_of(error), unrun=isinstance(error, Unrun)
        )
    if isinstance(error, Retry):
        return pb.Return(kind=pb.Return.RETRY, message=message, retry_after_ms=int(min(error.after, 3600) * 1000))
    what = f"the undo of {invocation.name}" if invocation.undo else invocation.name
    if isinstance(error, ResultLost):
        log.error("%s has returned, but %s", what, message)
        return pb.Return(kind=pb.Return.DONE, message=message, value_json=error.for_the_undo)
    log.error("%s raised an unexpected error", what, exc_info=error)
    return pb.Return(kind=pb.Return.ERROR, message=f"{what} raised {type(error).__name__}: {message}")


def _data_of(refusal: Refused) -> str:
    try:
        return done(encode(plain(refusal.data))).value_json
    except (TypeError, ValueError, ResultLost) as error:
        log.error("the data of a refusal is left out: %s", error)
        return ""
