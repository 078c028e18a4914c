"""Makes a LangChain agent, or any LangGraph graph with `messages` in its state, a transaction.

sluice = SluiceMiddleware(Client("127.0.0.1:7420"))
agent = create_agent(model, middleware=[sluice])
state = sluice.invoke(agent, {"messages": "Ship order 17."}, id="order/17")
"""

import copy
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import nullcontext
from typing import Any, Unpack

from langchain.agents.middleware import AgentMiddleware, ModelRequest, hook_config
from langchain_core.messages import AIMessage, BaseMessage, ToolMessage, convert_to_messages
from langchain_core.runnables import RunnableConfig, ensure_config
from langchain_core.runnables.config import merge_configs
from langchain_core.tools import BaseTool
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.errors import ParentCommand
from langgraph.prebuilt.tool_node import ToolCallRequest, ToolNode
from langgraph.pregel import Pregel
from langgraph.types import Command, Interrupt, StateSnapshot
from pydantic import BaseModel

from ._agent import NothingChanged, choose_tools, current, describe_answer, describe_denial, transact
from ._client import BaseClient
from ._errors import CallError, Code, RefusedError, SluiceError
from ._json import encode
from ._langchain_arguments import parse_strictly
from ._langchain_claims import ThreadClaims
from ._langchain_history import BufferedSaver, sole_use
from ._langchain_run import GraphRun, ModelRecord, catalog_call, last_ai_message
from ._langchain_streams import require_whole_streams
from ._provisional import after_commit, later, provisional
from ._signature import plain
from ._style import Awaiting, Blocking, Style, finish
from ._tx import BaseTx
from ._types import Options, Placeholder

__all__ = ["SluiceMiddleware"]

State = dict[str, Any]
Graph = Pregel[Any, Any, Any, Any]

_PLACEHOLDER = re.compile(r"\{\{sluice:[\w:]+\}\}")


def _current() -> GraphRun:
    return current(GraphRun)


class _CatalogTool(BaseTool):
    # LangChain injects a call's id only into tools whose schema is a class.
    def run(self, *args: Any, **kwargs: Any) -> Any:
        token = catalog_call.set(kwargs.get("tool_call_id") or "")
        try:
            return super().run(*args, **kwargs)
        finally:
            catalog_call.reset(token)

    async def arun(self, *args: Any, **kwargs: Any) -> Any:
        token = catalog_call.set(kwargs.get("tool_call_id") or "")
        try:
            return await super().arun(*args, **kwargs)
        finally:
            catalog_call.reset(token)

    def _run(self, /, **arguments: Any) -> str:
        return finish(self._call(Blocking(), arguments))

    async def _arun(self, /, **arguments: Any) -> str:
        return await self._call(Awaiting(), arguments)

    async def _call(self, style: Style, arguments: State) -> str:
        run, id = _current(), catalog_call.get()
        run.check()
        repeat = ensure_config().get("configurable", {}).get("sluice_repeat") is True
        try:
            told = await run.call(style, id, self.name, arguments, repeat)
        except (RefusedError, CallError) as error:
            if not id:
                raise  # to the graph's own code, which would not read a message
            return run.tell_refusal(id, error)
        if run.changes_something(self.name):
            run.note_change(id)
        return told


class SluiceMiddleware(AgentMiddleware[Any, Any, Any]):
    """Gives an agent the catalog's tools, or those named, and one to abort with.

    Without a client there is only the one to abort with. For a graph of your own, give its `ToolNode` this object's
    `tools`, `wrap_tool_call` and `awrap_tool_call`.
    """

    def __init__(self, client: BaseClient | None = None, tools: Sequence[str] | None = None):
        self._client = client
        self.tools = [
            _CatalogTool(name=tool.name, description=tool.description, args_schema={"properties": {}, **tool.schema})
            for tool in choose_tools(client, tools)
        ]

    def finish(self) -> None:
        """Says that the work is done, so that the workflow commits when its graph ends without a model's final answer.

        Call it from the node or tool that decides so.
        """
        _current().declared_finished = True

    def wrap_model_call(self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Any]) -> Any:
        """Notes which tools end the agent's loop."""
        direct = (tool.name for tool in request.tools if isinstance(tool, BaseTool) and tool.return_direct)
        _current().direct_tools.update(direct)
        return handler(request)

    async def awrap_model_call(self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Any]) -> Any:
        return await self.wrap_model_call(request, handler)

    def wrap_tool_call(self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
        """Records the agent's own tools, and tells the model of a function's refusal."""
        return finish(_run_tool(Blocking(), request, handler))

    async def awrap_tool_call(self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
        return await _run_tool(Awaiting(), request, handler)

    @hook_config(can_jump_to=["model"])
    def after_agent(self, state: Any, runtime: Any) -> State | None:
        """Aborts if the agent did not finish. It also sees an agent that is a tool or a node of another."""
        last = last_ai_message(state["messages"])
        if last is not None and last.invalid_tool_calls and not last.tool_calls:
            return {"jump_to": "model"}  # whose node tells the model what was malformed
        _current().require_finished_agent(state)
        return None

    @hook_config(can_jump_to=["model"])
    async def aafter_agent(self, state: Any, runtime: Any) -> State | None:
        return self.after_agent(state, runtime)

    def invoke(
        self,
        agent: Graph,
        input: Mapping[str, Any],
        config: RunnableConfig | None = None,
        *,
        id: str | None = None,
        context: Any = None,
        on_event: Callable[[Any], object] | None = None,
        stream_mode: str = "messages",
        **options: Unpack[Options],
    ) -> State:
        """Runs `agent.invoke` as a part of the current workflow, or as the workflow `id`, and returns its state.

        The workflow commits only if the model gave its final answer. A checkpointer gets the run only after that.
        `on_event` is given what `agent.stream` yields for `stream_mode`, and a `Retraction` if that is withdrawn.
        With an id, the state has the `Result` under "sluice". If the id had committed already, the agent is not run,
        and the only message is its stored answer.
        """
        invocation = _Invocation(Blocking(), agent, input, config, context, on_event, stream_mode)
        return finish(invocation.transact(self._client, id, options))

    async def ainvoke(
        self,
        agent: Graph,
        input: Mapping[str, Any],
        config: RunnableConfig | None = None,
        *,
        id: str | None = None,
        context: Any = None,
        on_event: Callable[[Any], object] | None = None,
        stream_mode: str = "messages",
        **options: Unpack[Options],
    ) -> State:
        """Like `invoke`, with `agent.ainvoke`."""
        invocation = _Invocation(Awaiting(), agent, input, config, context, on_event, stream_mode)
        return await invocation.transact(self._client, id, options)


async def _run_tool(style: Style, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Any]) -> Any:
    run, call = _current(), request.tool_call
    id = call["id"] or ""
    if request.tool is not None and request.tool.return_direct:
        run.direct_calls.add(id)  # its agent may be one that `_node_tools` cannot find

    async def body() -> Any:
        try:
            return handler(request) if isinstance(style, Blocking) else await handler(request)
        except ParentCommand as handoff:  # which is no failure
            return handoff

    is_async = isinstance(style, Awaiting) and getattr(request.tool, "coroutine", None) is not None
    try:
        result = await run.run_tool(style, id, call["name"], call["args"], body, is_async)
    except NothingChanged as refusal:
        return ToolMessage(str(refusal), tool_call_id=id, name=call["name"], status="error")
    if isinstance(result, ParentCommand):
        raise result
    if isinstance(result, ToolMessage):
        run.note_status(result)
    if isinstance(result, ToolMessage) and _PLACEHOLDER.fullmatch(result.text):
        result = result.model_copy(update={"content": describe_answer(Placeholder(result.text))})
        run.note_result(result)
    return result


class _Invocation:
    """One call of `invoke`. Its loop runs again in each repair."""

    def __init__(
        self,
        style: Style,
        agent: Graph,
        input: Mapping[str, Any],
        config: RunnableConfig | None,
        context: Any,
        on_event: Callable[[Any], object] | None,
        stream_mode: str,
    ):
        _refuse_unsafe(agent, input, config)
        ModelRecord.install()
        parse_strictly()
        require_whole_streams()
        self._style, self._agent, self._context = style, agent, context
        self._input, self._config = copy.deepcopy(dict(input)), ensure_config(config)
        self._on_event, self._stream_mode = on_event, stream_mode
        self._thread = self._config.get("configurable", {}).get("thread_id")
        if isinstance(agent.checkpointer, BaseCheckpointSaver) and self._thread is None:
            raise SluiceError("a graph with a checkpointer needs a thread_id in its config", Code.INVALID)

    async def transact(self, client: BaseClient | None, id: str | None, options: Options) -> State:
        with sole_use(self._agent.checkpointer, self._config) if id else nullcontext():
            identity = _identify(self._input) if id else None
            result, state = await transact(client, self._style, self._loop, id, identity, options)
        if result is None:
            return state or {}
        if state is None:
            stored = dict(result.value)
            state = {"messages": [AIMessage(stored.pop("text"))], **stored}
        return {**state, "sluice": result}

    async def _loop(self, tx: BaseTx) -> tuple[State, State]:
        run, store = GraphRun(tx), self._agent.checkpointer
        for tool in _node_tools(self._agent):
            run.node_tools.add(tool.name)
            if _is_schema(tool):
                run.node_schemas.add(tool.name)
            if tool.return_direct:
                run.direct_node_tools.add(tool.name)
        config = merge_configs(self._config, {"callbacks": [run]})
        with run.entered():
            if not isinstance(store, BaseCheckpointSaver):
                if tx.submitted:  # a graph can go on from an interrupt only with a checkpointer
                    config = merge_configs({"configurable": {"thread_id": "workflow"}}, config)
                state = await self._play(run, InMemorySaver() if tx.submitted else None, config)
                return state, _answer(state)
            run.take_history((id(store), self._thread))
            claims = ThreadClaims(store, self._thread, tx, self._style)
            saver = BufferedSaver(store, self._config, isinstance(self._style, Blocking))
            await saver.open(claims)
            state = await self._play(run, saver, config)
            tx._run.cleanups.append(later(claims.release))
            await saver.claim(claims, tx.attempt.id)
            after_commit(lambda: finish(saver.flush()) if isinstance(self._style, Blocking) else saver.flush())
        return state, _answer(state)

    async def _play(self, run: GraphRun, saver: BaseCheckpointSaver[Any] | None, config: RunnableConfig) -> State:
        """Streams the graph, since `invoke` would hide `interrupt_before` and `interrupt_after`."""
        graph = self._agent.copy({"checkpointer": saver or False})  # None would inherit an enclosing graph's
        show = provisional(self._on_event) if self._on_event else None
        modes: Any = list({"updates", "values", *([self._stream_mode] if show else [])})
        input: Any = copy.deepcopy(self._input)
        while True:
            ending = _Ending(show, self._stream_mode)
            if isinstance(self._style, Blocking):
                for event in graph.stream(input, config, context=self._context, stream_mode=modes):
                    ending.take(event)
            else:
                async for event in graph.astream(input, config, context=self._context, stream_mode=modes):
                    ending.take(event)
            if ending.interrupts is None:
                run.require_finished_graph(ending.state)
                return ending.state
            config = merge_configs(config)
            config.get("configurable", {}).pop("checkpoint_id", None)  # or it would start from there again
            input = await self._resume(run, graph, config, list(ending.interrupts.values()))

    async def _resume(
        self, run: GraphRun, graph: Graph, config: RunnableConfig, interrupts: list[Interrupt]
    ) -> Command[Any] | None:
        """Puts each interrupt's value to a person, and returns the input with which the graph goes on."""
        if not run.tx.submitted:
            run.refuse(
                "the agent was interrupted, and half its work must not commit. Only a submitted workflow can pause"
            )
        run.check()
        if interrupts:
            interrupts.sort(key=lambda one: encode(plain(one.value)))  # their ids differ in each run
            return Command(resume={one.id: _ask(run, plain(one.value)) for one in interrupts})
        thread: RunnableConfig = {"configurable": {"thread_id": config["configurable"]["thread_id"]}}
        if isinstance(self._style, Blocking):
            snapshot = graph.get_state(thread, subgraphs=True)
        else:
            snapshot = await graph.aget_state(thread, subgraphs=True)
        if run.tx.pause({"continue_with": run.calls_to_show(list(_conversations(snapshot)))}) is not True:
            run.tx.abort("the person did not let the graph continue")
        return None


class _Ending:
    """How a graph's stream ended."""

    def __init__(self, show: Callable[[Any], None] | None, shown_mode: str):
        self._show, self._shown_mode = show, shown_mode
        self.state: State = {}
        self.interrupts: dict[str, Interrupt] | None = None  # by id; empty at a static interrupt

    def take(self, event: Any) -> None:
        mode, payload = event
        if self._show and mode == self._shown_mode:
            self._show(payload)
        if mode in ("updates", "values") and "__interrupt__" in payload:
            self.interrupts = {**(self.interrupts or {}), **{one.id: one for one in payload["__interrupt__"]}}
        if mode == "values":
            self.state = payload


def _node_tools(graph: Graph) -> Iterator[BaseTool]:
    """Yields the tools in the `ToolNode`s of a graph and its subgraphs."""
    for own in (graph, *(subgraph for _, subgraph in graph.get_subgraphs(recurse=True))):
        for node in getattr(own, "nodes", {}).values():
            if isinstance(node.bound, ToolNode):
                yield from node.bound.tools_by_name.values()


def _is_schema(tool: BaseTool) -> bool:
    """A `ToolNode` makes a tool of a response's class too. Running that tool would only construct the response."""
    function = getattr(tool, "func", None)
    return isinstance(function, type) and issubclass(function, BaseModel)


def _conversations(snapshot: StateSnapshot) -> Iterator[list[BaseMessage]]:
    """Yields the messages of a graph, and of each subgraph that is interrupted within it."""
    messages = snapshot.values.get("messages") if isinstance(snapshot.values, dict) else None
    if isinstance(messages, list):
        yield [message for message in messages if isinstance(message, BaseMessage)]
    for task in snapshot.tasks:
        if isinstance(task.state, StateSnapshot):
            yield from _conversations(task.state)


def _ask(run: GraphRun, question: Any) -> Any:
    """Lets a person answer `HumanInTheLoopMiddleware` as in the other frameworks: with true, or else with a no."""
    answer = run.tx.pause(question)
    if not (isinstance(question, dict) and {"action_requests", "review_configs"} <= question.keys()):
        return answer
    if isinstance(answer, dict) and "decisions" in answer:
        return answer
    decision = {"type": "approve"} if answer is True else {"type": "reject", "message": describe_denial(answer)}
    return {"decisions": [decision for _ in question["action_requests"]]}


def _refuse_unsafe(agent: Graph, input: object, config: RunnableConfig | None) -> None:
    if not isinstance(input, Mapping):
        raise SluiceError("the input must be a dict: to pause for a person, submit the workflow", Code.INVALID)
    if agent.cache is not None:
        raise SluiceError("a cached node would skip its calls: compile the graph without a cache", Code.INVALID)
    if agent.checkpointer and "__pregel_checkpointer" in ensure_config(config).get("configurable", {}):
        raise SluiceError(
            "an enclosing graph would resume this one after calls that were undone: compile it without a checkpointer",
            Code.INVALID,
        )


def _identify(input: State) -> State:
    """Returns all of the input, as the workflow's. Messages lose only their ids, which are often random."""
    given = input.get("messages", [])
    messages: list[BaseMessage] = convert_to_messages(given if isinstance(given, list) else [given])
    return {**input, "messages": [message.model_dump(mode="json", exclude={"id"}) for message in messages]}


def _answer(state: State) -> State:
    answer = {"text": str(state["messages"][-1].text) if state["messages"] else ""}
    if "structured_response" in state:
        answer["structured_response"] = state["structured_response"]
    return answer
