"""What a workflow's function is given."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextvars import ContextVar
from typing import Any, NoReturn, TypeVar, cast

from . import sluice_pb2 as pb
from ._activation import note_use, refuse_if_left_behind
from ._assignment import PLAIN, StepCodec, digest
from ._attempt import AttemptState
from ._errors import AbortedError, CallError, Code, RefusedError, SluiceError, from_wire
from ._json import decode, encode
from ._races import note_call
from ._run import COLLECTION_TOOLS, Entry, MadeCall, Run, repeat_error
from ._step_record import StepRecord, differs
from ._style import Awaiting, Blocking, Job, Style, finish
from ._submissions import Delay, Moment, submit_request
from ._types import Attempt, Change, Placeholder, ServiceWait
from ._unset import with_own_unset

T = TypeVar("T")
Arguments = Mapping[str, Any] | None

started_calls: ContextVar[list[Entry] | None] = ContextVar("sluice.started_calls", default=None)
"""If it is set, each call that this code starts is added to it."""

before_call: ContextVar[Callable[[Run, str], None] | None] = ContextVar("sluice.before_call", default=None)
"""Inside a transactional function, it is told of each tool that this code is about to call."""


def note_commit_action(what: str) -> None:
    """Counts something that the commit will set off as a change of this code's, though it is no call."""
    _note_started(Entry(MadeCall(-1, f"({what})", "")))


def _note_started(entry: Entry) -> None:
    note_call(entry)
    if (calls := started_calls.get()) is not None:
        calls.append(entry)


class BaseCall:
    def __init__(self, state: AttemptState, entry: Entry):
        self._state, self._run, self._entry = state, state.run, entry

    @property
    def index(self) -> int:
        """The call's place in its run, from 0."""
        return self._entry.made.index

    @property
    def from_transcript(self) -> bool:
        """Whether the SDK answered it, in a repair, without asking a gateway."""
        return self._entry.from_transcript

    @property
    def waits(self) -> list[ServiceWait]:
        """The requests to a service that the call waited for, once it is answered."""
        answer = self._entry.answer
        waits = answer.waits if answer and not self.from_transcript else ()
        return [ServiceWait(wait.answered, wait.elapsed_us / 1e6, wait.service_us / 1e6) for wait in waits]

    async def _result(self, style: Style) -> Any:
        self._state.link.check_process()
        tool = self._entry.made.tool
        try:
            await style.wait(self._entry.settled)
        except BaseException:
            # The function cannot know what the call did, so it may neither go on nor commit. The attempt is not aborted
            # yet, because a TaskGroup cancels its other calls before it raises the refusal that is the real cause.
            self._run.abandoned = self._run.abandoned or SluiceError(f"a call of {tool} was abandoned")
            raise
        answer = self._entry.answer
        if answer is None:
            raise self._state.aborted()
        if answer.lost:
            with self._state.link.lock:
                self._state.cancel(SluiceError(f"{tool} has taken effect, but {answer.lost}", Code.INVALID))
            raise self._state.aborted()
        if not self._entry.read:
            told = str(answer.kind), answer.value_json, answer.error.message, str(answer.status)
            with self._state.link.lock:
                self._run.given.add(f"{tool} {self._entry.made.arguments_json}", *told)
        if answer.kind == pb.Answer.OK:
            value = decode(answer.value_json)
            self._entry.read = True  # not before: the call took effect even if its answer cannot be decoded
            return value
        self._entry.read = True
        if answer.kind == pb.Answer.HELD:
            return Placeholder(decode(answer.value_json))
        if answer.kind == pb.Answer.REFUSED:
            raise RefusedError(tool, answer.error.message, answer.status or None, decode(answer.value_json))
        raise CallError(tool, from_wire(answer.error))


class Call(BaseCall):
    """A call that has been started."""

    def result(self) -> Any:
        """Waits for the answer, as `Tx.call` does."""
        return finish(self._result(Blocking()))


class AsyncCall(BaseCall):
    """A call that has been started."""

    async def result(self) -> Any:
        """Waits for the answer, as `AsyncTx.call` does."""
        return await self._result(Awaiting())


class BaseTx:
    def __init__(self, state: AttemptState, tools: dict[str, pb.Tool]):
        self._state, self._run, self._tools = state, state.run, tools
        tools.update({tool.name: tool for tool in self._run.repair.tools})

    def _listed(self, name: str) -> pb.Tool | None:
        """Returns a tool's entry in the client's list. The list may change, but a run goes by one entry throughout."""
        return self._run.tools.setdefault(name, self._tools.get(name))

    @property
    def attempt(self) -> Attempt:
        """The attempt that this run belongs to."""
        return self._state.info

    @property
    def branch(self) -> int:
        """Which of the workflow's branches this is, from 0."""
        return self._state.info.branch

    @property
    def run(self) -> int:
        """1 in the first run of an attempt, and one more after each repair."""
        return self._run.number

    @property
    def changes(self) -> list[Change]:
        """The last run's calls that would be answered differently now. Empty in the first run."""
        return [Change(c.index, c.tool, decode(c.arguments_json), c.description) for c in self._run.repair.changes]

    def check(self) -> None:
        """Raises `AbortedError` if the attempt is over. Every call and step does this first."""
        self._state.link.check_process()
        self._check_open()

    def _check_open(self) -> None:
        """Is `check` for a caller that has checked the process, which takes a system call."""
        note_use(self._run)
        if self._run.sealed:
            raise SluiceError(f"run {self.run} of workflow {self._state.workflow!r} has returned", Code.SEALED)
        if self._run.abandoned is not None:
            with self._state.link.lock:
                self._state.cancel(self._run.abandoned)
        if self._state.cause is not None:
            raise self._state.aborted()
        if self._run.declined is not None:
            raise self._run.declined

    def abort(self, reason: str | SluiceError) -> NoReturn:
        """Ends the attempt with an `AbortedError`, even if something catches that on its way out.

        If what the run has seen turns out to be stale, the function runs again instead. An error ends the attempt at
        once.
        """
        with self._state.link.lock:
            self.check()
            if isinstance(reason, str):
                self._run.declined = AbortedError(self._state.workflow, SluiceError(reason, Code.REQUESTED))
                raise self._run.declined
            self._state.cancel(reason)
        raise self._state.aborted()

    @property
    def submitted(self) -> bool:
        """Whether the workflow was submitted by name. Only then does it outlive its worker, and may pause."""
        return self._state.assignment is not None

    def submit(self, name: str, input: Any = None, *, delay: Delay = 0, at: Moment | None = None) -> str:
        """Submits a workflow if, and only if, this run commits. Returns its id, which follows from the run's own."""
        request = submit_request("", name, with_own_unset(input, self._state.link.carries_unset), delay, at)
        with self._state.link.lock:
            self.check()
            refuse_if_left_behind(self._run)
            place = str(len(self._run.submissions))
            request.workflow = f"{name}/{digest(self._state.workflow, request.input_json, place).hex()}"
            self._run.submissions.append(request)
        note_commit_action("a submission")
        return request.workflow

    def pause(self, question: Any) -> Any:
        """Asks a person a question, and returns the answer that `Client.answer` gave. It never blocks.

        If there is no answer yet, it raises an `AbortedError`. The workflow then needs no worker, and keeps its
        reversible calls. Once answered it is run again from its recorded steps. Only a submitted workflow can pause.
        """
        assignment, text = self._state.assignment, encode(question).encode().decode()
        if assignment is None:
            raise SluiceError("only a workflow that was submitted by name can pause", Code.INVALID)
        with self._state.link.lock:
            self.check()
            self._run.question_counts[text] += 1
            key = digest("question", text, str(self._run.question_counts[text]))
            if key in assignment.recorded:
                self._run.given.add(f"question {text}", assignment.recorded[key])
                return decode(assignment.recorded[key])
            if self._run.impure_step and (why := self._run.why_input_is_unsteady()):
                message = (
                    f"each answer would run step {self._run.impure_step} again, since in the workflow's input {why}: "
                    "give that part a plain type, and make or fetch the object in the workflow's function"
                )
                self._state.cancel(SluiceError(message, Code.INVALID))
                raise self._state.aborted()
            assignment.question = pb.Question(key=key, value_json=text)
            assignment.question_number = self._run.question_counts.total()
            self._state.cancel(SluiceError("it is paused until its question is answered", Code.SUSPENDED))
        raise self._state.aborted()

    def _start(
        self,
        tool: str,
        arguments: Arguments,
        repeat: bool,
        how_to_repeat: str = "pass repeat=True",
        from_unit: bool = False,
    ) -> Entry:
        if (listed := self._listed(tool)) and listed.hosted:
            arguments = with_own_unset(arguments, self._state.link.carries_unset)
        arguments_json = encode({} if arguments is None else arguments)
        f"{tool}{arguments_json}".encode()  # bad Unicode must fail here, since a call that is not sent never ends
        self._state.link.check_process()
        if not from_unit and (prepare := before_call.get()):
            prepare(self._run, tool)
        with self._state.link.lock:
            self._check_open()
            declared = self._listed(tool)
            known_to_change = declared is not None and declared.tier != "read"
            if known_to_change or (declared is None and not tool.endswith((".get", ".find"))):
                refuse_if_left_behind(self._run)
            if known_to_change and not repeat:
                self._refuse_repeat(tool, arguments_json, how_to_repeat)
            if not from_unit and (note := self._run.before_any_call):
                note(tool)
            entry = self._run.add(tool, arguments_json, declared)
            entry.from_unit = from_unit
            if not (known_to_change or repeat or tool.endswith(COLLECTION_TOOLS)):
                self._run.unchecked.append((entry, declared, how_to_repeat))
            if entry.answer is None and not self._state.take_shortcut(entry):
                self._state.advance()
        _note_started(entry)
        return entry

    def _refuse_repeat(self, tool: str, arguments_json: str, how_to_repeat: str) -> None:
        """Aborts at a change that the run has made already.

        `asyncio.wait` times out without cancelling a charge, and the function charges again. The SDK sees just
        what it would see of two charges that were both meant, so the function has to say when they are.
        """
        if self._run.has_made(tool, arguments_json):
            self.abort(repeat_error(tool, how_to_repeat))

    def _changed(self, entries: Iterable[Entry]) -> bool:
        """Reports whether any of the calls changes something, and has taken effect or still may."""
        return any(entry.may_change(self._listed(entry.made.tool)) for entry in entries)

    def _step(
        self,
        name: str,
        spell_input: Callable[[], Any],
        body: Callable[[], Awaitable[T]],
        codec: StepCodec,
        pure: bool,
        arguments: Any,
        function: Any = None,
    ) -> Callable[[Style], Job[T]]:
        """Fixes a step's key, and returns what runs it. `spell_input` is asked again, to see if `body` changed it.

        `arguments` holds the very objects that the step is given, of which it may return some. So may the
        closure of the user's `function`, which is `body` unless that wraps it.
        """
        run, input = self._run, spell_input()
        input_json = encode(input, class_names=True)
        self.check()
        if not pure:
            run.impure_step = name
        record = StepRecord(self._state, run, name, input_json, codec, pure, input, arguments, function or body)

        async def finish_step(style: Style) -> T:
            with self._state.link.lock:
                self._check_open()
                run.running_steps.append(name)
            try:
                await record.wait_for_group(style)
                if record.start():
                    return cast(T, record.reuse())
                return cast(T, await record.run(body, lambda: differs(spell_input, input_json)))
            finally:
                with self._state.link.lock:
                    run.running_steps.remove(name)

        return finish_step

    def _thought_for(self, seconds: float) -> None:
        """Sizes the budget of a repair's claims."""
        if seconds <= self._state.slowest_step:
            return
        with self._state.link.lock:
            self._state.slowest_step = max(self._state.slowest_step, seconds)


class Tx(BaseTx):
    """One run of a workflow's function. Several threads may use it, until the function returns."""

    # `repeat` allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake
    # would charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
    def call(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Any:
        """Calls a tool and returns its answer, which for a held tool is a `Placeholder`.

        After a `RefusedError` or a `CallError` the function may carry on. An `AbortedError` means that the attempt is
        over. The same change twice in one run aborts the attempt, unless the second call says `repeat=True`.
        """
        return self.start(tool, arguments, repeat=repeat).result()

    def start(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Call:
        """Starts a call without waiting for it, so that several can be in flight.

        Read its `result` before the function returns, or the attempt aborts.
        """
        return Call(self._state, self._start(tool, arguments, repeat))

    # A pure step is not paid for again after an answer has changed; that gain was not measured. Steps are not pure by
    # default because one that uses anything but its input would commit a stale result. Mark a costly step whose input
    # has all that it uses. See journal/bugs/stale-step.md.
    def step(self, name: str, input: Any, body: Callable[[], T], *, pure: bool = False) -> T:
        """Runs something slow or costly, usually a model call, and remembers its result.

        In a repair, the n-th step with the same name and input returns a copy of that result without calling `body`,
        if all that the run has been given is unchanged too: its answers, and its other steps' results. Whatever else
        `body` depends on, such as the time, must be in `input`, as JSON. With `pure` you promise that `input` holds
        everything, and nothing else is compared.

        An exception is not remembered. Nor is a step that changes its input, contains another, or during which the run
        starts a call or pauses, since a repair must do that too. Unless it is pure, no answer may arrive during it.

        In a submitted workflow a result that is plain JSON is also sent to the cluster, for the next worker.
        """

        async def blocking() -> T:
            return body()

        return finish(self._step(name, lambda: input, blocking, PLAIN, pure, input, body)(Blocking()))


class AsyncTx(BaseTx):
    """One run of a workflow's coroutine, which is cancelled if its attempt ends first."""

    def call(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Job[Any]:
        """Like `Tx.call`. Cancelling it aborts the attempt, since the function cannot know what the call did.

        So does returning without having awaited it.
        """

        async def awaited() -> Any:
            self._run.unstarted.remove(tool)
            return await self.start(tool, arguments, repeat=repeat).result()

        self._run.unstarted.append(tool)
        return awaited()

    def start(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> AsyncCall:
        """Like `Tx.start`."""
        self._note_task()
        return AsyncCall(self._state, self._start(tool, arguments, repeat))

    def step(self, name: str, input: Any, body: Callable[[], Awaitable[T]], *, pure: bool = False) -> Job[T]:
        """Like `Tx.step`. Returning without having awaited it aborts the attempt."""
        return self._step_later(name, lambda: input, body, PLAIN, pure, input)

    def _step_later(
        self,
        name: str,
        spell_input: Callable[[], Any],
        body: Callable[[], Awaitable[T]],
        codec: StepCodec,
        pure: bool,
        arguments: Any,
    ) -> Job[T]:
        finish_step: Callable[[Style], Job[T]] | Exception
        try:
            finish_step = self._step(name, spell_input, body, codec, pure, arguments)
        except Exception as error:  # which is raised where the step is awaited
            finish_step = error

        async def awaited() -> T:
            self._run.unstarted_steps.remove(name)
            self._note_task()
            # The calls of the same `gather` must start before the step, and not during it.
            # `_ready` is asyncio's list of what else can run, and other loops have none.
            if getattr(asyncio.get_running_loop(), "_ready", True):
                await asyncio.sleep(0)
            if isinstance(finish_step, Exception):
                raise finish_step
            return await finish_step(Awaiting())

        self._run.unstarted_steps.append(name)
        return awaited()

    def _note_task(self) -> None:
        try:
            task = asyncio.current_task()
        except RuntimeError:  # a thread may start a call, and has no task
            return
        if task:
            self._run.tasks.add(task)
