"""The tasks, threads and queues through which a workflow calls an app's functions."""

import asyncio
import contextvars
import functools
import inspect
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar, cast

from ._activation import current_task, note_bound, running_job
from ._agent import async_tool, running
from ._current import current_tx
from ._errors import Code, SluiceError
from ._joining import must_be_awaited
from ._pool_jobs import current_job, observe_submissions, was_given_up
from ._races import copy_for_this_task
from ._run import Run
from ._tx import AsyncTx, BaseTx

P = ParamSpec("P")
T = TypeVar("T")
F = TypeVar("F", bound=Callable[..., Any])

_awaited_thread: contextvars.ContextVar[int] = contextvars.ContextVar("sluice.awaited_thread", default=0)
# The pools' jobs that have passed this code on through `bind`, each with its run. One of them may be waiting for it.
_binding_jobs: contextvars.ContextVar[tuple[tuple[Run, "Future[Any]"], ...]] = contextvars.ContextVar(
    "sluice.binding_jobs", default=()
)


def bind(function: F) -> F:
    """Returns a function that belongs to the current workflow, whoever calls it.

    Use it for each job that you give to a pool, a queue or a listener. Such a job otherwise runs outside any workflow,
    or within the one that happened to start the queue's worker.
    """
    context = contextvars.copy_context()
    note_bound(context)
    if (tx := current_tx()) and (binder := _job_of(tx)):
        context.run(_binding_jobs.set, tuple((tx._run, job) for job in {*binder, *_binders(tx)}))

    async def in_a_task(job: Coroutine[Any, Any, Any]) -> Any:
        with running_job(context):
            return await asyncio.create_task(job, context=copy_for_this_task(context))

    async def call_async(*args: Any, **kwargs: Any) -> Any:
        return await call(*args, **kwargs)

    def call(*args: Any, **kwargs: Any) -> Any:
        with running_job(context):
            value = copy_for_this_task(context).run(function, *args, **kwargs)
        return in_a_task(value) if inspect.iscoroutine(value) else value

    return cast(F, functools.wraps(function)(call_async if inspect.iscoroutinefunction(function) else call))


def to_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, T]:
    """Is `asyncio.to_thread` for plain code that calls an app's functions.

    Nothing can stop a thread. So if this is cancelled, as by a time-out, the workflow's attempt aborts.
    """
    tx, name = current_tx(), getattr(function, "__name__", "a function")

    def call() -> T:
        _awaited_thread.set(threading.get_ident())
        return function(*args, **kwargs)

    async def awaited() -> T:
        if tx is None:
            return await on_own_thread(call)
        _note_changing_task(tx)
        try:
            return await on_own_thread(call)
        except asyncio.CancelledError:
            tx._run.abandoned = tx._run.abandoned or SluiceError(f"a call of {name} was abandoned")
            raise

    return must_be_awaited(name, awaited)()


async def on_own_thread(function: Callable[[], T]) -> T:
    """Uses no shared pool, all of whose threads may be waiting for this very function."""
    thread = ThreadPoolExecutor(1, "sluice-function")
    try:
        return await asyncio.wrap_future(thread.submit(contextvars.copy_context().run, function))
    finally:
        thread.shutdown(wait=False)


def note_task(tx: BaseTx) -> None:
    """Keeps a run from committing before the current task has been awaited. It may be between two calls."""
    task = current_task()
    if task and task is not tx._run.starting_task:
        with tx._state.link.lock:
            tx._run.tasks.add(task)


def note_change(tx: BaseTx, name: str) -> None:
    """Comes before each change that an app makes, and aborts if whoever waits for the change could give up unseen.

    `wait_for(asyncio.to_thread(charge))` times out, and the workflow charges another card. The first thread is told
    nothing, and goes on. An agent's adapter sees a whole tool time out, and so answers for the framework's threads.
    """
    if _may_be_the_frameworks():
        return
    thread, tool = threading.current_thread(), async_tool.get()
    may_be_awaited = tool or isinstance(tx, AsyncTx) or thread.name.startswith("asyncio_")
    if may_be_awaited and thread.ident not in (tool.thread if tool else tx._run.starting_thread, _awaited_thread.get()):
        message = f"{name} changes something from a thread, which a time-out of its caller would not stop"
        tx.abort(SluiceError(f"{message}: use sluice.to_thread in place of asyncio.to_thread", Code.INVALID))
    for job in _binders(tx) + ([] if may_be_awaited else _job_of(tx)):
        tx._run.pool_jobs[job] = name, functools.partial(was_given_up, job, tx._run.submitters)
    _note_changing_task(tx)


def _job_of(tx: BaseTx) -> list["Future[Any]"]:
    """Returns the pool's job that is running here, if any. One that runs the whole workflow is no part of it."""
    job = current_job() if threading.get_ident() != tx._run.starting_thread else None
    return [job] if job else []


def _note_submission(submitted: "Future[Any]") -> None:
    if (tx := current_tx()) and (submitter := _job_of(tx)):
        tx._run.submitters[submitted] = submitter[0]


observe_submissions(_note_submission)


def _binders(tx: BaseTx) -> list["Future[Any]"]:
    return [job for run, job in _binding_jobs.get() if run is tx._run]


def _note_changing_task(tx: BaseTx) -> None:
    note_task(tx)
    task, tool = current_task(), async_tool.get()
    if task and not _may_be_the_frameworks() and not (tool and task is tool.task):
        tx._run.changing_tasks.add(task)


def _may_be_the_frameworks() -> bool:
    """Reports whether an adapted agent's framework may have started the current thread or task."""
    agent, tool = running(), async_tool.get()
    return agent is not None and (tool is None or tool.agent is not agent)
