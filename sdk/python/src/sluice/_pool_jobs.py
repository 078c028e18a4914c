"""Finds a pool's job that has changed something, and that an event loop has stopped waiting for.

A plain workflow starts a loop, in which `wait_for(asyncio.to_thread(charge))` times out, and charges another card.
The first thread goes on. Only asyncio's own pool is known by its threads' names, and uvloop's is like any other pool.
But every loop waits for a job through `asyncio.wrap_future`, which leaves its own future in a callback of the job's.
"""

import asyncio
import functools
import inspect
import types
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from ._surroundings import variables_of


def current_job() -> "Future[Any] | None":
    """Returns the future of the job that a `ThreadPoolExecutor` is running on this thread."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_code.co_qualname == "_WorkItem.run":
            future = getattr(frame.f_locals.get("self"), "future", None)
            return future if isinstance(future, Future) else None
        frame = frame.f_back
    return None


def observe_submissions(observer: Callable[["Future[Any]"], None]) -> None:
    """Has `observer` called, on the submitting thread, with each job of any pool. A job does not say whose it is."""
    submit: Callable[..., Any] = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def observed(*args: Any, **kwargs: Any) -> Any:
        job = submit(*args, **kwargs)
        if isinstance(job, Future):
            observer(job)
        return job

    ThreadPoolExecutor.submit = observed  # type: ignore[method-assign]


def was_given_up(job: "Future[Any]", submitters: Mapping[Any, "Future[Any]"]) -> bool:
    """Reports whether loops have waited for a job, or for one that submitted it, and each such wait was cancelled."""
    while not _each_wait_was_cancelled(job):
        if job not in submitters:
            return False
        job = submitters[job]
    return True


def _each_wait_was_cancelled(job: "Future[Any]") -> bool:
    callbacks = [each for each in getattr(job, "_done_callbacks", ()) if isinstance(each, types.FunctionType)]
    waits = [variables_of(each).get("destination") for each in callbacks if each.__module__ == "asyncio.futures"]
    return bool(waits) and all(asyncio.isfuture(wait) and wait.cancelled() for wait in waits)
