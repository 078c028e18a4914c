"""The plain values of the API."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypedDict, TypeVar

from pydantic_core import core_schema

from . import sluice_pb2 as pb
from ._errors import SluiceError, from_wire
from ._values.json import decode

T = TypeVar("T")


@dataclass(frozen=True)
class TLS:
    """How to secure the connection. All are PEM; with no `ca` the usual roots are trusted."""

    ca: bytes | None = None
    certificate: bytes | None = None
    key: bytes | None = dataclasses.field(default=None, repr=False)


@dataclass(frozen=True)
class Tool:
    """A tool of the cluster's catalog. A `held` one answers with a `Placeholder`."""

    name: str
    description: str
    tier: str
    schema: dict[str, Any]
    held: bool


@dataclass(frozen=True)
class Attempt:
    """One attempt of a workflow. `branch` counts from 0, and `number` from 1 within its branch."""

    id: int
    branch: int
    number: int


@dataclass(frozen=True)
class Change:
    """A call of the last run that would be answered differently now, with a sentence for a model to read."""

    index: int
    tool: str
    arguments: Any
    description: str


@dataclass(frozen=True)
class ServiceWait:
    """A request to a service that a call waited for, in seconds as the gateway and as the service saw it."""

    answered: bool
    elapsed: float
    service: float


@dataclass(frozen=True)
class Outcome:
    """What became of a workflow id."""

    state: Literal["UNKNOWN", "OPEN", "COMMITTED", "ABORTED"]
    attempt_id: int
    epoch: int
    value: Any
    error: SluiceError | None


@dataclass(frozen=True)
class Result(Generic[T]):
    """A committed workflow. `epoch` is its place in the serial order.

    If `repeat` is set, some other run of the id committed, and `value` is what that stored, decoded from JSON.
    """

    value: T
    epoch: int
    attempt_id: int
    repeat: bool
    branch: int
    attempts: int
    repairs: int


class Placeholder(str):
    """Stands for the result of a held call. Put it in the arguments of a later held call of the same run."""

    def ref(self, path: str) -> str:
        """Stands for one part of the result, such as "reference" or "price.amount"."""
        return f"{self.removesuffix('}}')}.{path}}}}}"

    @classmethod
    def __get_pydantic_core_schema__(cls, *_: Any) -> core_schema.CoreSchema:
        return core_schema.no_info_after_validator_function(cls, core_schema.str_schema())


class Observer:
    """Is told how attempts go, for measuring and recording. Override what you need."""

    def beginning(self, attempt: Attempt) -> None:
        """Called before the attempt's first request is sent."""

    def begun(self, attempt: Attempt) -> None:
        """Called when that is acknowledged, before the function runs.

        If that has started already (see `Options.begin_first`), this is called before any call is sent, on any
        thread, and must neither block nor use `tx`.
        """

    def committing(self, attempt: Attempt, run: int) -> None:
        """Called before the commit of a run is first sent."""

    def ended(self, attempt: Attempt, outcome: Outcome | None, error: BaseException | None) -> None:
        """Called once for each `beginning`. The outcome is None if the caller did not wait to hear one."""


class Options(TypedDict, total=False):
    """The optional settings of a workflow."""

    scope: Sequence[str]
    """Resources or prefixes on which it takes effect before any workflow that begins later."""
    # It saves a model step that a repeated id might pay for in vain; that gain was not measured. It is off because it
    # adds two round trips to the 17 of a typical workflow. Turn it on if ids often repeat and the first step is
    # costly. See journal/round-trips.md.
    begin_first: bool
    """Keeps the function from starting until Sluice has said that the id is new and admitted. Otherwise a worker
    whose recent ids were all new starts it at once. If this id has committed after all, or Sluice is overloaded,
    none of its calls is sent. Only a step that it began is wasted, but a model may charge for that."""
    timeout: float
    """Seconds for each attempt, in place of the cluster's default."""
    give_up_after: float
    """Seconds for all of it, even if that leaves the outcome unknown. By default an outage is waited out."""
    branches: int
    """How many copies of the function race. The first to commit wins, and the others leave nothing behind."""
    max_attempts: int
    """How often a branch may be tried while it fails for a retryable reason; 5 by default. A repair is not an
    attempt."""
    traceparent: str
    """Your span, as OpenTelemetry's `propagate.inject` writes it. The gateway's spans become its children."""
    observer: Observer


def outcome_from_wire(outcome: pb.Outcome) -> Outcome:
    state: Any = pb.Outcome.State.Name(outcome.state)
    error = from_wire(outcome.error) if outcome.HasField("error") else None
    return Outcome(state, outcome.attempt, outcome.epoch, decode(outcome.result_json), error)
