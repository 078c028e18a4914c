"""Steps and pauses of the current workflow, for code that has no `tx`."""

import functools
import inspect
import secrets
import sys
import typing
import weakref
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar, cast

from ._assignment import PLAIN, StepCodec, is_plain
from ._current import current_tx
from ._errors import Code, SluiceError
from ._json import Verbatim, decode, encode
from ._parts import mark_unset, types_in, unset_fields
from ._signature import Codec, plain
from ._style import Awaiting, Blocking, finish
from ._tx import AsyncTx
from ._unset import UNSET
from ._values import difference

P = ParamSpec("P")
T = TypeVar("T")
F = TypeVar("F", bound=Callable[..., Any])

_pure: "weakref.WeakSet[Callable[..., Any]]" = weakref.WeakSet()
_tokens: dict[int, str] = {}  # by the id of a living object


def step(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Calls something slow or costly, usually a model, and records its result. Await it if `function` is async.

    A repair, or the next worker of a submitted workflow, gets that result without the call if the arguments are the
    same, and so is all that the run has been given: see `Tx.step`. A closure or a bound method may hold anything, so
    it must also be the very same object, which no other process has. `pure` lifts both conditions.
    Its return hint says how the result is restored. Outside a workflow this only calls the function.
    """
    if getattr(function, "__qualname__", "<lambda>").endswith("<lambda>"):
        raise TypeError("a step must be a named function, and be given what it depends on as arguments")
    return cast(T, _call_as_step(function, args, kwargs))


def recorded(function: F) -> F:
    """Makes each call of a function a `step`. Its arguments must be JSON.

    Use it for an agent's own tool that is slow or costly, or for a graph's node. A later run may skip the function,
    so it must leave nothing behind but its result.
    """
    return _forward(function, lambda *args, **kwargs: _call_as_step(function, args, kwargs))


def pure(function: F) -> F:
    """Promises that a function depends on nothing but its arguments, so that as a `step` only they are compared."""
    marked = _forward(function, function)
    _pure.add(marked)
    return marked


def _forward(function: F, call: Callable[..., Any]) -> F:
    """Returns a function that looks like `function`, and does `call`."""

    async def awaiting(*args: Any, **kwargs: Any) -> Any:
        return await call(*args, **kwargs)

    def blocking(*args: Any, **kwargs: Any) -> Any:
        return call(*args, **kwargs)

    return cast(F, functools.wraps(function)(awaiting if _is_async(function) else blocking))


def _is_async(function: Callable[..., Any]) -> bool:
    return inspect.iscoroutinefunction(function) or inspect.iscoroutinefunction(inspect.unwrap(function))


def _call_as_step(function: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    tx = current_tx()
    if tx is None:
        return function(*args, **kwargs)
    name, codec = f"{function.__module__}.{function.__qualname__}", _codec(function)
    is_pure = inspect.isfunction(function) and function in _pure
    named = is_pure and not name.endswith("<lambda>")
    owner = [] if named or _is_global(function) else [_token(getattr(function, "__self__", function))]

    def spell_input() -> Any:
        return [*_input(args, kwargs), *owner]

    if _is_async(function):
        body = functools.partial(function, *args, **kwargs)
        if isinstance(tx, AsyncTx):
            return tx._step_later(name, spell_input, body, codec, is_pure, (args, kwargs))
        return tx._step(name, spell_input, body, codec, is_pure, (args, kwargs))(Awaiting())

    async def blocking() -> Any:
        return function(*args, **kwargs)

    return finish(tx._step(name, spell_input, blocking, codec, is_pure, (args, kwargs), function)(Blocking()))


def pause(question: Any) -> Any:
    """Is `Tx.pause` for the current workflow. It never blocks, so it is not awaited."""
    tx = current_tx()
    if tx is None:
        raise SluiceError("only a workflow that was submitted by name can pause", Code.INVALID)
    return tx.pause(plain(question))


def _input(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    def spell(argument: Any) -> Any:
        try:
            encode(argument)
        except TypeError:  # such as a date or a set
            return [type(argument).__qualname__, plain(argument), *types_in(argument)]
        return [argument]

    return [list(map(spell, args)), {name: spell(argument) for name, argument in kwargs.items()}]


def _is_global(function: Callable[..., Any]) -> bool:
    """Reports whether a function is what its name means in every process, perhaps beneath decorators."""
    if inspect.isbuiltin(function) and isinstance(function.__self__, type):  # such as `datetime.now`
        return True
    found: Any = sys.modules.get(function.__module__)
    for part in function.__qualname__.split("."):
        found = getattr(found, part, None)
    return callable(found) and bool(inspect.unwrap(found, stop=lambda layer: layer == function) == function)


def _token(owner: object) -> str:
    """Returns a text that stands for this very object, for as long as it lives."""
    if id(owner) in _tokens:
        return _tokens[id(owner)]
    try:
        weakref.finalize(owner, _tokens.pop, id(owner), None).atexit = False
    except TypeError:  # its end cannot be seen, and another object may get its id
        return secrets.token_hex(8)
    return _tokens.setdefault(id(owner), secrets.token_hex(8))


def _codec(function: Callable[..., Any]) -> StepCodec:
    try:
        return _codec_for(typing.get_type_hints(function).get("return", Any))
    except (NameError, TypeError):  # the hint cannot be resolved, or has no form in JSON
        return PLAIN


@functools.lru_cache(maxsize=1024)
def _codec_for(kind: Any) -> StepCodec:
    if kind is Any:
        return PLAIN
    codec = Codec(kind, ordered=True)

    def load(text: str) -> Any:
        if not text.startswith(f'{{"{UNSET}":'):
            return codec.load(text)
        recorded = decode(text)
        value = codec.load(encode(recorded["result"], ordered=True))
        mark_unset(value, recorded[UNSET])
        return value

    def dump(value: Any) -> str:
        text = PLAIN.dump(value) if is_plain(value) else codec.dump(value)
        if (unset := unset_fields(value)) or text.startswith(f'{{"{UNSET}":'):
            text = encode({UNSET: unset, "result": Verbatim(text)})
        restored = load(text)
        if type(restored) is not type(value) or restored != value:
            raise ValueError(f"its return hint would restore it as another value, a {type(restored).__name__}")
        if changed := difference(value, restored, "it", plain):
            raise ValueError(changed)
        return text

    return StepCodec(dump, load)
