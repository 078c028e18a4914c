"""A run's model steps, as the cluster's history shows them. Nothing is encoded unless the cluster asks for details."""

import dataclasses
import json
from collections.abc import Sequence
from datetime import date
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

from .. import sluice_pb2 as pb

# The bounds of `CommitRequest.steps`.
MAX_STEPS, MAX_NAME = 4096, 200
MAX_VALUE_BYTES, MAX_TOTAL_BYTES = 16 << 10, 256 << 10
MAX_SEARCHED_BYTES = 1 << 20  # for the other values. The history hides their secrets where the run quotes them
LEFT_OUT = '"(too large)"'


class NotedStep(NamedTuple):
    name: str
    input_json: str
    result_json: str
    seconds: float | None  # None if the result was reused
    after_calls: int


def describe_steps(steps: Sequence[NotedStep]) -> list[pb.HistoryStep]:
    room, spare = MAX_TOTAL_BYTES, MAX_SEARCHED_BYTES

    def fit(text: str) -> str:
        nonlocal room, spare
        if len(text) <= min(room, MAX_VALUE_BYTES):
            room -= len(text)
        elif len(text) <= spare:
            spare -= len(text)
        else:
            return LEFT_OUT
        return text

    described = [
        pb.HistoryStep(
            name=step.name[:MAX_NAME].encode(errors="replace").decode(),
            input_json=fit(step.input_json),
            result_json=fit(step.result_json),
            took_ms=min(int((step.seconds or 0) * 1000), 2**31 - 1),
            reused=step.seconds is None,
            after_calls=step.after_calls,
        )
        for step in steps[:MAX_STEPS]
    ]
    if len(steps) > MAX_STEPS:
        described[-1].result_json = LEFT_OUT
    return described


def shown(value: Any) -> str:
    """Returns ASCII JSON for any value, since the history must never fail a workflow."""
    try:
        return json.dumps(value, default=_members, allow_nan=False, separators=(",", ":"))
    except Exception:
        return '"(not JSON)"'


def _members(value: Any) -> Any:
    """Keeps the names of an object's fields, by which they are redacted. Its `repr` would have their values as text."""
    if hasattr(value, "model_dump"):
        return value.model_dump(mode="json")
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    return str(value) if isinstance(value, (Decimal, date, UUID)) else f"({type(value).__name__})"
