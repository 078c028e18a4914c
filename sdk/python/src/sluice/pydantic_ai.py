"""Runs a Pydantic AI agent as a part of a workflow. docs/frameworks.md is the guide.

agent = Agent("openai:gpt-5-mini", tools=tools(get_stock, set_stock))
result = await run(tx, agent, "We sold 3 crates.")
"""

import dataclasses
import inspect
import json
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Any, TypeVar

from pydantic_ai import AgentRunResult, DeferredToolRequests, DeferredToolResults, RunContext, Tool, ToolDenied
from pydantic_ai.agent import AbstractAgent
from pydantic_ai.capabilities import AbstractCapability, CapabilityOrdering
from pydantic_ai.messages import ToolCallPart
from pydantic_ai.models import Model
from pydantic_ai.tools import ToolDefinition
from pydantic_ai.toolsets import AbstractToolset, FunctionToolset

from . import _types
from ._agents.arguments import (
    ExactPlaces,
    as_written,
    has_long_number,
    leave_out_nones,
    restore_scales,
    restore_scales_of_fields,
    unrounded,
)
from ._agents.functions import ABORT_TOOL, Function, Work, catalog_work, choose_tools, names_of
from ._agents.loan import lend
from ._agents.pydantic.run import HookedArguments, PydanticRun, RecordedModel, WatchedTools
from ._agents.run import current_use, describe, written_arguments, written_text
from ._tx.handle import AsyncTx, BaseTx, Tx
from ._wire.style import AWAITING, BLOCKING, Job, Style, finish
from ._worker.client import BaseClient

__all__ = ["Recorded", "catalog_tools", "run", "run_sync", "tools"]

T = TypeVar("T")

_NEW_LINE = "await sluice.pydantic_ai.run(tx, agent, prompt)"


def tools(*functions: Callable[..., Any], **settings: Any) -> list[Tool[Any]]:
    """Makes tools of an app's functions, or of any whose first parameter is `tx`. The model does not see that.

    Each call has a `tx` of its own, and happens whole or not at all. The settings are those of `Tool`.
    """
    return [
        Tool(Function(each).with_context(RunContext, "deps", _make, _mend), takes_ctx=True, **settings)
        for each in functions
    ]


def catalog_tools(client: BaseClient, names: Sequence[str] | None = None) -> list[Tool[Any]]:
    """Returns the tools of the cluster's configuration, or those named."""
    return [_catalog_tool(tool) for tool in choose_tools(client, names) if tool is not ABORT_TOOL]


def run(
    tx: AsyncTx,
    agent: AbstractAgent[Any, T],
    prompt: Any = None,
    *,
    require: Iterable[Any] = (),
    on_event: Callable[[Any], object] | None = None,
    **settings: Any,
) -> Job[AgentRunResult[T]]:
    """Is `agent.run`, as a function of a workflow. It raises unless the agent finishes.

    `require` names tools without which it has not finished. `on_event` is given the events of the run's stream, and a
    `Retraction` if they are withdrawn.
    """
    recording = _recording(tx, AWAITING, require)

    async def awaiting() -> AgentRunResult[T]:
        async with recording as recorded:
            return await agent.run(prompt, **recorded._with(on_event, settings))

    return awaiting()


def run_sync(
    tx: Tx,
    agent: AbstractAgent[Any, T],
    prompt: Any = None,
    *,
    require: Iterable[Any] = (),
    on_event: Callable[[Any], object] | None = None,
    **settings: Any,
) -> AgentRunResult[T]:
    """Like `run`, in a plain function."""

    async def blocking() -> AgentRunResult[T]:
        async with _recording(tx, BLOCKING, require) as recorded:
            return agent.run_sync(prompt, **recorded._with(on_event, settings))

    return finish(blocking())


def Recorded(tx: AsyncTx | None = None, *, require: Iterable[Any] = ()) -> AbstractAsyncContextManager["_Recorded"]:
    """Lends a `tx` to one run of an agent that you drive yourself. Leaving the block raises unless that has finished.

    async with Recorded(tx) as recorded, agent.run_stream(prompt, capabilities=[recorded]) as result: ...
    """
    if tx is None:
        raise TypeError(
            f"an agent is given its tx when it is run. Write `Agent(model, tools=tools(f, g))`, and `{_NEW_LINE}`"
        )
    return _recording(tx, AWAITING, require)


def _recording(tx: BaseTx, style: Style, require: Iterable[Any]) -> AbstractAsyncContextManager["_Recorded"]:
    required, lending = (
        names_of(require),
        lend(tx, style, "run_sync(tx, agent, prompt)", "await run(tx, agent, prompt)"),
    )

    @asynccontextmanager
    async def recording() -> AsyncIterator[_Recorded]:
        async with lending as loan:
            run = PydanticRun(loan, required)
            with run.entered():
                yield _Recorded(run)

    return recording()


def _mend(bound: inspect.BoundArguments) -> Any:
    names = [name for name, value in bound.arguments.items() if not isinstance(value, RunContext)]
    if len(names) == 1:  # Pydantic AI unwraps a sole model, dataclass or TypedDict
        restore_scales_of_fields(bound, names[0], written_text())
    restore_scales(bound, written_text())
    leave_out_nones(bound, written_arguments())
    return written_text()


async def _make(context: RunContext[Any], work: Work) -> Any:
    use = current_use(context.run_id, work.name, _NEW_LINE)
    return await use.run.make(AWAITING, use, work)


def _catalog_tool(tool: _types.Tool) -> Tool[Any]:
    async def call(context: RunContext[Any], /, **arguments: Any) -> Any:
        return await _make(context, catalog_work(tool, unrounded(arguments, written_arguments())))

    return Tool.from_schema(call, tool.name, tool.description, {"properties": {}, **tool.schema}, takes_ctx=True)


@dataclasses.dataclass
class _Recorded(AbstractCapability[Any]):
    """Pydantic AI runs hooks in tasks of their own, so none of them could take the workflow's `tx` itself."""

    _run: PydanticRun

    def _with(self, on_event: Callable[[Any], object] | None, settings: dict[str, Any]) -> dict[str, Any]:
        settings = {**settings, "capabilities": [*(settings.get("capabilities") or ()), self]}
        if on_event is None:
            return settings
        show = self._run.loan.stream(on_event)

        async def handle(context: RunContext[Any], events: AsyncIterable[Any]) -> None:
            async for event in events:
                show(event)

        return dict(**settings, event_stream_handler=handle)

    def get_ordering(self) -> CapabilityOrdering:
        return CapabilityOrdering(position="innermost")  # so that it sees what the model and the tools really did

    def get_toolset(self) -> AbstractToolset[Any]:
        return FunctionToolset([_catalog_tool(ABORT_TOOL)])

    def get_wrapper_toolset(self, toolset: AbstractToolset[Any]) -> AbstractToolset[Any]:
        return WatchedTools(toolset, self._run)

    def get_wrapper_model(self, model: Model) -> Model:
        return RecordedModel(model, self._run)

    async def prepare_tools(self, ctx: RunContext[Any], tool_defs: list[ToolDefinition]) -> list[ToolDefinition]:
        """A turn's calls run one at a time anyway. This way the wait does not count towards a tool's timeout."""
        return [dataclasses.replace(tool, sequential=True) for tool in tool_defs]

    async def wrap_run(self, ctx: RunContext[Any], *, handler: Any) -> AgentRunResult[Any]:
        if self._run.turns:
            self._run.fail("its Recorded was given to a second run. Make one for each")
        result: AgentRunResult[Any] = await handler()
        self._run.result = result
        return result

    async def before_tool_validate(self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any) -> Any:
        """Notes what the other capabilities' hooks have made of the model's arguments."""
        given = dataclasses.replace(call, args=args).args_as_dict()
        if has_long_number(written := as_written(call.args)):
            is_sent = self._run.loan.frame.listed(call.tool_name) is not None
            exact = ExactPlaces(tool_def.parameters_json_schema, is_sent).only(written)
            args = unrounded(given, exact) if has_long_number(exact) else args  # a text is validated as JSON
            given = unrounded(given, written)
        self._run.arguments[call.tool_call_id] = HookedArguments(describe(given))
        return args

    async def on_tool_validate_error(
        self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any, error: Exception
    ) -> Any:
        if arguments := self._run.arguments.get(call.tool_call_id):
            arguments.validated = ""  # so whatever a hook puts in their place counts as a change
        raise error

    async def after_tool_validate(self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any) -> Any:
        if arguments := self._run.arguments.get(call.tool_call_id):
            arguments.follow(args)
        return args

    async def handle_deferred_tool_calls(
        self, ctx: RunContext[Any], *, requests: DeferredToolRequests
    ) -> DeferredToolResults | None:
        """Pauses a submitted workflow for each call that no other capability has settled."""
        run = self._run
        if not run.loan.tx.submitted:
            return None
        results = DeferredToolResults()
        for call in requests.approvals:
            shown = run.approved[call.tool_call_id] = run.shown_arguments(call)
            denial = run.ask_approval(call.tool_name, json.loads(shown))
            results.approvals[call.tool_call_id] = True if denial is None else ToolDenied(denial)
        for call in requests.calls:
            question = {"result_of": call.tool_name, "arguments": json.loads(run.shown_arguments(call))}
            results.calls[call.tool_call_id] = run.pause(question)
        return results
