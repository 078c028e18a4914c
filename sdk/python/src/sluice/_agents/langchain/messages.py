"""Reads LangChain's messages."""

import itertools
import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from langchain_core.load import dumpd
from langchain_core.messages import (
    AIMessage,
    BaseMessage,
    HumanMessage,
    SystemMessage,
    ToolCall,
    ToolMessage,
    convert_to_messages,
)
from langgraph.types import Command

from ..._runs.assignment import digest
from ..calls import Asked, Prompt
from ..endings import why_cut
from ..spellings import Contents

ENDING_FIELDS = ("finish_reason", "stop_reason", "stopReason", "done_reason", "status")
MADE_ID_LENGTH = 9  # which is the only one that Mistral takes


def contents(message: Any) -> Contents | None:
    """Only LangChain's own classes are known to be spelled from their fields alone."""
    if type(message) not in (AIMessage, ToolMessage, HumanMessage, SystemMessage):
        return None
    return (type(message),), [vars(message), message.__pydantic_extra__]


def as_shown(message: BaseMessage) -> str:
    """Leaves out a message's id, which is random, and its token counts, which LangChain alters in a replay."""
    fields = {name: value for name, value in dumpd(message)["kwargs"].items() if name not in ("id", "usage_metadata")}
    return json.dumps(fields, sort_keys=True)


def prompt_of(messages: Sequence[BaseMessage]) -> Prompt:
    since = itertools.takewhile(lambda message: not isinstance(message, AIMessage), reversed(messages))
    return Prompt(
        calls=[call for message in messages if isinstance(message, AIMessage) for call in calls_in(message)],
        results=[(message.tool_call_id, message.text) for message in messages if isinstance(message, ToolMessage)],
        latest=[message.tool_call_id for message in since if isinstance(message, ToolMessage)],
        others=[message.text for message in messages],
    )


def calls_in(response: AIMessage) -> list[Asked]:
    """The malformed ones come last."""
    calls: list[Any] = [*response.tool_calls, *response.invalid_tool_calls]
    return [(call["id"] or "", call["name"] or "a tool", call["args"]) for call in calls]


def name_malformed_calls(response: AIMessage, prompt: Prompt) -> None:
    """Gives an id to each malformed call that has none, since `create_agent` tells a model only of those that have one.

    The id follows from the prompt, so that a repair's later requests are the same.
    """
    for index, call in enumerate(response.invalid_tool_calls):
        if not call["id"]:
            call["id"] = digest(str(index), *prompt.others).hex()[:MADE_ID_LENGTH]


def ending_in(metadata: Mapping[str, Any]) -> object:
    return next(filter(None, map(metadata.get, (*ENDING_FIELDS, "normalized_finish_reason", "finish_state"))), None)


def why_not_whole(response: AIMessage) -> str | None:
    """Each reason that a response gives must fit it."""
    metadata = response.response_metadata
    endings = [metadata[name] for name in ENDING_FIELDS if metadata.get(name)] or [ending_in(metadata)]
    return next(filter(None, (why_cut(ending, bool(calls_in(response))) for ending in endings)), None)


def has_answer(response: AIMessage) -> bool:
    """Commentary is what a model says while it is still working."""

    def phase(block: Any) -> object:
        return isinstance(block, dict) and (block.get("phase") or (block.get("extras") or {}).get("phase"))

    blocks = [response.content] if isinstance(response.content, str) else response.content
    said = [block for block in blocks if phase(block) != "commentary"]
    return bool(response.model_copy(update={"content": said}).text.strip())


def _blocks(message: BaseMessage) -> Iterator[dict[str, Any]]:
    """Yields the provider's own items in a message, wherever its `output_version` has put them."""
    for block in [
        *(message.content if isinstance(message.content, list) else []),
        *(message.additional_kwargs.get("tool_outputs") or []),
    ]:
        if isinstance(block, dict):
            yield block.get("value", {}) if block.get("type") == "non_standard" else block


def other_requests(response: AIMessage) -> dict[str, str]:
    """Returns the type of each item that waits for an answer and is no tool call, by id. LangChain answers none."""
    calls = {call["id"] for call in (*response.tool_calls, *response.invalid_tool_calls)}
    requests = {}
    for block in _blocks(response):
        kind = str(block.get("type"))
        id = block.get("id") if kind.endswith("_request") else kind.endswith("_call") and block.get("call_id")
        if id and id not in calls and block.get("execution") != "server":
            requests[str(id)] = kind
    return requests


def answer_ids(message: BaseMessage) -> Iterator[str]:
    """Yields the ids of the calls and requests that a message answers."""
    if isinstance(message, ToolMessage):
        yield message.tool_call_id
    for block in _blocks(message):
        if str(block.get("type")).endswith(("_output", "_response")):
            yield str(block.get("approval_request_id") or block.get("call_id"))


def unanswered(messages: Sequence[BaseMessage]) -> list[ToolCall]:
    calls: list[ToolCall] = []
    for message in messages:
        if isinstance(message, AIMessage):
            calls += message.tool_calls
        elif isinstance(message, ToolMessage):
            calls = [call for call in calls if call["id"] != message.tool_call_id]
    return calls


def results_in(output: Any) -> list[ToolMessage]:
    """Returns the results that a tool has returned, directly or in a `Command`."""
    if isinstance(output, list | tuple):
        return [result for item in output for result in results_in(item)]
    if isinstance(output, Command):
        update = output.update
        return results_in(list(update.values()) if isinstance(update, dict) else getattr(update, "messages", update))
    if isinstance(output, dict) and output.keys() >= {"role", "content", "tool_call_id"}:
        return results_in(convert_to_messages([output]))
    return [output] if isinstance(output, ToolMessage) else []


def last_ai_message(messages: Sequence[BaseMessage]) -> AIMessage | None:
    return next((message for message in reversed(messages) if isinstance(message, AIMessage)), None)
