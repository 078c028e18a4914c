"""Spares an agent the work of spelling its whole conversation again in every turn."""

import marshal
from collections.abc import Callable, Hashable, Iterable
from typing import Any, Generic, TypeVar

from .._values.json import is_plain

T = TypeVar("T")

Contents = tuple[tuple[type, ...], Any]
"""All from which a message's spelling follows: its classes, and its fields."""

_WITHOUT_REFERENCES = 2  # the last version of `marshal` whose bytes depend on a value alone


class Spellings(Generic[T]):
    """Keeps those of the latest conversation.

    A hook may change an old message in place, and a step that was keyed by the old words would then be reused for the
    new. So a message is known by its contents, and never by its identity. `marshal` tells 1 from 1.0 and from True.
    """

    def __init__(self, contents: Callable[[Any], Contents | None], spell: Callable[[Any], T]):
        """A message for which `contents` returns None, or fields that are not plain JSON, is spelled each time."""
        self._contents, self._spell = contents, spell
        self._known: dict[Hashable, T] = {}

    def of(self, messages: Iterable[Any]) -> list[T]:
        known, spellings = self._known, []
        kept: dict[Hashable, T] = {}
        for message in messages:
            contents = self._contents(message)
            key = contents and _exact(*contents)
            is_known = key in known
            spellings.append(known[key] if is_known else self._spell(message))
            if is_known or (key and contents and is_plain(contents[1])):
                kept[key] = spellings[-1]
        self._known = kept
        return spellings


def _exact(classes: Hashable, fields: Any) -> Hashable:
    try:
        return classes, marshal.dumps(fields, _WITHOUT_REFERENCES)
    except ValueError:
        return None
