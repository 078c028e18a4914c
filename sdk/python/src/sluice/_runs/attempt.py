"""The client's side of one attempt, as a state machine that never blocks.

The function records what it wants, the stream's reader records what was answered, and after either, or a
change of gateway, `advance` sends whatever the present gateway has not been sent. A first send and a
resend are the same code. Everything here runs with the link's lock held.
"""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Literal

from .. import sluice_pb2 as pb
from .._errors import AbortedError, Code, CommitRefusedError, SluiceError, from_wire
from .._types import Attempt
from .._wire.event import Event
from .._wire.link import Link
from .._wire.stream import Handler, Stream
from .assignment import Assignment
from .history import describe_steps
from .run import Entry, Run, RunMessage

MAX_REASON_BYTES = 200
# Keeps the Begin that resumes an attempt within one message. The next gateway repeats the reads that lack a receipt.
MAX_RECEIPT_BYTES = 8 << 20
# How many Begins in a row must have opened an attempt before functions start ahead of theirs.
# So a worker that has just restarted, replays old ids or is being refused pays for almost no step in vain.
OPENED_BEFORE_AHEAD = 16


@dataclass
class Commit:
    """It is resent until it is answered, because only its answer says what happened.

    If the attempt is given up meanwhile, an abort follows it. The commit may be waiting for a person, which a worker
    cannot know, and a yes would commit it hours later. The abort's answer says whether the commit came first.
    """

    result_json: str
    decline: str = ""  # the reason, if the run is only to be validated
    stream: Stream | None = None  # where it was last sent
    answered: Event = field(default_factory=Event)  # or the caller has stopped waiting


class AttemptState:
    def __init__(self, link: Link, info: Attempt, begin: pb.BeginRequest, timeout: float | None, give_up_at: float):
        self.link, self.info, self.workflow = link, info, begin.workflow
        self.caller = begin.caller  # the id of the workflow whose snapshot this is, if any
        self.run = Run()
        self.commit: Commit | None = None  # None unless one is unanswered
        self.outcome: pb.Outcome | None = None
        # The only record of why the attempt must abort. The first cause stays, and no commit is accepted afterwards.
        self.cause: BaseException | None = None
        self.acknowledged = False
        self.on_acknowledged: Callable[[], None] | None = None  # set if the function has not waited for that
        self.steps: dict[bytes, str] = {}  # the record of each that it has run, by key
        self.slowest_step = 0.0
        self.is_snapshot = begin.snapshot
        self.covered: list[str] = []  # by its snapshots
        self.details = link.details  # whether the cluster records them. Until Begin says, it is a guess
        self.assignment: Assignment | None = None  # set for a submitted workflow
        self.stepped = False  # it has begun a model step
        # By id(), the arguments that a transactional function has changed, each with the run in which it did so.
        self.spent: dict[int, tuple[object, Run]] = {}
        self.audiences: dict[Any, Any] = {}  # shared by its workflow's branches: see _tx/provisional.py

        self.started = Event()  # a Begin was acknowledged, or there is a cause
        self.over = Event()  # there is a cause
        self.released = Event()  # it has ended, or the caller has stopped waiting

        self._begin = begin
        self._deadline = time.monotonic() + timeout if timeout else math.inf
        self._give_up_at = give_up_at
        self._lease = 0  # fixed by the first Begin
        self._incarnations = 0
        self._input_digest = 0  # as Begin was told
        self._prefix = ""  # of its placeholders, likewise
        self._id_undecided = False  # likewise
        self._stream: Stream | None = None  # where the last Begin or Abort went
        self._phase: Literal["beginning", "open", "aborting", "ended"] = "beginning"
        self._abort_again = False
        self._receipts: list[bytes] = []
        self._receipt_bytes = 0

    def cancel(self, cause: BaseException) -> None:
        self._doom(cause)
        self.advance()

    def abandon(self, cause: BaseException) -> None:
        """Lets the caller go. The attempt goes on by itself, to settle its commit or to abort."""
        self.cancel(cause)
        self._release()

    def aborted(self) -> AbortedError:
        assert self.cause is not None
        refused = self.outcome is not None and self.outcome.error.code == pb.Error.REFUSED_AT_COMMIT
        error = (CommitRefusedError if refused else AbortedError)(self.workflow, self.cause)
        if self.link.stream is None and not self.link.closed:
            error.add_note(self.link.last_error)
        return error

    def operators_abort(self) -> SluiceError | None:
        """Returns the outcome's error if somebody else has aborted the attempt, which a cause of its own may hide.

        The log keeps the reason of the first Abort that it gets, so that is somebody else's unless it is ours.
        """
        if self.outcome is None or self.outcome.declined or self.outcome.error.code != pb.Error.REQUESTED:
            return None
        message = self.outcome.error.message
        is_others = message.startswith("aborted on request") and not message.endswith(f": {reason_of(self.cause)}")
        return from_wire(self.outcome.error) if is_others else None

    def may_run_ahead(self) -> bool:
        """Whether the function may start before the Begin that has just been sent is answered."""
        claims = self._begin.scope or self._stream is None or self._stream.welcome.claims_at_begin
        return not claims and self.info.number == 1 and self.link.opened >= OPENED_BEFORE_AHEAD

    def take_shortcut(self, entry: Entry) -> bool:
        """Answers the newest call without asking, if that is allowed, and tells the gateway later."""
        stream = self._stream
        if self._phase != "open" or self.run.number > 1 or stream is None or stream is not self.link.stream:
            return False
        if stream.backlogged or len(self.run.calls) > stream.welcome.max_calls:
            return False
        answer = self.run.shortcut(entry, stream, self._prefix)
        if answer is not None:
            entry.settle(answer)
            request = pb.Request()
            self._address(request.note)
            stream.note(request)
        return answer is not None

    def may_commit(self) -> bool:
        return self._id_undecided or (self.commit is not None and not self.commit.decline and not self.run.left_fence)

    def input_accepted(self) -> bool:
        """Whether a commit under this id is of this input. An abort does not compare inputs, so it may not be."""
        return self.acknowledged and not (isinstance(self.cause, SluiceError) and self.cause.code == Code.ID_REUSED)

    def tick(self) -> None:
        now = time.monotonic()
        if self.link.refusal and not self.assignment:  # a submitted workflow must not fail for its worker's token
            self.abandon(self.link.refusal)
        elif now >= self._give_up_at:
            self.abandon(SluiceError("the workflow ran past give_up_after", Code.DEADLINE))
        elif now >= self._deadline:
            self.cancel(SluiceError("the attempt ran past its timeout", Code.DEADLINE))
        if self._abort_again:
            self._abort_again, self._stream = False, None
            self.advance()

    def advance(self) -> None:
        if self._phase == "ended":
            return
        if self.link.closed:
            self._doom(self.link.closed)
            return self._end(None)
        if self._incarnations and self._lease != self.link.lease:
            self._doom(SluiceError("the worker's lease expired", Code.LEASE_LOST, retryable=True))
        stream = self._way()
        doomed = self._phase == "aborting" or self.cause is not None
        paused = self.assignment is not None and self.assignment.has_paused(self.info.id)  # so it is left open
        if doomed and (paused or not self._incarnations):
            self._end(None)
        elif stream is None:
            pass  # wait for a gateway
        elif doomed:
            if self._stream is not stream or self._phase != "aborting":
                self._send_abort()
        elif self._stream is not stream:
            # An attempt that is thinking resumes at its next request, which spreads out a failed gateway's work.
            if self._has_request() and (self._incarnations or self.link.lease):
                self._send_begin()
        else:
            self._send_run()

    def is_on(self, stream: Stream) -> bool:
        return self._stream is stream

    def _way(self) -> Stream | None:
        """It stays with a gateway that still serves."""
        return self._stream if self._stream and not self._stream.failed.is_set() else self.link.stream

    def _has_request(self) -> bool:
        if self.assignment and self.assignment.unsaved:
            return True
        return not self.acknowledged or self.commit is not None or any(e.answer is None for e in self.run.calls)

    def _doom(self, cause: BaseException) -> None:
        if self.cause is None:
            self.cause = cause
            for event in [self.started, self.over, *(entry.settled for entry in self.run.calls)]:
                event.set()

    def _release(self) -> None:
        self.released.set()
        if self.commit:
            self.commit.answered.set()

    def _end(self, outcome: pb.Outcome | None) -> None:
        if outcome is not None and outcome.input_digest not in (0, self._input_digest):
            reused = pb.Error(code=pb.Error.ID_REUSED, message="its id has committed with other input")
            outcome = pb.Outcome(state=pb.Outcome.ABORTED, error=reused, attempt=self.info.id)
        self._phase, self.outcome = "ended", outcome
        if outcome is not None and outcome.HasField("error"):
            self._doom(from_wire(outcome.error))
        self._doom(SluiceError("its id has been decided"))
        self.link.attempts.discard(self)
        self._release()

    def _address(self, message: RunMessage) -> None:
        """Fills in what every message about the run has. That is done in place, since a request would copy its body."""
        message.workflow, message.attempt = self.workflow, self.info.id
        self.run.report_in(message, self._stream)

    def _send(self, request: pb.Request, handle: Handler) -> None:
        stream, phase = self._stream, self._phase

        def unless_moved_on(response: pb.Response) -> None:
            if self._stream is stream and self._phase == phase:
                handle(response)
                self.advance()

        assert stream is not None
        try:
            stream.send(request, unless_moved_on)
        except SluiceError as too_large:
            self._reject(too_large)

    def _reject(self, error: SluiceError) -> None:
        """Gives the attempt up. The answer to the abort will say whether an earlier copy of its commit got through."""
        self._doom(error)
        self._send_abort()

    def _send_begin(self) -> None:
        if not self._incarnations:
            self._lease = self.link.lease
        request = pb.Request(begin=self._begin)
        begin = request.begin
        begin.attempt, begin.lease, begin.incarnation = self.info.id, self._lease, self._incarnations
        begin.receipts.extend(self._receipts)
        if self.run.number > 1:
            begin.run = self.run.number
        begin.patient = begin.patient and not self._incarnations and self.link.begins_unawaited
        if self._deadline < math.inf:
            begin.timeout_ms = max(_milliseconds(self._deadline - time.monotonic()), 1)
        self._incarnations += 1
        self._stream, self._phase = self.link.stream, "beginning"
        self._send(request, self._handle_begin)

    def _handle_begin(self, response: pb.Response) -> None:
        opened = response.HasField("begin") and not _decided(response.begin.outcome)
        self.link.opened = self.link.opened + 1 if opened else 0
        if _decided(response.begin.outcome):
            self._end(response.begin.outcome)
        elif opened:
            if not self.acknowledged:
                self.link.begins_unawaited = bool(self.on_acknowledged) and not self.run.calls and not self.run.sealed
            if self.on_acknowledged and not self.started.is_set:
                self.on_acknowledged()
            self._phase, self.acknowledged = "open", True
            self._input_digest, self._prefix = response.begin.input_digest, response.begin.placeholder_prefix
            self.details, self._id_undecided = response.begin.details, response.begin.id_undecided
            self.link.details |= self.details
            self.started.set()
        elif self._incarnations == 1 and response.HasField("error"):  # no gateway holds anything to abort
            self._end(pb.Outcome(state=pb.Outcome.ABORTED, error=response.error))
        else:
            self._reject(from_wire(response.error))

    def _send_run(self) -> None:
        """Sends the unsent calls in index order, or else the commit. The first carries what the gateway has missed."""
        if self.assignment and self._phase == "open" and self._stream:
            self.assignment.save_on(self._stream)
        for entry in self.run.calls:
            if entry.answer is None and entry.stream is not self._stream and self._phase == "open":
                self._send_call(entry)
        if self._phase == "open" and self.commit and self.commit.stream is not self._stream:
            self.commit.stream = self._stream
            commit = dict(
                calls=len(self.run.calls),
                result_json=self.commit.result_json,
                decline=self.commit.decline,
                submissions=self.run.submissions,
                saw_refusal=self.run.saw_refusal,
                covered=self.covered,
                unseen=sorted(self.run.unseen),
                skipped=self.run.skipped,
                relied_on=self.run.relied_on(),
                needs_worker=bool(self.assignment and (self.run.after_commit or self.run.streams)),
                steps=describe_steps(self.run.noted_steps) if self.details else (),
                slowest_step_ms=_milliseconds(self.slowest_step),
                fence=self.run.fence(),
            )
            if self.run.left_fence:
                commit = dict(workflow=self.workflow, attempt=self.info.id, run=self.run.number, fence=pb.FENCE_LEFT)
            request = pb.Request(commit=commit)
            if not self.run.left_fence:
                self._address(request.commit)
            self._send(request, self._handle_commit)

    def _send_call(self, entry: Entry) -> None:
        def handle(response: pb.Response) -> None:
            call = response.call
            if call.HasField("outcome") and _decided(call.outcome):
                self._end(call.outcome)
            elif call.HasField("answer"):
                answer = call.answer
                self._keep_receipts(answer)
                self.run.take_offers(entry, answer)
                entry.settle(answer)
            else:
                self._reject(from_wire(response.error))

        entry.stream = self._stream
        request = pb.Request()
        self._address(call := request.call)
        entry.made.fill(call)
        self._send(request, handle)

    def _handle_commit(self, response: pb.Response) -> None:
        if _decided(response.commit.outcome):
            self._end(response.commit.outcome)
        elif response.commit.HasField("repair") and self.commit:
            self._keep_receipts(*response.commit.repair.answers)
            self.run = self.run.next(response.commit.repair)
            commit, self.commit = self.commit, None
            commit.answered.set()
        else:
            self._reject(from_wire(response.error))

    def _keep_receipts(self, *answers: pb.Answer) -> None:
        for answer in answers:
            if (receipt := answer.receipt) and self._receipt_bytes + len(receipt) <= MAX_RECEIPT_BYTES:
                self._receipts.append(receipt)
                self._receipt_bytes += len(receipt)

    def _send_abort(self) -> None:
        self._stream, self._phase = self._way(), "aborting"
        abort = pb.AbortRequest(workflow=self.workflow, attempt=self.info.id, grant=self._begin.grant)
        abort.reason, abort.stepless = reason_of(self.cause), not self.stepped
        self._send(pb.Request(abort=abort), self._handle_abort)

    def _handle_abort(self, response: pb.Response) -> None:
        outcome = response.abort
        if response.error.retryable:
            self._abort_again = True
        elif not _decided(outcome) or (outcome.state == pb.Outcome.COMMITTED and not self.input_accepted()):
            self._end(None)
        else:
            self._end(outcome)


def reason_of(cause: BaseException | None) -> str:
    return f"{type(cause).__name__}: {cause}".encode(errors="replace")[:MAX_REASON_BYTES].decode(errors="ignore")


def _decided(outcome: pb.Outcome) -> bool:
    return outcome.state in (pb.Outcome.COMMITTED, pb.Outcome.ABORTED)


def _milliseconds(seconds: float) -> int:
    return min(max(int(seconds * 1000), 0), 2**32 - 1)
