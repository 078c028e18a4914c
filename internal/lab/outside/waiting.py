"""Waiting for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def until(condition: Callable[[], T], patience: float, pause: float = 0.1) -> T:
    end = time.time() + patience
    while not (result := condition()) and time.time() < end:
        time.sleep(pause)
    return result
