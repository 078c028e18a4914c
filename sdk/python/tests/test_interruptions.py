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
