"""Runs a LangChain agent, or any LangGraph graph, as a part of a workflow. docs/frameworks.md is the guide.

middleware = SluiceMiddleware()
agent = create_agent(model, tools(get_stock, set_stock), middleware=[middleware])
state = middleware.invoke(tx, agent, {"messages": "We sold 3 crates."})
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypedDict, Unpack, overload

from langchain.agents.middleware import AgentMiddleware, ModelRequest, hook_config
from langchain_core.messages import BaseMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import BaseTool
from langgraph.errors import ParentCommand
from langgraph.prebuilt.tool_node import ToolCallRequest

from ._agents import calls
from ._agents.alone import split_tx
from ._agents.functions import Function, choose_tools, names_of
from ._agents.langchain.fallbacks import persist_around_fallbacks
from ._agents.langchain.invocation import Graph, Invocation, State
from ._agents.langchain.messages import last_ai_message, results_in
from ._agents.langchain.run import NEW_LINE, current
from ._agents.langchain.tools import SluiceTool, catalog_tool, function_node, function_tool
from ._agents.run import NothingChanged, Use
from ._tx.handle import AsyncTx, Tx
from ._types import Options
from ._wire.style import AWAITING, BLOCKING, Blocking, Job, Style, finish
from ._worker.client import BaseClient

__all__ = ["SluiceMiddleware", "node", "tools"]

Input = Mapping[str, Any]
Config = RunnableConfig | None

persist_around_fallbacks()  # now, since `create_agent` keeps a middleware's methods


class Settings(TypedDict, total=False):
    """The optional settings of an agent's run."""

    require: Iterable[Any]
    """Tools without which the agent has not finished."""
    context: Any
    on_event: Callable[[Any], object] | None
    """Is given what `agent.stream` yields for `stream_mode`, and a `Retraction` if that is withdrawn."""
    stream_mode: str


class WorkflowSettings(Settings, Options, total=False):
    """Those of an agent that is a whole workflow."""


def tools(*functions: Callable[..., Any], **settings: Any) -> list[BaseTool]:
    """Makes tools of an app's functions, or of any whose first parameter is `tx`. The model does not see that.

    Each call has a `tx` of its own, and happens whole or not at all. The settings are those of `from_function`.
    """
    return [function_tool(Function(each), settings) for each in functions]


def node(function: Callable[..., Any]) -> Callable[..., Any]:
    """Makes a graph's node of `function(tx, state)`. Each of its runs happens whole or not at all."""
    return function_node(function)


class SluiceMiddleware(AgentMiddleware[Any, Any, Any]):
    """Gives an agent the catalog's tools, or those named, and one to abort with.

    Without a client there is only the one to abort with. For a graph of your own, put `tools` in its `ToolNode`.
    """

    def __init__(self, client: BaseClient | None = None, tools: Sequence[str] | None = None):
        self._client = client
        self.tools = list(map(catalog_tool, choose_tools(client, tools)))

    def finish(self, answer: BaseMessage | None = None) -> None:
        """Says that the work of a graph of your own is done. Call it from the node or tool that decides so.

        Given a model's message, it raises unless that is a whole answer, made in view of every earlier call's result.
        With no message, each model that has changed something must have answered, unless `require` names the tools.
        In a subgraph it only checks, since other work may be half done.
        """
        run = current("finish")
        if answer is not None:
            run.require_final(answer)
        else:
            run.require_evidence()
        run.finished |= not run.is_nested()

    def wrap_model_call(self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Any]) -> Any:
        current("this agent").note_loop()
        return _note_structured(handler(request))

    async def awrap_model_call(self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Any]) -> Any:
        current("this agent").note_loop()
        return _note_structured(await handler(request))

    def wrap_tool_call(self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
        """Runs the tools that are not Sluice's in the model's order too, and tells the model of their refusals."""
        return finish(_run_tool(BLOCKING, request, handler))

    async def awrap_tool_call(self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
        return await _run_tool(AWAITING, request, handler)

    @hook_config(can_jump_to=["model"])
    def after_agent(self, state: Any, runtime: Any) -> State | None:
        """Raises if the agent did not finish. It also sees an agent that is a node of a graph."""
        last = last_ai_message(state["messages"])
        if last is not None and last.invalid_tool_calls and not last.tool_calls:
            return {"jump_to": "model"}  # whose node tells the model what was malformed
        run = current("this agent")
        run.require_final(last)
        run.finished |= run.one_conversation and not run.is_nested()
        return None

    @hook_config(can_jump_to=["model"])
    async def aafter_agent(self, state: Any, runtime: Any) -> State | None:
        return self.after_agent(state, runtime)

    @overload
    def invoke(
        self, tx: Tx, agent: Graph, input: Input, /, config: Config = None, **settings: Unpack[Settings]
    ) -> State: ...
    @overload
    def invoke(
        self, agent: Graph, input: Input, /, config: Config = None, *, id: str, **settings: Unpack[WorkflowSettings]
    ) -> State: ...
    def invoke(self, *args: Any, **settings: Any) -> State:
        """Is `agent.invoke`, as a function of a workflow or as the workflow `id`. It raises unless the agent finishes.

        A checkpointer gets the run only after the commit. With an id, the state has the `Result` under "sluice".
        If the id had committed already, the agent is not run, and the only message is its stored answer.
        """
        return finish(self._enter(BLOCKING, *args, **settings))

    @overload
    def ainvoke(
        self, tx: AsyncTx, agent: Graph, input: Input, /, config: Config = None, **settings: Unpack[Settings]
    ) -> Job[State]: ...
    @overload
    def ainvoke(
        self, agent: Graph, input: Input, /, config: Config = None, *, id: str, **settings: Unpack[WorkflowSettings]
    ) -> Job[State]: ...
    def ainvoke(self, *args: Any, **settings: Any) -> Job[State]:
        """Like `invoke`, with `agent.ainvoke`."""
        return self._enter(AWAITING, *args, **settings)

    def _enter(
        self, style: Style, *args: Any, id: str | None = None, require: Iterable[Any] = (), **settings: Any
    ) -> Job[State]:
        options: Any = {name: settings.pop(name) for name in Options.__annotations__ if name in settings}
        tx, args = split_tx(args, id, options, NEW_LINE)
        invocation = Invocation(*args, last_node=f"{self.name}.after_agent", required=names_of(require), **settings)
        return invocation.within(tx, style) if id is None else invocation.alone(self._client, style, id, options)


def _note_structured(response: Any) -> Any:
    """The call with which a model gives a structured answer is never run. The model's own node answers it."""
    run = current("this agent")
    if getattr(response, "structured_response", None) is not None:
        for result in results_in(response.result):
            if call := run.find(result.tool_call_id, result.name or ""):
                call.end(calls.State.SUCCEEDED)
                run.final_tools.add(call.tool)
    return response


async def _run_tool(style: Style, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
    async def execute() -> Any:
        return handler(request) if isinstance(style, Blocking) else await handler(request)

    if request.tool is None or isinstance(request.tool, SluiceTool):
        return await execute()
    run = current("this agent")
    call = run.take(request.tool_call["id"] or "", request.tool.name)
    if request.tool.return_direct:
        run.final_tools.add(call.tool)
    try:
        result = await run.use(style, Use(run, call, None, None), execute)
    except NothingChanged as refusal:
        return ToolMessage(str(refusal), tool_call_id=call.id, name=call.tool, status="error")
    except ParentCommand:  # which is how a handoff travels
        call.end(calls.State.SUCCEEDED)
        raise
    if isinstance(result, ToolMessage) and result.status == "error":
        call.end(calls.State.FAILED)
    return result
