"""Expected failures, which say whether another attempt may succeed."""

from enum import IntEnum
from typing import TYPE_CHECKING, Any

from . import sluice_pb2 as pb

if TYPE_CHECKING:
    from ._types import Result


class Code(IntEnum):
    """Why something failed, as in api/sluice.proto."""

    UNSPECIFIED = pb.Error.CODE_UNSPECIFIED
    INVALID = pb.Error.INVALID
    UNKNOWN_TOOL = pb.Error.UNKNOWN_TOOL
    TOO_LARGE = pb.Error.TOO_LARGE
    ID_REUSED = pb.Error.ID_REUSED
    NOT_FOUND = pb.Error.NOT_FOUND
    SEALED = pb.Error.SEALED
    REFUSED = pb.Error.REFUSED
    SERVICE_FAILED = pb.Error.SERVICE_FAILED
    OVERLOADED = pb.Error.OVERLOADED
    LEASE_LOST = pb.Error.LEASE_LOST
    DEADLINE = pb.Error.DEADLINE
    DEADLOCK = pb.Error.DEADLOCK
    REQUESTED = pb.Error.REQUESTED
    EXTERNAL_WRITE = pb.Error.EXTERNAL_WRITE
    UNAVAILABLE = pb.Error.UNAVAILABLE
    DENIED = pb.Error.DENIED
    REFUSED_AT_COMMIT = pb.Error.REFUSED_AT_COMMIT
    SUSPENDED = pb.Error.SUSPENDED
    FAILED = pb.Error.FAILED
    FORGOTTEN = pb.Error.FORGOTTEN

    def __str__(self) -> str:
        return self.name

    @classmethod
    def _missing_(cls, value: object) -> "Code":
        return cls.UNSPECIFIED  # the cluster is newer than this SDK


class SluiceError(Exception):
    """The base of every error here. `retry_after` is in seconds."""

    raised = False
    """A tool's own code has failed, which may be an outage, a bug, or a mistake in its arguments."""

    def __init__(self, message: str, code: Code = Code.UNSPECIFIED, retryable: bool = False, retry_after: float = 0):
        super().__init__(message)
        self.code, self.retryable, self.retry_after = code, retryable, retry_after

    def _caused_by(self, cause: BaseException) -> None:
        self.__cause__ = cause
        if isinstance(cause, SluiceError):
            self.code, self.retryable, self.retry_after = cause.code, cause.retryable, cause.retry_after
            self.raised = cause.raised


class ClosedError(SluiceError):
    """The cause of whatever closing the client interrupts or comes before."""


class RefusedError(SluiceError):
    """A tool's true no. The call changed nothing: carry on, or let it propagate to abort.

    `body` is what the service answered, decoded from JSON, or the `data` of a function's `Refused`.
    `status` is the HTTP status of that answer, if it had one.
    """

    def __init__(self, tool: str, reason: str, status: int | None = None, body: Any = None):
        super().__init__(f"{tool} was refused: {reason}", Code.REFUSED)
        self.tool, self.reason, self.status, self.body = tool, reason, status, body


class Refused(Exception):
    """Raise it in a tool's function to say no. It promises that the function has changed nothing.

    The workflow gets a `RefusedError` with the reason, and with `data` as its `body`.
    """

    def __init__(self, reason: str, data: Any = None):
        super().__init__(reason)
        self.data = data


class Fail(Exception):
    """Raise it in a submitted workflow to end that for good. Any other exception but a refusal only costs a try."""


class Retry(Exception):
    """Raise it in a tool's function to be run again, in no less than `after` seconds.

    It promises that the function has changed nothing, so it is safe without a key.
    """

    def __init__(self, reason: str = "it asked to be run again", after: float = 0):
        super().__init__(reason)
        self.after = max(after, 0)


class CallError(SluiceError):
    """A call that could not be made, and changed nothing.

    If it propagates and is retryable, the workflow is tried again.
    """

    def __init__(self, tool: str, cause: SluiceError):
        super().__init__(f"{tool} failed: {cause}")
        self.tool = tool
        self._caused_by(cause)


class AbortedError(SluiceError):
    """An attempt has not committed and never will. Catching this inside the function commits nothing."""

    def __init__(self, workflow: str, cause: BaseException):
        super().__init__(f"this attempt of workflow {workflow!r} aborted: {cause}")
        self.workflow = workflow
        self._caused_by(cause)


class CommitRefusedError(AbortedError):
    """A service that decides commits said no, as a database does to a write that violates a constraint.

    `reason` has the service's words. The workflow is not tried again.
    """

    def __init__(self, workflow: str, cause: BaseException):
        super().__init__(workflow, cause)
        self.reason = str(cause)


class FailedError(SluiceError):
    """A submitted workflow has failed for good, or was cancelled or denied. Nothing of it has committed."""

    def __init__(self, workflow: str, cause: SluiceError):
        super().__init__(f"workflow {workflow!r} has failed: {cause}", cause.code)
        self.workflow, self.reason = workflow, str(cause)


class ParkedError(SluiceError):
    """Sluice has given up on a submitted workflow, for `reason`. It may yet commit, if somebody retries it."""

    def __init__(self, workflow: str, reason: str):
        super().__init__(f"workflow {workflow!r} is parked, until `sluice submissions retry` or `cancel`: {reason}")
        self.workflow, self.reason = workflow, reason


class UnknownOutcomeError(SluiceError):
    """The caller gave up, or closed the client, while a commit was unanswered. Or another run of its id is sealed.

    The workflow may have committed, or may yet. Run the same id again to settle it.
    """

    def __init__(self, workflow: str, cause: BaseException):
        super().__init__(f"the outcome of workflow {workflow!r} is unknown: {cause}")
        self.workflow, self.__cause__ = workflow, cause


class CommittedError(SluiceError):
    """The workflow has committed, as `result` says, and something failed afterwards. Do not do its work again."""

    def __init__(self, workflow: str, result: "Result[Any]", cause: BaseException):
        super().__init__(f"workflow {workflow!r} has committed, but then this failed: {cause}")
        self.workflow, self.result, self.__cause__ = workflow, result, cause


def from_wire(error: pb.Error) -> SluiceError:
    message = error.message or "the gateway's response does not fit the request"
    failure = SluiceError(message, Code(error.code), error.retryable, error.retry_after_ms / 1000)
    failure.raised = error.raised
    return failure


def retry_after(error: BaseException | None) -> float | None:
    """Returns how long to wait before another attempt, or None if none should be made.

    Any member of a group counts, since a TaskGroup's other tasks may have failed in its wake.
    """
    waits, pending, seen = [], [error], set()
    while pending:
        error = pending.pop()
        if error is None or id(error) in seen:  # `raise group.exceptions[0] from group` makes a cycle
            continue
        seen.add(id(error))
        if not isinstance(error, SluiceError):
            pending += [error.__cause__, *(error.exceptions if isinstance(error, BaseExceptionGroup) else ())]
        elif error.retryable:
            waits.append(error.retry_after)
    return max(waits, default=None)


class BadKey(ValueError):
    """A string that cannot be a record's key. A model that has given it is told so, and may try another."""


class MissingTx(TypeError):
    """Something that takes a `tx` was called, or declared, without one."""
