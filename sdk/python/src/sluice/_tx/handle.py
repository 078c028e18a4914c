"""The `tx` itself. It belongs to one function, ends when that does, and does one thing at a time."""

import asyncio
import inspect
import threading
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextvars import ContextVar
from functools import partial
from itertools import chain
from typing import Any, ClassVar, NoReturn, ParamSpec, Self, TypeVar, Unpack

from .. import sluice_pb2 as pb
from .._errors import Code, MissingTx, SluiceError
from .._runs.assignment import digest
from .._runs.attempt import AttemptState
from .._runs.run import COLLECTION_TOOLS
from .._runs.submissions import SubmitOptions, submit_request
from .._runs.woke import Woke, woke_from_wire
from .._types import Attempt, Change
from .._values.codec import Codec, plain
from .._values.json import decode, encode, encode_input, is_plain, kept_decimals
from .._values.unset import list_unset
from .._wire.link import log
from .._wire.style import AWAITING, BLOCKING, Job, Style, finish, on_own_thread
from .calls import Asked, ToolCall
from .frame import Frame, Layer
from .interruptions import is_from_outside
from .provisional import later, stream_to
from .scope import Scope
from .snapshots import take_snapshot
from .started import AsyncCall, Call
from .steps import Step

P = ParamSpec("P")
T = TypeVar("T")
Arguments = Mapping[str, Any] | None

_ANY = Codec(Any, "the result of a step", ordered=True, for_code=True)
# For each function with a tx from which the context comes, a list that holds its workflow's id until it ends.
_inside: ContextVar[tuple[list[str], ...]] = ContextVar("sluice.inside", default=())


class BaseTx:
    _style: ClassVar[Style]

    def __init__(self, frame: Frame):
        """It belongs to the task or the thread that makes it."""
        self._frame, self._state, self._run, self._layer = frame, frame.state, frame.run, frame.layer
        self._owner = _here()
        self._busy = ""  # what has it to itself
        self._reads: list[str] = []  # that share it

    @property
    def attempt(self) -> Attempt:
        """The attempt that this run belongs to."""
        return self._state.info

    @property
    def id(self) -> str:
        """The workflow's id. That of a scheduled run ends with "@" and the time of its tick, as in RFC 3339."""
        return self._state.caller or self._state.workflow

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

    @property
    def fenced(self) -> bool:
        """Whether the run may have a value that is not committed yet, from a collection with `chains = true`.

        Such a run commits only if that value does. Show nothing of it outside the tx, as in a log.
        """
        return self._run.unfenced is not None

    @property
    def submitted(self) -> bool:
        """Whether the workflow was submitted by name. Only then does it outlive its worker, and may pause."""
        return self._state.assignment is not None

    @property
    def woke(self) -> Woke:
        """What has come of all that this stage waited for, or the failure that this workflow handles."""
        assignment = self._state.assignment
        if assignment is None or not assignment.given.HasField("woke"):
            raise SluiceError(
                "tx.woke is only for a workflow that was submitted with after, or by on_failure", Code.INVALID
            )
        run = self._run

        def saw_refusal() -> None:
            run.saw_refusal = assignment.saw_refusal = True

        return woke_from_wire(assignment.given.woke, saw_refusal)

    def check(self) -> None:
        """Raises `AbortedError` if the attempt is over. Every call and step does this first."""
        self._state.link.check_process()
        self._frame.check()

    def abort(self, reason: str | SluiceError) -> NoReturn:
        """Ends the attempt with an `AbortedError`, even if something catches that on its way out.

        If what the run has seen turns out to be stale, the function runs again instead. An error ends the attempt at
        once.
        """
        self.check()
        if not isinstance(reason, str):
            self._frame.abort(reason)
        self._frame.decline(SluiceError(reason, Code.REQUESTED))

    def provisional(self, send: Callable[[Any], object]) -> Callable[[Any], None]:
        """Returns a function that passes events to `send`, which also gets a `Retraction` if this run does not commit.

        `send` must not block. Use, for example, a queue's `put_nowait`. Give the result to a step as its `emit`.
        """
        self.check()
        self._frame.leave_fence()
        return stream_to(self._state, self._run, send)

    def after_commit(self, function: Callable[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Calls a function in this process if this run commits, as to store a conversation. It may be async.

        If it raises, the workflow's caller gets a `CommittedError`. If the worker dies first, it is never called:
        what must not be lost belongs in a record or in an irreversible tool.

        It counts as a change. So if a transactional function raises after it, the workflow ends.
        """
        self._frame.refuse_in_snapshot("tx.after_commit")
        self._lend("tx.after_commit")
        self._run.after_commit.append(later(function, *args, **kwargs))
        self._frame.defer()
        self._take_back("tx.after_commit")

    def __repr__(self) -> str:
        return f"<the tx of {self._frame.name}>"

    @classmethod
    def __get_pydantic_core_schema__(cls, *_: Any) -> NoReturn:
        raise MissingTx(
            "a tx has no JSON. To give a function to an agent, use tools(function) from the agent's adapter"
        )

    @classmethod
    def _enter(cls, state: AttemptState, tools: dict[str, pb.Tool], function: Callable[[Self], Any]) -> Any:
        """Calls a workflow's function for the present run. For an `AsyncTx` the result is to be awaited."""
        tools.update({tool.name: tool for tool in state.run.repair.tools})
        return cls._in_style(
            cls._call_with_own(Frame("the workflow", state, state.run, tools, Layer(None), None), function)
        )

    @classmethod
    async def _call_with_own(cls, frame: Frame, function: Callable[[Self], Any]) -> Any:
        """Calls a function with a new tx, which ends when the function does."""
        tx = cls(frame)
        running = [frame.state.workflow]
        _inside.set((*filter(None, _inside.get()), running))
        try:
            value = function(tx)
            if cls._style is AWAITING and inspect.isawaitable(value):
                value = await value
            _require_done(frame.name, value)
        except BaseException as error:
            frame.ended = "raised"
            if frame.run.unfenced and not isinstance(error, Exception) and not is_from_outside(error):
                frame.leave_fence()  # since SystemExit, for one, would pass every validation
            raise
        finally:
            running.clear()  # in the contexts that have been copied from this one too
        with frame.lock:
            frame.ended = "returned"
            if work := tx._busy or next(iter(tx._reads), ""):
                frame.refuse(f"{frame.name} returned while {work} was unfinished, or had not been awaited")
        return value

    @classmethod
    def _in_style(cls, job: Job[Any]) -> Any:
        return job if cls._style is AWAITING else finish(job)

    def _listed(self, name: str) -> pb.Tool | None:
        return self._frame.listed(name)

    def _lend(self, what: str, reads: bool = False) -> None:
        """Lets `what` use the tx until `_take_back`. Reads may share it, from any task or thread."""
        self._state.link.check_process()
        with self._frame.lock:
            self._require_usable(what, reads)
            if other := self._busy or ("" if reads else next(iter(self._reads), "")):
                self._frame.refuse(
                    f"{what} was given a tx that is still busy with {other}. Await that first, or use "
                    "tx.all(lambda tx: first(tx), lambda tx: second(tx)) to do both. Inside a function, use its own tx"
                )
            if reads:
                self._reads.append(what)
            else:
                self._busy = what

    def _require_usable(self, what: str, reads: bool) -> None:
        if self._frame.ended == "returned":  # a pool keeps the error to itself unless it is asked
            log.warning("%s was given the tx of %s, which had returned", what, self._frame.name)
        self._frame.check()
        if not reads and _here() is not self._owner:
            self._frame.refuse(
                f"{what} was given the tx of {self._frame.name} in another task or thread, where nothing need wait for "
                "it. Use tx.all(first, second) to do things side by side, asyncio.timeout to limit their time, "
                "or branches to race them"
            )

    def _take_back(self, what: str, reads: bool = False) -> None:
        if reads:
            self._reads.remove(what)
        else:
            self._busy = ""

    def _do(self, what: str, job: Callable[[], Awaitable[Any]], reads: bool = False) -> Any:
        """Runs `job` in this tx's style. It has the tx from now on, so a forgotten `await` is found."""

        async def lent() -> Any:
            try:
                if self._style is AWAITING:  # any task may have been given this coroutine, at any time
                    self._require_usable(what, reads)
                return await job()
            finally:
                self._take_back(what, reads)

        self._lend(what, reads)
        return self._in_style(lent())

    def _asked(self, tool: str, arguments: Arguments, repeat: bool) -> Asked:
        arguments_json = encode({} if arguments is None else arguments)
        return Asked(tool, arguments_json, self._unset_for(tool, arguments), repeat, "pass repeat=True")

    def _unset_for(self, tool: str, arguments: Arguments) -> str:
        if listed := self._frame.listed(tool):
            return list_unset(arguments) if listed.hosted else ""
        may_be_hosted = not tool.endswith(COLLECTION_TOOLS)
        return list_unset(arguments) if may_be_hosted else ""

    def _call(self, asked: Asked, load: Callable[[str], Any] = decode) -> Any:
        call = ToolCall(self._frame, asked)
        return self._do(f"a call of {asked.tool}", partial(call.result, self._style, load), call.only_reads)

    def _submit(self, name: str, input: Any, options: SubmitOptions, wrap: Callable[[str], Any] = str) -> Any:
        request = submit_request(name, input, options)

        async def submit() -> Any:
            with self._frame.lock:
                # Not its place among all the run's submissions, which the branches of `tx.all` make in any order.
                twins = sum((s.name, s.input_json) == (name, request.input_json) for s in self._run.submissions)
                derived = f"{name}/{digest(self._state.workflow, request.input_json, str(twins)).hex()}"
                request.derived = not request.workflow
                request.workflow = request.workflow or derived
                self._run.submissions.append(request)
                self._frame.defer()
            return wrap(request.workflow)

        return self._do(f"a submission of {name}", submit)

    def _pause(self, question: Any) -> Any:
        assignment, counts, text = self._state.assignment, self._run.question_counts, encode(plain(question))
        if assignment is None:
            raise SluiceError("only a workflow that was submitted by name can pause", Code.INVALID)
        asked = pb.Question(value_json=text.encode().decode())

        async def pause() -> Any:
            with self._frame.lock:
                # Two branches of `tx.all` may ask the same in either order, and must not get each other's answers.
                place = self._frame.lane + (f" branch {self.branch}" if self.branch else "")
                counts[text + place] += 1
                asked.key = digest("question", text + place, str(counts[text + place]))
                if asked.key not in assignment.recorded:
                    self._frame.leave_fence()
                    assignment.pause(self.attempt.id, asked, counts.total())
                    self._frame.abort(SluiceError("it is paused until its question is answered", Code.SUSPENDED))
            self._frame.hear(f"question {text}", assignment.recorded[asked.key])
            return decode(assignment.recorded[asked.key])

        return self._do("tx.pause", pause)

    def _step(self, name: str, input: Any, body: Callable[[], Any], pure: bool) -> Any:
        if not pure:
            raise TypeError(
                f"nobody can see what the body of step {name} uses: declare it with @app.recorded, or promise that its "
                "input holds all of that with tx.step(name, input, body, pure=True)"
            )
        identity = encode_input(input, ordered=True)

        async def run() -> Any:
            with Step(self._frame, name, identity, True, input) as step:
                if step.result is not None:
                    return decode(step.result)
                value = await body() if self._style is AWAITING else body()
                if encode_input(input, ordered=True) != identity:
                    self._frame.refuse(
                        f"step {name} changed its input, which a run that reuses it would not: change a copy"
                    )
                if is_plain(value):
                    result = encode(kept_decimals(value), ordered=True, marked=True)
                else:
                    result = _ANY.round_trip(value)[0]
                step.store(result.encode().decode())  # bad Unicode must fail here, and not on the stream
                return decode(result)

        return self._do(f"step {name}", run)

    def _snapshot(self, function: Callable[[Any], Any]) -> Any:
        def enter(state: AttemptState) -> Any:
            return self._enter(state, self._frame.tools, function)

        return self._do("tx.snapshot", partial(take_snapshot, self._frame, self._style, function, enter))

    def _open(self, name: str) -> Scope:
        """Lends the tx to something that happens whole or not at all. Use the result in `async with`."""
        return Scope(self, name)

    def _scope(self, name: str, body: Callable[[Scope], Awaitable[Any]]) -> Any:
        """Runs `body` in a scope, in this tx's style."""

        async def run() -> Any:
            async with scope:
                return await body(scope)

        scope = self._open(name)
        return self._in_style(run())

    def _function(self, name: str, function: Callable[[Any], Any], is_async: bool) -> Any:
        """Calls a transactional function. Under an `AsyncTx`, a plain one gets a thread."""
        if is_async and self._style is BLOCKING:
            raise TypeError(f"{name} is async, so the function that calls it must be too")

        async def body(scope: Scope) -> Any:
            if is_async or self._style is BLOCKING:
                return await scope.branch("", function, type(self))
            return await on_own_thread(lambda: finish(scope.branch("", function, Tx)))

        return self._scope(name, body)

    def _all(self, functions: Sequence[Callable[[Any], Any]]) -> Any:
        for function in functions:
            if not callable(function):
                raise TypeError(
                    f"tx.all takes functions, not {function!r:.80}: use tx.all(lambda tx: charge(tx, ...), ...)"
                )
        values: list[Any] = [None] * len(functions)
        errors: dict[int, BaseException] = {}

        async def branch(scope: Scope, index: int) -> None:
            try:
                values[index] = await scope.branch(str(index), functions[index], type(self))
            except BaseException as error:
                errors[index] = error

        async def body(scope: Scope) -> list[Any]:
            jobs = [branch(scope, index) for index in range(len(functions))]
            if self._style is AWAITING:
                await asyncio.gather(*jobs, return_exceptions=True)  # which waits for all, even if it is cancelled
            elif jobs:
                await BLOCKING.gather(jobs, lambda _: self._frame.abandon("tx.all"))
            if errors:
                raise self._run.declined or errors[min(errors)]
            return values

        return self._scope("tx.all", body)


class Tx(BaseTx):
    """What a plain function is given. It ends when that does, and other threads may use it only to read."""

    _style = BLOCKING

    # `repeat` allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake
    # would charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
    def call(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Any:
        """Calls a tool and returns its answer, which for a held tool is a `Placeholder`.

        After a `RefusedError` the function may carry on. An `AbortedError` means that the attempt is over.
        The same change twice in one run aborts the attempt, unless the second call says `repeat=True`.
        """
        return self._call(self._asked(tool, arguments, repeat))

    def start(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Call:
        """Starts a call without waiting for it, so that several reads can be in flight.

        It uses the tx until its `result` is read, which must be before the function returns.
        """
        return Call(self, self._asked(tool, arguments, repeat))

    def all(self, *functions: Callable[["Tx"], T]) -> list[T]:
        """Calls functions side by side, each on a thread with a tx of its own, and returns their results in order.

        It waits for all of them. It happens whole or not at all, as a transactional function does: if one raises,
        it raises that error. Their transactional functions and record writes take turns.
        """
        values: list[T] = self._all(functions)
        return values

    def step(self, name: str, input: Any, body: Callable[[], T], *, pure: bool = False) -> T:
        """Is `App.recorded` for a closure. It needs `pure=True`, your promise that `input` holds all it uses.

        A later run's n-th step with the same name and input gets the result without calling `body`. The input and
        the result must be JSON, and every run gets a copy of the result. `body` may not use the tx.
        """
        value: T = self._step(name, input, body, pure)
        return value

    def snapshot(self, function: Callable[["Tx"], T]) -> T:
        """Runs a function that only reads, with a tx of its own, as of one moment. It holds up no writer afterwards.

        Its result is input to this workflow, which commits even if that has changed since. It comes back as the
        function's declared return type, or else as JSON. To overwrite a record that the snapshot has read, get it again
        with this tx. A later run calls the function with the recorded answers, unless it makes another read.
        """
        value: T = self._snapshot(function)
        return value

    def submit(self, name: str, input: Any = None, **options: Unpack[SubmitOptions]) -> str:
        """Submits a workflow if, and only if, this run commits. Returns its id."""
        id: str = self._submit(name, input, options)
        return id

    def pause(self, question: Any) -> Any:
        """Asks a person a question, and returns the answer that `Client.answer` gave. It never blocks.

        If there is no answer yet, it raises an `AbortedError`. The workflow then needs no worker, and keeps its
        reversible calls. Once answered it is run again from its recorded steps. Only a submitted workflow can pause.
        """
        return self._pause(question)


class AsyncTx(BaseTx):
    """What an async function is given. Await all of these. The function is cancelled if its attempt ends first."""

    _style = AWAITING

    def call(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> Job[Any]:
        """Like `Tx.call`. Cancelling it aborts the attempt, since the function cannot know what the call did."""
        job: Job[Any] = self._call(self._asked(tool, arguments, repeat))
        return job

    def start(self, tool: str, arguments: Arguments = None, *, repeat: bool = False) -> AsyncCall:
        """Like `Tx.start`. It is its `result` that is awaited."""
        return AsyncCall(self, self._asked(tool, arguments, repeat))

    def all(self, *functions: Callable[["AsyncTx"], Awaitable[T]]) -> Job[list[T]]:
        """Like `Tx.all`, with a task for each function."""
        job: Job[list[T]] = self._all(functions)
        return job

    def step(self, name: str, input: Any, body: Callable[[], Awaitable[T]], *, pure: bool = False) -> Job[T]:
        """Like `Tx.step`."""
        job: Job[T] = self._step(name, input, body, pure)
        return job

    def snapshot(self, function: Callable[["AsyncTx"], Awaitable[T]]) -> Job[T]:
        """Like `Tx.snapshot`."""
        job: Job[T] = self._snapshot(function)
        return job

    def submit(self, name: str, input: Any = None, **options: Unpack[SubmitOptions]) -> Job[str]:
        """Like `Tx.submit`."""
        job: Job[str] = self._submit(name, input, options)
        return job

    def pause(self, question: Any) -> Job[Any]:
        """Like `Tx.pause`."""
        job: Job[Any] = self._pause(question)
        return job


def require_tx(tx: Any, name: str, advice: str = "") -> BaseTx:
    if not isinstance(tx, BaseTx):
        raise missing_tx(name, advice)
    return tx


def missing_tx(name: str, advice: str) -> MissingTx:
    return MissingTx(
        f"{name} was called outside a workflow, or without its tx: "
        f"call {name}(tx, ...), or to commit it alone, app.run(lambda tx: {name}(tx, ...)){advice}"
    )


def refuse_inside_a_workflow(what: str, advice: str) -> None:
    """Raises in a workflow's context, which its tasks inherit. Those that outlive it have lives of their own."""
    for workflow in chain(*_inside.get()):
        harm = "would stand after an abort, and be repeated by a repair"
        raise SluiceError(f"{what} was called inside the workflow {workflow!r}, but {harm}: {advice}", Code.INVALID)


def _here() -> object:
    """Returns the task that is running, or else the thread."""
    loop = asyncio._get_running_loop()
    return (loop and asyncio.current_task(loop)) or threading.current_thread()


def _require_done(name: str, value: Any) -> None:
    if inspect.isawaitable(value):
        if inspect.iscoroutine(value):
            value.close()
        raise TypeError(f"{name} returned something to await: await it there, in an async def")
    if inspect.isgenerator(value) or inspect.isasyncgen(value) or isinstance(value, map | filter):
        raise TypeError(f"{name} returned a generator, whose code has not run")
