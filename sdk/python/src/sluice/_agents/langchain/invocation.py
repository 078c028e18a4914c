"""Plays a graph within a workflow: its stream, its pauses and its history."""

import copy
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from langchain_core.callbacks import BaseCallbackManager
from langchain_core.messages import AIMessage, BaseMessage, convert_to_messages
from langchain_core.runnables import RunnableConfig, ensure_config
from langchain_core.runnables.config import merge_configs, var_child_runnable_config
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.pregel import Pregel
from langgraph.types import Command, Interrupt, StateSnapshot

from ..._errors import Code, SluiceError
from ..._tx.provisional import later
from ..._types import Options
from ..._values.codec import plain
from ..._values.json import encode
from ..._wire.style import Blocking, Job, Style, finish
from ..._worker.client import BaseClient
from ..alone import run_alone
from ..loan import lend
from ..run import describe_denial
from .checkpoints import scratch_saver
from .claims import ThreadClaims
from .history import BufferedSaver, sole_use
from .models import record_models
from .run import NEW_LINE, GraphRun, run_in

State = dict[str, Any]
Graph = Pregel[Any, Any, Any, Any]


class Invocation:
    """One call of `invoke`. If it has an id, its loop runs again in each repair."""

    def __init__(
        self,
        agent: Graph,
        input: Mapping[str, Any],
        config: RunnableConfig | None = None,
        *,
        last_node: str,
        required: Sequence[str],
        context: Any = None,
        on_event: Callable[[Any], object] | None = None,
        stream_mode: str = "messages",
    ):
        """`last_node` is the one that the middleware adds to the loop of `create_agent`."""
        self._config = _detached(ensure_config(config))
        _refuse_unsafe(agent, input, self._config)
        record_models()
        self._agent, self._is_agent, self._required = agent, last_node in agent.nodes, required
        self._input, self._context = copy.deepcopy(dict(input)), context
        self._on_event, self._stream_mode = on_event, stream_mode
        self._thread = self._config.get("configurable", {}).get("thread_id")
        if isinstance(agent.checkpointer, BaseCheckpointSaver) and self._thread is None:
            raise SluiceError("a graph with a checkpointer needs a thread_id in its config", Code.INVALID)

    async def alone(self, client: BaseClient | None, style: Style, id: str, options: Options) -> State:
        with sole_use(self._agent.checkpointer, self._config):
            result, state = await run_alone(client, style, self.within, _answer, id, _identify(self._input), options)
        if state is None:
            stored = dict(result.value)
            state = {"messages": [AIMessage(stored.pop("text"))], **stored}
        return {**state, "sluice": result}

    def within(self, tx: Any, style: Style) -> Job[State]:
        lending = lend(tx, style, NEW_LINE, "await middleware.ainvoke(tx, agent, input)")

        async def play() -> State:
            async with lending as loan:
                with _inheriting_nothing():
                    return await self._with_history(GraphRun(loan, self._required, self._is_agent), style)

        return play()

    async def _with_history(self, run: GraphRun, style: Style) -> State:
        loan, store = run.loan, self._agent.checkpointer
        config = merge_configs(self._config, {"callbacks": [run]})
        if not isinstance(store, BaseCheckpointSaver):
            if loan.tx.submitted:  # a graph can go on from an interrupt only with a checkpointer
                config = merge_configs({"configurable": {"thread_id": "workflow"}}, config)
            with run.entered():
                return await self._play(run, style, scratch_saver() if loan.tx.submitted else None, config)
        claims = ThreadClaims(store, self._thread, loan.state, style)
        saver = BufferedSaver(store, self._config, isinstance(style, Blocking))
        with run.entered():
            run.take_history((id(store), self._thread))
            with _trying_again(run):
                await saver.open(claims)
            state = await self._play(run, style, saver, config)
        loan.run.cleanups.append(later(claims.release))
        with _trying_again(run):
            await saver.claim(claims, loan.state.info.id)
        loan.tx.after_commit(lambda: finish(saver.flush()) if isinstance(style, Blocking) else saver.flush())
        return state

    async def _play(self, run: GraphRun, style: Style, saver: Any, config: RunnableConfig) -> State:
        """Streams the graph, since `invoke` would hide `interrupt_before` and `interrupt_after`."""
        graph = self._agent.copy({"checkpointer": saver or False})  # None would inherit an enclosing graph's
        show = run.loan.stream(self._on_event) if self._on_event else None
        modes: Any = list({"updates", "values", *([self._stream_mode] if show else [])})
        input: Any = copy.deepcopy(self._input)
        while True:
            ending = _Ending(show, self._stream_mode)
            if isinstance(style, Blocking):
                for event in graph.stream(input, config, context=self._context, stream_mode=modes):
                    ending.take(event)
            else:
                async for event in graph.astream(input, config, context=self._context, stream_mode=modes):
                    ending.take(event)
            if ending.interrupts is None:
                return ending.state
            config = merge_configs(config)
            config.get("configurable", {}).pop("checkpoint_id", None)  # or it would start from there again
            input = await self._resume(run, style, graph, config, list(ending.interrupts.values()))

    async def _resume(
        self, run: GraphRun, style: Style, graph: Graph, config: RunnableConfig, interrupts: list[Interrupt]
    ) -> Command[Any] | None:
        """Puts each interrupt's value to a person, and returns the input with which the graph goes on."""
        run.require_pausable()
        if interrupts:
            interrupts.sort(key=lambda one: encode(plain(one.value)))  # their ids differ in each run
            return Command(resume={one.id: _ask(run, plain(one.value)) for one in interrupts})
        thread: RunnableConfig = {"configurable": {"thread_id": config["configurable"]["thread_id"]}}
        if isinstance(style, Blocking):
            snapshot = graph.get_state(thread, subgraphs=True)
        else:
            snapshot = await graph.aget_state(thread, subgraphs=True)
        if run.pause({"continue_with": run.calls_to_show(list(_conversations(snapshot)))}) is not True:
            run.loan.tx.abort("the person did not let the graph continue")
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
    exact = run.unrounded_question(question)
    if not (isinstance(question, dict) and {"action_requests", "review_configs"} <= question.keys()):
        return run.pause(exact)
    for rounded, request in zip(question["action_requests"], exact["action_requests"], strict=True):
        if isinstance(words := request.get("description"), str):
            request["description"] = words.replace(str(rounded.get("args")), str(request.get("args")))
    answer = run.pause(exact)
    if isinstance(answer, dict) and "decisions" in answer:
        return answer
    decision = {"type": "approve"} if answer is True else {"type": "reject", "message": describe_denial(answer)}
    return {"decisions": [decision for _ in question["action_requests"]]}


def _detached(config: RunnableConfig) -> RunnableConfig:
    """An agent with a `tx` of its own is no subgraph of the agent whose tool runs it. It pauses by itself."""
    outer, callbacks, inherited = run_in(config), config.get("callbacks"), config.get("configurable", {})
    if outer is None or not isinstance(callbacks, BaseCallbackManager):
        return config
    callbacks = callbacks.copy()
    callbacks.remove_handler(outer)
    own = {name: value for name, value in inherited.items() if not name.startswith(("__pregel", "checkpoint_"))}
    return {**config, "configurable": own, "callbacks": callbacks}


@contextmanager
def _trying_again(run: GraphRun) -> Iterator[None]:
    """Ends the attempt at a conflict on the thread, which a caller would take for an agent that did not finish."""
    try:
        yield
    except SluiceError as error:
        if error.retryable:
            run.loan.tx.abort(error)
        raise


@contextmanager
def _inheriting_nothing() -> Iterator[None]:
    token = var_child_runnable_config.set(None)
    try:
        yield
    finally:
        var_child_runnable_config.reset(token)


def _refuse_unsafe(agent: Graph, input: object, config: RunnableConfig) -> None:
    if not isinstance(input, Mapping):
        raise SluiceError("the input must be a dict: to pause for a person, submit the workflow", Code.INVALID)
    if agent.cache is not None:
        raise SluiceError("a cached node would skip its calls: compile the graph without a cache", Code.INVALID)
    if agent.checkpointer and "__pregel_checkpointer" in config.get("configurable", {}):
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
