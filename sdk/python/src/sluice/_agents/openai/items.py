"""Reads the items of a request or a response of the OpenAI Agents SDK."""

import itertools
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from pydantic import BaseModel

from ..calls import Asked, Prompt
from ..endings import member_of

CALL_TYPES = {
    *("function_call", "custom_tool_call", "shell_call"),
    *("local_shell_call", "apply_patch_call", "computer_call"),
}
_QUOTED_ITEM = re.compile(r"^\d+\. (\{.*\})$", re.MULTILINE)


def prompt_of(request: dict[str, Any]) -> Prompt:
    """Each result in it is a whole item."""
    items = [] if isinstance(request["input"], str) else list(request["input"])
    since = itertools.takewhile(lambda item: item.get("type") not in CALL_TYPES, reversed(items))
    return Prompt(
        calls=[_asked(item) for item in items if item.get("type") in CALL_TYPES],
        results=list(_results(items)),
        latest=[item["call_id"] for item in since if _is_result(item)],
        others=[item.get("content") for item in items],
    )


def _is_result(item: Any) -> bool:
    """The result of a patch may have no output."""
    return "call_id" in item and ("output" in item or item.get("type") == "apply_patch_call_output")


def _results(items: list[Any]) -> Iterator[tuple[str, Any]]:
    """Yields each result with its id. `nest_handoff_history` quotes them in a message, one to a line."""
    for item in items:
        if _is_result(item):
            yield item["call_id"], item
        elif isinstance(item.get("content"), str):
            for quoted in _QUOTED_ITEM.findall(item["content"]):
                with suppress(ValueError):
                    yield from _results([json.loads(quoted)])


def calls_in(response: Any) -> list[Asked]:
    """Returns the calls that are for the client, one for each id."""
    calls = [item for item in response.output if item.type in CALL_TYPES and _awaits_result(item, response.output)]
    return list({item.call_id: _asked(item) for item in calls}.values())


def _asked(item: Any) -> Asked:
    tool = member_of(item, "name") or str(member_of(item, "type")).removesuffix("_call")
    return str(member_of(item, "call_id")), str(tool), member_of(item, "arguments")


def is_cut_or_empty(response: Any) -> bool:
    said = [item for item in response.output if item.type != "reasoning"]
    if any(getattr(item, "status", None) == "incomplete" for item in said):
        return True
    return not any(_is_answer(item) or _awaits_result(item, said) for item in said)


def _awaits_result(item: Any, said: list[Any]) -> bool:
    """Reports whether an item is a call for the client. One that the provider has made, such as a search, is not."""
    id = getattr(item, "call_id", None)
    has_result = any(other.type.endswith("_output") and getattr(other, "call_id", None) == id for other in said)
    return item.type == "mcp_approval_request" or (id is not None and not has_result)


def _is_answer(item: Any) -> bool:
    """A message must say that it is complete. Commentary is what a model says while it is still working."""
    if item.type != "message":
        return bool(item.type == "image_generation_call" and item.result)
    has_text = any(part.type == "output_text" and part.text.strip() for part in item.content)
    return has_text and getattr(item, "status", None) == "completed" and getattr(item, "phase", None) != "commentary"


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
