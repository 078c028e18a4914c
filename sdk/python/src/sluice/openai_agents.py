"""Makes a run of the OpenAI Agents SDK a transaction.

sluice = SluiceRunner(Client("127.0.0.1:7420"))
agent = Agent(name="shipper", tools=sluice.tools)
result = await sluice.run(agent, "Ship order 17.", id="order/17")
"""

import asyncio
import copy
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import agents
from agents.tool_context import ToolContext

from ._agent import choose_tools, current, transact
from ._client import BaseClient
from ._errors import CallError, Code, CommittedError, RefusedError, SluiceError
from ._json import decode
from ._openai_run import RunnerRun, recording
from ._style import Awaiting
from ._types import Options, Result, Tool

__all__ = ["AgentResult", "SluiceRunner"]

Input = str | list[agents.TResponseInputItem]

_UNSAFE_SETTINGS = {
    "conversation_id": "a repair cannot withdraw turns from a conversation that the server keeps: use a session",
    "error_handlers": "an error handler's output would commit an agent that did not finish: catch the error instead",
}


@dataclass(frozen=True)
class AgentResult:
    """A committed run. If its id had committed already, `run` is None and `final_output` is as stored in JSON."""

    final_output: Any
    run: agents.RunResult | None
    workflow: Result[Any]


class SluiceRunner:
    """`tools` are the catalog's, or those named, and one to abort with. Give them to any of a run's agents."""

    def __init__(self, client: BaseClient, tools: Sequence[str] | None = None):
        self._client = client
        self.tools: list[agents.Tool] = [_function_tool(tool) for tool in choose_tools(client, tools)]

    async def run(
        self, agent: agents.Agent[Any], input: Input, *, id: str, session: agents.Session | None = None, **settings: Any
    ) -> AgentResult:
        """Runs `Runner.run` as the workflow `id`. The settings are those of either, such as `max_turns` or `timeout`.

        A session gets the run's items only once it has committed. If storing them fails, this raises `CommittedError`.
        """
        options: Any = {name: settings.pop(name) for name in Options.__annotations__ if name in settings}
        _refuse_unsafe(input, settings)
        settings["run_config"] = recording(settings.get("run_config"))
        history = await session.get_items() if session else []
        asked = copy.deepcopy(agents.ItemHelpers.input_to_new_input_list(input))

        async def loop() -> tuple[agents.RunResult, Any]:
            result = await agents.Runner.run(agent, copy.deepcopy([*history, *asked]), **settings)
            _current().require_finished(result)
            return result, result.final_output

        identity = {"input": asked, "previous_response_id": settings.get("previous_response_id")}
        result, last = await transact(self._client, Awaiting(), RunnerRun, loop, id, identity, options)
        try:
            if session and last:
                await session.add_items(last.to_input_list()[len(history) :])
        except Exception as error:
            raise CommittedError(id, result, error) from error
        return AgentResult(result.value, last, result)

    def run_sync(self, agent: agents.Agent[Any], input: Input, *, id: str, **settings: Any) -> AgentResult:
        """Like `run`, where no event loop is running."""
        return asyncio.run(self.run(agent, input, id=id, **settings))


def _refuse_unsafe(input: object, settings: dict[str, Any]) -> None:
    if not isinstance(input, str | list):
        raise SluiceError("the input must be text or items: a paused run has aborted, and cannot resume", Code.INVALID)
    for name, reason in _UNSAFE_SETTINGS.items():
        if settings.get(name):
            raise SluiceError(f"{name} cannot be used, because {reason}", Code.INVALID)


def _current() -> RunnerRun:
    run = current()
    if not isinstance(run, RunnerRun):
        raise SluiceError("the Agents SDK's tools must be run through SluiceRunner.run", Code.INVALID)
    return run


def _function_tool(tool: Tool) -> agents.FunctionTool:
    async def invoke(context: ToolContext[Any], arguments_json: str) -> str:
        run = _current()
        try:
            arguments = decode(arguments_json or "{}", unique_names=True)
        except ValueError as error:
            return run.tell_refusal(f"The arguments are not JSON ({error})")
        if not isinstance(arguments, dict):
            return run.tell_refusal("The arguments are not a JSON object")
        if run.changes_something(tool.name):
            run.note_change(context.tool_call_id, tool.name)
        try:
            return await run.call(Awaiting(), context.tool_call_id, tool.name, arguments)
        except (RefusedError, CallError) as error:
            return run.tell_refusal(error)

    # Strict mode would make every optional argument required.
    schema = {"properties": {}, **tool.schema}
    return agents.FunctionTool(tool.name, tool.description, schema, invoke, strict_json_schema=False)
