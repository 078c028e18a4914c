"""Steps: declared functions from JSON to JSON, whose results a later run reuses."""

import functools
import inspect
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, ParamSpec, TypeVar, overload

from .._runs.assignment import digest
from .._tx.handle import BaseTx
from .._tx.steps import Step
from .._values.codec import contents_of
from .._values.difference import unknown_paths
from .._values.json import decode_stored, encode, kept_decimals
from .._values.signature import Members, Signature, with_own_defaults
from .._values.unset import with_omitted
from .._wire.style import AWAITING, on_own_thread
from .base import BaseApp
from .declared import Declared, Decorator, Function, name_of, refuse_generator, refuse_tx, taking_tx

P = ParamSpec("P")
T = TypeVar("T")
Emit = Callable[[Any], object]


class Steps(BaseApp):
    @functools.cached_property
    def _step_names(self) -> set[str]:
        return set()

    @overload
    def recorded(self, function: Callable[P, Coroutine[Any, Any, T]], /) -> Function[P, T]: ...
    @overload
    def recorded(self, function: Callable[P, T], /) -> Function[P, T]: ...
    @overload
    def recorded(self, /, *, name: str | None = None, pure: bool = False) -> Decorator: ...
    # A pure step is not paid for again after an answer has changed; that gain was not measured. Steps are not pure by
    # default because one that uses anything but its arguments would commit a stale result. Mark a costly step whose
    # arguments have all that it uses. See journal/bugs/stale-step.md.
    def recorded(
        self, function: Callable[..., Any] | None = None, /, *, name: str | None = None, pure: bool = False
    ) -> Any:
        """Makes a step of something slow or costly, usually a model call. Declare it before the app starts.

        A repair, or the next worker of a submitted workflow, gets its result without the call if the arguments are
        the same, and so is all that its caller has been told. With `pure` only the arguments count.

        It gets copies of its arguments and no `tx`, and every run gets a copy of its result. If it has a parameter
        `emit`, what it passes to that goes to the `emit` that its caller gives, also when the result is reused.
        """
        if function is None:
            return functools.partial(self.recorded, name=name, pure=pure)
        name = name or name_of(function)
        if self._started:
            raise TypeError(f"declare the step {name} before the app starts, and pass it what it uses as arguments")
        if name in self._step_names:
            raise ValueError(f"this app has a step named {name} already: give one of them a name")
        step = _RecordedFunction(name, function, pure)
        self._step_names.add(name)
        return taking_tx(step.declared, step.call)


class _RecordedFunction:
    def __init__(self, name: str, function: Callable[..., Any], pure: bool):
        refuse_generator(function)
        refuse_tx(function, "a later run skips a step")
        self.declared = Declared(name, "recorded", function, own_parameters=["emit"])
        self._name, self._function, self._pure, self._is_async = name, function, pure, self.declared.is_async
        self._streams = "emit" in inspect.signature(function).parameters
        self._signature = Signature(name, self.declared.signature, ordered=True)
        # A result goes as an argument does. A patch that a model has made then keeps its unset fields.
        self._result = Members(name, {"result": self._signature.result.kind}, f"the result of {name}", ordered=True)

    def call(self, tx: BaseTx, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        if self._is_async and tx._style is not AWAITING:
            raise TypeError(f"{self._name} is async, so the function that calls it must be too")
        show = (kwargs.pop("emit", None) if self._streams else None) or (lambda event: None)
        if inspect.iscoroutinefunction(show):
            raise TypeError("a step's events are not awaited: pass emit=tx.provisional(send), with a plain function")
        (arguments, unset), misfit = self._signature.dump(args, kwargs)
        if misfit:
            raise TypeError(f"an argument of {self._name} does not fit its type hint: {misfit}")
        text = encode(self._signature.parameters.marked(arguments), ordered=True)

        async def run() -> Any:
            with Step(tx._frame, self._name, text + unset, self._pure, arguments) as step:
                if step.result is not None and (reused := self._reuse(step.result)):
                    for event in step.events:
                        show(event)
                    step.close(reused[0])
                    return reused[0]
                tx._frame.leave_fence()
                step.forget()
                record = self._dump(await self._produce(tx, step, self._signature.load(text, unset), show))
                value = self._load(record)
                if mismatches := self._mismatches(record, value):  # as of a provider's dict and its hint
                    record = encode([*decode_stored(record), *mismatches], ordered=True)
                step.store(record, value)
                return value

        return tx._do(f"step {self._name}", run)

    async def _produce(self, tx: BaseTx, step: Step, bound: inspect.BoundArguments, show: Emit) -> Any:
        def emit(event: Any) -> None:
            with step.lock:
                show(step.emit(event))

        defaults = {name: parameter.default for name, parameter in bound.signature.parameters.items()}
        given = {name: value for name, value in bound.arguments.items() if value is not defaults[name]}
        before = {name: contents_of(value) for name, value in given.items() if not isinstance(value, str | int | float)}
        bound = with_own_defaults(bound)
        if self._streams:
            bound = inspect.BoundArguments(inspect.signature(self._function), bound.arguments | {"emit": emit})  # type: ignore[arg-type, unused-ignore]
        call = functools.partial(self._function, *bound.args, **bound.kwargs)
        if tx._style is AWAITING:
            value = await (call() if self._is_async else on_own_thread(call))
        else:
            value = call()
        for name, contents in before.items():
            if contents_of(bound.arguments[name]) != contents:  # as when a chat loop appends its reply
                raise TypeError(
                    f"step {self._name} changed its argument {name}, which is a copy, unseen by its caller: "
                    "return the new value, and make it without changing the argument"
                )
        return value

    def _dump(self, value: Any) -> str:
        sent, misfit = self._result.dump({"result": value})
        if misfit:
            raise TypeError(f"the result of {self._name} does not fit its return hint: {misfit}")
        return encode([self._result.marked(kept_decimals(sent.members))["result"], sent.unset], ordered=True)

    def _reuse(self, record: str) -> tuple[Any] | None:
        """Returns a record's value, unless a release has changed its type. A new field would get its default."""
        try:
            value = self._load(record)
        except ValueError:
            return None
        return (value,) if set(self._mismatches(record, value)) <= set(decode_stored(record)[2:]) else None

    def _mismatches(self, record: str, value: Any) -> list[str]:
        """Returns a digest of any members that only the record has, and one of any that only its value has."""
        try:
            known = self._result.codecs["result"].whole(value)
        except (TypeError, ValueError):  # a validator has made something that has no JSON
            return []
        stored, unset, *_ = decode_stored(record)
        dropped = sorted(set(unknown_paths(stored, known)))
        whole = with_omitted({"result": stored}, unset)["result"]
        added = sorted({f"+{path}" for path in unknown_paths(known, whole)})
        return [digest(*paths).hex() for paths in (dropped, added) if paths]

    def _load(self, record: str) -> Any:
        result, unset, *_ = decode_stored(record)
        return self._result.load(encode({"result": result}, ordered=True), unset)["result"]
