"""Loads a call's arguments for its undo, which may run long after they were valid."""

import inspect
from collections.abc import Callable
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import Refused
from .._values.json import decode_stored, encode
from .._values.signature import Signature


def arguments_for_undo(call: Signature, undo: Callable[..., Any], invocation: pb.Invocation) -> inspect.BoundArguments:
    """An argument that the call's hint now refuses, such as a `FutureDatetime` that has passed, goes by the undo's."""
    text, unset = invocation.arguments_json, invocation.unset_json
    try:
        return call.load(text, unset)
    except (ValueError, Refused) as error:
        own = call.counterparts(inspect.signature(undo, eval_str=True))
        lapsed = [
            name for name, value in decode_stored(text).items() if call.parameters.misfit(encode({name: value}), "")
        ]
        for name in lapsed:
            if name not in own or own[name].annotation is inspect.Parameter.empty:
                raise ValueError(f"give the undo a hint of its own for {name}, since {error}") from error
        return call.retyped({name: own[name].annotation for name in lapsed}).load(text, unset)
