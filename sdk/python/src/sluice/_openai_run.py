"""Records the model requests of one run of the OpenAI Agents SDK, and says whether its agents finished."""

import dataclasses
import functools
import inspect
import itertools
import json
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import aclosing, suppress
from typing import Any

import agents
from agents.run import CallModelData, ModelInputData
from openai.types import responses

from ._agent import CUT_CALLS, NO_ENDING, AgentRun, NothingChanged, is_own_ending, member_of, native_cut, running
from ._agent_steps import Step, describe
from ._assignment import StepCodec
from ._current import OPENAI_AGENTS
from ._errors import Code, SluiceError
from ._json import same_value
from ._openai_native import CALL_TYPES, TOOLS, Runner, members_of, texts_in, watch_native_tools, words_to_show
from ._style import Awaiting
from ._tx import BaseTx, started_calls


def _load_output(items: list[Any]) -> list[Any]:
    """Does not validate, just as OpenAI's client does not."""
    return responses.Response.model_construct(output=items).output


def _dump_response(response: agents.ModelResponse) -> str:
    return json.dumps([response.response_id, [item.to_dict(mode="json") for item in response.output]])


def _load_response(text: str) -> agents.ModelResponse:
    id, items = json.loads(text)
    return agents.ModelResponse(_load_output(items), agents.Usage(), id)


_RESPONSE = StepCodec(_dump_response, _load_response)
_STREAMED = StepCodec(
    lambda response: response.to_json(indent=None), lambda text: responses.Response.model_construct(**json.loads(text))
)
_CALL_TYPES = {"function_call", *CALL_TYPES}
_QUOTED_ITEM = re.compile(r"^\d+\. (\{.*\})$", re.MULTILINE)
_STREAM_PARAMETERS = list(inspect.signature(agents.Model.stream_response).parameters)[1:]


class RunnerRun(AgentRun):
    """A *turn* is the ids of the calls in one response. It is open until a model has answered their results."""

    unwinds = True

    def __init__(self, tx: BaseTx):
        super().__init__(tx)
        self._open_turns: list[set[str]] = []
        self._handoffs: set[str] = set()  # the names of their tools
        self.tool_spans: list[object] = []  # of the calls that its recorded models have asked for
        self._words: dict[str, list[str]] = {}  # by call id, what a tool that is not a function has said
        watch_native_tools(_native_runner)

    def makes(self, framework: str, call: Any) -> bool:
        return framework == OPENAI_AGENTS and (call.span_data.type != "function" or call in self.tool_spans)

    def _ask(self, model: agents.Model, request: dict[str, Any], codec: StepCodec) -> Step:
        self.check()
        for tool in request["tools"]:
            if isinstance(tool, agents.FunctionTool):
                _watch(tool)
        self._require_true_results(_items(request))
        self._handoffs.update(to.tool_name for to in request["handoffs"])
        items = _items(request)
        since = itertools.takewhile(lambda item: item.get("type") not in _CALL_TYPES, reversed(items))
        latest_ids = [item["call_id"] for item in since if _is_result(item)]
        self.note_shown(list(_results(items)), [item.get("content") for item in items], latest_ids)
        name = getattr(model, "model", type(model).__name__)
        latest = request["input"] if isinstance(request["input"], str) else request["input"][-1:]
        return Step(self.tx, f"model {name}{' (streamed)' * (codec is _STREAMED)}", _key(model, request), codec, latest)

    async def respond(self, model: agents.Model, ask: Callable[[], Awaitable[Any]], request: dict[str, Any]) -> Any:
        """Answers a model request from the record, or else by asking."""
        step = self._ask(model, request, _RESPONSE)
        response = step.result if step.found else await ask()
        if not step.found:
            step.store(response)
        self._hear(response, _items(request))
        return response

    async def stream(self, model: agents.Model, ask: Callable[[], Any], request: dict[str, Any]) -> AsyncIterator[Any]:
        step = self._ask(model, request, _STREAMED)
        async with aclosing(_replay(step.result) if step.found else ask()) as events:
            async for event in events:
                if event.type == "response.completed":
                    if not step.found:
                        step.store(event.response)
                    self._hear(event.response, _items(request))
                yield event

    def _hear(self, response: Any, items: list[Any]) -> None:
        if not _cut_short(response):
            answered = {item.get("call_id") for item in items}
            self._open_turns = [turn for turn in self._open_turns if not turn & answered]
        calls = _calls(response)
        if calls:
            self._open_turns.append(set(calls))
        shown = [item["call_id"] for item in items if "call_id" in item]
        hosted = [item for item in response.output if item.type == "shell_call_output"]  # perhaps of an earlier turn
        self.note_shown([(item.call_id, None) for item in hosted], [], [])
        self.note_response(calls.items(), shown, [id for id, _ in _results(items)])
        for id in calls:
            self.note_begun(id)  # no hook can discard a response
            self._words.pop(id, None)
        if any(item.type in _CALL_TYPES and member_of(item, "status") == "incomplete" for item in response.output):
            self.refuse(CUT_CALLS.format("incomplete"))

    async def run_native(self, call: Any, tool: str, code: Callable[[], Awaitable[Any]], continues: bool) -> Any:
        """Runs a tool that is not a function. Each operation of a patch answers for the changes of those before it."""
        id = str(member_of(call, "call_id"))
        if id in self.all.turns:
            self.tool_spans.append(agents.get_current_span())
        earlier = self.continue_call(id) if continues else []

        async def body() -> Any:
            if (calls := started_calls.get()) is not None:
                calls.extend(earlier)
            return await code()

        given = {name: value for name, value in members_of(call).items() if name not in ("id", "call_id")}
        value = await self.run_tool(Awaiting(), id, tool, given, body, is_async=True)
        self._words.setdefault(id, []).extend(words_to_show(call, value))
        return value

    def require_watched(self, id: str, tool: str) -> None:
        if not self.was_requested(id, tool):
            self.refuse(
                f"{tool} was called by an agent that Sluice cannot watch, so it cannot tell whether that agent "
                "finishes. Give a nested agent the run_config of the enclosing tool's context"
            )

    def _changes(self) -> set[str]:
        return {id for id, use in self._uses.items() if self.all.changed(use.entries)}

    def _require_true_results(self, items: list[Any]) -> None:
        """Aborts if a guardrail or filter has replaced a change's result. A model that reads "failed" repeats it."""
        results = {item["call_id"]: item for item in items if _is_result(item)}
        for id in self._changes() & results.keys() & set().union(*self._open_turns):
            if results[id].get("status") == "failed":
                self.refuse(f"{self._uses[id].tool} reported a failure after it had changed something through Sluice")
            if (returned := self._uses[id].result) and not self._is_true(id, results[id].get("output"), returned[0]):
                self.refuse(
                    "the result of a call that changes something was replaced, so the model cannot know what it did. "
                    "Reject such a call with an input guardrail"
                )

    def _is_true(self, id: str, output: Any, value: Any) -> bool:
        if id not in self._words:
            return _spells(output, value)
        return all(any(words in text for text in texts_in(output)) for words in self._words[id] if words)

    def require_finished(self, result: agents.RunResult | agents.RunResultStreaming) -> None:
        """Aborts unless the run finished. The SDK raises for most other endings, but not for a nested agent's."""
        if not result.raw_responses or _cut_short(result.raw_responses[-1]):
            self.refuse("the agent did not finish: the model's last answer was empty or cut short")
        last = _calls(result.raw_responses[-1])  # if there are any, the agent has stopped at a tool's result
        results = {item.call_id: item for item in result.new_items if item.type == "tool_call_output_item"}
        for id, tool in last.items():
            returned = self._uses[id].result if id in self._uses else None
            failed = id not in results or member_of(results[id].raw_item, "status") == "failed"
            if returned is None or failed or (id not in self._words and results[id].output is not returned[0]):
                self.refuse(f"the agent did not finish: the call of {tool} in its last turn failed, or was rejected")
        own = {id for response in result.raw_responses for id in _calls(response)}
        if self._changes() - own and any(turn - own for turn in self._open_turns):
            self.refuse("a nested agent did not finish: it changed something, and its model gave no final answer")
        if left_open := self.why_left_open(lambda call: call.tool in self._handoffs):
            self.refuse(f"the agent did not finish: {left_open}")
        for id in (self._changes() & own) - last.keys():
            if self.open_calls(id):
                self.refuse(
                    f"the result of {self._uses[id].tool} was dropped, so no model can know what it changed. "
                    "Let a handoff's filter keep the calls of its own turn, or turn parallel_tool_calls off"
                )


def _native_runner() -> Runner | None:
    run = running()
    return run.run_native if isinstance(run, RunnerRun) else None


def _is_result(item: Any) -> bool:
    """The result of a patch may have no output."""
    return "call_id" in item and ("output" in item or item.get("type") == "apply_patch_call_output")


def _items(request: dict[str, Any]) -> list[Any]:
    return [] if isinstance(request["input"], str) else list(request["input"])


def _results(items: list[Any]) -> Iterator[tuple[str, Any]]:
    """Yields the id and output of each result. `nest_handoff_history` quotes them in a message, one to a line."""
    for item in items:
        if _is_result(item):
            yield item["call_id"], item.get("output")
        elif isinstance(item.get("content"), str):
            for quoted in _QUOTED_ITEM.findall(item["content"]):
                with suppress(ValueError):
                    yield from _results([json.loads(quoted)])


def _spells(output: Any, value: Any) -> bool:
    """Reports whether a model is shown a tool's value, in any of the forms that the SDK gives it."""
    if output == agents.ItemHelpers._convert_tool_output(value):
        return True
    with suppress(TypeError, ValueError):
        return same_value(output, describe(value))
    return False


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


def _calls(response: Any) -> dict[str, str]:
    """Returns the tool of each call that is for the client, by its id."""
    calls = [item for item in response.output if item.type in _CALL_TYPES and _awaits_result(item, response.output)]
    return {item.call_id: getattr(item, "name", None) or item.type.removesuffix("_call") for item in calls}


def _cut_short(response: Any) -> bool:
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
    """Commentary is what a model says while it is still working."""
    if item.type != "message":
        return bool(item.type == "image_generation_call" and item.result)
    has_text = any(part.type == "output_text" and part.text.strip() for part in item.content)
    return has_text and getattr(item, "phase", None) != "commentary"


def _watch(tool: agents.FunctionTool) -> None:
    """Has a tool's calls go through the workflow's run. Outside a workflow nothing changes.

    The SDK turns an exception, a time-out or a guardrail's rejection into text, and ends an agent at a final tool
    with that text as if it were a result. No hook tells the two apart, so this goes beneath the SDK's error handler.
    """
    handled = hasattr(tool.on_invoke_tool, "_invoke_tool_impl")
    owner, name = (tool.on_invoke_tool, "_invoke_tool_impl") if handled else (tool, "on_invoke_tool")
    invoke = getattr(owner, name)
    if getattr(invoke, "watched", False):
        return
    is_async = not getattr(tool.on_invoke_tool, "__agents_sync_function_tool__", False)

    @functools.wraps(invoke)
    async def watched(context: Any, arguments: str) -> Any:
        run, id = running(), getattr(context, "tool_call_id", "")
        if not isinstance(run, RunnerRun):
            return await invoke(context, arguments)
        if id in run.all.turns:
            run.tool_spans.append(agents.get_current_span())
        try:
            name, given = getattr(context, "tool_name", tool.name), _parsed(arguments)
            return await run.run_tool(Awaiting(), id, name, given, lambda: invoke(context, arguments), is_async)
        except NothingChanged as refusal:
            return str(refusal)

    watched.watched = True  # type: ignore[attr-defined]
    setattr(owner, name, watched)


def _parsed(arguments: str) -> Any:
    with suppress(ValueError):
        return json.loads(arguments)
    return arguments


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
    """Has a model's requests within a workflow go through the workflow's run. Others are not affected.

    It changes the object itself. The SDK has no hook that can answer a request, an agent behind a handoff or a tool
    cannot be given another model, and the SDK would treat a wrapper differently from the class that it wraps.
    """
    get_response, stream_response = model.get_response, model.stream_response
    if getattr(get_response, "recorded", False):
        return model

    async def respond(*args: Any, **kwargs: Any) -> Any:
        run = running()
        if not isinstance(run, RunnerRun) or args:  # the SDK passes only keywords
            return await get_response(*args, **kwargs)
        return await run.respond(model, lambda: get_response(**kwargs), kwargs)

    def stream(*args: Any, **kwargs: Any) -> Any:
        run = running()
        if not isinstance(run, RunnerRun):
            return stream_response(*args, **kwargs)
        request = dict(zip(_STREAM_PARAMETERS, args, strict=False), **kwargs)
        return run.stream(model, lambda: stream_response(*args, **kwargs), request)

    model.stream_response = stream  # type: ignore[method-assign]
    respond.recorded = True  # type: ignore[attr-defined]
    model.get_response = respond  # type: ignore[method-assign]
    if hasattr(model, "_fetch_response"):
        model._fetch_response = _refusing_truncation(model._fetch_response)
    return model


def _refusing_truncation(fetch: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    """The SDK drops a chat completion's `finish_reason`, so "Now I will bo" would pass for a final answer."""

    async def checked(*args: Any, **kwargs: Any) -> Any:
        completion, run = await fetch(*args, **kwargs), running()
        if run and isinstance(completion, tuple):
            return completion[0], _CheckedChunks(run, completion[1])
        for choice in getattr(completion, "choices", None) or []:
            if run:
                _require_own_ending(run, native_cut(choice) or choice.finish_reason, bool(choice.message.tool_calls))
        return completion

    return checked


def _require_own_ending(run: AgentRun, ending: object, has_calls: bool) -> None:
    if not is_own_ending(ending, has_calls):
        cut_answer = "the agent did not finish: the model's answer was cut short ({})"
        run.refuse((CUT_CALLS if has_calls else cut_answer).format(ending))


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
            self._run.refuse(NO_ENDING)
        _require_own_ending(self._run, ending, has_calls)
