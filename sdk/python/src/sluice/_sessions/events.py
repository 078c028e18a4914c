"""Moves the events of SQLAlchemy to where a plain session would have had them."""

from collections.abc import Callable
from functools import partial
from typing import Any


def intercept_next(target: Any, name: str, instead: Callable[[Callable[[], object]], object]) -> None:
    """Has the next event of that name skip its listeners. `instead` is given a function that calls them."""
    listeners = getattr(target.dispatch, name)

    def intercept(*arguments: Any) -> None:
        setattr(target.dispatch, name, listeners)
        instead(partial(listeners, *arguments))

    setattr(target.dispatch, name, intercept)
