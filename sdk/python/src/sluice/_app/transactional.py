"""Functions that are a part of their workflow's code, and happen whole or not at all."""

import contextlib
import functools
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar, overload

from .._tx.handle import BaseTx
from .._values.codec import contents_of
from .base import BaseApp
from .declared import Declared, Function, name_of, refuse_generator, require_tx_parameter, taking_tx

P = ParamSpec("P")
T = TypeVar("T")


class _Decorator(Protocol):
    @overload
    def __call__(self, function: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], /) -> Function[P, T]: ...
    @overload
    def __call__(self, function: Callable[Concatenate[Any, P], T], /) -> Function[P, T]: ...


class TransactionalFunctions(BaseApp):
    @overload
    def transactional(self, function: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], /) -> Function[P, T]: ...
    @overload
    def transactional(self, function: Callable[Concatenate[Any, P], T], /) -> Function[P, T]: ...
    @overload
    def transactional(self, /, *, repeat: bool = False) -> _Decorator: ...
    def transactional(self, function: Callable[..., Any] | None = None, /, *, repeat: bool = False) -> Any:
        """Makes a function happen whole or not at all. It is given a `tx` of its own, which ends when it does.

        It runs at once, in this process, and again in each repair. If it raises, its record writes are dropped, and its
        caller may go on. If it has already changed something through a tool, its error ends the workflow.
        With `repeat`, a model that asks for the same call twice has it made twice.
        """
        if function is None:
            return functools.partial(self.transactional, repeat=repeat)
        refuse_generator(function)
        name = name_of(function)
        declared = Declared(name, "transactional", function, repeat, [require_tx_parameter(function)])
        is_async = declared.is_async

        def call(caller: BaseTx, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
            def blocking(tx: BaseTx) -> Any:
                with _unspent(tx, name, [*args, *kwargs.values()]):
                    return function(tx, *args, **kwargs)

            async def awaiting(tx: BaseTx) -> Any:
                with _unspent(tx, name, [*args, *kwargs.values()]):
                    return await function(tx, *args, **kwargs)

            return caller._function(name, awaiting if is_async else blocking, is_async)

        return taking_tx(declared, call)


@contextlib.contextmanager
def _unspent(tx: BaseTx, name: str, arguments: list[Any]) -> Iterator[None]:
    """Aborts if a function is given the very object that it used up, or changed, in an earlier run.

    In `app.run(lambda tx: deposit_all(tx, rows))` a repair would find an iterator empty, and commit with nothing done.
    """
    spent, arguments = tx._state.spent, [each for each in arguments if not isinstance(each, str | int | float | None)]
    if any(id(argument) in spent and spent[id(argument)][1] is not tx._run for argument in arguments):
        message = f"{name} changed or used up an argument in an earlier run of its workflow, and is given it again"
        tx._frame.refuse(f"{message}: make or copy that argument inside the workflow")
    before = list(map(contents_of, arguments))
    try:
        yield
    finally:
        for argument, contents in zip(arguments, before, strict=True):
            if isinstance(argument, Iterator) or contents_of(argument) != contents:
                spent[id(argument)] = argument, tx._run
