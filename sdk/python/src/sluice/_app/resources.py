"""The arguments that name a function's resources.

The gateway names a resource from the JSON, and the function is given the loaded value. If a UUID could come in upper
case too, two calls on one account would be on two resources, and would not be isolated.
"""

import contextlib
import copy
import re
from collections.abc import Iterator, Sequence
from typing import Any

from .._values.codec import plain
from .._values.difference import difference
from .._values.json import decode_floats, encode
from .._values.signature import Signature

_HOLE = re.compile(r"\{\{|\}\}|\{([\w-]+(?:\.[\w-]+)*)(?:\.\.\.)?\}")


def holes_of(resources: Sequence[str]) -> list[list[str]]:
    return [hole.split(".") for resource in resources for hole in _HOLE.findall(resource) if hole]


def respelled(signature: Signature, holes: list[list[str]], arguments: Any) -> Iterator[tuple[str, Any, Any]]:
    """Yields each hole whose type has another spelling for its value, that spelling, and the arguments with it."""
    for name, *path in holes:
        with contextlib.suppress(LookupError, TypeError, ValueError):  # the call itself will say what is wrong
            codec, changed = signature.parameters.codecs[name], copy.deepcopy(arguments)
            loaded = codec.load(encode(arguments[name]))
            holder, last = _place(changed, [name, *path])
            spelled, _ = _place({name: decode_floats(encode(plain(loaded, models=True)))}, [name, *path])
            given, holder[last] = holder[last], spelled[last]
            differs = given != holder[last] and str(given) != str(holder[last])
            if differs and not difference(loaded, codec.load(encode(changed[name])), name, plain):
                arguments = changed
                yield ".".join([name, *path]), holder[last], changed


def _place(document: Any, path: list[str]) -> tuple[Any, str | int]:
    step = int(path[0]) if isinstance(document, list) else path[0]
    return _place(document[step], path[1:]) if path[1:] else (document, step)
