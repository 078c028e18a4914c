"""Records a snapshot's reads as a step, together with the resources that it has covered.

A closure has no name and no input, so only its place finds the record, and a loop over a set may put Bob's snapshot in
the place of Ada's. So no result is reused. The function runs again, and is given the recorded answers.
"""

import inspect
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

from .._runs.assignment import SNAPSHOT_STEP
from .._runs.attempt import AttemptState
from .._runs.history import NotedStep
from .._runs.replay import Replay, pack_reads
from .._runs.snapshot import Snapshot
from .._values.codec import Codec
from .._values.json import decode, encode
from .._wire.style import Style
from .frame import Frame
from .steps import Step


async def take_snapshot(
    frame: Frame, style: Style, function: Callable[[Any], Any], enter: Callable[[AttemptState], Any]
) -> Any:
    """`enter` calls the function. A closure may use any earlier answer, so the step is not pure."""
    frame.leave_fence()  # also for a replay, whose tx knows of no fence
    state, codec = frame.state, _codec_of(_return_type(function))
    with Step(frame, SNAPSHOT_STEP, "reads", False) as step:
        try:
            covered, reads = decode(step.result) if step.result else ([], "")
            if reads and (replayed := await _replay(state, reads, style, enter)):
                (value,) = replayed
            else:
                step.forget()
                value, covered, calls = await Snapshot(state, style, enter).take()
                reads = pack_reads(calls)
            text, value = codec.round_trip(value)
        except BaseException as error:
            step.forget()
            frame.hear("a failed snapshot", type(error).__name__)  # or the next one would take its place
            # The error may quote a secret, so the history must know of the snapshot.
            frame.run.noted_steps.append(NotedStep(SNAPSHOT_STEP, "", "", 0, len(frame.run.calls)))
            raise
        step.told = text
        if step.result is None:
            step.store(encode([covered, reads]))
    with frame.lock:
        state.covered = sorted({*state.covered, *covered})
    return value


async def _replay(
    caller: AttemptState, reads: str, style: Style, enter: Callable[[AttemptState], Any]
) -> tuple[Any] | None:
    """Returns the function's value, unless it fails or makes a read that is not recorded."""
    replay = Replay(caller, reads)
    try:
        value = await style.invoke(partial(enter, replay), caller.over)
    except Exception:  # which a new snapshot will raise too, if it is the function's own
        return None
    finally:
        replay.run.sealed = True
    return (value,) if replay.is_whole() else None


def _return_type(function: Callable[[Any], Any]) -> Any:
    declared = inspect.signature(function).return_annotation
    if isinstance(declared, str):
        declared = inspect.signature(function, eval_str=True).return_annotation
    return Any if declared is inspect.Signature.empty else declared


@lru_cache(maxsize=256)
def _codec_of(kind: Any) -> Codec:
    return Codec(kind, "the result of a snapshot", ordered=True, for_code=True)
