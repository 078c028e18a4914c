"""Gives every run of a submitted workflow the same input, even if its types make a default anew, such as an id.

The submission cannot hold the defaults, or one that is sent again would have other input. So the first run records
them, as a step does its result.
"""

import contextlib
import inspect
from datetime import date
from typing import Any
from uuid import UUID

from . import sluice_pb2 as pb
from ._assignment import digest
from ._errors import Code, SluiceError
from ._json import decode, encode
from ._signature import Signature, plain
from ._tx import BaseTx
from ._unset import UNSET, split_unset

_KEY = digest("input")


def load_input(tx: BaseTx, name: str, signature: Signature, text: str) -> inspect.BoundArguments:
    bound, given, assignment = signature.load(text), decode(text), tx._state.assignment
    assert assignment is not None
    # A parameter's default that is any other object stays that very object.
    names = {
        parameter
        for parameter, value in bound.arguments.items()
        if parameter in given or isinstance(value, str | int | float | date | UUID)
    }
    if _KEY not in assignment.recorded and _lacks_defaults(signature, given, names):
        filled = encode(signature.with_defaults(given, whole=True, only=names), ordered=True)
        with tx._state.link.lock:
            assignment.recorded[_KEY] = filled
            assignment.unsaved[_KEY] = pb.RecordedStep(key=_KEY, result_json=filled), None
            tx._state.advance()
    if _KEY in assignment.recorded:
        recorded = decode(assignment.recorded[_KEY])  # of which this release may have dropped a parameter
        text = encode({key: recorded[key] for key in recorded if key in bound.arguments or key == UNSET}, ordered=True)
        bound = signature.load(text)
    again = signature.load(text)
    for parameter in names:
        with contextlib.suppress(TypeError, ValueError):  # what a validator makes need not be JSON
            if len({encode(plain(each.arguments[parameter], by_name=True)) for each in (bound, again)}) > 1:
                message = f"the parameter {parameter} of {name} would be another value in each run"
                raise SluiceError(
                    f"{message}: have the caller give all of it, or make the value in a step", Code.INVALID
                )
    return bound


def _lacks_defaults(signature: Signature, given: dict[str, Any], names: set[str]) -> bool:
    return bool(split_unset(signature.with_defaults(given, only=names))[0] != split_unset(given)[0])
