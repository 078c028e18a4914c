"""Finds why a response ended, where Pydantic AI's clients for OpenAI drop the reason or make one up."""

import functools
import sys
from collections.abc import Callable
from typing import Any

from pydantic_ai.messages import ModelResponse
from pydantic_ai.models import Model, StreamedResponse

from ..endings import member_of, native_cut, why_dropped
from ..run import running

# These are among a response's details, so that its record has them too.
_NATIVE_CUT, _UNSTATED = "native_cut", "reason_unstated"
_DROPPED = {"mcp_approval_request", "apply_patch_call", "shell_call", "local_shell_call", "custom_tool_call"}


def watch_clients() -> None:
    """Outside an agent's run it changes nothing."""
    _keep_native_cuts()
    _refuse_dropped_requests()


def ending(response: ModelResponse) -> str | None:
    """A reason that Pydantic AI does not know, such as a guardrail's, is only in the provider's details."""
    details = response.provider_details or {}
    if details.get(_UNSTATED):
        return None
    return details.get(_NATIVE_CUT) or response.finish_reason or details.get("finish_reason")


def lacks_ending(stream: StreamedResponse, response: ModelResponse) -> bool:
    """A stream of chat completions that has no reason is given "stop"."""
    made_up = response.finish_reason != "content_filter" and not getattr(stream, "_has_finish_reason", True)
    return made_up or not ending(response)


def _keep_native_cuts() -> None:
    """The client for chat completions drops the member in which LiteLLM's proxy says why Gemini really stopped.

    Its class is wrapped, and not the agent's model, which may be a fallback or another wrapper around such a client.
    """
    module = sys.modules.get("pydantic_ai.models.openai")  # it is optional
    client, stream = getattr(module, "OpenAIChatModel", None), getattr(module, "OpenAIStreamedResponse", None)
    if client and stream and not hasattr(client._process_response, "keeps_native_cuts"):
        stream._map_provider_details = _with_streamed_cut(stream._map_provider_details)
        client._process_response = _with_native_cut(client._process_response)


def _refuse_dropped_requests() -> None:
    """The client for the Responses API passes over the items that it does not know, with only a warning."""
    module = sys.modules.get("pydantic_ai.models.openai")
    client = getattr(module, "OpenAIResponsesModel", None)
    stream = getattr(module, "OpenAIResponsesStreamedResponse", None)
    if client and stream and not hasattr(client._process_response, "checks_items"):
        stream._map_output_item_added = _checking_items(stream._map_output_item_added, lambda event: [event.item])
        client._process_response = _checking_items(client._process_response, lambda response: response.output)


def _checking_items(convert: Callable[..., Any], items_of: Callable[[Any], Any]) -> Callable[..., Any]:
    @functools.wraps(convert)
    def converting(owner: Any, /, *args: Any, **kwargs: Any) -> Any:
        if args and (run := running()):
            for item in items_of(args[0]) or []:
                if objection := why_dropped(item, _DROPPED):
                    run.fail(objection)
        return convert(owner, *args, **kwargs)

    setattr(converting, "checks_items", True)  # noqa: B010
    return converting


def _with_streamed_cut(details_of: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(details_of)
    def mapping(stream: StreamedResponse, chunk: Any) -> Any:
        details = details_of(stream, chunk)
        if running() and chunk.choices and (cut := native_cut(chunk.choices[0])):
            return {**(details or {}), _NATIVE_CUT: cut}
        return details

    return mapping


def _with_native_cut(process: Callable[..., ModelResponse]) -> Callable[..., ModelResponse]:
    @functools.wraps(process)
    def processing(model: Model, completion: Any, /, *args: Any, **kwargs: Any) -> ModelResponse:
        choices = member_of(completion, "choices")
        if not (running() and isinstance(choices, list) and choices):
            return process(model, completion, *args, **kwargs)
        cut, stated = native_cut(choices[0]), member_of(choices[0], "finish_reason")
        response = process(model, completion, *args, **kwargs)
        if cut or not stated:
            found = {_NATIVE_CUT: cut} if cut else {_UNSTATED: "yes"}
            response.provider_details = {**(response.provider_details or {}), **found}
        return response

    setattr(processing, "keeps_native_cuts", True)  # noqa: B010
    return processing
