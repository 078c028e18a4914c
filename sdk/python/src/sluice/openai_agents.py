"""Runs an agent of the OpenAI Agents SDK as a part of a workflow. docs/frameworks.md is the guide.

runner = SluiceRunner()
agent = Agent(name="clerk", tools=[*tools(get_stock, set_stock), *runner.tools])
result = await runner.run(tx, agent, "We sold 3 crates.")
"""

import asyncio
import copy
import functools
import inspect
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, overload

import agents
from agents.run_internal.items import run_items_to_input_items
from agents.tool_context import ToolContext

from ._agents.alone import run_alone, split_tx
from ._agents.arguments import leave_out_all_nones, leave_out_nones, restore_scales, validate_unrounded
from ._agents.functions import Function, Work, catalog_work, choose_tools, names_of
from ._agents.loan import Loan, lend
from ._agents.openai.items import members_of
from ._agents.openai.models import recording
from ._agents.openai.run import RunnerRun
from ._agents.run import NothingChanged, current_use, is_listed, tell_refusal, written_arguments, written_text
from ._errors import Code, MissingTx, SluiceError
from ._tx.handle import AsyncTx, Tx
from ._types import Options, Result, Tool
from ._values.json import decode_floats
from ._wire.style import AWAITING, BLOCKING, Blocking, Job, Style, finish
from ._worker.client import BaseClient

__all__ = ["AgentResult", "SluiceRunner", "tools"]

Run = agents.RunResult | agents.RunResultStreaming
Input = str | list[agents.TResponseInputItem]

# What a call says about its own making. It may differ when a model asks for the same thing again.
_BOOKKEEPING = {"type", "name", "id", "call_id", "status", "caller", "created_by", "provider_data"}

_UNSAFE_SETTINGS = {
    "conversation_id": "a repair cannot withdraw turns from a conversation that the server keeps: use a session",
    "error_handlers": "an error handler's output would commit an agent that did not finish: catch the error instead",
}
_NEW_LINE = "await runner.run(tx, agent, input)"


def _tell_of_its_own_mistake(context: Any, error: Exception) -> str:
    """A model can mend its arguments. Any other error ends its run, or the rest would commit without that call."""
    if not isinstance(error, agents.ModelBehaviorError):
        raise error
    return agents.default_tool_error_function(context, error)


def tools(*functions: Callable[..., Any], **settings: Any) -> list[agents.Tool]:
    """Makes tools of an app's functions, or of any whose first parameter is `tx`. The model does not see that.

    Each call has a `tx` of its own, and happens whole or not at all. The settings are those of `function_tool`.
    """
    tell = settings.pop("failure_error_function", _tell_of_its_own_mistake)

    def on_failure(context: Any, error: Exception) -> Any:
        if tell is None or isinstance(error, MissingTx):
            raise error
        return tell(context, error)

    def mend(name: str, bound: inspect.BoundArguments) -> Any:
        validate_unrounded(bound, written_arguments(), is_listed(name))
        restore_scales(bound, written_text())
        if settings.get("strict_mode", True):
            leave_out_all_nones(bound)
        else:
            leave_out_nones(bound, written_arguments())
        return written_text()

    made = [
        f.with_context(agents.RunContextWrapper, "context", _make, functools.partial(mend, f.name), ToolContext)
        for f in map(Function, functions)
    ]
    return [agents.function_tool(each, failure_error_function=on_failure, **settings) for each in made]


@dataclass(frozen=True)
class AgentResult:
    """If the run's id had committed already, `run` is None and `final_output` is as stored in JSON.

    `workflow` is None for a run with a `tx`, which commits with that workflow.
    """

    final_output: Any
    run: Run | None
    workflow: Result[Any] | None


class SluiceRunner:
    """`tools` are the catalog's, or those named, and one to abort with. Give them to any of a run's agents.

    Without a client there is only the one to abort with.
    """

    def __init__(self, client: BaseClient | None = None, tools: Sequence[str] | None = None):
        self._client = client
        self.tools: list[agents.Tool] = [_function_tool(tool) for tool in choose_tools(client, tools)]

    @overload
    def run(self, tx: AsyncTx, agent: agents.Agent[Any], input: Input, /, **settings: Any) -> Job[AgentResult]: ...
    @overload
    def run(self, agent: agents.Agent[Any], input: Input, /, *, id: str, **settings: Any) -> Job[AgentResult]: ...
    def run(self, /, *args: Any, **settings: Any) -> Job[AgentResult]:
        """Is `Runner.run`, as a function of a workflow or as the workflow `id`. It raises unless the agent finishes.

        The settings are those of `Runner.run`, and with an id a workflow's options. `require` names tools without which
        the agent has not finished. `on_event` is given the events of `Runner.run_streamed`, and a `Retraction` if they
        are withdrawn. A `session` gets the run only after the commit.
        """
        return self._enter(AWAITING, *args, **settings)

    @overload
    def run_sync(self, tx: Tx, agent: agents.Agent[Any], input: Input, /, **settings: Any) -> AgentResult: ...
    @overload
    def run_sync(self, agent: agents.Agent[Any], input: Input, /, *, id: str, **settings: Any) -> AgentResult: ...
    def run_sync(self, /, *args: Any, **settings: Any) -> AgentResult:
        """Like `run`, where no event loop is running."""
        return finish(self._enter(BLOCKING, *args, **settings))

    def _enter(self, style: Style, *args: Any, id: str | None = None, **settings: Any) -> Job[AgentResult]:
        options: Any = {name: settings.pop(name) for name in Options.__annotations__ if name in settings}
        tx, args = split_tx(args, id, options, _NEW_LINE)
        invocation = _Invocation(*args, **settings)
        return invocation.within(tx, style) if id is None else invocation.alone(self._client, style, id, options)


class _Invocation:
    """One call of `run`. If it has an id, its loop runs again in each repair."""

    def __init__(
        self,
        agent: agents.Agent[Any],
        input: Input,
        *,
        require: Iterable[Any] = (),
        session: agents.Session | None = None,
        on_event: Callable[[Any], object] | None = None,
        **settings: Any,
    ):
        _refuse_unsafe(input, settings)
        self._agent, self._required, self._session, self._on_event = agent, names_of(require), session, on_event
        self._settings = {**settings, "run_config": recording(settings.get("run_config"))}
        self._asked = copy.deepcopy(agents.ItemHelpers.input_to_new_input_list(input))

    async def alone(self, client: BaseClient | None, style: Style, id: str, options: Options) -> AgentResult:
        identity = {"input": self._asked, "previous_response_id": self._settings.get("previous_response_id")}
        result, last = await run_alone(client, style, self.within, lambda own: own.final_output, id, identity, options)
        return AgentResult(last.final_output, last.run, result) if last else AgentResult(result.value, None, result)

    def within(self, tx: Any, style: Style) -> Job[AgentResult]:
        lending = lend(tx, style, "runner.run_sync(tx, agent, input)", _NEW_LINE)

        async def play() -> AgentResult:
            async with lending as loan:
                run = asyncio.run(self._loop(loan)) if isinstance(style, Blocking) else await self._loop(loan)
                return AgentResult(run.final_output, run, None)

        return play()

    async def _loop(self, loan: Loan) -> Run:
        run, agent, session = RunnerRun(loan, self._required), self._agent, self._session
        show = loan.stream(self._on_event) if self._on_event else None
        history = await session.get_items() if session else []
        with run.entered():
            if session:
                run.take_history(session.session_id)
            result = await _run(agent, copy.deepcopy([*history, *self._asked]), show, self._settings)
            while result.interruptions:
                result = await _run(agent, _resume(run, agent, result), show, self._settings)
            run.result = result
        if session:
            loan.tx.after_commit(session.add_items, [*copy.deepcopy(self._asked), *_new_items(result)])
        return result


async def _run(agent: agents.Agent[Any], input: Any, show: Callable[[Any], None] | None, settings: Any) -> Run:
    if show is None:
        return await agents.Runner.run(agent, input, **settings)
    result = agents.Runner.run_streamed(agent, input, **settings)
    async for event in result.stream_events():
        show(event)
    if result.run_loop_task:
        await result.run_loop_task  # the stream hides an abort, which is no `Exception`
    return result


def _new_items(result: Run) -> list[agents.TResponseInputItem]:
    """Returns what the SDK would add to a session after the input. A handoff may have rewritten `result.input`."""
    return run_items_to_input_items(result.new_items, getattr(result, "_reasoning_item_id_policy", None))


def _resume(run: RunnerRun, first: agents.Agent[Any], result: Run) -> Any:
    """Asks a person about each call that needs approval, and returns the state to go on from."""
    state = result.to_state()
    for call in result.interruptions:
        denial = run.ask_approval(call.qualified_name or call.name or "", _arguments(call), **_owner(call, first))
        if denial is None:
            state.approve(call)
        else:
            state.reject(call, rejection_message=denial)
    return state


def _arguments(call: agents.ToolApprovalItem) -> Any:
    """Returns all that a call asks for. A command, a patch or a free text is in a member of its own."""
    members = members_of(call.raw_item)
    if members.get("type") not in ("function_call", "mcp_approval_request"):
        return {name: value for name, value in members.items() if name not in _BOOKKEEPING}
    try:
        return decode_floats(call.arguments or "{}", unique_names=True)
    except ValueError:
        return call.arguments


def _owner(call: agents.ToolApprovalItem, first: agents.Agent[Any]) -> dict[str, str]:
    """Two MCP servers, or two agents, may each have a tool of one name."""
    local_server = call.tool_origin.mcp_server_name if call.tool_origin else None
    owner = {
        "server": members_of(call.raw_item).get("server_label") or local_server,
        "agent": call.agent.name if call.agent.name != first.name else None,
    }
    return {kind: name for kind, name in owner.items() if name}


def _refuse_unsafe(input: object, settings: dict[str, Any]) -> None:
    if not isinstance(input, str | list):
        raise SluiceError("the input must be text or items: to pause for a person, submit the workflow", Code.INVALID)
    for name, reason in _UNSAFE_SETTINGS.items():
        if settings.get(name):
            raise SluiceError(f"{name} cannot be used, because {reason}", Code.INVALID)


async def _make(context: Any, work: Work) -> Any:
    use = current_use(context, work.name, _NEW_LINE)
    may_be_final = getattr(context.agent, "tool_use_behavior", None) != "run_llm_again"
    return await use.run.make(AWAITING, use, replace(work, may_be_final=may_be_final))


def _function_tool(tool: Tool) -> agents.FunctionTool:
    async def invoke(context: ToolContext[Any], arguments_json: str) -> Any:
        use = current_use(context, tool.name, _NEW_LINE)
        if not isinstance(use.given, dict):
            raise NothingChanged(tell_refusal(use.call, "The arguments are not a JSON object"))
        return await use.run.make(AWAITING, use, catalog_work(tool, use.given))

    # Strict mode would make every optional argument required.
    schema = {"properties": {}, **tool.schema}
    return agents.FunctionTool(tool.name, tool.description, schema, invoke, strict_json_schema=False)
