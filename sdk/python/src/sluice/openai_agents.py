"""Makes a run of the OpenAI Agents SDK a transaction.

sluice = SluiceRunner(Client("127.0.0.1:7420"))
agent = Agent(name="shipper", tools=sluice.tools)
result = await sluice.run(agent, "Ship order 17.", id="order/17")
"""

import asyncio
import copy
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import agents
from agents.run_internal.items import run_items_to_input_items
from agents.tool_context import ToolContext

from ._agent import choose_tools, current, transact
from ._client import BaseClient
from ._errors import CallError, Code, RefusedError, SluiceError
from ._json import decode
from ._openai_native import members_of
from ._openai_run import RunnerRun, recording
from ._provisional import after_commit, provisional
from ._style import Awaiting
from ._tx import BaseTx
from ._types import Options, Result, Tool

__all__ = ["AgentResult", "SluiceRunner"]

Run = agents.RunResult | agents.RunResultStreaming
Input = str | list[agents.TResponseInputItem]

# What a call says about its own making. It may differ when a model asks for the same thing again.
_BOOKKEEPING = {"type", "name", "id", "call_id", "status", "caller", "created_by", "provider_data"}

_UNSAFE_SETTINGS = {
    "conversation_id": "a repair cannot withdraw turns from a conversation that the server keeps: use a session",
    "error_handlers": "an error handler's output would commit an agent that did not finish: catch the error instead",
}


@dataclass(frozen=True)
class AgentResult:
    """If the run's id had committed already, `run` is None and `final_output` is as stored in JSON.

    `workflow` is None for a run without an id, which commits with the workflow that it is a part of.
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

    async def run(
        self,
        agent: agents.Agent[Any],
        input: Input,
        *,
        id: str | None = None,
        session: agents.Session | None = None,
        on_event: Callable[[Any], object] | None = None,
        **settings: Any,
    ) -> AgentResult:
        """Runs `Runner.run` as a part of the current workflow, or as the workflow `id`.

        The settings are those of either, such as `max_turns` or `timeout`. `on_event` is given the events of
        `Runner.run_streamed`, and a `Retraction` if they are withdrawn. A session gets the run only after the commit.
        """
        options: Any = {name: settings.pop(name) for name in Options.__annotations__ if name in settings}
        _refuse_unsafe(input, settings)
        settings["run_config"] = recording(settings.get("run_config"))
        asked = copy.deepcopy(agents.ItemHelpers.input_to_new_input_list(input))

        async def loop(tx: BaseTx) -> tuple[Run, Any]:
            run, show = RunnerRun(tx), provisional(on_event) if on_event else None
            history = await session.get_items() if session else []
            with run.entered():
                if session:
                    run.take_history(session.session_id)
                result = await _run(agent, copy.deepcopy([*history, *asked]), show, settings)
                while result.interruptions:
                    result = await _run(agent, _resume(run, agent, result), show, settings)
                run.require_finished(result)
            if session:
                after_commit(session.add_items, [*copy.deepcopy(asked), *_new_items(result)])
            return result, result.final_output

        identity = {"input": asked, "previous_response_id": settings.get("previous_response_id")}
        result, last = await transact(self._client, Awaiting(), loop, id, identity, options)
        return AgentResult(last.final_output if last else result and result.value, last, result)

    def run_sync(self, agent: agents.Agent[Any], input: Input, **settings: Any) -> AgentResult:
        """Like `run`, where no event loop is running."""
        return asyncio.run(self.run(agent, input, **settings))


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
    if not run.tx.submitted:
        run.refuse("the run was interrupted, and half of its work must not commit. Only a submitted workflow can pause")
    run.note_resumed()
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
        return decode(call.arguments or "{}", unique_names=True)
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


def _function_tool(tool: Tool) -> agents.FunctionTool:
    async def invoke(context: ToolContext[Any], arguments_json: str) -> str:
        run, id = current(RunnerRun), context.tool_call_id
        try:
            arguments = decode(arguments_json or "{}", unique_names=True)
        except ValueError as error:
            return run.tell_refusal(id, f"The arguments are not JSON ({error})")
        if not isinstance(arguments, dict):
            return run.tell_refusal(id, "The arguments are not a JSON object")
        if run.changes_something(tool.name):
            run.require_watched(id, tool.name)
        try:
            return await run.call(Awaiting(), id, tool.name, arguments)
        except (RefusedError, CallError) as error:
            return run.tell_refusal(id, error)

    # Strict mode would make every optional argument required.
    schema = {"properties": {}, **tool.schema}
    return agents.FunctionTool(tool.name, tool.description, schema, invoke, strict_json_schema=False)
