"""Describes a function, or a tool of the cluster's configuration, to a framework."""

import dataclasses
import inspect
import typing
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

import pydantic

from .._app.declared import declared, name_of, require_tx_parameter
from .._errors import Code, MissingTx, SluiceError
from .._types import Tool
from .._values.parts import parts
from .._values.signature import signature_of
from .._worker.client import BaseClient
from .arguments import exact_where_untyped
from .changes import tasks_are_separate
from .loan import as_transactional

F = TypeVar("F", bound=Callable[..., Any])

Mend = Callable[[inspect.BoundArguments], Any]
"""Undoes what a framework has done to a model's arguments, and returns those as it wrote them."""

ABORT_TOOL = Tool(
    name="abort_workflow",
    description="Undo everything done so far, and stop. Use it if the task cannot be completed: "
    "when you give your final answer, all your calls take effect.",
    tier="read",
    schema={"type": "object", "required": ["reason"], "properties": {"reason": {"type": "string"}}},
    held=False,
)


@dataclasses.dataclass(frozen=True)
class Work:
    """What one call of a tool does with its `tx`."""

    name: str
    do: Callable[[Any], Any]
    arguments: Any = None  # as validated, without those that the framework supplies
    repeat: bool = False  # the same call is meant to be made again
    as_json: bool = False  # the framework is given the result's JSON
    configured: bool = False  # the cluster's configuration may say `repeat` too
    may_change: bool = True  # it is no read and no step
    code: object = None
    context: Any = None  # the user's own part of what the framework supplies
    spelled: frozenset[object] = frozenset()  # as in `Arguments`
    may_be_final: bool = False  # its result may be the agent's output
    validated: Any = None  # what a model's arguments were before the floats with no type became `Decimal`


class Function:
    """One of an app's functions, or any function whose first parameter is `tx`."""

    def __init__(self, function: Callable[..., Any]):
        self._function, self._declared = function, declared(function)
        if self._declared:
            self.name, self.description = self._declared.name, self._declared.description
            self.signature = self._declared.signature
            return
        self.name, self.description = name_of(function), inspect.getdoc(function) or ""
        try:
            self.signature = signature_of(function, [require_tx_parameter(function)])
        except MissingTx as error:
            raise MissingTx(f"{error}. If it does not use Sluice, give it to the agent as it is") from None

    def work(
        self, args: Sequence[Any], kwargs: dict[str, Any], supplied: Iterable[str] = (), mend: Mend | None = None
    ) -> Work:
        """`supplied` names the parameters that the framework fills in, and that a model does not see."""
        bound = self.signature.bind(*args, **kwargs)
        validated, supplied = None, set(supplied)
        if mend:
            asked = mend(bound)
            validated = {name: value for name, value in bound.arguments.items() if name not in supplied}
            exact_where_untyped(bound, list(validated), asked)
            args, kwargs = bound.args, bound.kwargs
        given = {name: value for name, value in bound.arguments.items() if name not in supplied}
        bound.apply_defaults()
        arguments = {name: value for name, value in bound.arguments.items() if name not in supplied}

        def do(tx: Any) -> Any:
            return self._function(tx, *args, **kwargs)

        known, code = self._declared, getattr(inspect.unwrap(self._function), "__code__", None)
        return Work(
            self.name,
            do if known else as_transactional(self.name, self._function, do),
            arguments,
            repeat=bool(known and known.repeat),
            configured=bool(known and known.kind == "configured"),
            may_change=not (known and known.kind in ("read", "recorded")),
            code=code,
            spelled=self._spelled(given),
            validated=validated,
        )

    def _spelled(self, given: dict[str, Any]) -> frozenset[object]:
        """A service is sent only the nulls that were given, and a Pydantic model knows which of its fields were."""
        models = [(path, part) for path, part in parts(given) if isinstance(part, pydantic.BaseModel)]
        fields = [(*path, name) for path, model in models for name in model.model_fields_set]
        is_sent = self._declared and self._declared.kind == "configured"
        nulls = [(name,) for name, value in given.items() if is_sent and value is None]
        return frozenset([*nulls, *fields])

    def context_parameter(self, kind: type) -> str | None:
        """Returns the name of its first parameter, if that is for the framework's context."""
        for first in list(self.signature.parameters.values())[:1]:
            origin = typing.get_origin(first.annotation) or first.annotation
            if isinstance(origin, type) and issubclass(origin, kind):
                return first.name
        return None

    def disguise(self, wrapper: F, context: type | None = None, has_context: bool = False) -> F:
        """Gives a wrapper the function's parameters without `tx`, after one for the framework's context."""
        parameters = list(self.signature.parameters.values())[has_context:]
        if context:
            kind = min([inspect.Parameter.POSITIONAL_OR_KEYWORD, *(parameter.kind for parameter in parameters)])
            parameters.insert(0, inspect.Parameter("sluice_context", kind, annotation=context))
        wrapper.__name__ = wrapper.__qualname__ = self.name
        wrapper.__doc__ = self.description or self.name
        wrapper.__annotations__ = {p.name: p.annotation for p in parameters if p.annotation is not p.empty}
        setattr(wrapper, "__signature__", inspect.Signature(parameters))  # noqa: B010
        return wrapper

    def with_context(
        self, kind: type, member: str, make: Callable[[Any, Work], Any], mend: Mend, asks: type | None = None
    ) -> Any:
        """Returns a tool's function for a framework that passes a context first, with the user's own in `member`.

        It `asks` for that subclass.
        """
        own = self.context_parameter(kind)

        async def call(context: Any, /, *args: Any, **kwargs: Any) -> Any:
            if not own:
                return await make(context, self.work(args, kwargs, mend=mend))
            work = self.work((context, *args), kwargs, [own], mend)
            return await make(context, dataclasses.replace(work, context=getattr(context, member)))

        return self.disguise(call, asks or kind, bool(own))


def choose_tools(client: BaseClient | None, names: Sequence[str] | None) -> list[Tool]:
    catalog = {tool.name: tool for tool in client.tools} if client else {}
    if ABORT_TOOL.name in catalog:
        raise SluiceError(f"the catalog's tool {ABORT_TOOL.name} hides the one that aborts", Code.INVALID)
    if missing := set(names or ()) - catalog.keys():
        raise SluiceError(f"the catalog has no {sorted(missing)}, only {list(catalog)}", Code.UNKNOWN_TOOL)
    return [*(catalog[name] for name in (catalog if names is None else names)), ABORT_TOOL]


def catalog_work(tool: Tool, arguments: dict[str, Any], repeat: bool = False) -> Work:
    if tool is ABORT_TOOL:
        return Work(tool.name, lambda tx: tx.abort(str(arguments.get("reason"))))
    meant = repeat or tasks_are_separate.get()
    return Work(
        tool.name,
        lambda tx: tx.call(tool.name, arguments, repeat=meant),
        arguments,
        repeat,
        as_json=True,
        configured=True,
    )


def names_of(tools: Iterable[Any]) -> list[str]:
    """Takes what `require` may list: names, functions and a framework's tools."""
    if isinstance(tools, str):
        raise TypeError("require must be a list, not one string")
    known: list[Any] = [declared(tool) or tool for tool in tools]
    return [tool if isinstance(tool, str) else getattr(tool, "name", None) or tool.__name__ for tool in known]
