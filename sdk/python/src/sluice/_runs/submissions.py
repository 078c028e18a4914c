"""The caller's side of a submitted workflow."""

import math
import time
import uuid
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, cast, get_args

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
State = Literal["WAITING", "RUNNING", "AWAITING_APPROVAL", "APPROVED", "PAUSED", "PARKED", "COMMITTED", "FAILED"]

WATCH_SECONDS = 30  # how long one request waits
POLL_SECONDS = 0.5  # how often a workflow that waits for a person is looked at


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


@dataclass(frozen=True, kw_only=True)
class SubmitOptions:
    """As `Client.submit` describes them."""

    id: str | None = None
    delay: Delay = 0
    at: Moment | None = None
    first_tried: Moment | None = None
    key: str = ""
    priority: Priority | None = None

    def __post_init__(self) -> None:
        if not isinstance(self.key, str):
            raise TypeError(f"key must be a str, and not {self.key!r}")
        if self.priority not in (None, *get_args(Priority)):
            raise ValueError(f'priority must be "high", "normal" or "low", and not {self.priority!r}')


def submit_request(id: str, name: str, input: Any, options: SubmitOptions) -> pb.SubmitRequest:
    input, unset = input if isinstance(input, Sent) else (input, list_unset(input))
    return pb.SubmitRequest(
        workflow=id,
        name=name,
        input_json="" if input is None else encode(input),
        unset_json=unset,
        delay_ms=milliseconds(options.delay),
        at_ms=_unix_ms(options.at),
        key=options.key,
        priority=options.priority and options.priority.upper(),
    )


def milliseconds(delay: Delay) -> int:
    return math.ceil((delay.total_seconds() if isinstance(delay, timedelta) else delay) * 1000)


def _unix_ms(moment: Moment | None) -> int:
    return math.ceil((moment.timestamp() if isinstance(moment, datetime) else moment or 0) * 1000)


class Submissions:
    """The requests about submitted workflows, in either style. `Client` describes them."""

    def __init__(self, link: Link, style: Style):
        self._link, self._style = link, style

    async def submit(self, name: str, input: Any, options: SubmitOptions) -> str:
        request = submit_request(options.id or f"{name}/{uuid.uuid4().hex}", name, input, options)
        request.first_tried_ms = _unix_ms(options.first_tried)
        await ask(self._link, self._style, pb.Request(submit=request))
        return request.workflow

    async def result(self, id: str, timeout: float | None) -> str:
        """Returns the result as JSON."""
        return (await self.commit(id, timeout)).result_json

    async def commit(self, id: str, timeout: float | None) -> pb.Outcome:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            wait = max(min(deadline - time.monotonic(), WATCH_SECONDS), 0)
            try:
                submission = await self._watch(id, wait, None if timeout is None else wait + 2 * POLL_SECONDS)
            except SluiceError as error:
                if error.code != Code.UNAVAILABLE:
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
            await self._style.wait(Event(), min(POLL_SECONDS, deadline - time.monotonic()))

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
            workflow=paused.id, action="ANSWER", key=paused.question_key, answer_json=encode(answer)
        )
        await ask(self._link, self._style, pb.Request(steer=steer))

    async def cancel(self, id: str, reason: str) -> bool:
        request = pb.Request(steer=pb.SteerRequest(workflow=id, action="CANCEL", reason=reason))
        return (await ask(self._link, self._style, request)).submission.state == pb.Submission.FAILED

    async def _watch(self, id: str, wait: float, timeout: float | None) -> pb.Submission:
        watch = pb.GetSubmissionRequest(workflow=id, wait_ms=math.ceil(min(wait * 1000, 2**32 - 1)))
        return (await ask(self._link, self._style, pb.Request(submission=watch), timeout)).submission


def _state(submission: pb.Submission) -> State:
    return cast(State, pb.Submission.State.Name(submission.state))
