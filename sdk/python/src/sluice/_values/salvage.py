"""What an undo is given of a result that cannot be sent whole.

A booking has returned its number, and a label that is too large or a rate that is NaN. Its workflow aborts, and its
undo needs only the number. So each such part is replaced by a mark, as in TypeScript, and only its use is an error.
"""

from collections import deque
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any, NoReturn

import pydantic

from .binary import with_parts
from .codec import Codec, is_its_json, plain
from .difference import difference
from .json import decode, dump_fields, encode
from .parts import has_fields, members, parts

LOST = "$lostBySluice"
MAX_PART_BYTES = 4 << 10

_USES = """getattribute getitem iter len bool eq ne lt le gt ge hash str repr format bytes int float index round abs neg
    add radd sub rsub mul rmul truediv rtruediv floordiv rfloordiv mod rmod""".split()


def salvage(codec: Codec, result: Any, max_bytes: int) -> str:
    """Returns JSON for what can be sent of a result, or "" if the rest of it would not come back as it is."""
    # Bytes may have a serializer that no validator reverses.
    return _without((), codec, result, max_bytes) or _without((bytes,), codec, result, max_bytes)


def _without(kinds: tuple[type, ...], codec: Codec, result: Any, max_bytes: int) -> str:
    try:
        kept = _keep(result, kinds, max_bytes)
        text, back = encode(kept, marked=True), codec.load(encode(_blanked(kept), marked=True))
        # A part with no hint only stays plain JSON. A field that a validator derives from a blank would be wrong.
        changed = difference(_replaced(result, kept, None), _replaced(back, kept, None), "", plain, is_its_json)
    except Exception:  # of the type's own validators
        return ""
    return "" if changed or back is None or len(text.encode()) > max_bytes else text


def quotable(result: Any) -> Any:
    """Returns the JSON of a held call's result, whatever private attributes and excluded fields it has.

    Any other part that has no JSON becomes a mark, so that only a quote of that part is parked.
    """
    try:
        document = plain(result, models=True)
        encode(document).encode()
        return document
    except (TypeError, ValueError) as error:
        lost = {LOST: str(error)}
    if isinstance(result, pydantic.RootModel):
        return quotable(result.root)
    if isinstance(result, pydantic.BaseModel):
        return dump_fields(result, quotable)
    if isinstance(result, list | tuple | deque):
        return list(map(quotable, result))
    if has_fields(result) or isinstance(result, Mapping):
        return {str(name): quotable(member) for name, member in members(result)}
    return lost


def restore(codec: Codec, text: str, on_use: Callable[[str], NoReturn]) -> Any:
    """Loads a result for its undo. Any use of a part that was left out calls `on_use` with the reason."""
    kept = decode(text)
    reasons = [part[LOST] for _, part in parts(kept) if _is_mark(part)] if LOST in text else []
    if not reasons:
        return codec.load(text)
    lost = type("Lost", (), {f"__{use}__": lambda *_: on_use(reasons[0]) for use in _USES})()
    return _replaced(codec.load(encode(_blanked(kept), marked=True)), kept, lost)


def _keep(part: Any, but: tuple[type, ...], max_bytes: int) -> Any:
    if isinstance(part, but):
        return {LOST: "it would not come back from JSON", "blank": _blank_like(part)}
    reason = "it is too large"
    try:
        text = encode(plain(part, models=True), marked=True)
        if len(text.encode()) <= max_bytes and not any(isinstance(each, but) for _, each in parts(part)):
            return decode(text)
    except (TypeError, ValueError) as error:
        reason = str(error)
    if has_fields(part) or isinstance(part, Mapping | list | tuple | deque):
        by_name = {str(name): _keep(member, but, MAX_PART_BYTES) for name, member in members(part)}
        kept = list(by_name.values()) if isinstance(part, list | tuple | deque) else by_name
        if has_fields(part) or len(encode(kept).encode()) <= 16 * MAX_PART_BYTES:
            return kept
    return {LOST: reason, "blank": _blank_like(part)}


def _blank_like(part: Any) -> Any:
    """Returns JSON that the part's type is likely to accept, so that the result around it can be loaded."""
    if isinstance(part, str | bytes | bytearray | memoryview):
        return ""
    if isinstance(part, list | tuple | deque | set | frozenset):
        return []
    return {} if isinstance(part, Mapping) else 0 if isinstance(part, float | Decimal) else None


def _is_mark(kept: Any) -> bool:
    return isinstance(kept, dict) and LOST in kept


def _blanked(kept: Any) -> Any:
    if isinstance(kept, dict):
        return kept.get("blank") if _is_mark(kept) else {name: _blanked(member) for name, member in kept.items()}
    return list(map(_blanked, kept)) if isinstance(kept, list) else kept


def _replaced(value: Any, kept: Any, substitute: Any) -> Any:
    """Copies a value, with `substitute` wherever its JSON has a mark."""
    if _is_mark(kept):
        return substitute
    if not any(_is_mark(part) for _, part in parts(kept)):
        return value
    inner = dict(members(kept))
    return with_parts(value, [_replaced(member, inner.get(name), substitute) for name, member in members(value)])
