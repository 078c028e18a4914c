"""The two ways to wait. Workflows are driven by one set of coroutines, which never suspend in the blocking style."""

import asyncio
import contextvars
import threading
from collections.abc import Callable, Coroutine, Sequence
from concurrent import futures
from functools import partial
from typing import Any, Protocol, TypeVar

from .event import Event
from .stream import Stream

T = TypeVar("T")
Job = Coroutine[Any, Any, T]


class Style(Protocol):
    def watch(self, stream: Stream) -> None:
        """Is told where the answers will come from."""

    async def wait(self, event: Event, timeout: float | None = None) -> None: ...

    async def invoke(self, function: Callable[[], Any], over: Event) -> Any:
        """Runs a workflow's function to its end, and interrupts it, if it can, once its attempt is over."""

    async def gather(self, jobs: Sequence[Job[T]], stop: Callable[[BaseException], None]) -> list[T]:
        """Runs jobs at once. If the caller is interrupted it calls stop, and still waits for them."""


def finish(job: Job[T]) -> T:
    """Runs a coroutine that waits only in the blocking style."""
    try:
        job.send(None)
    except StopIteration as returned:
        value: T = returned.value
        return value
    raise AssertionError("a blocking coroutine was suspended")


class Blocking:
    def watch(self, stream: Stream) -> None:
        pass

    async def wait(self, event: Event, timeout: float | None = None) -> None:
        if event.is_set:
            return
        woken = threading.Lock()
        woken.acquire()
        event.on(woken.release)
        woken.acquire(timeout=-1 if timeout is None else max(timeout, 0))
        event.off(woken.release)

    async def invoke(self, function: Callable[[], Any], over: Event) -> Any:
        return function()

    async def gather(self, jobs: Sequence[Job[T]], stop: Callable[[BaseException], None]) -> list[T]:
        with futures.ThreadPoolExecutor(len(jobs), "sluice-branch") as pool:
            try:
                running = [pool.submit(contextvars.copy_context().run, finish, job) for job in jobs]
                return [job.result() for job in futures.as_completed(running)]
            except BaseException as interruption:
                stop(interruption)
                raise


class Awaiting:
    def watch(self, stream: Stream) -> None:
        stream.read_on(asyncio.get_running_loop())

    async def wait(self, event: Event, timeout: float | None = None) -> None:
        if event.is_set:
            return
        loop = asyncio.get_running_loop()
        woken = loop.create_future()
        wake = partial(_on_loop, loop, _resolve, woken)
        timer = None if timeout is None else loop.call_later(timeout, _resolve, woken)
        event.on(wake)
        try:
            await woken
        finally:
            event.off(wake)
            if timer:
                timer.cancel()

    async def invoke(self, function: Callable[[], Any], over: Event) -> Any:
        task = asyncio.ensure_future(function())
        interrupt = partial(_soon, asyncio.get_running_loop(), task.cancel)
        over.on(interrupt)
        await _join([task], lambda _: task.cancel())
        over.off(interrupt)
        try:
            return task.result()
        except asyncio.CancelledError as where:
            raise RuntimeError("the workflow's function was cancelled").with_traceback(where.__traceback__) from None

    async def gather(self, jobs: Sequence[Job[T]], stop: Callable[[BaseException], None]) -> list[T]:
        tasks = [asyncio.create_task(job) for job in jobs]
        await _join(tasks, stop)
        return [task.result() for task in tasks]


BLOCKING, AWAITING = Blocking(), Awaiting()


async def on_own_thread(function: Callable[[], T]) -> T:
    """Uses no shared pool, all of whose threads may be waiting for this very function."""
    ended, values, errors = Event(), [], []

    def run() -> None:
        try:
            values.append(function())
        except BaseException as error:
            errors.append(error)
        ended.set()

    threading.Thread(target=contextvars.copy_context().run, args=[run], name="sluice-function", daemon=True).start()
    await AWAITING.wait(ended)
    if errors:
        raise errors.pop()
    return values[0]


async def _join(tasks: Sequence[asyncio.Future[Any]], stop: Callable[[BaseException], object]) -> None:
    try:
        await asyncio.wait(tasks)
    except asyncio.CancelledError as interruption:
        stop(interruption)
        await asyncio.gather(*tasks, return_exceptions=True)
        raise


def _resolve(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)


def start_on(loop: asyncio.AbstractEventLoop, job: Job[None]) -> None:
    """Gives a job a task, from any thread. It raises a `RuntimeError` if the loop has closed."""
    (loop.call_soon if asyncio._get_running_loop() is loop else loop.call_soon_threadsafe)(_start_task, job)


_running: set[asyncio.Task[None]] = set()


def _start_task(job: Job[None]) -> None:
    """A loop holds its tasks weakly, so the collector would end one that only a stream's reader can wake."""
    task = asyncio.create_task(job)
    _running.add(task)
    task.add_done_callback(_running.discard)


def _on_loop(loop: asyncio.AbstractEventLoop, callback: Callable[..., object], *arguments: object) -> None:
    """Calls back at once if this is the loop's own thread, which spares the loop a turn."""
    if asyncio._get_running_loop() is loop:
        callback(*arguments)
    else:
        _soon(loop, callback, *arguments)


def _soon(loop: asyncio.AbstractEventLoop, callback: Callable[..., object], *arguments: object) -> None:
    """Has a loop call back, from any thread. On the loop's own, that needs no system call."""
    try:
        (loop.call_soon if asyncio._get_running_loop() is loop else loop.call_soon_threadsafe)(callback, *arguments)
    except RuntimeError:  # the loop has closed
        return
