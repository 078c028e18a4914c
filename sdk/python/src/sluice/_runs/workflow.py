"""Takes a function through its runs, attempts and branches to an outcome."""

import math
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from types import TracebackType
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import (
    AbortedError,
    CallError,
    Code,
    CommittedError,
    RefusedError,
    SluiceError,
    UnknownOutcomeError,
    retry_after,
)
from .._types import Attempt, Observer, Options, Result, outcome_from_wire
from .._values.json import decode, encode, encode_input
from .._wire.event import Event
from .._wire.link import Link, jitter, log
from .._wire.stream import MAX_BATCH_BYTES
from .._wire.style import Style
from .assignment import RELEASE_ORDER, Assignment, release_kind
from .attempt import AttemptState, Commit, reason_of
from .run import Run

DEFAULT_MAX_ATTEMPTS = 5
FIRST_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 5
INPUT_CHANGED = "the workflow's input was changed, and a repair would start from that: change a copy"


@dataclass
class Ending:
    """How an attempt or a branch ended. The id has committed if there is no error."""

    info: Attempt
    outcome: pb.Outcome | None = None
    value: Any = None  # what the last run returned
    error: BaseException | None = None
    repairs: int = 0
    traceback: TracebackType | None = None  # of what the last run raised
    after_commit: Sequence[Callable[[Style], Awaitable[None]]] = ()

    def won(self) -> bool:
        return self.error is None and self.outcome is not None and self.outcome.attempt == self.info.id

    def release_rank(self) -> tuple[bool, int]:
        """What to tell the cluster about a submitted workflow."""
        return self.won(), RELEASE_ORDER.index(release_kind(self.error)) if self.error else len(RELEASE_ORDER)

    def rank(self) -> tuple[bool, bool, bool]:
        """What to tell the caller: its own commit, else any commit, else a doubt, else a failure."""
        return self.won(), self.error is None, isinstance(self.error, UnknownOutcomeError)


class Workflow:
    """One call of `Client.run`. `enter` calls the function for the current run of an attempt."""

    def __init__(
        self, link: Link, style: Style, enter: Callable[[AttemptState], Any], id: str, input: Any, options: Options
    ):
        _validate(id, options)
        self._link, self._style, self._enter, self._options = link, style, enter, options
        self._input = input
        input_json = "" if input is None else encode_input(input)
        self._begin = pb.BeginRequest(workflow=id, input_json=input_json, scope=options.get("scope"))
        self._begin.traceparent = options.get("traceparent") or ""
        self._begin.patient = not options.get("begin_first")  # at most: each attempt decides
        self._observer = options.get("observer") or Observer()
        self._give_up_at = time.monotonic() + (options.get("give_up_after") or math.inf)
        self._attempts: dict[int, AttemptState] = {}  # the latest of each branch
        self._stopped = Event()
        self._spent: dict[int, tuple[object, Run]] = {}
        self._audiences: dict[Any, Any] = {}
        self._committed: pb.Outcome | None = None
        self._operators_abort: SluiceError | None = None  # of any branch, after which none is tried again
        self._assignment: Assignment | None = None
        # Each branch, with the id of its attempt if that is assigned.
        self._branches = dict.fromkeys(range(options.get("branches") or 1), 0)

    def assign(self, assignment: Assignment) -> None:
        """Makes this a submitted workflow, with one attempt for each branch. The cluster decides on more."""
        given, self._assignment = assignment.given, assignment
        self._begin.input_json, self._begin.grant = given.input_json, given.grant
        self._begin.name, self._begin.adopts = given.name, given.attempt != 0
        self._branches = assignment.attempts(len(self._branches))

    async def run(self) -> Result[Any]:
        branches = [self._run_branch(branch) for branch in self._branches]
        endings = await self._style.gather(branches, self._stop) if len(branches) > 1 else [await branches[0]]
        if self._assignment and len(endings) > 1:
            endings = [await self._run_again_if_hindered(self._assignment, ending) for ending in endings]
        best, *others = sorted(endings, key=Ending.release_rank if self._assignment else Ending.rank, reverse=True)
        if self._assignment and self._assignment.question is None:
            self._assignment.attempt = best.info.id
        if best.error is not None:
            for other in others:
                best.error.add_note(f"branch {other.info.branch}: {other.error}")
            if not (self._assignment or isinstance(best.error, UnknownOutcomeError)) and _leave_id_undecided(endings):
                raise UnknownOutcomeError(self._begin.workflow, best.error)
            raise best.error
        assert best.outcome is not None
        value = best.value if best.won() else decode(best.outcome.result_json)
        epoch, committer = best.outcome.epoch, best.outcome.attempt
        result = Result(value, epoch, committer, not best.won(), best.info.branch, best.info.number, best.repairs)
        try:
            for function in best.after_commit:
                await function(self._style)
        except Exception as error:
            raise CommittedError(self._begin.workflow, result, error) from error
        return result

    async def _run_again_if_hindered(self, assignment: Assignment, ending: Ending) -> Ending:
        """Runs a branch alone if another may have been in its way, and would be under every grant."""
        error, branch = ending.error, ending.info.branch
        hindered = isinstance(error, SluiceError) and error.code in (Code.DEADLOCK, Code.OVERLOADED)
        if not hindered or self._stopped.is_set:
            return ending
        self._branches[branch] = assignment.attempts(len(self._branches))[branch]
        return await self._run_branch(branch)

    def _stop(self, cause: BaseException) -> None:
        with self._link.lock:
            self._stopped.set()
            for state in self._attempts.values():
                state.abandon(cause)

    async def _run_branch(self, branch: int) -> Ending:
        number, repairs, backoff = 0, 0, FIRST_BACKOFF_SECONDS
        while True:
            number += 1
            # Not `random`: workers that seed it alike would give their attempts the same id.
            info = Attempt(secrets.randbelow(2**32 - 1) + 1, branch, number)
            if self._assignment:
                info = Attempt(self._branches[branch], branch, self._assignment.given.start)
            ending = await self._run_attempt(info)
            ending.repairs = repairs = repairs + ending.repairs
            if ending.error is None:
                self._committed = ending.outcome
                self._stop(SluiceError("another attempt of it has committed"))
                if self._assignment:
                    self._assignment.on_commit()
            if self._assignment:
                if isinstance(ending.error, SluiceError) and ending.error.code == Code.SUSPENDED:
                    self._stop(SluiceError("another branch of it waits for a person", Code.REQUESTED))
                break
            after = retry_after(ending.error)
            if isinstance(ending.error, SluiceError) and ending.error.raised:
                break  # another attempt at once would wait for that call, and hide its error
            if (self._options.get("branches") or 1) > 1 and _is_crowded_out(ending.error):
                number -= 1
            if after is None or number >= (self._options.get("max_attempts") or DEFAULT_MAX_ATTEMPTS):
                break
            await self._style.wait(self._stopped, min(after + jitter(backoff), self._give_up_at - time.monotonic()))
            if self._operators_abort:
                ending.error = AbortedError(self._begin.workflow, self._operators_abort)
                break
            if self._stopped.is_set or time.monotonic() >= self._give_up_at:
                break
            backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)
        return ending

    async def _run_attempt(self, info: Attempt) -> Ending:
        self._observer.beginning(info)
        state, ending = self._start(info), Ending(info)
        try:
            if state.on_acknowledged is None:
                await self._style.wait(state.started)
                if state.acknowledged:
                    self._observer.begun(info)
            await self._run_until_decided(state, ending)
            if state.acknowledged or self._link.stream:  # or else a timeout would wait out the outage
                await self._style.wait(state.released)
        except BaseException as interruption:
            self._stop(interruption)
            state.run.withdraw()
            self._observer.ended(info, None, interruption)
            raise
        with self._link.lock:
            self._conclude(state, ending)
        if ending.won():
            ending.after_commit = [*state.run.after_commit, *state.run.cleanups]
        else:
            await self._wind_up(state.run, ending)
        try:
            self._observer.ended(info, outcome_from_wire(ending.outcome) if ending.outcome else None, ending.error)
        except Exception:  # raising it would tell the caller that a commit had failed
            log.exception("the observer of workflow %r failed", state.workflow)
        return ending

    async def _wind_up(self, run: Run, ending: Ending) -> None:
        """Ends the last run of an attempt that is not known to have committed."""
        if not (self._assignment and self._assignment.has_paused(ending.info.id)):  # the person may need its stream
            run.withdraw()
        if not isinstance(ending.error, UnknownOutcomeError):
            for cleanup in run.cleanups:
                await cleanup(self._style)

    def _start(self, info: Attempt) -> AttemptState:
        state = AttemptState(self._link, info, self._begin, self._options.get("timeout"), self._give_up_at)
        state.assignment, state.spent, state.audiences = self._assignment, self._spent, self._audiences
        with self._link.lock:
            self._attempts[info.branch] = state
            self._link.attempts.add(state)
            if self._link.stream:
                self._style.watch(self._link.stream)
            if self._stopped.is_set:
                state.abandon(SluiceError("the workflow was stopped", Code.REQUESTED))
            state.advance()
            if not self._options.get("begin_first") and state.may_run_ahead():
                state.on_acknowledged = partial(_observe_begun, self._observer, state.workflow, info)
        return state

    async def _run_until_decided(self, state: AttemptState, ending: Ending) -> None:
        """Runs the function, and again for each repair. Its exception is recorded only if that ended the attempt."""
        while state.cause is None:
            run, ending.traceback = state.run, None
            try:
                ending.value = await self._style.invoke(partial(self._enter, state), state.over)
                if state.run.declined is not None:
                    raise state.run.declined
                if doubled := state.run.late_repeat():
                    raise AbortedError(state.workflow, doubled)
                commit = Commit(self._result_json(ending.value))
            except Exception as raised:
                error, ending.traceback = state.run.declined or raised, raised.__traceback__
                await self._decline(state, error)
                if state.cause is error or (state.outcome is not None and state.outcome.declined):
                    ending.error = error
                if state.outcome is not None and state.outcome.unchecked:
                    _note_unchecked(error, list(state.outcome.unchecked))
            else:
                await self._commit(state, commit)
            if state.run is not run:
                run.withdraw()

    def _result_json(self, value: Any) -> str:
        return encode(value, marked=True).encode().decode()  # bad Unicode must fail here, not on resend

    async def _decline(self, state: AttemptState, error: Exception) -> None:
        """Has a run that raised validated, so that an error which follows from a stale answer gets a repair."""
        input_changed, run, commit = self._input_changed(), state.run, Commit("", reason_of(error))
        with self._link.lock:
            run.sealed = True
        await self._style.wait(state.started)  # if the id has committed, the function's error does not count
        with self._link.lock:
            if run.unfenced and input_changed:
                state.cancel(SluiceError(INPUT_CHANGED, Code.INVALID))
            elif run.unfenced:  # whose error counts only if a lane validates it
                run.left_fence |= run.abandoned is not None or not run.calls or retry_after(error) is not None
            elif run.abandoned is not None and error is not run.declined and not _follows_refusal(error):
                state.cancel(run.abandoned)  # such as a time-out, which must not wait for the call
            elif not run.calls or input_changed or retry_after(error) is not None:
                state.cancel(error)
        await self._offer(state, commit)

    async def _commit(self, state: AttemptState, commit: Commit) -> None:
        input_changed = self._input_changed()
        with self._link.lock:
            state.run.sealed = True
            if state.run.abandoned is not None and not state.run.unfenced:
                state.cancel(state.run.abandoned)
            elif input_changed:
                state.cancel(SluiceError(INPUT_CHANGED, Code.INVALID))
            elif state.run.abandoned is not None:
                state.run.left_fence = True
        await self._style.wait(state.started)
        if state.cause is None:
            self._observer.committing(state.info, state.run.number)
        await self._offer(state, commit)

    async def _offer(self, state: AttemptState, commit: Commit) -> None:
        for entry in state.run.calls:  # a function that has raised may have left a call behind
            if not entry.settled.is_set:
                await self._style.wait(entry.settled)
        with self._link.lock:
            state.tick()
            if state.cause is not None:
                return
            state.commit = commit
            state.advance()
        await self._style.wait(commit.answered)

    def _input_changed(self) -> bool:
        try:
            return self._input is not None and encode_input(self._input) != self._begin.input_json
        except (TypeError, ValueError):
            return True

    def _conclude(self, state: AttemptState, ending: Ending) -> None:
        ending.outcome, ending.repairs = state.outcome or self._committed, state.run.number - 1
        if ending.outcome is not None and ending.outcome.state == pb.Outcome.COMMITTED:
            ending.error = None
        elif ending.outcome is None and state.may_commit() and state.cause and state.input_accepted():
            ending.error = UnknownOutcomeError(state.workflow, state.cause)
        elif ending.error is None:
            ending.error = state.aborted().with_traceback(ending.traceback)  # which has the line that broke a rule
        if not self._assignment and (abort := state.operators_abort()):
            self._operators_abort = abort
            if retry_after(ending.error) is not None:
                ending.error = AbortedError(state.workflow, abort)


def _leave_id_undecided(endings: Sequence[Ending]) -> bool:
    """Only the last abort counts, since an earlier one may tell of a seal of these very branches."""
    outcomes = [ending.outcome or pb.Outcome() for ending in endings]
    return max(outcomes, key=lambda outcome: outcome.epoch).id_undecided


def _observe_begun(observer: Observer, workflow: str, info: Attempt) -> None:
    """Runs while the stream is being read, when an exception would end the stream."""
    try:
        observer.begun(info)
    except Exception:
        log.exception("the observer of workflow %r failed", workflow)


def _note_unchecked(error: Exception, tools: list[str]) -> None:
    """Tells the caller that its function's error may follow from an answer that nobody could validate."""
    vars(error)["unchecked"] = tools  # its class may be frozen
    note = f"Sluice could not check that the answers of these tools still hold: {', '.join(tools)}"
    vars(error).setdefault("__notes__", []).append(note)


def _follows_refusal(error: BaseException | None, path: tuple[int, ...] = ()) -> bool:
    """Reports whether an error is a call's refusal or failure, holds one, or was raised while one was handled."""
    if error is None or id(error) in path:  # a member that is raised again has its own group as its context
        return False
    members = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
    earlier = (_follows_refusal(each, (*path, id(error))) for each in [*members, error.__context__])
    return isinstance(error, RefusedError | CallError) or any(earlier)


def _validate(id: str, options: Options) -> None:
    if unknown := options.keys() - Options.__annotations__.keys():
        raise TypeError(f"unknown options of a workflow: {', '.join(sorted(unknown))}")
    if not id:
        raise SluiceError("a workflow needs an id", Code.INVALID)
    if len(id) > MAX_BATCH_BYTES:  # even its abort could not be sent
        raise SluiceError(f"a workflow's id is {len(id)} characters long", Code.TOO_LARGE)
    if isinstance(options.get("scope"), str):
        raise TypeError("scope must be a list of resources, not one string")
    for name, value in options.items():
        if isinstance(value, int | float) and value < 0:
            raise SluiceError(f"{name} must not be negative", Code.INVALID)


def _is_crowded_out(error: BaseException | None) -> bool:
    """Whether a branch has to wait for others of its id to end, which uses up none of its attempts."""
    return isinstance(error, SluiceError) and error.code == Code.OVERLOADED and str(error).endswith(" are open already")
