"""Reports assignments to the fields of dataclasses and models, even those that leave an object as it was.

The objects keep their classes, since a dataclass is not equal to an instance of a subclass. So a class has a
`__setattr__` of the SDK's for as long as any of its instances is watched. A dict or a list cannot be given one, so
an assignment there is seen only if the equal value is another object. A small integer or a boolean never is.
"""

import contextlib
import inspect
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from ._parts import Path, members, parts

_lock = threading.Lock()
_listeners: dict[int, tuple[Callable[[str], None], ...]] = {}  # by the id of an object
_watches: Counter[type] = Counter()
_own_setters: dict[type, Any] = {}  # of the classes that are watched, or None for one that inherits it


@contextlib.contextmanager
def watching(part: Any, listener: Callable[[str], None]) -> Iterator[None]:
    """Has `listener` told the name of each attribute of `part` that is assigned."""
    kind = type(part)
    with _lock:
        if not _watches[kind]:
            _own_setters[kind] = vars(kind).get("__setattr__")
            _install(kind, _reporting(kind, _own_setters[kind]))
        _watches[kind] += 1
        _listeners[id(part)] = (*_listeners.get(id(part), ()), listener)
    try:
        yield
    finally:
        with _lock:
            _listeners[id(part)] = tuple(each for each in _listeners[id(part)] if each is not listener)
            if not _listeners[id(part)]:
                del _listeners[id(part)]
            _watches[kind] -= 1
            if not _watches[kind]:
                del _watches[kind]
                _install(kind, _own_setters.pop(kind))


def items_in(value: Any) -> dict[Path, Any]:
    """Returns the very objects that a value's dicts and lists hold."""
    holders = [(path, part) for path, part in parts(value) if type(part) in (dict, list)]
    return {(*path, step): item for path, holder in holders for step, item in members(holder)}


def _install(kind: type, setter: Any) -> None:
    with contextlib.suppress(TypeError, AttributeError):  # a metaclass in C may forbid it
        if setter is None:
            type.__delattr__(kind, "__setattr__")
        else:
            type.__setattr__(kind, "__setattr__", setter)


def _reporting(kind: Any, own: Any) -> Callable[[Any, str, Any], None]:
    def __setattr__(self: Any, name: str, value: Any) -> None:
        (super(kind, self).__setattr__ if own is None else own.__get__(self, kind))(name, value)
        _report(self, name)

    return __setattr__


def _report(part: Any, name: str) -> None:
    listeners = _listeners.get(id(part), ())
    if listeners and not _is_validated_again(part):
        for listener in listeners:
            listener(name)


def _is_validated_again(part: Any) -> bool:
    """Pydantic runs a model's validators on an instance that is put into another model, and they may derive a field."""
    decorators = getattr(type(part), "__pydantic_decorators__", None)
    validators = decorators.model_validators.values() if decorators else ()
    codes = [getattr(validator.func, "__code__", None) for validator in validators]
    frame = inspect.currentframe() if codes else None
    while frame and (caller := frame.f_back):
        if frame.f_code in codes and caller.f_globals.get("__name__", "").startswith("pydantic."):
            return True
        frame = caller
    return False
