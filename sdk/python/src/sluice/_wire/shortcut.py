"""Which calls of a first run the SDK may answer without asking: see Shortcut in api/sluice.proto.

It only ever says yes. Whatever it is unsure of is asked, so that a call that fails does so at the call.
The commit checks these answers like a transcript's, so a mistake here costs a repair and never makes a wrong commit.
"""

import json
import re
from collections.abc import Sequence
from typing import Any

from .. import sluice_pb2 as pb

_MAX_NAME_BYTES = 128
_MARKER = re.compile(r"\{\{sluice:", re.IGNORECASE)
_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_ODD_IN_A_NAME = re.compile(r"[{\x00-\x1f\x7f-\x9f]")


class _Members:
    """The rules for the members of an object."""

    def __init__(self, rules: Sequence[pb.ArgumentRule], required: Sequence[str] = (), inner: "_Members | None" = None):
        self._rules = {r.name: (r.type, r.minimum, r.maximum, r.min_length, r.max_length) for r in rules}
        self._inner = inner  # for a member of the type "object"
        self._required = {*required, *(rule.name for rule in rules if rule.required)}

    def accepts(self, value: object) -> bool:
        return (
            isinstance(value, dict) and value.keys() >= self._required and all(map(self._fits, value, value.values()))
        )

    def _fits(self, name: str, value: object) -> bool:
        if name not in self._rules:
            return False
        kind, minimum, maximum, min_length, max_length = self._rules[name]
        if isinstance(value, str):
            is_allowed = kind in ("", "string") or (kind == "uuid" and _UUID.fullmatch(value) is not None)
            return is_allowed and min_length <= len(value) <= max_length
        if kind == "object":
            return self._inner is not None and self._inner.accepts(value)
        if isinstance(value, bool):
            return kind in ("", "boolean")
        return isinstance(value, int) and kind in ("", "integer", "number") and minimum <= value <= maximum


class Shortcut:
    """What a gateway has said about one tool. Its fields are copied, because reading a message's is slow."""

    def __init__(self, tool: pb.Tool, offered: pb.Shortcut):
        self.name, self.tier, self.held, self.amount = tool.name, tool.tier, tool.held, offered.amount
        self.record_key, self._record_prefix = offered.record_key, offered.record_prefix
        self.needs_no_load, self.max_bytes = offered.needs_no_load, offered.max_bytes
        self.edition = offered.edition
        inner = _Members(offered.members) if offered.members else None
        self._arguments = _Members(offered.arguments, offered.required, inner)
        self._paths, self._segments = list(offered.paths), list(offered.segments)

    def accepted(self, arguments_json: str) -> dict[str, Any] | None:
        """Returns the arguments if a gateway is sure to find them valid.

        Only a gateway knows which parts of a result a placeholder may quote.
        """
        if not self.max_bytes or len(arguments_json.encode()) > self.max_bytes:
            return None
        if self.edition and "\\u0000" in arguments_json:  # which PostgreSQL cannot store
            return None
        arguments = json.loads(arguments_json)
        valid = (
            self._arguments.accepts(arguments)
            and all(map(_is_path, map(arguments.get, self._paths)))
            and all(map(_is_segment, map(arguments.get, self._segments)))
            and not _MARKER.search(arguments_json)
        )
        return arguments if valid else None

    def record(self, arguments_json: str) -> str | None:
        """Names the record of a call, if the gateway has said how."""
        arguments = json.loads(arguments_json) if self.record_key else None
        return f"{self._record_prefix}{arguments.get(self.record_key)}" if isinstance(arguments, dict) else None


def shortcuts_of(welcome: pb.Welcome) -> dict[str, Shortcut]:
    return {t.name: Shortcut(t, welcome.shortcuts[t.name]) for t in welcome.tools if t.name in welcome.shortcuts}


def _is_segment(value: object) -> bool:
    return _is_path(value) and "/" not in str(value)


def _is_path(value: object) -> bool:
    if not isinstance(value, str):
        return type(value) is int and value != 0  # which may have been spelled -0
    proper = not {"", ".", ".."}.intersection(value.split("/"))
    return proper and len(value.encode()) <= _MAX_NAME_BYTES and not _ODD_IN_A_NAME.search(value)
