"""Ends local settings where a plain session's commit would. The release of a savepoint does not. Otherwise:

    a function takes a tenant's role with SET LOCAL, and commits     its next query sees only that tenant's rows

The server lists its own settings. It lists no custom one, such as app.tenant, so their names are taken from the code
that may set them: the function's statements, and the database's routines.
"""

import json
import re
from collections.abc import Iterable, Mapping
from typing import Any

from sqlalchemy import Connection, text

Values = Mapping[str, str | None]
"""By name, in lower case. None stands for a setting's default."""

# The roles come first, since the others may need their privileges.
_ALL = text(
    r"""SELECT lower(name), current_setting(name, true), is_set FROM (
        VALUES (1, 'session_authorization', true), (2, 'role', true)
        UNION SELECT 3, name, source = 'session' FROM pg_catalog.pg_settings
            WHERE context IN ('user', 'superuser') AND name !~ '^transaction_(isolation|read_only|deferrable)$'
        UNION SELECT 4, found[1], true FROM pg_catalog.pg_proc,
            regexp_matches(prosrc, :custom, 'gi') found
            WHERE oid >= 16384 AND prosrc ~* 'set_config|set\s+local'
    ) settings (rank, name, is_set) ORDER BY rank"""
)
_CUSTOM_IN_ROUTINE = r"""(?:set_config\s*\(\s*'+|set\s+local\s+"?)(\w+(?:\.\w+)+)"""
_SOME = text("SELECT name, current_setting(name, true) FROM json_array_elements_text(CAST(:names AS json)) name")
_RESTORE = text(
    """SELECT pg_catalog.set_config(key, value, :is_local) FROM pg_catalog.json_each_text(CAST(:values AS json))
    WHERE pg_catalog.current_setting(key, true) IS DISTINCT FROM value"""
)

_NAME = r"\w+(?:\.\w+)*"
_SET = re.compile(rf'\bSET\s+LOCAL\s+"?({_NAME})', re.IGNORECASE)
_SET_FOR_GOOD = re.compile(rf'(?:^|;)\s*(?:RE)?SET\s+(?:SESSION\s+)?(?!LOCAL\b|SESSION\b)"?({_NAME})', re.IGNORECASE)
_SET_CONFIG = re.compile(r"\bset_config\s*\(", re.IGNORECASE)
_FOR_GOOD = re.compile(r",\s*false\s*\)", re.IGNORECASE)
_LITERAL = re.compile(rf"'({_NAME})'")
_KEYWORDS = {"time": "timezone", "schema": "search_path", "authorization": "session_authorization"}


def read_all(connection: Connection) -> tuple[dict[str, str | None], set[str]]:
    """Returns the settings, and the names of those that do not follow the server's configuration."""
    rows = connection.execute(_ALL, {"custom": _CUSTOM_IN_ROUTINE}).all()
    return {name: value for name, value, _ in rows}, {name for name, _, is_set in rows if is_set}


def restore(connection: Connection, values: Values, *, is_local: bool = True) -> None:
    connection.execute(_RESTORE, {"values": json.dumps(values), "is_local": is_local})


class SessionSettings:
    """The settings with which each of a session's transactions begins."""

    def __init__(self, connection: Connection, values: Values):
        self._connection, self._values = connection, dict(values)
        self._lasting: set[str] = set()  # which the open transaction has set for the whole session

    def note(self, statement: str, parameters: Any) -> None:
        """Precedes each of the function's statements."""
        local = {name.lower() for name in _SET.findall(statement)}
        lasting = {_KEYWORDS.get(name.lower(), name.lower()) for name in _SET_FOR_GOOD.findall(statement)}
        if _SET_CONFIG.search(statement):
            given = list(parameters.values() if isinstance(parameters, Mapping) else parameters or ())
            words = [*_LITERAL.findall(statement), *(each for each in given if isinstance(each, str))]
            is_lasting = _FOR_GOOD.search(statement) or any(each is False for each in given)
            (lasting if is_lasting else local).update(word.lower() for word in words if re.fullmatch(_NAME, word))
        if new := [name for name in local | lasting if "." in name and name not in self._values]:
            self._values.update(self._read(new))
        self._lasting = (self._lasting | lasting & self._values.keys()) - local

    def commit(self) -> None:
        if self._lasting:
            self._values.update(self._read(self._lasting))

    def begin_anew(self) -> None:
        self._lasting.clear()
        restore(self._connection, self._values)

    def _read(self, names: Iterable[str]) -> Values:
        return {name: value for name, value in self._connection.execute(_SOME, {"names": json.dumps(list(names))})}
