"""Loads a call's arguments for its undo, which may run long after they were valid."""

import inspect
from collections.abc import Callable
from typing import Annotated, Any

import pydantic

from .. import sluice_pb2 as pb
from .._errors import Refused
from .._values.json import decode_stored, encode
from .._values.signature import Signature


def arguments_for_undo(call: Signature, undo: Callable[..., Any], invocation: pb.Invocation) -> inspect.BoundArguments:
    """An argument that the call's hint now refuses, such as a `FutureDatetime` that has passed, goes by the undo's.

    If the undo has none, it goes by the call's without the checks against the clock.
    """
    text, unset = invocation.arguments_json, invocation.unset_json
    try:
        return call.load(text, unset)
    except (ValueError, Refused):
        own = call.counterparts(inspect.signature(undo, eval_str=True))
    lapsed = [name for name, value in decode_stored(text).items() if call.parameters.misfit(encode({name: value}), "")]
    untyped = [name for name in lapsed if name not in own or own[name].annotation is inspect.Parameter.empty]
    hints = {name: own[name].annotation for name in lapsed if name not in untyped}
    hints |= {name: _at_any_time(codec.kind) for name, codec in call.parameters.codecs.items() if name in untyped}
    try:
        return call.retyped(hints).load(text, unset)
    except (ValueError, Refused) as error:
        if untyped:
            raise ValueError(f"give the undo a hint of its own for {', '.join(untyped)}, since {error}") from error
        raise


def _at_any_time(kind: Any) -> Any:
    """Pydantic's checks against the clock change no value, so this still loads what the call was given."""
    return Annotated[kind, pydantic.GetPydanticSchema(lambda source, handler: _without_clock(handler(source)))]


def _without_clock(schema: Any) -> Any:
    if type(schema) is list:
        return list(map(_without_clock, schema))
    if type(schema) is not dict:
        return schema
    is_time = schema.get("type") in ("date", "datetime")
    return {key: _without_clock(part) for key, part in schema.items() if not (is_time and key == "now_op")}
