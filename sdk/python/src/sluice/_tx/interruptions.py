"""Tells what has interrupted a function from what the function has raised by its own choice."""

import asyncio
import itertools
import traceback


def is_from_outside(error: BaseException) -> bool:
    """A signal's handler, which often exits, is known by its argument: the frame that it has interrupted."""
    if isinstance(error, KeyboardInterrupt | asyncio.CancelledError | GeneratorExit):
        return True
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    for caller, called in itertools.pairwise(frames):
        for value in called.f_locals.values():
            if value is caller or (type(value) is tuple and any(member is caller for member in value)):
                return True
    return False
