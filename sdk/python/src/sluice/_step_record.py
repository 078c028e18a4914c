"""One call of a step: it finds the result that an earlier run recorded, or records its own."""

import copy
import secrets
import time
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

from ._assignment import PLAIN, StepCodec, StepKey
from ._attempt import AttemptState
from ._errors import Code, SluiceError
from ._given import Mark, tool_call_id
from ._history import NotedStep, shown
from ._json import encode
from ._run import Run

# Inside a transactional function, this returns something that changes whenever the function uses its records.
record_activity: ContextVar[Callable[[], object]] = ContextVar("sluice.record_activity", default=lambda: None)
_enclosing: ContextVar["StepRecord | None"] = ContextVar("sluice.enclosing_step", default=None)


class StepRecord:
    """It is made where the step is called, which fixes its key. `visible` is the input that the history shows."""

    def __init__(
        self, state: AttemptState, run: Run, name: str, input: str, codec: StepCodec, pure: bool, visible: Any
    ):
        self._state, self._run, self._codec, self._pure = state, run, codec, pure
        self._identity = name, (input if pure else f"{input} {tool_call_id.get()}")
        self._has_inner_step = False
        if outer := _enclosing.get():
            outer._has_inner_step = True  # skipping it would give the inner step's result to the next one like it
        with state.link.lock:
            run.step_counts[self._identity] += 1
            self._occurrence = run.step_counts[self._identity]
            self._key_input = input if pure else f"{self._identity[1]} {run.given.digest()}"
            self._reusable = pure or self._is_unambiguous()
            self._found = self._find() if self._reusable else None
            if self._found:
                run.reused_steps.add(self._identity)
            else:
                run.fresh_steps.add(self)
            self._given, self._news, self._calls = run.given.count, run.given.news, len(run.calls)
        self._noted = state.details or not state.acknowledged
        self._shown = shown(visible) if state.details else ""  # now, since an agent goes on adding to its messages
        self._start = time.monotonic()

    @property
    def found(self) -> bool:
        return self._found is not None

    def _key(self, occurrence: int = 0, accompanied: bool = False) -> StepKey:
        return self._identity[0], self._key_input + " accompanied" * accompanied, occurrence or self._occurrence

    def _find(self) -> tuple[Any, str] | None:
        """A step is *accompanied* if another's result arrived during it. It may have awaited that result.

        So it is not reused while another step is being run anew, whose record may have been lost, or its input changed.
        """
        found = self._recall(self._key())
        return found if found or self._pure or self._run.fresh_steps else self._recall(self._key(accompanied=True))

    def _is_unambiguous(self) -> bool:
        """Steps with one name and input are told apart by their order, which is no use between concurrent branches.

        Branches A and B each call step "think" with their own closure. In the next run B comes first, and would get
        A's result. So once two branches have called such a step, the workflow does not reuse it.
        """
        mark, last = Mark.add(self._run.given), self._run.step_marks.get(self._identity)
        self._run.step_marks[self._identity] = mark
        warning: StepKey = (*self._identity, 0)
        if self._recall(warning, PLAIN):
            return False
        if last is None or mark.follows(last):
            return True
        self._remember(warning, True, "true", "")
        if self._identity in self._run.reused_steps:  # the earlier run had only come to one of them
            message = f"two branches called step {warning[0]} with one input, and one may have had the other's result"
            self._state.cancel(SluiceError(message, Code.UNAVAILABLE, retryable=True))
        return False

    def _recall(self, key: StepKey, codec: StepCodec | None = None) -> tuple[Any, str] | None:
        """Returns a result, and the text that stands for it."""
        assignment = self._state.assignment
        return self._state.steps.get(key) or (assignment.recall(key, codec or self._codec) if assignment else None)

    def _remember(self, key: StepKey, value: Any, text: str | Exception, token: str) -> bool:
        """Reports whether every later run will find the result."""
        self._state.steps[key], assignment = (value, token), self._state.assignment
        if assignment is None:
            return True
        if saved := assignment.prepare(key, text):
            assignment.unsaved[saved.key] = saved, None
            self._state.advance()
        return saved is not None

    def reuse(self) -> Any:
        assert self._found
        value, token = self._found
        with self._state.link.lock:
            self._run.given.add(repr(self._identity), token, is_news=False)
        self._note(value, None)
        return copy.deepcopy(value)  # so that no run sees what another did to it

    def store(self, value: Any, keep: bool = True, retried: bool = False) -> None:
        """Takes a new result. With `retried`, one that follows failed tries is found at the first try next time."""
        seconds, kept = time.monotonic() - self._start, copy.deepcopy(value) if keep else None
        self._note(value, seconds)
        text: str | Exception
        try:
            token = text = self._codec.dump(value)
        except (TypeError, ValueError) as error:
            token, text = secrets.token_hex(), error
        with self._state.link.lock:
            self._state.slowest_step = max(self._state.slowest_step, seconds)
            occurrence = self._occurrence
            while retried and occurrence > 1 and not self._recall(self._key(occurrence - 1)):
                occurrence -= 1
            key = self._key(occurrence, accompanied=not self._pure and self._run.given.count != self._given)
            lasts = keep and self._remember(key, kept, text, token)
            self._run.fresh_steps.discard(self)
            self._run.given.add(repr(self._identity), token, is_news=not lasts)

    async def run(self, body: Callable[[], Awaitable[Any]], input_changed: Callable[[], bool]) -> Any:
        """Runs the step's code. Its result is recorded only if a later run can do without all that happened in it."""
        run, activity = self._run, record_activity.get()
        before, self._start = (run.effects(), activity()), time.monotonic()
        outer = _enclosing.set(self)
        try:
            value = await body()
        except BaseException as error:
            with self._state.link.lock:
                run.fresh_steps.discard(self)
                run.given.add(repr(self._identity), "raised", repr(error))
            raise
        finally:
            _enclosing.reset(outer)
        quiet = (run.effects(), activity()) == before and (self._pure or run.given.news == self._news)
        self.store(value, keep=self._reusable and quiet and not self._has_inner_step and not input_changed())
        return value

    def _note(self, result: Any, seconds: float | None) -> None:
        if self._noted:
            text = shown(result) if self._state.details else ""
            self._run.noted_steps.append(NotedStep(self._identity[0], self._shown, text, seconds, self._calls))


def differs(spell_input: Callable[[], Any], input_json: str) -> bool:
    try:
        return encode(spell_input(), class_names=True) != input_json
    except (TypeError, ValueError):
        return True
