"""Fails a model request whose stream was cut off, which LangChain would take for a whole response.

The error is raised within the request, so nothing is recorded, and a middleware may ask again.
"""

import json
from collections.abc import Mapping
from typing import Any

from langchain_core.exceptions import IncompleteStreamError
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk
from langchain_core.outputs import ChatGenerationChunk
from langchain_core.outputs.chat_generation import merge_chat_generation_chunks

from ._agent import running
from ._errors import Code, SluiceError
from ._langchain_run import GraphRun, has_ending

_check_chunks = BaseChatModel._raise_if_stream_incomplete
_check_last_event = BaseChatModel._raise_if_finish_event_incomplete


def require_whole_streams() -> None:
    """Outside a workflow it changes nothing."""
    setattr(BaseChatModel, "_raise_if_stream_incomplete", _require_whole_chunks)  # noqa: B010
    setattr(BaseChatModel, "_raise_if_finish_event_incomplete", _require_last_event)  # noqa: B010


def _require_whole_chunks(model: BaseChatModel, chunks: list[ChatGenerationChunk]) -> None:
    _check_chunks(model, chunks)
    merged = merge_chat_generation_chunks(chunks) if isinstance(running(), GraphRun) else None
    if merged and isinstance(merged.message, AIMessageChunk):
        _require_ending(merged.message.response_metadata)
        if model.output_version == "v0" and merged.message.response_metadata.get("object") == "response":
            raise SluiceError(
                'with output_version="v0", a stream of the Responses API does not tell commentary from a final answer. '
                "Make the model with another output_version, or with disable_streaming=True",
                Code.INVALID,
            )
        if tool := _guessed_call(merged.message):
            raise IncompleteStreamError(f"the model's call of {tool} was cut short in its arguments")


def _require_last_event(model: BaseChatModel, event: Any) -> None:
    """Is for `stream_events`, which guesses no arguments."""
    _check_last_event(model, event)
    _require_ending({**event.get("metadata", {}), **event})


def _require_ending(metadata: Mapping[str, Any]) -> None:
    """A scripted model names no provider and gives no reasons, and has no connection to lose."""
    run = running()
    if isinstance(run, GraphRun) and not has_ending(metadata) and (metadata.get("model_provider") or run.heard_ending):
        raise IncompleteStreamError(
            "the model's stream was cut short, or gave no reason for its end. "
            "If its server never gives one, make the model with disable_streaming=True"
        )


def _guessed_call(response: AIMessageChunk) -> str | None:
    """Finds a call whose JSON LangChain has completed: of `{"cents": 12500}`, `{"cents": 125` would pay 125."""
    malformed = [call["args"] for call in response.invalid_tool_calls]
    for call in response.tool_call_chunks:
        try:
            json.loads(call["args"] or "{}", strict=False)
        except ValueError:
            if call["args"] not in malformed:
                return call["name"] or "a tool"
    return None
