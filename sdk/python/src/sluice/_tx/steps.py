"""One call of a step: it finds what an earlier run recorded, or records its own result and events."""

import json
import threading
import time
from typing import Any, Self

from .._errors import Code, SluiceError
from .._runs.assignment import digest
from .._runs.history import NotedStep, shown
from .._values.codec import plain
from .._values.json import decode, encode
from .frame import Frame

_scan = json.JSONDecoder(parse_int=str).raw_decode


class Step:
    """A step is known by its name, its input, and how many like it have come before it in the run.

    Unless it is pure, it is also known by all that its function has been told, which protects a step that reads that
    from a global. A step that fails is not counted, so the result of a retry is found at the next run's first try.

    Its record is a JSON list: the result, and then the events.
    """

    def __init__(self, frame: Frame, name: str, input: str, pure: bool, visible: Any = None):
        """`visible` is the input that the cluster's history shows, if that has details."""
        self._frame, self._name, self._start = frame, name, time.monotonic()
        state, run = frame.state, frame.run
        self._identity = digest("recorded", name, input, "" if pure else str(frame.told()), str(state.info.branch))
        with frame.lock:
            frame.check()
            frame.refuse_in_snapshot(f"step {name}")
            state.stepped, self._calls = True, len(run.calls)
            if failed := run.failed_steps.get(self._identity):
                self._occurrence = failed.pop()
            else:
                run.step_counts[self._identity] = self._occurrence = run.step_counts.get(self._identity, 0) + 1
        self._key = digest(self._identity.hex(), str(self._occurrence)) if self._occurrence > 1 else self._identity
        self._shown = shown(visible) if state.details else ""  # now, since an agent goes on adding to its messages
        self._emitted: list[str] = []
        self._is_open = True
        self.lock = threading.RLock()  # hold it to emit and show an event as one, so that both have the same order

        self.result: str | None = None  # its JSON, if it is recorded
        self.events: list[Any] = []  # that were recorded with that
        self.told: str | None = None  # the JSON that its caller is given, if that is not the result
        if record := state.steps.get(self._key) or (state.assignment and state.assignment.recall(self._key)):
            _, end = _scan(record, 1)
            self.result, self.events = record[1:end], decode(f"[0{record[end:]}")[1:]
        else:
            frame.leave_fence()

    def forget(self) -> None:
        """Sets a recorded result aside, because it no longer fits the step's type."""
        self.result, self.events = None, []

    def emit(self, event: Any) -> Any:
        """Records an event, from any thread, and returns the copy that a later run would get."""
        text = encode(plain(event), ordered=True, marked=True).encode().decode()
        with self.lock:
            if not self._is_open:
                raise SluiceError(f"step {self._name} has ended, so it can emit no more", Code.INVALID)
            self._emitted.append(text)
        return decode(text)

    def store(self, result: str, visible: Any = ...) -> None:
        """Records a new result's JSON, and closes the step. The history shows `visible`, or else that JSON."""
        state, seconds = self._frame.state, time.monotonic() - self._start
        with self.lock:
            record = f"[{','.join([result.strip(), *self._emitted])}]"
            was_open, self._is_open = self._is_open, False
        if not was_open:
            return
        with self._frame.lock:
            state.steps[self._key], state.slowest_step = record, max(state.slowest_step, seconds)
            if state.assignment:
                state.assignment.record(self._name, self._key, record)
                state.advance()
        self._give(result, visible, seconds)

    def close(self, visible: Any = ...) -> None:
        """Ends a step whose recorded result is used, or that has failed. After `store` it does nothing."""
        with self.lock:
            was_open, self._is_open = self._is_open, False
        if was_open and self.result is not None:
            self._give(self.result, visible, None)
        elif was_open:
            with self._frame.lock:
                self._frame.run.failed_steps.setdefault(self._identity, []).append(self._occurrence)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _give(self, result: str, visible: Any, seconds: float | None) -> None:
        state, result = self._frame.state, self.told or result
        self._frame.hear(self._key.hex(), result)
        if state.details or not state.acknowledged:
            text = shown(decode(result) if visible is ... else visible) if state.details else ""
            self._frame.run.noted_steps.append(NotedStep(self._name, self._shown, text, seconds, self._calls))
