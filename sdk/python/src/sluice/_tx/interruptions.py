"""Tells what has interrupted a function from what the function has raised by its own choice."""

import asyncio
import inspect
import itertools
import threading
import traceback
from types import FrameType


def is_from_outside(error: BaseException) -> bool:
    """Only a task's cancellation, the collector and a signal can interrupt, and a signal only the main thread."""
    if isinstance(error, asyncio.CancelledError):
        task = asyncio.current_task() if asyncio._get_running_loop() else None
        return task is not None and task.cancelling() > 0
    if isinstance(error, GeneratorExit):
        return True
    if threading.current_thread() is not threading.main_thread():
        return False
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return isinstance(error, KeyboardInterrupt) or any(itertools.starmap(_is_handler, itertools.pairwise(frames)))


def _is_handler(caller: FrameType, called: FrameType) -> bool:
    """A signal's handler, which often exits, is given the frame that it has interrupted."""
    names, rest, _, values = inspect.getargvalues(called)
    given = [*map(values.get, names), *(values.get(rest, ()) if rest else ())]
    return any(argument is caller for argument in given)
