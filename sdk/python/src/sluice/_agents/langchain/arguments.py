"""Finds what LangChain's parser loses of a model's arguments: a name that is there twice, or a long number's digits."""

import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from langchain_core.messages import AIMessage
from langchain_core.output_parsers import openai_tools

from ..arguments import as_written, has_float
from ..run import running

_WRITTEN = "sluice_arguments"  # in a response's metadata, so that it is recorded too
_parsed: ContextVar[list[str]] = ContextVar("sluice.parsed")


def repeats_a_name(response: AIMessage) -> bool:
    return any(map(_repeats, _texts_in(response)))


def _texts_in(response: AIMessage) -> list[str]:
    """Returns the text of each call's arguments, where a provider's integration has kept it."""
    blocks = [block for block in response.content if isinstance(block, dict)]
    blocks += [call.get("function") or {} for call in response.additional_kwargs.get("tool_calls") or []]
    texts = [block.get(field) for block in blocks for field in ("arguments", "partial_json")]
    return [text for text in texts if isinstance(text, str)]


@contextmanager
def parsed_texts() -> Iterator[list[str]]:
    """Collects the arguments that LangChain parses within it."""
    texts: list[str] = []
    token = _parsed.set(texts)
    try:
        yield texts
    finally:
        _parsed.reset(token)


def keep_long_numbers(response: AIMessage, texts: Sequence[str]) -> None:
    """Notes in a response the text of each call's arguments, if any has a number that becomes a float."""
    left = [text for text in texts or _texts_in(response) if as_written(text)]
    if not any(has_float(json.loads(text)) for text in left):
        return
    written = response.response_metadata[_WRITTEN] = []
    for call in response.tool_calls:
        index = next((i for i, text in enumerate(left) if json.loads(text) == call["args"]), None)
        written.append("" if index is None else left.pop(index))


def kept_texts(response: AIMessage) -> list[str]:
    """Returns what `keep_long_numbers` has noted, in the order of the response's calls."""
    return list(response.response_metadata.get(_WRITTEN, ()))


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
        _parsed.get([]).append(text)
        return json.loads(text, **options)


def parse_strictly() -> None:
    """Makes such a call a malformed one, for chat completions, whose text LangChain parses and then discards."""
    setattr(openai_tools, "json", _StrictJSON())  # noqa: B010
