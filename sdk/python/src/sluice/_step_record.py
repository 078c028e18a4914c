"""One call of a step: it finds the result that an earlier run recorded, or records its own."""

import copy
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

from ._assignment import PLAIN, StepCodec, StepKey, digest
from ._attempt import AttemptState
from ._errors import Code, SluiceError
from ._event import Event
from ._given import Mark, tool_call_id
from ._history import NotedStep, shown
from ._json import encode
from ._link import log
from ._parts import Path
from ._run import Run
from ._shared import Kept, captured_by, copy_of, links_of, with_links
from ._style import Style
from ._surroundings import Surroundings

# How long a recorded step waits for the rest of its group. Any that come later are paid for again.
GROUP_PATIENCE_SECONDS = 0.5

# Inside a transactional function, this returns something that changes whenever the function uses its records.
record_activity: ContextVar[Callable[[], object]] = ContextVar("sluice.record_activity", default=lambda: None)
# There, this returns the records that the function has, by resource.
records_in_use: ContextVar[Callable[[], dict[str, Any]]] = ContextVar("sluice.records_in_use", default=dict)
_enclosing: ContextVar["StepRecord | None"] = ContextVar("sluice.enclosing_step", default=None)
_warned: set[str] = set()  # the names of steps that could not be recorded


def note_shown(run: Run, send: object, event: Any, in_run: bool) -> None:
    """Keeps an event with the step that streams it. A retraction withdraws it, so reusing the step sends it again."""
    step = _enclosing.get()
    if step and step in run.step_records:
        step._unrepeatable |= step._streams.get(_name_of(send)) != send
        try:
            step._events.append([_name_of(send), copy.deepcopy(event)])
        except Exception:
            step._unrepeatable = True
    elif not in_run or (step and step._run is run):
        # A pool's thread, a socket's callback or a task that an ended step has left may be working for any step.
        for running in list(run.step_records):
            running._unrepeatable = True


def _warn(step: str, message: str) -> None:
    if step not in _warned:
        _warned.add(step)
        log.warning("%s", message)


def _name_of(send: object) -> str:
    return str(getattr(send, "__qualname__", type(send).__qualname__))


def _named_streams(run: Run) -> dict[str, Any]:
    """Leaves out the streams that share a name. Concurrent branches may open those in another order in the next run."""
    streams = list(run.streams)
    counts = Counter(map(_name_of, streams))
    return {_name_of(send): send for send in streams if counts[_name_of(send)] == 1}


class Group:
    """Steps that are called with nothing given to the run in between, as by `gather`. The link's lock guards it.

    A step may have awaited any result that arrived during it. So it is recorded only if those were the results of its
    own group, and its record says which they were. It is reused only if the very same results are.
    """

    def __init__(self, given: int):
        self.given = given  # the run's count when they were called
        self.steps: list[StepRecord] = []
        self.size = 0  # their number in an earlier run, if there were several
        self.whole = Event()  # that many have been called
        self._searched = 0  # their number when results were last looked for
        self.ended = 0  # counts the steps that have ended with a result which a later run will find
        self.results = 0  # the sum of the digests of those

    def find_results(self) -> None:
        """Follows the order in which the steps ended. The record of a pure one does not say where it belongs."""
        if self._searched == len(self.steps):
            return
        self._searched = len(self.steps)
        followers = {step.follower[0]: step for step in self.steps if step.follower}
        others = [step for step in self.steps if not step.follower]
        results = 0
        for pure in (False, True):
            results += sum(step.digest(step.found[1]) for step in others if step.found and step.pure == pure)
            while (step := followers.pop(results, None)) and step.follower:
                step.found = step.follower[1]
                results += step.digest(step.found[1])


class StepRecord:
    """It is made where the step is called, which fixes its key. `visible` is the input that the history shows."""

    def __init__(
        self,
        state: AttemptState,
        run: Run,
        name: str,
        input: str,
        codec: StepCodec,
        pure: bool,
        visible: Any,
        arguments: Any = None,
        function: Any = None,
    ):
        self._state, self._run, self._codec, self.pure = state, run, with_links(codec), pure
        self._objects = [arguments, records_in_use.get()()]  # which its result may share
        self._captured, self._around = captured_by(function), Surroundings(function)
        self._before: dict[int, tuple[Path, Any]] = {}  # what surrounded it when its code began
        self._identity = name, (input if pure else f"{input} {tool_call_id.get()}")
        self._has_inner_step = self._unrepeatable = False
        self._streams = _named_streams(run)
        self._events: list[Any] = []  # that it has streamed, each with the name of its stream
        if outer := _enclosing.get():
            outer._has_inner_step = True  # skipping it would give the inner step's result to the next one like it
        with state.link.lock:
            state.stepped = True
            run.step_counts[self._identity] += 1
            self._occurrence = run.step_counts[self._identity]
            self._key_input = input if pure else f"{self._identity[1]} {run.given.digest()}"
            self._reusable = pure or self._is_unambiguous()
            self.found = self._recall(self._key()) if self._reusable else None
            self.follower = self._recall_follower() if self._reusable and not pure and not self.found else None
            self._originals = self._find_originals()
            self._recalled_events = self._recall_events()
            if self.found or self.follower:
                run.reused_steps.add(self._identity)
            self._join_group()
            self._calls = len(run.calls)
        self._noted = state.details or not state.acknowledged
        self._shown = shown(visible) if state.details else ""  # now, since an agent goes on adding to its messages
        self._start = time.monotonic()

    def _join_group(self) -> None:
        run = self._run
        if run.step_group is None or run.step_group.given != run.given.count:
            run.step_group = Group(run.given.count)
        self._group: Group = run.step_group
        self._group.steps.append(self)
        if not self.pure:
            self._size_key: StepKey = "", run.given.digest(), -1
            if not self._group.size and (recorded := self._recall(self._size_key, PLAIN)):
                self._group.size = recorded[0]
        if len(self._group.steps) == self._group.size:
            self._group.whole.set()

    async def wait_for_group(self, style: Style) -> None:
        """Reusing the step at once would change the keys of the threads or tasks that have yet to call theirs."""
        group = self._group
        if not self.pure and (self.found or self.follower) and len(group.steps) < group.size:
            await style.wait(group.whole, GROUP_PATIENCE_SECONDS)
            group.whole.set()  # so that no other step waits in vain

    def start(self) -> bool:
        """Reports whether the step can be reused."""
        with self._state.link.lock:
            if self.follower and not self.found:
                self._group.find_results()
            if not self.found:
                self.follower = None  # which is too late from now on
        return self.found is not None

    def digest(self, token: str) -> int:
        return int.from_bytes(digest(self._identity[0], self._key_input, str(self._occurrence), token))

    def _key(self, occurrence: int = 0, follower: bool = False) -> StepKey:
        return self._identity[0], self._key_input + " follower" * follower, occurrence or self._occurrence

    def _recall_follower(self) -> tuple[int, tuple[Any, str]] | None:
        """Returns a result that came after others of its group, and their sum. Its text is `["sum",result]`."""
        codec = StepCodec(self._codec.dump, lambda text: self._codec.load(text.partition(",")[2][:-1]))
        found = self._recall(self._key(follower=True), codec)
        if found is None:
            return None
        results, _, token = found[1][1:-1].partition(",")
        return int(results.strip('"')), (found[0], token)

    def _find_originals(self) -> dict[int, Any]:
        """Returns this run's objects that the recorded result shares. If the run lacks one, the step must run."""
        result = self.found or (self.follower and self.follower[1])
        originals = result[0].originals(self._objects, self._captured, self._around) if result else {}
        if originals is None:
            self.found = self.follower = None
        return originals or {}

    def _events_key(self, token: str, kind: str = "shown") -> StepKey:
        return f"{self._identity[0]}'s stream", f"{self._key_input} {kind} {token}", self._occurrence

    def _recall_events(self) -> list[Any]:
        """Returns what the recorded result's step streamed. If this run cannot send that again, the step must run."""
        result = self.found or (self.follower and self.follower[1])
        if not result:
            return []
        recorded = self._recall(self._events_key(result[1]), PLAIN)
        events: list[Any] = recorded[0] if recorded else []
        lost = not recorded and self._recall(self._events_key(result[1], "marked"), PLAIN)
        if lost or any(stream not in self._streams for stream, _ in events):
            self.found = self.follower = None
        return events

    def _remember_events(self, token: str) -> bool:
        """Comes before the result, and reports whether that may be recorded.

        In a submitted workflow it must be. Otherwise a draft would be made anew after the answer to a question about
        it, and the person be asked for ever.
        """
        name, submitted = self._identity[0], self._state.assignment is not None
        text: str | Exception
        try:
            text = PLAIN.dump(self._events)
        except (TypeError, ValueError) as error:
            text = error
        if self._unrepeatable or (submitted and isinstance(text, Exception)):
            message = (
                f"a later run cannot send the events of step {name} again: stream plain JSON, "
                "call provisional before the step, give each stream's function a name of its own, "
                "and wrap a thread's or a callback's function in sluice.bind inside the step"
            )
            if submitted:
                raise SluiceError(message, Code.INVALID)
            _warn(name, message)
            return False
        if not self._events:
            return True
        # The log may have room for the result, and not for the events.
        self._remember(self._events_key(token, "marked"), 0, "0", "")
        return self._remember(self._events_key(token), list(self._events), text, "")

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
        records = assignment.prepare(key, text, self.pure)
        for saved in records:
            assignment.unsaved[saved.key] = saved, None
        if records:
            self._state.advance()
        return bool(records)

    def reuse(self) -> Any:
        assert self.found
        (value, _), token = self.found
        for stream, event in self._recalled_events:
            self._run.streams[self._streams[stream]](copy.deepcopy(event))
        with self._state.link.lock:
            self._give(token, lasts=True)
        self._note(value, None)
        return copy.deepcopy(value, dict(self._originals))  # so that no run sees what another did to it

    def store(self, value: Any, keep: bool = True, retried: bool = False) -> None:
        """Takes a new result. With `retried`, one that follows failed tries is found at the first try next time."""
        seconds = time.monotonic() - self._start
        links, self._before = links_of(value, self._objects, self._captured, self._around, self._before), {}
        copied, hides_shared_object = copy_of(value, self._objects) if keep else (None, False)
        if hides_shared_object:
            name = self._identity[0]
            _warn(name, f"step {name} is run every time, since a plain class in its result holds one of its arguments")
        keep, kept = keep and not hides_shared_object, Kept(copied, links)
        self._note(value, seconds)
        text: str | Exception
        try:
            token = text = self._codec.dump(Kept(value, links))
        except (TypeError, ValueError) as error:
            token, text = secrets.token_hex(), error
        with self._state.link.lock:
            self._state.slowest_step = max(self._state.slowest_step, seconds)
            occurrence = self._occurrence
            while retried and occurrence > 1 and not self._recall(self._key(occurrence - 1)):
                occurrence -= 1
            keep = keep and (self.pure or self._run.given.count == self._group.given + self._group.ended)
            keep = keep and self._remember_events(token)
            if keep and not self.pure and len(self._group.steps) > max(self._group.size, 1):
                self._group.size = len(self._group.steps)
                self._remember(self._size_key, self._group.size, str(self._group.size), "")
            follower = not self.pure and self._group.ended > 0
            record = f'["{self._group.results}",{token}]' if follower else token
            text = text if isinstance(text, Exception) else record
            self._give(token, lasts=keep and self._remember(self._key(occurrence, follower), kept, text, record))

    def _give(self, token: str, lasts: bool) -> None:
        self._run.given.add(repr(self._identity), token)
        if lasts and len(self._group.steps) > 1:
            self._group.ended += 1
            self._group.results += self.digest(token)

    async def run(self, body: Callable[[], Awaitable[Any]], input_changed: Callable[[], bool]) -> Any:
        """Runs the step's code. Its result is recorded only if a later run can do without all that happened in it."""
        run, activity, self._before = self._run, record_activity.get(), self._around.survey()
        before, self._start = (run.effects(), activity()), time.monotonic()
        outer = _enclosing.set(self)
        run.step_records.add(self)
        try:
            value = await body()
        except BaseException as error:
            with self._state.link.lock:
                run.given.add(repr(self._identity), "raised", repr(error))
            raise
        finally:
            run.step_records.discard(self)
            _enclosing.reset(outer)
        quiet = (run.effects(), activity()) == before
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
