"""Types for the tools that are not this app's own, such as those of sluice.toml."""

import functools
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, ParamSpec, TypeVar, overload

from .._tx.calls import Asked
from .._tx.handle import BaseTx
from .._values.codec import Codec
from .._values.difference import is_none
from .._values.json import encode
from .._values.signature import kind_of, signature_of
from .base import BaseApp
from .declared import Declared, Decorator, Function, is_stub, refuse_tx, taking_tx

P = ParamSpec("P")
T = TypeVar("T")


class ConfiguredTools(BaseApp):
    @overload
    def configured(self, function: Callable[P, Coroutine[Any, Any, T]], /) -> Function[P, T]: ...
    @overload
    def configured(self, function: Callable[P, T], /) -> Function[P, T]: ...
    @overload
    def configured(self, /, *, name: str | None = None, repeat: bool = False) -> Decorator: ...
    def configured(
        self, function: Callable[..., Any] | None = None, /, *, name: str | None = None, repeat: bool = False
    ) -> Any:
        """Gives types to a tool that the cluster has already. The function's body is only `...`.

        A call is `tx.call` with the arguments by name, and the return hint restores its answer. A default of None is
        left out. The fields of a model go by their aliases. A held tool answers with a `Placeholder`.
        """
        if function is None:
            return functools.partial(self.configured, name=name, repeat=repeat)
        tool = name or function.__name__
        if not is_stub(function):
            raise TypeError(f"the cluster runs {tool}, so its body here must be only `...`")
        refuse_tx(function, "the cluster runs it")
        signature = signature_of(function)
        result = Codec(kind_of(signature.return_annotation), f"the result of {tool}", by_alias=True)
        codecs = {}
        for key, parameter in signature.parameters.items():
            if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
                raise TypeError(f"{tool} takes {parameter}: name each parameter, or use tx.call")
            what = f"the parameter {key} of {tool}"
            codecs[key] = Codec(kind_of(parameter.annotation), what, omit=is_none, by_alias=True)
        defaults = {key: p.default for key, p in signature.parameters.items() if p.default not in (p.empty, None, ...)}

        def load(text: str) -> Any:
            return None if result.kind is type(None) else result.load(text)  # `-> None` wants no answer

        def call(tx: BaseTx, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
            values = defaults | signature.bind(*args, **kwargs).arguments
            arguments = encode({key: codecs[key].shortened(value) for key, value in values.items()})
            unset = tx._unset_for(tool, values)
            return tx._call(Asked(tool, arguments, unset, repeat, "declare it with repeat=True"), load)

        return taking_tx(Declared(tool, "configured", function, repeat), call)
