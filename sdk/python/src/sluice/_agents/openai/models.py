"""Makes each model request of a run of the OpenAI Agents SDK a recorded step."""

import dataclasses
import inspect
import json
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractContextManager, aclosing
from typing import Any

import agents
from agents.run import CallModelData, ModelInputData
from openai.types import responses

from ..._errors import Code, SluiceError
from ..._wire.style import AWAITING
from ..endings import NO_ENDING, member_of, native_cut, why_cut
from ..responses import Exchange
from ..run import AgentRun
from .native import TOOLS
from .run import RunnerRun, current

_STREAM_PARAMETERS = list(inspect.signature(agents.Model.stream_response).parameters)[1:]


def recording(given: agents.RunConfig | dict[str, Any] | None) -> agents.RunConfig:
    """Returns a configuration under which every model is recorded, also after a handoff and in a nested agent."""
    config = given if isinstance(given, agents.RunConfig) else agents.RunConfig(**(given or {}))
    if config.input_queue is not None:
        raise SluiceError("input_queue cannot be used, because a repair would run without its input", Code.INVALID)

    async def before_request(data: CallModelData[Any]) -> ModelInputData:
        for model in (config.model, data.agent.model):
            if isinstance(model, agents.Model):
                _record(model)
        filtered = config.call_model_input_filter(data) if config.call_model_input_filter else data.model_data
        return await filtered if inspect.isawaitable(filtered) else filtered

    provider = _RecordingProvider(config.model_provider)
    return dataclasses.replace(config, model_provider=provider, call_model_input_filter=before_request)


class _RecordingProvider(agents.ModelProvider):
    def __init__(self, provider: agents.ModelProvider):
        self._provider = provider

    def get_model(self, model_name: str | None) -> agents.Model:
        return _record(self._provider.get_model(model_name))


def _record(model: agents.Model) -> agents.Model:
    """Has a model's requests within an agent's run go through that. Others are not affected.

    It changes the object itself. The SDK has no hook that can answer a request, an agent behind a handoff or a tool
    cannot be given another model, and the SDK would treat a wrapper differently from the class that it wraps.
    """
    get_response, stream_response = model.get_response, model.stream_response
    if getattr(get_response, "recorded", False):
        return model

    async def respond(*args: Any, **kwargs: Any) -> Any:
        run = current()
        if run is None or args:  # the SDK passes only keywords
            return await get_response(*args, **kwargs)
        return await _respond(run, model, lambda: get_response(**kwargs), kwargs)

    def stream(*args: Any, **kwargs: Any) -> Any:
        run = current()
        if run is None:
            return stream_response(*args, **kwargs)
        request = dict(zip(_STREAM_PARAMETERS, args, strict=False), **kwargs)
        return _stream(run, model, lambda: stream_response(*args, **kwargs), request)

    model.stream_response = stream  # type: ignore[method-assign]
    respond.recorded = True  # type: ignore[attr-defined]
    model.get_response = respond  # type: ignore[method-assign]
    if hasattr(model, "_fetch_response"):
        model._fetch_response = _refusing_truncation(model._fetch_response)
    return model


def _refusing_truncation(fetch: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    """The SDK drops a chat completion's `finish_reason`, so "Now I will bo" would pass for a final answer."""

    async def checked(*args: Any, **kwargs: Any) -> Any:
        completion, run = await fetch(*args, **kwargs), current()
        if run and isinstance(completion, tuple):
            return completion[0], _CheckedChunks(run, completion[1])
        for choice in getattr(completion, "choices", None) or []:
            if run:
                _require_own_ending(run, native_cut(choice) or choice.finish_reason, bool(choice.message.tool_calls))
        return completion

    return checked


def _require_own_ending(run: AgentRun, ending: object, has_calls: bool) -> None:
    if cut := why_cut(ending, has_calls):
        run.fail(cut)


class _CheckedChunks:
    """A streamed chat completion. One that ends with no reason has lost its connection."""

    def __init__(self, run: AgentRun, chunks: Any):
        self._run, self._chunks = run, chunks

    def __getattr__(self, name: str) -> Any:
        return getattr(self._chunks, name)

    async def __aiter__(self) -> AsyncIterator[Any]:
        ending, cut, has_calls = None, None, False
        async for chunk in self._chunks:
            for choice in chunk.choices or []:
                cut = native_cut(choice) or cut
                ending = cut or choice.finish_reason or ending
                has_calls |= bool(choice.delta and choice.delta.tool_calls)
            yield chunk
        if not ending:
            self._run.fail(NO_ENDING)
        _require_own_ending(self._run, ending, has_calls)


def _exchange(
    run: RunnerRun, model: agents.Model, request: dict[str, Any], suffix: str = ""
) -> AbstractContextManager[Exchange]:
    latest = request["input"] if isinstance(request["input"], str) else request["input"][-1:]
    name = getattr(model, "model", type(model).__name__)
    return run.responses.exchange(f"model {name}{suffix}", _key(model, request), latest)


async def _respond(run: RunnerRun, model: agents.Model, ask: Callable[[], Any], request: dict[str, Any]) -> Any:
    prompt = run.take_request(request)
    with _exchange(run, model, request) as exchange:
        if exchange.recorded is not None:
            id, items = json.loads(exchange.recorded)
            output = responses.Response.model_construct(output=items).output  # unvalidated, as in OpenAI's client
            response = agents.ModelResponse(output, agents.Usage(), id)
        else:
            response = await run.persist(AWAITING, ask)
            exchange.fresh = json.dumps([response.response_id, [item.to_dict(mode="json") for item in response.output]])
    run.take_response(response, prompt)
    return response


async def _stream(run: RunnerRun, model: agents.Model, ask: Callable[[], Any], request: dict[str, Any]) -> Any:
    prompt, completed = run.take_request(request), None
    with _exchange(run, model, request, " (streamed)") as exchange:
        recorded = exchange.recorded and responses.Response.model_construct(**json.loads(exchange.recorded))
        async with aclosing(_replay(recorded) if recorded else _persistent(run, ask)) as events:
            async for event in events:
                if event.type == "response.completed":
                    completed = event
                else:
                    yield event
        if completed and not recorded:
            exchange.fresh = completed.response.to_json(indent=None)
    if completed:
        run.take_response(completed.response, prompt)
        yield completed


async def _persistent(run: RunnerRun, ask: Callable[[], Any]) -> Any:
    async def begin() -> Any:
        events = ask()
        return events, await anext(events, None)

    events, event = await run.persist(AWAITING, begin)
    async with aclosing(events):
        while event is not None:
            yield event
            try:
                event = await anext(events, None)
            except Exception as error:
                run.note_failure(error)
                raise


async def _replay(response: responses.Response) -> Any:
    """Streams a recorded response, with each text in one piece."""
    for index, item in enumerate(response.output):
        for place, part in enumerate(item.content if item.type == "message" else []):
            if part.type == "output_text":
                yield responses.ResponseTextDeltaEvent(
                    type="response.output_text.delta",
                    delta=part.text,
                    item_id=item.id or "",
                    output_index=index,
                    content_index=place,
                    logprobs=[],
                    sequence_number=0,
                )
    yield responses.ResponseCompletedEvent(type="response.completed", response=response, sequence_number=0)


def _key(model: agents.Model, request: dict[str, Any]) -> str:
    """Describes all that a model is shown. A provider makes a new model object for each request, with the same name."""
    schema = request["output_schema"]
    shown = {
        **request,
        "model": (type(model), getattr(model, "model", id(model))),
        "tools": [_describe(tool) for tool in request["tools"]],
        "handoffs": [(to.tool_name, to.tool_description, to.input_json_schema) for to in request["handoffs"]],
        "output_schema": schema.json_schema() if schema and not schema.is_plain_text() else None,
        # The SDK gives each run a random key for the provider's prompt cache.
        "model_settings": dataclasses.replace(request["model_settings"], extra_args=_without_cache_key(request)),
    }
    return repr(shown)


def _without_cache_key(request: dict[str, Any]) -> dict[str, Any]:
    extra = request["model_settings"].extra_args or {}
    return {name: value for name, value in extra.items() if name != "prompt_cache_key"}


def _describe(tool: agents.Tool) -> object:
    """Leaves out a tool's code, whose address differs in each worker. No model is shown it."""
    if isinstance(tool, TOOLS):
        return (
            type(tool),
            [member_of(tool, name) for name in ("name", "tool_config", "environment", "allowed_callers")],
        )
    return (tool.name, tool.description, tool.params_json_schema) if isinstance(tool, agents.FunctionTool) else tool
