"""Refuses the input of a submitted workflow if its types make a part of it anew each time, such as a default id.

Each run loads the input, so no step would be reused, and a question that quotes the id would be asked for ever.
"""

import contextlib
import inspect
import re
import time
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pydantic

from ._errors import Code, SluiceError
from ._parts import Path, has_fields, members
from ._signature import Signature, plain

# A date with any time of day, or the milliseconds since 1970.
_TIME = re.compile(r"\d{4}-\d\d-\d\d(?:[T ][\d:.]+)?|(?<!\d)1\d{12}(?!\d)")


def load_steady(name: str, signature: Signature, text: str) -> tuple[inspect.BoundArguments, inspect.BoundArguments]:
    """Returns two like loads of some JSON, unless three loads in a row each make something else.

    Two would not do, since a clock that counts seconds would then be refused now and then, when it ticks between them.
    """
    bound = signature.load(text)
    first = _leaves(bound)
    adds_a_time = not set(_TIME.findall(" ".join(first.values()))).issubset(_TIME.findall(text))

    def load_again() -> inspect.BoundArguments:
        if adds_a_time:
            time.sleep(0.0011)
        return signature.load(text)

    twin = load_again()
    second = _leaves(twin)
    if first == second:
        return bound, twin
    if second == _leaves(third := load_again()):
        return twin, third
    place = ".".join(map(str, next(path for path in first | second if first.get(path) != second.get(path))))
    message = f"the input of {name} would be another value in each run, since its type makes {place} anew"
    raise SluiceError(f"{message}: pass that field, or make the value in a step", Code.INVALID)


def _leaves(bound: inspect.BoundArguments) -> dict[Path, str]:
    """Spells the simple parts of the arguments. A parameter's own default is one object, and is never made anew."""
    parameters = bound.signature.parameters
    loaded = {name: value for name, value in bound.arguments.items() if value is not parameters[name].default}
    return dict(_spelled(loaded))


def _spelled(value: Any) -> Iterator[tuple[Path, str]]:
    """Includes what JSON leaves out, such as a secret. What has no simple value, such as a lock, cannot be compared."""
    parts: list[tuple[Path, Any]] = [((), value)]
    opened = set()  # many paths may lead to one object
    for path, part in parts:
        yield from _simple(path, part)
        if id(part) in opened:
            continue
        opened.add(id(part))
        parts.extend(((*path, step), member) for step, member in members(part))
        if isinstance(part, pydantic.BaseModel):
            for name, private in (part.__pydantic_private__ or {}).items():
                yield from _simple((*path, name), private)


def _simple(path: Path, part: Any) -> Iterator[tuple[Path, str]]:
    if has_fields(part) or isinstance(part, dict | list | tuple | set | frozenset):
        return
    with contextlib.suppress(Exception):  # it may be any object, with any `__getattr__`
        part = part.get_secret_value() if hasattr(part, "get_secret_value") else part
        spelled = part if isinstance(part, bytes) else plain(part)
        if isinstance(spelled, str | bytes | int | float | Decimal):
            yield path, repr(spelled)
