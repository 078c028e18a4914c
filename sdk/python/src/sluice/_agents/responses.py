"""Records each response of a model as a pure step, once its agent has gone on from it."""

from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from .._tx.steps import Step
from .loan import Loan


@dataclass
class Exchange:
    recorded: str | None  # the JSON of the response that an earlier run got
    fresh: str | None = None  # otherwise set this


class Responses:
    """A response at which an agent fails is never recorded. Or each later try would fail at the same empty answer."""

    def __init__(self, loan: Loan):
        self._loan = loan
        self._fresh: deque[tuple[Step, str]] = deque()

    @contextmanager
    def exchange(self, name: str, request: str, shown: Any) -> Iterator[Exchange]:
        """`shown` is the part of the request that the cluster's history shows, if that has details."""
        step = self._loan.step(name, request, shown)
        exchange = Exchange(step.result)
        try:
            yield exchange
        finally:
            if exchange.fresh is None:
                step.close()
            else:
                self._fresh.append((step, exchange.fresh))

    def keep(self) -> None:
        """Must come before each tool, since a step within that is known by the responses that came before it."""
        with self._loan.frame.lock:
            while self._fresh:
                step, response = self._fresh.popleft()
                step.store(response)

    def drop(self) -> None:
        with self._loan.frame.lock:
            while self._fresh:
                self._fresh.pop()[0].close()
