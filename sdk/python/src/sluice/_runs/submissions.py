"""The caller's side of a submitted workflow."""

import enum
import math
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, Protocol, TypedDict, cast, get_args

from .. import sluice_pb2 as pb
from .._errors import Code, FailedError, ParkedError, SluiceError, from_wire
from .._values.json import decode, encode
from .._values.signature import Sent
from .._values.unset import list_unset
from .._wire.event import Event
from .._wire.link import Link
from .._wire.request import ask
from .._wire.style import Style

Delay = float | timedelta
"""In seconds."""
Moment = float | datetime
"""As `time.time()` gives it."""
Priority = Literal["high", "normal", "low"]
Signalled = Literal["ACCEPTED", "LATE"]
State = Literal["WAITING", "RUNNING", "AWAITING_APPROVAL", "APPROVED", "PAUSED", "PARKED", "COMMITTED", "FAILED"]

WATCH_SECONDS = 30  # how long one request waits
POLL_SECONDS = 0.5  # how often a workflow that waits for a person is looked at
WATCH_AGAIN_SECONDS = 5.0  # the pause after a gateway has had no room for one more wait


class After(enum.Enum):
    """What a stage waits for, unless that is a list of children."""

    SIGNAL = pb.SIGNAL
    EFFECTS = pb.EFFECTS


SIGNAL, EFFECTS = After.SIGNAL, After.EFFECTS


class Child(Protocol):
    @property
    def id(self) -> str: ...


class SubmitOptions(TypedDict, total=False):
    """How to submit a workflow."""

    id: str | None
    """An id that is known is not submitted again. By default it is random, or follows from its parent's."""
    delay: Delay | None
    """It starts no sooner than this long from now,"""
    at: Moment | None
    """nor than this."""
    first_tried: Moment | None
    """A time before which nobody submitted the id. Give it if you may try again for longer than outcomes are kept.
    The submission is then refused as FORGOTTEN, and the workflow is not run a second time."""
    key: str | None
    """Whose work it is, such as a customer's id. When workers are busy, each key gets its turn,"""
    priority: Priority | None
    """and a higher priority gets more. A child has its parent's by default."""
    after: After | Sequence[Child | str] | None
    """Makes it a stage, which sleeps until its SIGNAL, the end of this run's EFFECTS, or that of these children."""
    timeout: Delay | None
    """After this long a stage runs without what has not come. By default it waits for ever."""


@dataclass(frozen=True)
class Status:
    """How a submitted workflow stands."""

    id: str
    state: State
    result: Any
    """Once it is COMMITTED."""
    question: Any
    """While it is PAUSED."""
    reason: str
    """Why it is FAILED or PARKED, or why its last attempt did not finish it."""
    starts: int
    """How often a worker has been given it. Like `steps`, it is 0 once the workflow has ended."""
    steps: int
    """How many of its steps and answers are recorded."""
    question_key: bytes = field(repr=False)


def submit_request(name: str, input: Any, options: SubmitOptions) -> pb.SubmitRequest:
    """The request has no id unless the options do."""
    check_options(options)
    is_typed = isinstance(input, Sent)
    input, unset = input if is_typed else (input, list_unset(input))
    request = pb.SubmitRequest(workflow=options.get("id"), name=name, unset_json=unset)
    request.input_json = "" if input is None else encode(input, marked=not is_typed)
    request.delay_ms, request.at_ms = milliseconds(options.get("delay") or 0), _unix_ms(options.get("at"))
    request.first_tried_ms = _unix_ms(options.get("first_tried"))
    request.key = options.get("key") or ""
    if priority := options.get("priority"):
        request.MergeFrom(pb.SubmitRequest(priority=priority.upper()))
    if (timeout := options.get("timeout")) is not None:
        request.timeout_ms = max(milliseconds(timeout), 1)  # 0 would be no limit
    match options.get("after"):
        case None:
            pass
        case After(value=kind):
            request.after = kind
        case [*children]:
            request.after = pb.CHILDREN
            request.children.extend(child if isinstance(child, str) else child.id for child in children)
        case other:
            raise TypeError(f"after must be sluice.SIGNAL, sluice.EFFECTS or a list of children, not {other!r:.80}")
    return request


def check_options(options: SubmitOptions) -> None:
    if unknown := options.keys() - SubmitOptions.__optional_keys__:
        raise TypeError(f"{min(unknown)} is not an option: there are {', '.join(SubmitOptions.__annotations__)}")
    if not isinstance(options.get("key"), str | None):
        raise TypeError(f"key must be a str, and not {options.get('key')!r}")
    if options.get("priority") not in (None, *get_args(Priority)):
        raise ValueError(f'priority must be "high", "normal" or "low", and not {options.get("priority")!r}')


def milliseconds(delay: Delay) -> int:
    return math.ceil((delay.total_seconds() if isinstance(delay, timedelta) else delay) * 1000)


def _unix_ms(moment: Moment | None) -> int:
    return math.ceil((moment.timestamp() if isinstance(moment, datetime) else moment or 0) * 1000)


class Submissions:
    """The requests about submitted workflows, in either style. `Client` describes them."""

    def __init__(self, link: Link, style: Style):
        self._link, self._style = link, style

    async def submit(self, name: str, input: Any, options: SubmitOptions) -> str:
        request = submit_request(name, input, options)
        request.workflow = request.workflow or f"{name}/{uuid.uuid4().hex}"
        await ask(self._link, self._style, pb.Request(submit=request))
        return request.workflow

    async def result(self, id: str, timeout: float | None) -> str:
        """Returns the result as JSON."""
        return (await self.commit(id, timeout)).result_json

    async def commit(self, id: str, timeout: float | None) -> pb.Outcome:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            wait = max(min(deadline - time.monotonic(), WATCH_SECONDS), 0)
            pause = POLL_SECONDS
            try:
                submission = await self._watch(id, wait, None if timeout is None else wait + 2 * POLL_SECONDS)
            except SluiceError as error:
                if error.code == Code.OVERLOADED:
                    pause = WATCH_AGAIN_SECONDS
                elif error.code != Code.UNAVAILABLE:
                    raise
                submission = pb.Submission()
            if submission.state == pb.Submission.COMMITTED:
                return submission.outcome
            if submission.state == pb.Submission.FAILED:
                raise FailedError(id, from_wire(submission.outcome.error))
            if submission.state == pb.Submission.PARKED:
                raise ParkedError(id, submission.reason)
            if time.monotonic() >= deadline:
                state = _state(submission) if submission.state else f"out of reach ({self._link.last_error})"
                raise TimeoutError(f"workflow {id!r} has not ended in {timeout} s: it is {state}")
            await self._style.wait(Event(), min(pause, deadline - time.monotonic()))

    async def status(self, id: str, wait: float) -> Status:
        s = await self._watch(id, wait, None)
        result, question = decode(s.outcome.result_json), decode(s.question.value_json)
        reason = s.outcome.error.message or s.reason
        return Status(id, _state(s), result, question, reason, s.starts, s.steps, s.question.key)

    async def answer(self, paused: Status, answer: Any) -> None:
        if not isinstance(paused, Status):
            raise TypeError("an answer belongs to one question: pass the Status that has it, as from app.status(id)")
        if paused.state != "PAUSED":
            raise SluiceError(f"workflow {paused.id!r} is {paused.state}, and has no question", Code.INVALID)
        steer = pb.SteerRequest(
            workflow=paused.id, action="ANSWER", key=paused.question_key, answer_json=encode(answer, marked=True)
        )
        await ask(self._link, self._style, pb.Request(steer=steer))

    async def signal(self, id: str, value: Any) -> Signalled:
        request = pb.Request(signal=pb.SignalRequest(workflow=id, value_json=encode(value, marked=True)))
        result = (await ask(self._link, self._style, request)).signal.result
        return cast(Signalled, pb.SignalResponse.Result.Name(result))

    async def cancel(self, id: str, reason: str) -> bool:
        request = pb.Request(steer=pb.SteerRequest(workflow=id, action="CANCEL", reason=reason))
        return (await ask(self._link, self._style, request)).submission.state == pb.Submission.FAILED

    async def _watch(self, id: str, wait: float, timeout: float | None) -> pb.Submission:
        watch = pb.GetSubmissionRequest(workflow=id, wait_ms=math.ceil(min(wait * 1000, 2**32 - 1)))
        return (await ask(self._link, self._style, pb.Request(submission=watch), timeout)).submission


def _state(submission: pb.Submission) -> State:
    return cast(State, pb.Submission.State.Name(submission.state))
