"""Runs a read or a change on a connection, and says what is known of its fate."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, TypeVar

from sqlalchemy import Connection, exc, text
from sqlalchemy.orm import Session

from .._errors import Refused, Retry
from .._values.codec import Codec
from .._values.json import Verbatim
from .._worker.host import ResultLost, Unrun, current_invocation, done, log
from . import drivers, keyed
from .errors import Unconfirmed, Unfit, is_brief, is_deliberate, is_of_the_database, reason_of, refusal_of
from .fence import LEFT, Fence, begin_quietly, fenced
from .joined import JoinedSession, LocksFirst
from .standbys import unawaited_standby

T = TypeVar("T")
Opener = Callable[[], tuple[Session, Callable[[], Any]]]
"""Returns a new session on the call's connection, and the function with that session and its arguments."""

# A confirmed call must survive the server's crash, and a warning about its commit must reach the driver.
_DURABLY = text(
    """SELECT set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true),
    set_config('client_min_messages', 'warning', true)"""
)
_ROLLED_BACK = ("40001", "40P01")


@dataclass
class Target:
    """What the calls of one `Database` have in common."""

    service: str | None
    pooled_by_session: bool
    accept_lost_commits: bool
    is_installed: bool = False


@contextmanager
def connecting() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise _retry(error) from error


def _retry(error: Exception) -> Retry:
    if isinstance(error, Retry):
        return error
    if is_brief(error):
        return Retry(reason_of(error), after=0.1)
    log.error("%s has changed nothing, and will be run again", current_invocation.get().name, exc_info=error)
    return Retry(reason_of(error), after=1)


def _with_locks_first(fence: Fence, attempt: Callable[[Sequence[str]], T]) -> T:
    locks: list[str] = []
    while True:
        try:
            return attempt(locks)
        except LocksFirst as again:
            fence.connection.rollback()
            locks += sorted(again.statements)


@dataclass(frozen=True)
class Read:
    target: Target
    result: Codec

    def __call__(self, connection: Connection, open_session: Opener) -> Any:
        try:
            with fenced(connection, pooled_by_session=self.target.pooled_by_session) as fence:
                return _with_locks_first(fence, lambda locks: self._run(fence, locks, open_session))
        except Exception as error:
            if isinstance(error, Refused | Retry | Unfit) or not is_of_the_database(error):
                raise
            raise _retry(error) from error

    def _run(self, fence: Fence, locks: Sequence[str], open_session: Opener) -> Verbatim:
        fence.begin(writes=False, locks=locks)
        fence.admit()
        session, function = open_session()
        try:
            result = JoinedSession(session, fence, writes=False).run(function, self._dump)
            fence.dismiss()
        except LocksFirst:
            raise
        except Exception as error:
            if not fence.take_back():
                raise Unfit(LEFT) from error
            if isinstance(error, Unfit | ResultLost) or not is_deliberate(error):
                raise
            raise refusal_of(error) from None
        return Verbatim(result)

    def _dump(self, value: Any) -> str:
        try:
            return self.result.round_trip(value)[0]
        except (TypeError, ValueError) as error:
            raise ResultLost(f"its result is not JSON: {error}") from error


@dataclass(frozen=True)
class Change:
    """A call, or an undo, which has no `result`."""

    target: Target
    result: Codec | None
    lifetime: timedelta
    """Of its key."""
    may_refuse: bool = False
    has_undo: bool = False

    def __call__(self, connection: Connection, open_session: Opener) -> Any:
        answer = _ChangeRun(self, connection, open_session).answer()
        if self.has_undo:  # which finds its call by the result's JSON, so that is sent as it was stored
            return keyed.conclude(answer, Verbatim)
        return keyed.conclude(answer, self.result.load if self.result else lambda _: None)


class _ChangeRun:
    """Raises `Retry` only if it has changed nothing, and returns an answer only once every standby has that."""

    def __init__(self, change: Change, connection: Connection, open_session: Opener):
        self._change, self._target, self._connection, self._open_session = (
            change,
            change.target,
            connection,
            open_session,
        )
        self._invocation = current_invocation.get()
        self._joined: JoinedSession | None = None  # whose changes the transaction holds
        self._may_have_committed = self._has_committed = False

    def answer(self) -> str:
        try:
            with ExitStack() as stack:
                answer = _with_locks_first(fence := self._enter(stack), lambda locks: self._run(fence, locks))
                self._commit()
                return answer
        except Exception as error:
            if self._may_have_committed:
                raise Unconfirmed(reason_of(error)) from error
            if isinstance(error, Unrun):
                raise
            raise _retry(error) from error
        finally:
            if self._joined and self._has_committed:
                self._joined.call_listeners()

    def _enter(self, stack: ExitStack) -> Fence:
        if not self._target.is_installed:
            keyed.install(self._connection)
            self._target.is_installed = True
        try:
            return stack.enter_context(fenced(self._connection, pooled_by_session=self._target.pooled_by_session))
        except Unfit as error:  # which says nothing of an earlier run, in another worker
            raise Unrun(str(error)) from None

    def _run(self, fence: Fence, locks: Sequence[str]) -> str:
        barred = [
            each.name for each in self._invocation.collection_tables if self._target.service in (None, each.service)
        ]
        once = keyed.KeyedRun(fence, self._invocation.key, self._change.lifetime, barred)
        earlier = once.claim(locks)
        if why := self._unawaited_standby():
            raise Retry(why, after=1)
        if earlier is not None:
            return earlier
        session, function = self._open_session()
        joined = JoinedSession(session, fence, writes=True)

        def result() -> str:
            if self._change.result is None:
                keyed.require_call(self._connection, self._invocation)
            result_json: str = joined.run(function, self._dump)
            fence.dismiss()
            if self._change.has_undo:
                keyed.note_call(self._connection, self._invocation, result_json, self._change.lifetime)
            return result_json

        answer = once.answer(result, may_refuse=self._change.may_refuse)
        self._joined = joined if once.has_taken_effect else None
        return answer

    def _dump(self, value: Any) -> str:
        """A call that is owed commits with a result of any size. The worker then reports what it can of that."""
        if not (codec := self._change.result):
            return "null"
        try:
            if self._change.has_undo:  # as its type has it, so that a default is made once for its caller and its undo
                _, value = codec.round_trip(value)
            result_json, _ = codec.round_trip(value)
            return done(result_json).value_json if self._change.may_refuse else result_json
        except (TypeError, ValueError, ResultLost) as error:
            raise Unfit(f"its result cannot be sent: {error}") from error

    def _commit(self) -> None:
        self._connection.execute(_DURABLY)
        self._may_have_committed = True
        try:
            is_replicated = drivers.commit(self._connection)
        except exc.DBAPIError as error:
            self._may_have_committed = drivers.state_of(error) not in _ROLLED_BACK
            raise
        self._has_committed = True
        if not is_replicated:
            raise Unconfirmed("its commit has not reached the synchronous standby, since that wait was cancelled")
        if why := self._unawaited_standby():  # which has come, or has been left out, meanwhile
            raise Unconfirmed(why)

    def _unawaited_standby(self) -> str | None:
        if self._target.accept_lost_commits:
            return None
        if not self._connection.in_transaction():
            begin_quietly(self._connection)
        return unawaited_standby(self._connection)
