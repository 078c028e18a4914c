"""The objects that a step's code can reach by name: through closures, globals, attributes and context variables.

The walk stays within the program's own code and classes, and within plain data. Libraries would lead it through the
whole process. It reads attributes from where they are stored, so no property runs and no ORM loads anything.
"""

import contextlib
import dataclasses
import functools
import itertools
import sys
import threading
import types
from collections import deque
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from enum import Enum
from typing import Any, cast

import pydantic

from ._parts import Path, parts

MAX_REFERENCES = 10_000  # that a walk through a result looks at, the nearest first

# Every step pays for its survey, and a hundred threads that walk a table keep the heartbeat from the interpreter.
MAX_SURVEYED = 500  # references
MAX_ITEMS = 100  # of a container that a survey looks into

Held = Iterable[tuple[str | int, Any]]

_SHARED = "(shared) "  # begins the name of a global, or of a member of a class
_SCALARS = (str, int, float, bool, bytes, type(None))
_CONTAINERS: tuple[Any, ...] = (dict, list, tuple, deque)
_HOLDERS = (types.SimpleNamespace, types.MethodType, functools.partial, property, staticmethod, classmethod)


class Surroundings:
    """Those of one call of a step."""

    def __init__(self, function: Any):
        self._function = function
        while isinstance(function, functools.partial):
            function = function.func
        self._package = _package_of(getattr(function, "__module__", ""))  # which may be installed like a library
        self._opened: dict[int, tuple[Any, dict[str | int, Any]]] = {}

    def survey(self) -> dict[int, tuple[Path, Any]]:
        """Returns the place of each object that can be changed, by its id."""
        found = self._walk((), self._function, with_code=True)
        return {id(part): (path, part) for path, part in found if self._is_data(type(part))}

    def forget(self) -> None:
        """Comes before `at`, if anything may have moved since that was last called."""
        self._opened.clear()

    def at(self, path: Path) -> Any:
        """Returns what is at a place now, or None."""
        part = self._function
        for step in path:
            if id(part) not in self._opened:
                self._opened[id(part)] = part, dict(self._held_by(part, True, MAX_REFERENCES))
            part = self._opened[id(part)][1].get(step)
        return part

    def parts(self, result: Any) -> Iterator[tuple[Path, Any]]:
        """Is `parts` for a result, and also looks into the program's plain classes."""
        for path, part in parts(result):
            yield from self._walk(path, part, with_code=False) if self.is_plain_object(part) else [(path, part)]

    def is_plain_object(self, part: Any) -> bool:
        kind = type(part)
        return self._is_data(kind) and not issubclass(kind, (*_CONTAINERS, set)) and not _has_fields(kind)

    def _walk(self, start: Path, root: Any, with_code: bool) -> Iterator[tuple[Path, Any]]:
        """Takes shared data last. A global list of all runs' fleets may have another's at the same place next time."""
        near, far = deque([(start, root)]), deque[tuple[Path, Any]]()
        left = MAX_SURVEYED if with_code else MAX_REFERENCES
        seen = {}  # which keeps each object, and so its id
        while near or far:
            path, part = (near or far).popleft()
            if id(part) in seen:
                continue
            seen[id(part)] = part
            yield path, part
            held = self._held_by(part, with_code, left) if left and not (with_code and _is_large(part)) else []
            left -= len(held)
            for step, each in held:
                if type(each) not in _SCALARS:
                    is_shared = str(step).startswith(_SHARED) and self._is_data(type(each))
                    (far if is_shared else near).append(((*path, step), each))

    def _held_by(self, part: Any, with_code: bool, limit: int) -> list[tuple[str | int, Any]]:
        try:
            return list(itertools.islice(self._references(part, with_code), limit))
        except Exception:  # another thread is changing it, or a key cannot be spelled
            return []

    def _references(self, part: Any, with_code: bool) -> Iterator[tuple[str | int, Any]]:
        kind = type(part)  # and not `isinstance`, which would wake a lazy proxy
        if issubclass(kind, dict):
            yield from ((str(key), each) for key, each in dict.items(part))
        elif issubclass(kind, _CONTAINERS):
            yield from enumerate(next(base for base in _CONTAINERS if issubclass(kind, base)).__iter__(part))
        elif issubclass(kind, threading.local):
            yield from vars(part).items()
        elif kind is ContextVar:
            yield "(value)", part.get(None)
        elif kind is types.FunctionType:
            yield from self._named_by(part) if with_code else ()
        elif issubclass(kind, type):
            for base in reversed(part.__mro__) if with_code else ():
                if self._is_own(base.__module__):
                    yield from ((f"{_SHARED}{base.__name__}.{name}", each) for name, each in _class_members(base))
        elif self._is_data(kind) or (with_code and kind in _HOLDERS):
            yield from attributes(part).items()
            yield from [("(class)", kind)] if with_code else ()

    def _named_by(self, function: types.FunctionType) -> Held:
        held = variables_of(function)
        if self._is_own(function.__globals__.get("__name__", "")):
            names = _names_in(function.__code__)
            held |= {_SHARED + name: function.__globals__[name] for name in names if name in function.__globals__}
            modules = [(path, each) for path, each in held.items() if type(each) is types.ModuleType]
            for path, module in modules:
                for name in names if self._is_own(module.__name__) else ():
                    held[f"{path}.{name}"] = member = vars(module).get(name)
                    if type(member) is types.ModuleType and all(member is not known for _, known in modules):
                        modules.append((f"{path}.{name}", member))
        return held.items()

    def _is_data(self, kind: type) -> bool:
        if issubclass(kind, dict | list | set | deque | types.SimpleNamespace) or _has_fields(kind):
            return _package_of(kind.__module__) != __package__
        return self._is_own(kind.__module__) and not issubclass(kind, (type, Enum, tuple, *_SCALARS))

    def _is_own(self, module: str) -> bool:
        package = _package_of(module)
        return package != __package__ and (package == self._package or not _is_library(package))


def variables_of(function: types.FunctionType) -> dict[str, Any]:
    """Returns a function's defaults, and its closure's variables by name."""
    held: dict[str, Any] = {"(defaults)": [function.__defaults__, function.__kwdefaults__]}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # the variable has no value yet
            held[name] = cell.cell_contents
    return held


def attributes(part: Any) -> dict[str, Any]:
    found = {}
    with contextlib.suppress(AttributeError):
        found.update(object.__getattribute__(part, "__dict__"))
    for slot in _slots_of(cast(Any, type(part))):
        with contextlib.suppress(AttributeError):
            found[slot.__name__] = slot.__get__(part)
    return found


@functools.lru_cache(maxsize=1024)
def _slots_of(kind: type) -> list[types.MemberDescriptorType]:
    slots = [each for base in kind.__mro__ for each in vars(base).values() if type(each) is types.MemberDescriptorType]
    return [slot for slot in slots if slot.__name__ not in ("__dict__", "__weakref__", "__pydantic_fields_set__")]


def _class_members(kind: type) -> Held:
    """Leaves out what Python and Pydantic keep in a class, such as its schema."""
    return [(name, each) for name, each in vars(kind).items() if not name.startswith("__") or callable(each)]


@functools.lru_cache(maxsize=4096)
def _names_in(code: types.CodeType) -> list[str]:
    inner = [name for each in code.co_consts if isinstance(each, types.CodeType) for name in _names_in(each)]
    return sorted({*code.co_names, *inner})


def _is_large(part: Any) -> bool:
    kind = type(part)
    return any(issubclass(kind, base) and base.__len__(part) > MAX_ITEMS for base in _CONTAINERS)


def _has_fields(kind: type) -> bool:
    return issubclass(kind, pydantic.BaseModel) or dataclasses.is_dataclass(kind)


def _package_of(module: object) -> str:
    return str(module).partition(".")[0]


@functools.cache
def _is_library(package: str) -> bool:
    module = sys.modules.get(package)
    place = str(getattr(module, "__file__", None) or getattr(module, "__path__", ""))
    return package != "__main__" and (package in sys.stdlib_module_names or "-packages" in place)
