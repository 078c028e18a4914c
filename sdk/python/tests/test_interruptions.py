import asyncio
import inspect
import signal
import sys
from collections.abc import Callable

import pytest

from sluice._tx.interruptions import is_from_outside


@pytest.mark.parametrize("handler", [lambda number, frame: sys.exit(1), lambda *_: sys.exit(1)])
def test_the_exit_of_a_signal_handler_is_not_the_functions_own(handler: Callable[..., None]) -> None:
    before = signal.signal(signal.SIGUSR1, handler)
    try:
        with pytest.raises(SystemExit) as interrupted:
            signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    with pytest.raises(SystemExit) as own:
        handler(signal.SIGUSR1, None)
    assert is_from_outside(interrupted.value)
    assert not is_from_outside(own.value)


def test_a_helper_that_holds_its_callers_frame_is_no_handler():
    def die():
        caller = inspect.currentframe().f_back
        sys.exit(caller.f_lineno)

    with pytest.raises(SystemExit) as own:
        die()
    assert not is_from_outside(own.value)


def test_only_its_own_tasks_cancellation_interrupts_a_function():
    async def main():
        before = is_from_outside(asyncio.CancelledError())
        asyncio.current_task().cancel()
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError as error:
            return before, is_from_outside(error)

    assert asyncio.run(main()) == (False, True)
