"""Reaches the tools of the OpenAI Agents SDK that are not functions: custom tools, shells, patches and computers.

The SDK turns the exceptions of most of them into text, and has no hook beneath that. So the class that runs each kind
is given a copy of the tool, whose code goes through the workflow's run. Outside a workflow nothing changes.
"""

import copy
import functools
import inspect
from collections.abc import Awaitable, Callable, Iterator
from types import SimpleNamespace
from typing import Any

import agents
from agents.run_internal import tool_actions
from pydantic import BaseModel

from ._agent import NothingChanged, member_of

CALL_TYPES = {"custom_tool_call", "shell_call", "local_shell_call", "apply_patch_call", "computer_call"}
TOOLS = (agents.CustomTool, agents.ShellTool, agents.LocalShellTool, agents.ApplyPatchTool)

Runner = Callable[[Any, str, Callable[[], Awaitable[Any]], bool], Awaitable[Any]]
"""Runs a tool's code. It takes the model's call, the tool's name, the code, and whether that continues the call."""


@functools.cache
def watch_native_tools(current_runner: Callable[[], Runner | None]) -> None:
    _watch(tool_actions.CustomToolAction, "custom_tool", "on_invoke_tool", current_runner)
    _watch(tool_actions.ShellAction, "shell_tool", "executor", current_runner)
    _watch(tool_actions.LocalShellAction, "local_shell_tool", "executor", current_runner)
    _watch(tool_actions.ApplyPatchAction, "apply_patch_tool", "editor", current_runner)
    act = tool_actions.ComputerAction._execute_action_and_capture

    async def watched(computer: Any, call: Any) -> Any:
        run = current_runner()
        return await (run(call, "computer", lambda: act(computer, call), False) if run else act(computer, call))

    setattr(tool_actions.ComputerAction, "_execute_action_and_capture", staticmethod(watched))  # noqa: B010


def _watch(action: Any, tool_field: str, code_field: str, current_runner: Callable[[], Runner | None]) -> None:
    execute = action.execute

    async def watched(*, call: Any, **others: Any) -> Any:
        if (run := current_runner()) and getattr(getattr(call, tool_field), code_field) is not None:
            call, tool = copy.copy(call), copy.copy(getattr(call, tool_field))
            setattr(tool, code_field, _watched_code(run, call.tool_call, tool, getattr(tool, code_field)))
            setattr(call, tool_field, tool)
        return await execute(call=call, **others)

    action.execute = staticmethod(watched)


def _watched_code(run: Runner, call: Any, tool: Any, code: Any) -> Any:
    """Returns what stands for a tool's code in one call. A patch runs its editor once for each of its operations."""
    begun = False

    async def invoke(method: str | None, *args: Any) -> Any:
        nonlocal begun

        async def body() -> Any:
            value = (getattr(code, method) if method else code)(*args)
            return await value if inspect.isawaitable(value) else value

        continues, begun = begun, True
        try:
            return await run(call, tool.name, body, continues)
        except NothingChanged as refusal:
            if isinstance(tool, agents.ShellTool | agents.ApplyPatchTool):
                raise  # so that the SDK marks the call as failed, and makes no further operation
            return str(refusal)

    if isinstance(tool, agents.ApplyPatchTool):
        methods = ("create_file", "update_file", "delete_file")
        return SimpleNamespace(**{method: functools.partial(invoke, method) for method in methods})
    return functools.partial(invoke, None)


def words_to_show(call: Any, value: Any) -> list[str]:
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


def texts_in(value: Any) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list):
        for member in value.values() if isinstance(value, dict) else value:
            yield from texts_in(member)


def members_of(item: Any) -> Any:
    """Returns an item as plain data without its empty members, which is the same if it has come from the record."""
    if isinstance(item, BaseModel | dict):
        return {name: members_of(value) for name, value in dict(item).items() if value is not None}
    return [members_of(value) for value in item] if isinstance(item, list) else item
