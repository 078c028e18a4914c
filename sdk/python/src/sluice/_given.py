"""What decides whether a step may be reused. docs/durable.md has the rules.

A step's code can read any variable, so its input is not trusted to be complete. But a run works its variables out from
what it is given: the answers to its calls and questions, and its steps' results. So a step's key covers all of those.
"""

from collections import Counter
from contextvars import ContextVar
from dataclasses import dataclass

from ._assignment import digest


class Given:
    """All that a run has been given so far, in any order. The link's lock guards it."""

    def __init__(self) -> None:
        self.count = 0
        self._sum = 0
        self._unsummed: list[tuple[str, ...]] = []
        self._counts: Counter[str] = Counter()

    def add(self, source: str, *content: str) -> None:
        self.count += 1
        self._counts[source] += 1
        self._unsummed.append((source, str(self._counts[source]), *content))

    def digest(self) -> str:
        while self._unsummed:
            self._sum += int.from_bytes(digest(*self._unsummed.pop()))
        return str(self._sum)


@dataclass(eq=False, slots=True)
class Mark:
    """Stands for the call of a step. Each task or thread has a chain of those that it is known to come after."""

    given: Given  # of its run
    previous: "Mark | None"

    @classmethod
    def add(cls, given: Given) -> "Mark":
        last = _last_mark.get()
        mark = cls(given, last if last and last.given is given else None)
        _last_mark.set(mark)
        return mark

    def follows(self, other: "Mark") -> bool:
        mark = self.previous
        while mark and mark is not other:
            mark = mark.previous
        return mark is other


_last_mark: ContextVar[Mark | None] = ContextVar("sluice.last_step", default=None)
# The id of the model's call within whose tool this code runs. It tells apart the steps of calls that look alike.
tool_call_id: ContextVar[str] = ContextVar("sluice.tool_call_id", default="")
