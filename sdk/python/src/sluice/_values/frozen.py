"""Makes the collections in a record read-only, as `frozen=True` makes its classes."""

import functools
from collections import defaultdict, deque
from collections.abc import Iterable
from typing import Any, NoReturn

import pydantic

from .parts import has_fields, members

_CHANGES = """__setitem__ __delitem__ __iadd__ __isub__ __imul__ __ior__ __iand__ __ixor__ add append appendleft clear
    difference_update discard extend extendleft insert intersection_update move_to_end pop popitem popleft remove
    reverse rotate setdefault sort subtract symmetric_difference_update update""".split()


def freeze(value: Any) -> Any:
    """Takes a value that has just been loaded, and that nobody else has."""
    if value is None or isinstance(value, str | int | float):
        return value
    if has_fields(value):
        return _with_frozen_fields(value)
    if isinstance(value, tuple):
        return getattr(value, "_make", tuple)(map(freeze, value))
    if not isinstance(value, dict | list | set | deque) or hasattr(value, "_thawed"):
        return value
    filling, frozen = _subclasses(type(value))
    contents = {key: freeze(each) for key, each in value.items()} if isinstance(value, dict) else map(freeze, value)
    filled = _like(value, filling, contents)
    filled.__class__ = frozen
    return filled


def _with_frozen_fields(value: Any) -> Any:
    extra = (value.__pydantic_extra__ or {}) if isinstance(value, pydantic.BaseModel) else {}
    for name, member in list(members(value)):
        if not isinstance(member, (str, int, float)) and name not in extra:
            object.__setattr__(value, str(name), freeze(member))
    if extra:
        object.__setattr__(value, "__pydantic_extra__", freeze(extra))
    return value


@functools.cache
def _subclasses(kind: Any) -> tuple[type, type]:
    """Returns a class that can be filled, and its read-only subclass. A copy of that is an ordinary `kind`."""

    def thawed(self: Any) -> Any:
        return _like(self, kind, self)

    def reduced(self: Any, protocol: int) -> Any:
        return _identity, (thawed(self),)

    methods: dict[str, Any] = {name: _refuse for name in _CHANGES if hasattr(kind, name)}
    methods |= {"_thawed": thawed, "copy": thawed, "__copy__": thawed, "__reduce_ex__": reduced}
    if issubclass(kind, defaultdict):
        methods["__missing__"] = lambda self, key: freeze(self.default_factory())
    filling = type(kind.__name__, (kind,), {})
    return filling, type(kind.__name__, (filling,), {**methods, "__new__": lambda _, *args: kind(*args)})


def _like(model: Any, kind: Any, contents: Iterable[Any]) -> Any:
    if isinstance(model, defaultdict):
        return kind(model.default_factory, contents)
    return kind(contents, model.maxlen) if isinstance(model, deque) else kind(contents)


def _identity(value: Any) -> Any:
    return value


def _refuse(*args: Any, **kwargs: Any) -> NoReturn:
    raise TypeError(
        "a record is read-only: write the new value, as in orders.update(tx, key, items=[*order.items, item])"
    )
