"""The run that the calling code belongs to, so that a function needs no `tx` argument."""

import inspect
import sys
import threading
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any, TypeVar

from ._activation import current_task
from ._races import watch_tasks
from ._tx import AsyncTx, BaseTx, started_calls

X = TypeVar("X", bound=BaseTx)

# Each framework, by how to adapt it.
PYDANTIC_AI = "give the agent capabilities=[Recorded()]"
LANGGRAPH = "run it with SluiceMiddleware.invoke"
OPENAI_AGENTS = "run it with SluiceRunner.run, or in a tool with the run_config of that tool's context"

_current: ContextVar[BaseTx | None] = ContextVar("sluice.tx", default=None)


def current_tx() -> BaseTx | None:
    """Returns None outside a workflow. Tasks inherit it, and so do threads that are given a copy of the context."""
    return _current.get()


def enter(tx: X, function: Callable[[X], Any]) -> Any:
    """Calls a workflow's function as the current run. For an `AsyncTx` the result is to be awaited."""
    tx._run.enclosing_calls = framework_calls()
    tx._run.starting_thread, tx._run.starting_task = threading.get_ident(), current_task()
    # If a transactional function runs this workflow, these calls are none of that function's changes.
    token, calls_token = _current.set(tx), started_calls.set(None)
    try:
        value = function(tx)
    finally:
        _current.reset(token)
        started_calls.reset(calls_token)
    return _await_in(tx, value) if isinstance(tx, AsyncTx) and inspect.isawaitable(value) else value


async def _await_in(tx: BaseTx, job: Awaitable[Any]) -> Any:
    _current.set(tx)  # in the context of the run's own task
    started_calls.set(None)
    watch_tasks(tx._run, tx._changed)
    return await job


def framework_calls() -> dict[str, object]:
    """Returns what stands for the tool call or node that each agent framework is running here, by how to adapt it."""
    calls: dict[str, object] = {}
    if variable := getattr(sys.modules.get("pydantic_ai._run_context"), "_TOOL_FUNCTION_RUN_CONTEXT", None):
        calls[PYDANTIC_AI] = variable.get()
    if variable := getattr(sys.modules.get("langchain_core.runnables.config"), "var_child_runnable_config", None):
        config = variable.get() or {}
        if "langgraph_node" in (config.get("metadata") or ()):
            calls[LANGGRAPH] = config
    if current_span := getattr(sys.modules.get("agents.tracing"), "get_current_span", None):
        span = current_span()
        if span and span.span_data.type in ("agent", "turn", "function"):
            calls[OPENAI_AGENTS] = span
    return {advice: call for advice, call in calls.items() if call is not None}
