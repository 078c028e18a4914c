"""A call is done only once every standby has its commit. This is a gateway's rule for a url that lists no standby.

Nobody can ask the standbys behind an engine, so the primary must wait for each of them itself. Otherwise:

    a call commits, and its workflow's mail goes out     an asynchronous standby that lacks the call is promoted
"""

import re
from collections.abc import Sequence
from typing import NamedTuple

from sqlalchemy import Connection, text

from .drivers import hears_warnings

# A role without pg_read_all_stats sees only the clients' names and databases, and so knows a backup by its name.
_SENDERS = text(
    """SELECT current_setting('synchronous_standby_names'), current_setting('synchronous_commit'), a.application_name,
    a.datid IS NULL AND CASE WHEN w.state IS NOT NULL THEN w.replay_lsn IS NOT NULL
    ELSE a.application_name !~ '^(pg_basebackup|pg_receivewal|barman_receive_wal|barman_streaming_backup)$' END
    FROM pg_catalog.pg_stat_get_wal_senders() w, pg_catalog.pg_stat_get_activity(w.pid) a"""
)
# The server has checked the setting's syntax: [[FIRST | ANY] count (] name, ... [)].
_COUNT = re.compile(r"\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*", re.DOTALL)
_NAME = re.compile(r'"((?:[^"]|"")*)"|([^\s,]+)')


class Sender(NamedTuple):
    """A client that streams the primary's log."""

    name: str
    is_standby: bool


def unawaited_standby(connection: Connection) -> str | None:
    """Says why a commit on this connection may not wait for every standby, if so."""
    if not (rows := connection.execute(_SENDERS).all()):
        return None
    senders = [Sender(name, is_standby) for _, _, name, is_standby in rows]
    why = why_unawaited(rows[0][0], rows[0][1], senders)
    if not why and any(each.is_standby for each in senders) and not hears_warnings(connection):
        why = "its engine's driver does not tell of a cancelled wait, as psycopg and asyncpg do"
    return why and (
        f"its database has a standby, and {why}. Have synchronous_standby_names wait for each by name, as "
        "'FIRST 2 (a, b)' does, or give the Database accept_lost_commits=True"
    )


def why_unawaited(standby_names: str, synchronous_commit: str, senders: Sequence[Sender]) -> str | None:
    if not any(each.is_standby for each in senders):
        return None
    awaited, listed = 1, standby_names.lower()
    if counted := _COUNT.fullmatch(listed):
        awaited, listed = int(counted[1]), counted[2]
    names = {bare or quoted.replace('""', '"') for quoted, bare in _NAME.findall(listed)}
    if not names:
        return "synchronous_standby_names is empty"
    left_out = [each for each in senders if not names & {"*", each.name.lower()}]
    if standbys := [each.name for each in left_out if each.is_standby]:
        return f"synchronous_standby_names leaves out {standbys[0]!r}"
    if (candidates := max(len(names), len(senders) - len(left_out))) > awaited:
        return f"synchronous_standby_names waits for only {awaited} of {candidates} clients"
    if synchronous_commit in ("local", "remote_write"):  # a call turns off into on
        return f"synchronous_commit is {synchronous_commit}, and not on"
    return None
