"""Fails a model request whose stream was cut off, which LangChain would take for a whole response.

The error is raised within the request, so nothing is recorded, and a middleware may ask again.
"""

import functools
import inspect
import json
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from langchain_core.exceptions import IncompleteStreamError
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk, BaseMessage
from langchain_core.outputs import ChatGenerationChunk, ChatResult
from langchain_core.outputs.chat_generation import merge_chat_generation_chunks

from ..._errors import Code, SluiceError
from ..endings import member_of, native_cut, why_dropped
from ..run import running
from .messages import ending_in
from .run import GraphRun


@dataclass
class _Request:
    """A call of a model's `_generate`. Some models, such as ChatOllama, stream even there, and join the chunks."""

    model: BaseChatModel
    chunk: ChatGenerationChunk | None = None  # the latest that was made, so in the end the sum of them all
    ended: bool = False  # a stream within it has been seen to end, as when it passes on another model's

    def checked(self, result: ChatResult) -> ChatResult:
        if self.chunk is not None and not self.ended:
            for one in result.generations:
                metadata = {**(result.llm_output or {}), **(one.generation_info or {}), **one.message.response_metadata}
                _require_ending(self.model, metadata)
                if getattr(self.chunk.message, "tool_calls", None) == getattr(one.message, "tool_calls", None):
                    _require_closed_calls(self.chunk.message)
        return result


_request: ContextVar[_Request | None] = ContextVar("sluice.model_request", default=None)
_check_chunks = BaseChatModel._raise_if_stream_incomplete
_check_last_event = BaseChatModel._raise_if_finish_event_incomplete
_should_stream = BaseChatModel._should_stream
_init_chunk = ChatGenerationChunk.__init__


def require_whole_streams() -> None:
    """Outside a workflow it changes nothing."""
    setattr(BaseChatModel, "_raise_if_stream_incomplete", _require_whole_chunks)  # noqa: B010
    setattr(BaseChatModel, "_raise_if_finish_event_incomplete", _require_last_event)  # noqa: B010
    setattr(BaseChatModel, "_should_stream", watching(_should_stream))  # noqa: B010
    setattr(ChatGenerationChunk, "__init__", _note_chunk)  # noqa: B010


def watching(method: Callable[..., Any]) -> Callable[..., Any]:
    """Each class has its own `_generate`, so that is wrapped when a workflow first uses the class."""

    @functools.wraps(method)
    def watched(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
        if isinstance(running(), GraphRun):
            _refuse_dropped_requests()
            for name, wrap in _WRAPPERS.items():
                owner = next((base for base in type(model).__mro__ if name in vars(base)), object)
                generate = getattr(owner, name, None)
                is_static = isinstance(vars(owner).get(name), staticmethod | classmethod)
                if generate and not is_static and not hasattr(generate, "checks_streams"):
                    checking = functools.wraps(generate)(wrap(generate))
                    setattr(checking, "checks_streams", True)  # noqa: B010
                    setattr(owner, name, checking)
        return method(model, *args, **kwargs)

    return watched


def _refuse_dropped_requests() -> None:
    """ChatOpenAI leaves a call of a shell out of its message. One function converts a response, streamed or not."""
    module, name = sys.modules.get("langchain_openai.chat_models.base"), "_construct_lc_result_from_responses_api"
    convert = getattr(module, name, None)
    if convert is None or hasattr(convert, "checks_items"):
        return

    @functools.wraps(convert)
    def converting(response: Any, *args: Any, **kwargs: Any) -> Any:
        if isinstance(run := running(), GraphRun):
            items = response.output or []
            ran = [member_of(item, "call_id") for item in items if member_of(item, "type") == "shell_call_output"]
            for item in items:
                if member_of(item, "call_id") not in ran:  # or the provider has run it already
                    if objection := why_dropped(item, ("shell_call", "local_shell_call")):
                        run.fail(objection)
        return convert(response, *args, **kwargs)

    setattr(converting, "checks_items", True)  # noqa: B010
    setattr(module, name, converting)


def _checking(generate: Callable[..., Any]) -> Callable[..., Any]:
    def checking(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> ChatResult:
        with _requesting(model) as request:
            return request.checked(generate(model, *args, **kwargs))

    return checking


def _checking_async(generate: Callable[..., Any]) -> Callable[..., Any]:
    async def checking(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> ChatResult:
        with _requesting(model) as request:
            return request.checked(await generate(model, *args, **kwargs))

    return checking


def _with_native_ending(convert: Callable[..., Any]) -> Callable[..., Any]:
    """ChatLiteLLM, and ChatOpenAI behind LiteLLM's proxy, drop the member that says why Gemini really stopped."""

    def converting(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
        result = convert(model, *args, **kwargs)
        if args and isinstance(result, ChatResult) and isinstance(running(), GraphRun):
            choices = member_of(args[0], "choices")
            for one, choice in zip(result.generations, choices if isinstance(choices, list) else [], strict=False):
                if cut := native_cut(choice):
                    one.generation_info = {**(one.generation_info or {}), "finish_reason": cut}
        return result

    return converting


def _natively_ended(chunk: Any) -> Any:
    """Puts that reason where a model's class looks for one, in a chunk of a chat completion."""
    choices = member_of(chunk, "choices")
    for choice in choices if isinstance(choices, list) else []:
        cut = native_cut(choice)
        if cut and isinstance(choice, dict):
            choice["finish_reason"] = cut
        elif cut:
            choice.finish_reason = cut
    return chunk


def _with_native_chunk(convert: Callable[..., Any]) -> Callable[..., Any]:
    """Is for ChatOpenAI, which converts each chunk in a method."""

    def converting(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
        if args and isinstance(running(), GraphRun):
            _natively_ended(args[0])
        return convert(model, *args, **kwargs)

    return converting


def _with_native_stream(complete: Callable[..., Any]) -> Callable[..., Any]:
    """Is for ChatLiteLLM, which has no such method, but gets its whole stream from one."""

    async def ended(opening: Any) -> AsyncIterator[Any]:
        chunks = await opening
        return (_natively_ended(chunk) async for chunk in chunks)

    def completing(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
        result = complete(model, *args, **kwargs)
        is_litellm = any("LiteLLM" in base.__name__ for base in type(model).__mro__)  # others' streams differ
        if not is_litellm or not kwargs.get("stream") or not isinstance(running(), GraphRun):
            return result
        if inspect.isawaitable(result):
            return ended(result)
        return map(_natively_ended, result)

    return completing


_WRAPPERS = {
    "_generate": _checking,
    "_agenerate": _checking_async,
    "_create_chat_result": _with_native_ending,
    "_convert_chunk_to_generation_chunk": _with_native_chunk,
    "completion_with_retry": _with_native_stream,
    "acompletion_with_retry": _with_native_stream,
}


@contextmanager
def _requesting(model: BaseChatModel) -> Iterator[_Request]:
    request = _Request(model)
    token = _request.set(request if isinstance(running(), GraphRun) else None)
    try:
        yield request
    finally:
        _request.reset(token)


def _note_chunk(chunk: ChatGenerationChunk, /, *args: Any, **kwargs: Any) -> None:
    _init_chunk(chunk, *args, **kwargs)
    if request := _request.get():
        request.chunk = chunk


def _require_whole_chunks(model: BaseChatModel, chunks: list[ChatGenerationChunk]) -> None:
    _check_chunks(model, chunks)
    merged = merge_chat_generation_chunks(chunks) if isinstance(running(), GraphRun) else None
    if merged and isinstance(merged.message, AIMessageChunk):
        _require_ending(model, merged.message.response_metadata)
        if model.output_version == "v0" and merged.message.response_metadata.get("object") == "response":
            raise SluiceError(
                'with output_version="v0", a stream of the Responses API does not tell commentary from a final answer. '
                "Make the model with another output_version, or with disable_streaming=True",
                Code.INVALID,
            )
        _require_closed_calls(merged.message)


def _require_last_event(model: BaseChatModel, event: Any) -> None:
    """Is for `stream_events`, which guesses no arguments."""
    _check_last_event(model, event)
    _require_ending(model, {**event.get("metadata", {}), **event})


def _require_ending(model: BaseChatModel, metadata: Mapping[str, Any]) -> None:
    if isinstance(running(), GraphRun) and not ending_in(metadata):
        raise IncompleteStreamError(
            "the model's stream was cut short, or gave no reason for its end. "
            "If its server never gives one, make the model with disable_streaming=True, and end at a final tool. "
            "A model class of your own must put a finish_reason in the response_metadata of its last chunk"
        )
    if request := _request.get():
        request.ended = True


def _require_closed_calls(response: BaseMessage) -> None:
    if isinstance(response, AIMessageChunk) and (tool := _guessed_call(response)):
        raise IncompleteStreamError(f"the model's call of {tool} was cut short in its arguments")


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
