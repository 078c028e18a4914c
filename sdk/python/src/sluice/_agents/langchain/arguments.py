"""Finds a model's arguments that have the same name twice, of which LangChain would silently keep the last."""

import json
from typing import Any

from langchain_core.messages import AIMessage
from langchain_core.output_parsers import openai_tools

from ..run import running


def repeats_a_name(response: AIMessage) -> bool:
    """Looks at the text of the arguments, where a provider's integration has kept it."""
    blocks = [block for block in response.content if isinstance(block, dict)]
    blocks += [call.get("function") or {} for call in response.additional_kwargs.get("tool_calls") or []]
    return any(_repeats(block.get(field)) for block in blocks for field in ("arguments", "partial_json"))


def _repeats(text: object) -> bool:
    if not isinstance(text, str):
        return False
    repeated = False

    def note(members: list[tuple[str, Any]]) -> None:
        nonlocal repeated
        repeated |= len(dict(members)) < len(members)

    try:
        json.loads(text, strict=False, object_pairs_hook=note)
    except ValueError:
        return False  # LangChain reports it as malformed
    return repeated


class _StrictJSON:
    """Stands in for the module `json` in LangChain's parser of tool calls. Outside a workflow it changes nothing."""

    def __getattr__(self, name: str) -> Any:
        return getattr(json, name)

    def loads(self, text: str, **options: Any) -> Any:
        if running() is not None and _repeats(text):
            raise json.JSONDecodeError("an object has the same name twice", text, 0)
        return json.loads(text, **options)


def parse_strictly() -> None:
    """Makes such a call a malformed one, for chat completions, whose text LangChain parses and then discards."""
    setattr(openai_tools, "json", _StrictJSON())  # noqa: B010
