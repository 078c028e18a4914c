"""What a stage is told of the things that it waited for. docs/stages.md is the guide."""

import copy
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, cast

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError
from .._values.json import decode

EndingState = Literal["PENDING", "DONE", "FAILED", "DROPPED"]
_VERSION = re.compile(r"-v([2-9]|[1-9]\d+)$")


@dataclass(frozen=True)
class Ending:
    """What has become of a held call or a submitted workflow."""

    state: EndingState
    """What is FAILED never takes effect, nor does a call that is DROPPED since it had to follow that. PENDING may."""
    name: str
    """Of the tool or the workflow."""
    id: str
    """Of a workflow."""
    result: Any
    """As plain JSON, if it is DONE and neither `too_large` nor `result_unknown`."""
    too_large: bool
    reason: str
    """Why it has FAILED."""
    result_unknown: bool = False
    """It is DONE, but its answer was not kept, as of a SQL statement that is part of its commit."""


class _Effects(list[Ending]):
    """Carries whom to tell of a look at a refusal, so that the fields of `Woke` stay plain data."""

    saw_refusal: Callable[[], None]

    def show(self, calls: list[Ending]) -> list[Ending]:
        if any(call.state in ("FAILED", "DROPPED") for call in calls):
            self.saw_refusal()
        return calls

    def __reduce__(self) -> tuple[Any, ...]:
        """No look at the pickled list could be noticed, so to pickle it counts as one."""
        return list, (self.show(list(self)),)

    def __deepcopy__(self, memo: dict[int, Any]) -> "_Effects":
        twin = _Effects(copy.deepcopy(list(self), memo))
        twin.saw_refusal = self.saw_refusal
        return twin


@dataclass(frozen=True)
class Woke:
    """Why a stage, or the handler of a failure, is run. It is the same in every run."""

    timed_out: bool
    """Something that it waited for has not come."""
    signal: Any
    """The signal's value, as plain JSON."""
    effects: list[Ending]
    """The held calls of the run that submitted it, in order, and then each record whose write is not DONE."""
    children: list[Ending]
    """In the order of `after`."""
    failure: Ending | None
    """The workflow whose `on_failure` this is."""

    if not TYPE_CHECKING:  # or a misspelled attribute would pass

        def __getattribute__(self, name: str) -> Any:
            value = super().__getattribute__(name)
            return self._show(list(value)) if name == "effects" else value

    def refused(self, tool: str | Callable[..., Any] | None = None) -> bool:
        """Whether a call of that tool, or of any, will never take effect: it was refused, given up or dropped."""
        return any(call.state in ("FAILED", "DROPPED") for call in (self._calls(tool) if tool else self.effects))

    def answer(self, tool: str | Callable[..., Any]) -> Any:
        """Returns what the one call of a tool was answered, as plain JSON. It raises unless that is known."""
        call, *others = self._calls(tool)
        if others:
            raise SluiceError(f"{call.name} was called {1 + len(others)} times: use tx.woke.effects", Code.INVALID)
        if call.state != "DONE" or call.too_large:
            why = "that is too large" if call.too_large else f"the call is {call.state}"
            raise SluiceError(f"this stage has no answer of {call.name}, since {why}", Code.INVALID)
        if call.result_unknown:
            why = "a statement that is part of a commit keeps none: read its rows"
            raise SluiceError(f"this stage has no answer of {call.name}, since {why}", Code.INVALID)
        return call.result

    def _show(self, calls: list[Ending]) -> list[Ending]:
        effects = vars(self)["effects"]
        return effects.show(calls) if isinstance(effects, _Effects) else calls

    def _calls(self, tool: Any) -> list[Ending]:
        name = tool if isinstance(tool, str) else tool._sluice_declared.name
        versions = [call for call in vars(self)["effects"] if _VERSION.sub("", call.name) == _VERSION.sub("", name)]
        if calls := [call for call in versions if call.name == name] or versions:  # which another release has called
            return self._show(calls)
        raise SluiceError(f"this stage has waited for no held call of {name}", Code.INVALID)


def woke_from_wire(woke: pb.Woke, saw_refusal: Callable[[], None]) -> Woke:
    effects, children = _Effects(map(_ending, woke.effects)), list(map(_ending, woke.children))
    effects.saw_refusal = saw_refusal
    failure = _ending(woke.failure) if woke.HasField("failure") else None
    return Woke(woke.timed_out, decode(woke.signal_json), effects, children, failure)


def _ending(e: pb.Ending) -> Ending:
    state = cast(EndingState, pb.Ending.State.Name(e.state))
    return Ending(state, e.name, e.workflow, decode(e.result_json), e.too_large, e.reason, e.result_unknown)
