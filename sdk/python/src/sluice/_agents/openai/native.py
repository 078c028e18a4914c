"""Reaches the tools of the OpenAI Agents SDK that are not functions: custom tools, shells, patches and computers.

The SDK turns the exceptions of most of them into text, and has no hook beneath that. So the class that runs each kind
is given a copy of the tool, whose code goes through the agent's run. Outside an agent's run nothing changes.
"""

import copy
import functools
import inspect
import itertools
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import agents
from agents.run_internal import tool_actions

from ..._wire.style import AWAITING
from ..calls import Call
from ..endings import member_of
from ..functions import Work
from ..loan import as_transactional
from ..run import AgentRun, NothingChanged, Use
from .items import members_of, texts_in

TOOLS = (agents.CustomTool, agents.ShellTool, agents.LocalShellTool, agents.ApplyPatchTool)

CurrentRun = Callable[[], AgentRun | None]


class Words(list[str]):
    """The texts in the result of such a tool that the SDK passes on to the model."""

    def are_in(self, output: Any) -> bool:
        return all(any(words in text for text in texts_in(output)) for words in self if words)


@functools.cache
def watch_native_tools(current: CurrentRun) -> None:
    _watch(tool_actions.CustomToolAction, "custom_tool", "on_invoke_tool", current)
    _watch(tool_actions.ShellAction, "shell_tool", "executor", current)
    _watch(tool_actions.LocalShellAction, "local_shell_tool", "executor", current)
    _watch(tool_actions.ApplyPatchAction, "apply_patch_tool", "editor", current)
    act = tool_actions.ComputerAction._execute_action_and_capture

    async def watched(computer: Any, item: Any) -> Any:
        run = current()
        return await (_use(run, item, "computer", 0, act, (computer, item)) if run else act(computer, item))

    setattr(tool_actions.ComputerAction, "_execute_action_and_capture", staticmethod(watched))  # noqa: B010


def _watch(action: Any, tool_field: str, code_field: str, current: CurrentRun) -> None:
    execute = action.execute

    async def watched(*, call: Any, **others: Any) -> Any:
        if (run := current()) and getattr(getattr(call, tool_field), code_field) is not None:
            call, tool = copy.copy(call), copy.copy(getattr(call, tool_field))
            setattr(tool, code_field, _watched_code(run, call.tool_call, tool, getattr(tool, code_field)))
            setattr(call, tool_field, tool)
        return await execute(call=call, **others)

    action.execute = staticmethod(watched)


def _watched_code(run: AgentRun, item: Any, tool: Any, code: Any) -> Any:
    """Returns what stands for a tool's code in one call. A patch runs its editor once for each of its operations."""
    parts = itertools.count()

    async def invoke(method: str | None, *args: Any) -> Any:
        try:
            return await _use(run, item, tool.name, next(parts), getattr(code, method) if method else code, args)
        except NothingChanged as refusal:
            if isinstance(tool, agents.ShellTool | agents.ApplyPatchTool):
                raise  # so that the SDK marks the call as failed, and makes no further operation
            return str(refusal)

    if isinstance(tool, agents.ApplyPatchTool):
        methods = ("create_file", "update_file", "delete_file")
        return SimpleNamespace(**{method: functools.partial(invoke, method) for method in methods})
    return functools.partial(invoke, None)


async def _use(run: AgentRun, item: Any, tool: str, part: int, code: Callable[..., Any], args: Any) -> Any:
    """Runs one part of a call. Code that has a parameter named `tx` is given one."""
    call = run.take(str(member_of(item, "call_id")), tool)
    words = call.result if part else Words()
    given = {name: value for name, value in members_of(item).items() if name not in ("id", "call_id")}
    use = Use(run, call, [given, part], None, part)

    async def execute() -> Any:
        if "tx" in inspect.signature(code).parameters:
            do = as_transactional(tool, code, lambda tx: code(*args, tx=tx))
            return await run.make(AWAITING, use, Work(tool, do, use.given))
        value = code(*args)
        return await value if inspect.isawaitable(value) else value

    try:
        value = await run.use(AWAITING, use, execute)
    except Exception:
        _require_unchanged(run, call)
        raise
    call.result = Words([*words, *_words_to_show(item, value)])
    return value


def _require_unchanged(run: AgentRun, call: Call) -> None:
    if call.changed:
        run.fail(f"an operation of {call.tool} failed after it had changed something through Sluice")


def _words_to_show(call: Any, value: Any) -> list[str]:
    """Returns the texts in a tool's value that the SDK passes on to the model."""
    kind = member_of(call, "type")
    if kind == "apply_patch_call":
        text = value if isinstance(value, str) else member_of(value, "output")
        return [text] if isinstance(text, str) else []
    if kind != "shell_call":
        return [str(value)] if kind == "custom_tool_call" or isinstance(value, str) else []
    outputs = value.output if isinstance(value, agents.ShellResult) else [{"stdout": str(value)}]
    texts = [str(text) for one in outputs for name in ("stdout", "stderr") if (text := member_of(one, name))]
    limits = [member_of(owner, "max_output_length") for owner in (member_of(call, "action"), value)]
    if lengths := [max(limit, 0) for limit in limits if isinstance(limit, int)]:
        return [text[: min(lengths)] for text in texts[:1]]
    return texts
