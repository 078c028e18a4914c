"""Runs the tools of one run of the OpenAI Agents SDK, and says whether its agents finished."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

import agents

from ..._values.json import decode_floats, same_value
from ..._wire.style import AWAITING, Style
from ..calls import Call, Prompt, State, Turn
from ..changes import Arguments
from ..endings import CUT_CALLS, member_of
from ..functions import Work
from ..loan import Loan
from ..run import AgentRun, NothingChanged, Use, describe, place, placed, tell_refusal
from .items import CALL_TYPES, calls_in, is_cut_or_empty, prompt_of
from .native import Words, watch_native_tools

Result = agents.RunResult | agents.RunResultStreaming


def current() -> "RunnerRun | None":
    """Returns the run whose loop this is. A tool's own code is not a part of it."""
    here = place.get()
    return here if isinstance(here, RunnerRun) else None


class RunnerRun(AgentRun):
    """The agents that hand off to each other are one run. An agent that is a tool, by `as_tool`, is another."""

    unwinds = True

    def __init__(self, loan: Loan, required: Sequence[str] = ()):
        super().__init__(loan, required)
        self.result: Result | None = None
        self._heard: list[tuple[Any, Turn]] = []  # each response, with its turn
        self._handoffs: set[str] = set()  # the names of their tools
        self._nested: dict[Call, RunnerRun] = {}  # that have not finished. One that is interrupted goes on later
        self._made: set[Call] = set()  # by Sluice's tools, which know whether their errors matter
        watch_native_tools(current)
        _watch_guardrails()

    def take_request(self, request: dict[str, Any]) -> Prompt:
        self._require_finished_tools()
        for tool in request["tools"]:
            if isinstance(tool, agents.FunctionTool):
                _watch(tool)
        self._handoffs.update(to.tool_name for to in request["handoffs"])
        prompt = prompt_of(request)
        self.read(prompt)
        return prompt

    def take_response(self, response: Any, prompt: Prompt) -> None:
        hosted = [item for item in response.output if item.type == "shell_call_output"]  # perhaps of an earlier turn
        self.open_calls.close(Prompt([], [(item.call_id, None) for item in hosted], [], []))
        turn = self.hear(calls_in(response), prompt)
        turn.discardable = False
        self._heard.append((response, turn))
        for call in turn.calls:
            if call.tool in self._handoffs:
                call.end(State.SUCCEEDED)
        if any(item.type in CALL_TYPES and member_of(item, "status") == "incomplete" for item in response.output):
            self.fail(CUT_CALLS.format("incomplete"))

    def spells(self, content: Any, call: Call) -> bool:
        """The SDK gives a tool's value several forms."""
        output = content.get("output")
        if content.get("status") == "failed":
            return False
        if isinstance(call.result, Words):
            return call.result.are_in(output)
        if output == agents.ItemHelpers._convert_tool_output(call.result):
            return True
        with suppress(TypeError, ValueError):
            return same_value(output, describe(call.result))
        return False

    def why_unfinished(self) -> str | None:
        """A guardrail's agent may have been heard last, so the result says which response ended the run."""
        self._require_finished_tools()
        ends = [response.output for response in self.result.raw_responses[-1:]] if self.result else None
        heard = [(response, turn) for response, turn in self._heard if ends is None or response.output in ends]
        if not heard or is_cut_or_empty(heard[-1][0]):
            return "the model's last answer was empty or cut short"
        turn = heard[-1][1]  # if it has calls, the agent has stopped at a tool's result
        items = self.result.new_items if self.result else ()
        shown = {item.call_id: item.raw_item for item in items if item.type == "tool_call_output_item"}
        for call in turn.calls:
            if call.id in shown and not self.spells(shown[call.id], call):  # a guardrail has rejected it
                call.end(State.FAILED)
        return self.open_calls.why_left_open(turn)

    async def make(self, style: Style, use: Use, work: Work) -> Any:
        self._made.add(use.call)
        return await super().make(style, use, work)

    async def call_function(self, use: Use, invoke: Callable[[], Awaitable[Any]]) -> Any:
        """A tool that is not Sluice's may change anything, and by default the SDK shows its error to the model."""

        def counts(error: BaseException) -> bool:
            is_models_mistake = isinstance(error, agents.ModelBehaviorError | NothingChanged)
            return use.call not in self._made and not is_models_mistake

        with self.noting_errors(use.call.tool, Arguments(describe(use.given), None), counts):
            return await invoke()

    async def delegate(self, use: Use, invoke: Callable[[], Awaitable[Any]]) -> Any:
        """Runs an agent that is a tool. It outlives the call if it is interrupted, so it shares this run's loan."""
        arguments = Arguments(describe(use.given), None)
        if use.call not in self._nested:
            if earlier := self.earlier_answer(use, arguments, repeat=False):
                return earlier[0]
            self._nested[use.call] = RunnerRun(self.loan)
        nested = self._nested[use.call]
        nested.responses, nested.raised = self.responses, self.raised
        try:
            with placed(nested):
                value = await invoke()
        finally:
            nested.honour_abort()
        if not nested.why_unfinished():
            del self._nested[use.call]
            use.call.tools_used |= nested.tools_used()
            self.note_change(use, arguments, self.all.changes.within(nested), value, value)
        return value

    def _require_finished_tools(self) -> None:
        for nested in self._nested.values():
            if self.all.changes.within(nested).stand():
                self.outage = nested.outage
                self.fail("a nested agent did not finish: it changed something, and its model gave no final answer")


def _watch(tool: agents.FunctionTool) -> None:
    """Has a tool's calls go through the agent's run. Outside an agent's run nothing changes.

    The SDK turns an exception, a time-out or a guardrail's rejection into text, and ends an agent at a final tool
    with that text as if it were a result. No hook tells the two apart, so this goes beneath the SDK's error handler.
    """
    handled = hasattr(tool.on_invoke_tool, "_invoke_tool_impl")
    owner, name = (tool.on_invoke_tool, "_invoke_tool_impl") if handled else (tool, "on_invoke_tool")
    invoke = getattr(owner, name)
    if getattr(invoke, "watched", False):
        return

    @functools.wraps(invoke)
    async def watched(context: Any, arguments: str) -> Any:
        run, id, name = current(), getattr(context, "tool_call_id", ""), getattr(context, "tool_name", tool.name)
        if run is None or run.find(id, name) is None:
            return await invoke(context, arguments)
        namespace = getattr(context, "tool_namespace", None)
        use = Use(run, run.take(id, f"{namespace}.{name}" if namespace else name), _parsed(arguments), context)

        async def execute() -> Any:
            if isinstance(use.given, ValueError):
                raise NothingChanged(tell_refusal(use.call, f"The arguments are not JSON ({use.given})"))
            if tool._is_agent_tool:
                return await run.delegate(use, lambda: invoke(context, arguments))
            return await run.call_function(use, lambda: invoke(context, arguments))

        try:
            return await run.use(AWAITING, use, execute)
        except NothingChanged as refusal:
            return str(refusal)

    watched.watched = True  # type: ignore[attr-defined]
    setattr(owner, name, watched)


@functools.cache
def _watch_guardrails() -> None:
    """A call whose result is rejected has failed. `as_tool` would pass the rejection on as its agent's answer."""
    judge = agents.ToolOutputGuardrail.run

    async def watched(guardrail: Any, data: agents.ToolOutputGuardrailData) -> Any:
        verdict, run = await judge(guardrail, data), current()
        call = run.find(data.context.tool_call_id, data.context.tool_name) if run else None
        if call and verdict.behavior["type"] != "allow":
            call.end(State.FAILED)
        return verdict

    setattr(agents.ToolOutputGuardrail, "run", watched)  # noqa: B010


def _parsed(arguments: str) -> Any:
    try:
        return decode_floats(arguments or "{}", unique_names=True)
    except ValueError as error:
        return error
