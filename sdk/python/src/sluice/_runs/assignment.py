"""A submitted workflow on this worker: its grant, and the steps that outlive the worker."""

import hashlib
import secrets
import time
from collections.abc import Callable
from functools import partial
from json.encoder import encode_basestring_ascii

from .. import sluice_pb2 as pb
from .._errors import (
    AbortedError,
    CallError,
    ClosedError,
    Code,
    CommitRefusedError,
    Fail,
    Refused,
    RefusedError,
    SluiceError,
    UnknownOutcomeError,
    retry_after,
)
from .._wire.link import log
from .._wire.stream import Stream

KEY_BYTES = 16
MAX_RECORDED_BYTES = 1 << 20
MAX_PARTED_BYTES = 3 * MAX_RECORDED_BYTES  # which leaves a quarter of a workflow's room to its other steps
PARTS_PREFIX, SNAPSHOT_STEP = "parts ", "(snapshot)"
MAX_REASON_BYTES = 2000

# Of its branches' kinds, a workflow is released with the last in this list. So it fails only if every branch says no.
RELEASE_ORDER = [pb.Release.FAIL, pb.Release.RAISED, pb.Release.HUNG, pb.Release.RETRY, pb.Release.PARK]

_warned: set[str] = set()  # the names of steps that could not be recorded


class Unfit(Exception):
    """This worker cannot parse the whole of a workflow's input."""


def digest(*parts: str) -> bytes:
    """The keys of stored answers are made with it, so it must not change."""
    return hashlib.sha256(f"[{', '.join(map(encode_basestring_ascii, parts))}]".encode()).digest()[:KEY_BYTES]


def _key_of_part(key: bytes, index: int) -> bytes:
    return digest("part", key.hex(), str(index))


def release_kind(failure: BaseException) -> "pb.Release.Kind":
    """Says what a failure costs: see Release in api/sluice.proto."""
    code = failure.code if isinstance(failure, SluiceError) else None
    interrupted = isinstance(failure, ClosedError | UnknownOutcomeError) or isinstance(failure.__cause__, ClosedError)
    if isinstance(failure, Unfit):
        return pb.Release.UNFIT
    if retry_after(failure) is not None or interrupted or code == Code.SUSPENDED:
        return pb.Release.RETRY
    if code == Code.DEADLINE:
        return pb.Release.HUNG
    if isinstance(failure, BaseExceptionGroup):
        return max(map(release_kind, failure.exceptions), key=RELEASE_ORDER.index)
    if isinstance(failure, Fail | Refused | RefusedError | CommitRefusedError) or code == Code.REQUESTED:
        return pb.Release.FAIL
    # An abort with no code is the function's own doing, as when it has given up on a slow call.
    return pb.Release.PARK if code and isinstance(failure, AbortedError | CallError) else pb.Release.RAISED


def _reason_of(failure: BaseException) -> str:
    """Leaves out the words of an AbortedError, since the caller's error names the workflow itself."""
    if isinstance(failure, AbortedError) and isinstance(failure.__cause__, SluiceError):
        return str(failure.__cause__)
    return f"{type(failure).__name__}: {failure}"


class Assignment:
    """The link's lock guards `unsaved` and `question`."""

    def __init__(self, given: pb.Assignment, on_commit: Callable[[], None] = lambda: None):
        self.given, self.granted_at = given, time.monotonic()
        self.on_commit = on_commit  # which comes before its other branches have ended, and before `after_commit`
        self.attempt = given.attempt  # the one that its release is about
        self.recorded = {step.key: step.result_json for step in given.steps}
        self.saw_refusal = False  # as in Release
        self.unsaved: dict[bytes, tuple[str, Stream | None]] = {}  # each record, and where it was last sent
        self.question: pb.Question | None = None  # set once it pauses
        self.question_number = 0  # its place in its run

    def attempts(self, branches: int) -> dict[int, int]:
        """Returns the id of each branch's attempt. If one is still open, or has asked a person, only that goes on."""
        if self.given.attempt:
            return {self.given.attempt % branches: self.given.attempt}
        first = (secrets.randbelow(2**32 // branches - 1) + 1) * branches
        running = [self.given.winner % branches] if self.given.HasField("winner") else range(branches)
        return {branch: first + branch for branch in running}

    def pause(self, attempt: int, question: pb.Question, number: int) -> None:
        """Only the first branch that asks is heard."""
        if self.question is None:
            self.attempt, self.question, self.question_number = attempt, question, number

    def has_paused(self, attempt: int) -> bool:
        return self.question is not None and self.attempt == attempt

    def record(self, name: str, key: bytes, text: str) -> None:
        """Has a step's record go with the attempt's next request."""
        if (size := len(text.encode())) <= MAX_RECORDED_BYTES:
            self.unsaved[key] = text, None
        elif name == SNAPSHOT_STEP and size <= MAX_PARTED_BYTES:  # which reads far more than it returns
            self.record(name, key, self._record_parts(key, text))
        elif name not in _warned:
            _warned.add(name)
            log.warning(
                "step %s has over %d bytes to record, so another worker would repeat it", name, MAX_RECORDED_BYTES
            )

    def _record_parts(self, key: bytes, text: str) -> str:
        """Keeps a large record as several, over the step's earlier parts. Returns their count and a digest of all."""
        length = MAX_RECORDED_BYTES // 4  # a character has at most four bytes
        parts = [text[start : start + length] for start in range(0, len(text), length)]
        self.unsaved.update((_key_of_part(key, index), (part, None)) for index, part in enumerate(parts))
        return f"{PARTS_PREFIX}{len(parts)} {digest(text).hex()}"

    def recall(self, key: bytes) -> str | None:
        """Returns the whole record that an earlier worker left under a key, if any."""
        record = self.recorded.get(key)
        if record is None or not record.startswith(PARTS_PREFIX):
            return record
        count, whole = record.removeprefix(PARTS_PREFIX).split()
        text = "".join(self.recorded.get(_key_of_part(key, index), "") for index in range(int(count)))
        return text if digest(text).hex() == whole else None

    def release(self, failure: Exception) -> pb.Release:
        reason = _reason_of(failure).encode(errors="replace")[:MAX_REASON_BYTES]
        release = pb.Release(workflow=self.given.workflow, grant=self.given.grant, attempt=self.attempt)
        release.kind, release.reason = release_kind(failure), reason.decode(errors="ignore")
        release.saw_refusal = self.saw_refusal
        if self.question is not None:
            release.kind, release.question_number = pb.Release.PAUSE, self.question_number
            release.question.CopyFrom(self.question)
        elif release.kind == pb.Release.RETRY:
            release.retry_after_ms = int((retry_after(failure) or 0) * 1000)
        return release

    def save_on(self, stream: Stream) -> None:
        """Queues the steps that a stream has not carried, ahead of the attempt's next request."""
        for key, (text, sent_on) in list(self.unsaved.items()):
            if sent_on is not stream:
                self.unsaved[key] = text, stream
                stream.enqueue(self.recording(key, text), partial(self._saved, key))

    def _saved(self, key: bytes, _: pb.Response) -> None:
        self.unsaved.pop(key, None)

    def recording(self, key: bytes, text: str) -> pb.Request:
        request = pb.Request()
        record = request.record_steps
        record.workflow, record.grant = self.given.workflow, self.given.grant
        record.steps.add(key=key, result_json=text)
        return request
