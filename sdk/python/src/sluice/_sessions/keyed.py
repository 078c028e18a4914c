"""The SQL by which a function with a session acts once for each key. Its key and its answer commit with its changes."""

import hashlib
import json
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta
from typing import Any

from sqlalchemy import Connection, exc, text

from .._errors import Refused, Retry
from .._values.codec import plain
from .._values.json import decode, encode
from ..sluice_pb2 import Invocation
from .errors import Unfit, is_deliberate, refusal_of
from .fence import LEFT, Fence, begin_quietly
from .joined import LocksFirst

INSTALL = """CREATE SCHEMA IF NOT EXISTS sluice_functions;
CREATE TABLE IF NOT EXISTS sluice_functions.calls (key text PRIMARY KEY, answer text, expires timestamptz NOT NULL);
CREATE INDEX IF NOT EXISTS calls_expires ON sluice_functions.calls (expires);"""

_IS_INSTALLED = text(
    """SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = 'sluice_functions' AND relname = 'calls'"""
)
# The insert waits for any other run with that key. Two rows that have expired go for each that may come.
_CLAIM = text(
    """WITH old AS (DELETE FROM sluice_functions.calls WHERE key IN (
        SELECT key FROM sluice_functions.calls WHERE expires < now() AND key <> :key
        ORDER BY expires LIMIT 4 FOR UPDATE SKIP LOCKED))
    INSERT INTO sluice_functions.calls AS calls (key, expires) VALUES (:key, now() + make_interval(secs => :seconds))
    ON CONFLICT (key) DO UPDATE SET answer = coalesce(calls.answer, '{}') RETURNING answer"""
)
_ANSWER = text("UPDATE sluice_functions.calls SET answer = :answer WHERE key = :key RETURNING key")
# A reversible call has a second row, which its undo can find. That counts the calls like it that stand.
_STAND = text(
    """INSERT INTO sluice_functions.calls AS calls VALUES (:key, '1', now() + make_interval(secs => :seconds))
    ON CONFLICT (key) DO UPDATE SET answer = CAST(calls.answer AS int) + 1, expires = excluded.expires"""
)
_FALL = text(
    """UPDATE sluice_functions.calls SET answer = CAST(answer AS int) - 1
    WHERE key = :key AND answer <> '0' RETURNING key"""
)
# The SDK of 0.5.0 has made no second rows. Its answers start with their result, and expire like any other.
_HAS_UNCOUNTED = text(
    """SELECT EXISTS (SELECT FROM sluice_functions.calls WHERE starts_with(answer, '{"result"') AND expires > now())"""
)
_WRITTEN = text(
    """SELECT name FROM json_array_elements_text(CAST(:tables AS json)) name, LATERAL parse_ident(name) parts
    JOIN pg_class c ON relname = parts[cardinality(parts)] JOIN pg_namespace n ON n.oid = relnamespace
    JOIN pg_locks ON pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
        AND (relation = c.oid OR relation IN (SELECT relid FROM pg_partition_tree(c.oid)))
    WHERE cardinality(parts) = 1 OR nspname = parts[cardinality(parts) - 1] LIMIT 1"""
)


def install(connection: Connection) -> None:
    """Makes the table of keys, unless it exists."""
    begin_quietly(connection)
    try:
        if not connection.scalar(_IS_INSTALLED):
            connection.exec_driver_sql("SELECT pg_advisory_xact_lock(hashtext('sluice_functions'))")
            for statement in INSTALL.splitlines():
                connection.exec_driver_sql(statement)
        connection.commit()
    except exc.ProgrammingError as error:
        raise Retry(
            f"the database lacks the table of keys ({error.orig}). Have its owner run sluice.sqlalchemy.INSTALL, "
            "and grant this role USAGE on the schema sluice_functions and all privileges on its table",
            after=5,
        ) from error


def note_call(connection: Connection, call: Invocation, result_json: str, lifetime: timedelta) -> None:
    """Follows a reversible call, in its transaction."""
    connection.execute(_STAND, {"key": _name_for_undo(call, result_json), "seconds": lifetime.total_seconds()})


def require_call(connection: Connection, undo: Invocation) -> None:
    """Precedes an undo, in its transaction. Otherwise one could take back what a restored backup never had."""
    is_counted = connection.scalar(_FALL, {"key": _name_for_undo(undo, undo.result_json)})
    if not is_counted and not connection.scalar(_HAS_UNCOUNTED):
        raise Refused(
            "the database has no record of the call that this would undo. If a restore or a failover has lost that "
            "call, nothing is left to undo. If it is older than twice its key_lifetime, undo it by hand"
        )


def _name_for_undo(invocation: Invocation, result_json: str) -> str:
    """An undo is not told its call's key, but all of this."""
    parts = [invocation.workflow, invocation.name, json.loads(invocation.arguments_json), json.loads(result_json)]
    return "stands " + hashlib.sha256(json.dumps(parts, sort_keys=True).encode()).hexdigest()


class KeyedRun:
    """One run of a call or an undo. Its answer stands once the transaction has committed."""

    def __init__(self, fence: Fence, key: str, lifetime: timedelta, barred: Sequence[str]):
        self._fence, self._connection = fence, fence.connection
        self._key, self._lifetime, self._barred = key, lifetime, barred
        self.has_taken_effect = False
        """It is this run whose changes the transaction holds."""

    def claim(self, locks: Iterable[str] = ()) -> str | None:
        """Begins the transaction, and returns an earlier run's answer.

        It writes even then, so that its own commit waits for any standby that lacks the earlier one.
        """
        self._fence.begin(writes=True, locks=locks)
        values = {"key": self._key, "seconds": self._lifetime.total_seconds()}
        answer: str | None = self._connection.scalar(_CLAIM, values)
        return answer

    def answer(self, run: Callable[[], str], *, may_refuse: bool) -> str:
        """`run` dismisses the function from the fence, and returns its result."""
        self._fence.admit()
        try:
            answer = self._accept(run())
        except LocksFirst:
            raise
        except Exception as error:
            if self._fence.take_back():
                is_no = isinstance(error, Unfit) or is_deliberate(error)
                if not (isinstance(error, Refused) or (may_refuse and is_no)):
                    raise
                return self._refuse(refusal_of(error))
            if not may_refuse:
                raise Unfit(LEFT) from error
            return self.claim() or self._refuse(Refused(LEFT))  # the key was free meanwhile
        self.has_taken_effect = True
        return answer

    def _accept(self, result: str) -> str:
        """Raises if a deferred constraint fails, or if the run has written a collection's table."""
        self._connection.exec_driver_sql("SET CONSTRAINTS ALL IMMEDIATE")
        if self._barred and (table := self._connection.scalar(_WRITTEN, {"tables": json.dumps(list(self._barred))})):
            raise Refused(
                f"its session writes {table}, the table of a collection, where nothing would order that with the "
                "collection's reads and writes: use a record tool. If this is another database's table of that name, "
                "give the Database its service"
            )
        return self._store({"form": "counted", "result": result})

    def _refuse(self, refusal: Refused) -> str:
        try:
            data = encode(plain(refusal.data))
        except (TypeError, ValueError):
            data = "null"
        return self._store({"refusal": str(refusal), "data": data})

    def _store(self, members: dict[str, str]) -> str:
        answer = json.dumps(members)
        self._connection.execute(_ANSWER, {"key": self._key, "answer": answer}).one()
        return answer


def conclude(answer: str, load: Callable[[str], Any]) -> Any:
    """Returns the result in an answer that has committed, or raises its refusal."""
    members = json.loads(answer)
    if "refusal" in members:
        raise Refused(members["refusal"], decode(members["data"]))
    if "result" not in members:
        raise RuntimeError("an earlier run has sent COMMIT past its session, so nobody knows what that run did")
    return load(members["result"])
