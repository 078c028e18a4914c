"""Makes a Pydantic AI agent a part of the workflow that runs it. docs/frameworks.md is the guide.

agent = Agent("openai:gpt-5-mini", tools=[get_stock, set_stock], capabilities=[Recorded()])
"""

import dataclasses
import functools
import itertools
import json
import re
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager
from typing import Any

from pydantic_ai import AgentRunResult, DeferredToolRequests, DeferredToolResults, RunContext, Tool, ToolDenied
from pydantic_ai.capabilities import AbstractCapability, CapabilityOrdering
from pydantic_ai.messages import (
    FilePart,
    ModelMessage,
    ModelMessagesTypeAdapter,
    ModelResponse,
    RetryPromptPart,
    TextPart,
    ToolCallPart,
    ToolReturnPart,
    UserPromptPart,
)
from pydantic_ai.models import CompletedStreamedResponse, Model, ModelRequestParameters, StreamedResponse
from pydantic_ai.models.wrapper import WrapperModel
from pydantic_ai.settings import ModelSettings
from pydantic_ai.tools import ToolDefinition
from pydantic_ai.toolsets import AbstractToolset, FunctionToolset, ToolsetTool, WrapperToolset

from . import _types
from ._agent import (
    ABORT_TOOL,
    CUT_CALLS,
    NO_ENDING,
    AgentRun,
    NothingChanged,
    ToolUse,
    Turn,
    choose_tools,
    current,
    is_own_ending,
    member_of,
    native_cut,
    refuse_dropped_request,
    running,
)
from ._agent_steps import Step, describe
from ._assignment import StepCodec
from ._client import BaseClient
from ._current import PYDANTIC_AI
from ._json import decode, same_value
from ._provisional import require_tx
from ._run import Entry
from ._style import Awaiting
from ._tx import BaseTx

__all__ = ["Recorded", "catalog_tools"]

# What a message says about its own making. It differs in each run, and no model is shown it.
_BOOKKEEPING = {
    *("timestamp", "request_timestamp", "duration", "run_id", "conversation_id", "history_digest"),
    *("usage", "failed_attempts", "model_id"),
}
_NATIVE_CUT = "native_cut"  # among a response's details, so that its record has it too
_DROPPED = {"mcp_approval_request", "apply_patch_call", "shell_call", "local_shell_call", "custom_tool_call"}
_RANDOM_ID = re.compile(r"<\w+:[0-9a-f]{6}>")  # which each run gives to a capability that has no id
_PARTIAL_CHANGE = (
    "an output function or validator changed something for a part of a streamed answer, and is run for each part. "
    "Read the answer with get_output, or change nothing while ctx.partial_output is set"
)
_in_output_pipeline = getattr(sys.modules.get("pydantic_ai._output"), "in_output_pipeline", lambda: False)
_RESPONSE = StepCodec(
    lambda response: ModelMessagesTypeAdapter.dump_json([response]).decode(),
    lambda text: ModelMessagesTypeAdapter.validate_json(text)[0],
)


def catalog_tools(client: BaseClient, names: Sequence[str] | None = None) -> list[Tool[Any]]:
    """Returns the tools of the cluster's configuration, or those named, for an agent that is `Recorded`."""
    return [_catalog_tool(tool) for tool in choose_tools(client, names) if tool is not ABORT_TOOL]


def _catalog_tool(tool: _types.Tool) -> Tool[Any]:
    async def call(context: RunContext[Any], /, **arguments: Any) -> str:
        return await current(_Run).call(Awaiting(), context.tool_call_id or "", tool.name, arguments)

    return Tool.from_schema(call, tool.name, tool.description, {"properties": {}, **tool.schema}, takes_ctx=True)


@dataclasses.dataclass
class Recorded(AbstractCapability[Any]):
    """Records an agent's model requests, and lets its workflow commit only if it finishes."""

    def get_ordering(self) -> CapabilityOrdering:
        return CapabilityOrdering(position="innermost")  # so that it sees what the model and the tools really did

    def get_toolset(self) -> AbstractToolset[Any]:
        return FunctionToolset([_catalog_tool(ABORT_TOOL)])

    def get_wrapper_toolset(self, toolset: AbstractToolset[Any]) -> AbstractToolset[Any]:
        return _Toolset(toolset)

    def get_wrapper_model(self, model: Model) -> Model:
        return _Model(model)

    async def prepare_tools(self, ctx: RunContext[Any], tool_defs: list[ToolDefinition]) -> list[ToolDefinition]:
        """A turn's calls run one at a time anyway. This way the wait does not count towards a tool's timeout."""
        return [dataclasses.replace(tool, sequential=True) for tool in tool_defs]

    async def wrap_run(self, ctx: RunContext[Any], *, handler: Any) -> AgentRunResult[Any]:
        run = _Run(require_tx("an agent that is Recorded can run"))
        run.id = ctx.run_id
        with run.entered():
            result: AgentRunResult[Any] = await handler()
            if objection := run.why_unfinished(result):
                run.refuse(f"the agent did not finish: {objection}")
            run.require_single_output()
        return result

    async def before_tool_validate(self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any) -> Any:
        """Notes what the other capabilities' hooks have made of the model's arguments."""
        run = current(_Run)
        if run.tx.submitted:
            given = dataclasses.replace(call, args=args).args_as_dict()
            run.arguments[call.tool_call_id] = _Arguments(describe(given))
        return args

    async def on_tool_validate_error(
        self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any, error: Exception
    ) -> Any:
        if arguments := current(_Run).arguments.get(call.tool_call_id):
            arguments.validated = ""  # so whatever a hook puts in their place counts as a change
        raise error

    async def after_tool_validate(self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: Any, args: Any) -> Any:
        if arguments := current(_Run).arguments.get(call.tool_call_id):
            arguments.follow(args)
        return args

    async def wrap_output_process(self, ctx: RunContext[Any], *, output_context: Any, output: Any, handler: Any) -> Any:
        run, id = current(_Run), ctx.tool_call_id or ""
        name = output_context.function_name or "the output function"
        if any(own.id == id and run.all.changed(own.use.entries) for own in run.outputs):
            run.refuse_second_run(name)
        with run.watching("", name) as use:
            run.outputs.append(_Output(id, describe(output), use))
            use.result = (await handler(output),)
        if ctx.partial_output and run.all.changed(use.entries):
            run.refuse(_PARTIAL_CHANGE)
        return use.result[0]

    async def handle_deferred_tool_calls(
        self, ctx: RunContext[Any], *, requests: DeferredToolRequests
    ) -> DeferredToolResults | None:
        """Pauses a submitted workflow for each call that no other capability has settled."""
        run = current(_Run)
        if not run.tx.submitted:
            return None
        results = DeferredToolResults()
        for call in requests.approvals:
            shown = run.approved[call.tool_call_id] = run.shown_arguments(call)
            denial = run.ask_approval(call.tool_name, json.loads(shown))
            results.approvals[call.tool_call_id] = True if denial is None else ToolDenied(denial)
        for call in requests.calls:
            question = {"result_of": call.tool_name, "arguments": json.loads(run.shown_arguments(call))}
            results.calls[call.tool_call_id] = run.tx.pause(question)
        return results


@dataclasses.dataclass
class _Output:
    """One run of an output function and the output validators."""

    id: str  # of the output tool's call, if the answer is one
    arguments_json: str
    use: ToolUse


@dataclasses.dataclass
class _Arguments:
    """A call's arguments on their way through the hooks, as JSON."""

    shown: str  # to a person. If it can, it leaves out the defaults, which may differ in each run
    validated: str | None = None  # what validation has made of those

    def follow(self, given: dict[str, Any]) -> None:
        """Takes the validated arguments. If a hook has changed them, they are shown whole."""
        spelled = describe(given)
        if self.validated not in (None, spelled):
            self.shown = spelled
        self.validated = spelled


class _Run(AgentRun):
    response: ModelResponse | None = None  # to the latest request, unless that failed
    turn: Turn | None = None  # of the latest response
    output_tools: frozenset[str] = frozenset()
    id: str | None = None

    def __init__(self, tx: BaseTx):
        super().__init__(tx)
        self.outputs: list[_Output] = []
        self.arguments: dict[str, _Arguments] = {}  # by call id, in the latest turn of a submitted workflow
        self.approved: dict[str, str] = {}  # likewise, those that a person was asked about
        self._mid_stream: list[Entry] = []  # the calls that output processing has made before a response was whole

    def note_call(self, entry: Entry) -> None:
        if self.response is None and running() is self and _in_output_pipeline():
            self._mid_stream.append(entry)

    def require_single_output(self) -> None:
        """`stream_text` runs the output validators for each piece, and passes no hook on its way."""
        watched = {entry for output in self.outputs for entry in output.use.entries}
        if self.all.changed(set(self._mid_stream) - watched):
            self.refuse(_PARTIAL_CHANGE)
        for output in self.outputs:
            turn = self.all.turns.get(output.id) if output.id else self.turn
            self.note_work(turn, output.use.tool, output.arguments_json, output.use.entries)

    def shown_arguments(self, call: ToolCallPart) -> str:
        arguments = self.arguments.get(call.tool_call_id)
        return arguments.shown if arguments else describe(call.args_as_dict())

    def ask_again_if_changed(self, id: str, tool: str, given: dict[str, Any]) -> str | None:
        """Hooks run again after an approval, and others run only then. Returns a denial, as `ask_approval` does."""
        arguments = self.arguments.get(id)
        if arguments is None:
            return None
        arguments.follow(given)
        if id not in self.approved or same_value(self.approved[id], arguments.shown):
            return None
        return self.ask_approval(tool, json.loads(arguments.shown))

    def makes(self, framework: str, call: Any) -> bool:
        return framework == PYDANTIC_AI and call.run_id == self.id

    def ask(
        self, model: Model, messages: list[ModelMessage], settings: ModelSettings | None, asked: ModelRequestParameters
    ) -> Step:
        for use in (output.use for output in self.outputs if self.all.changed(output.use.entries)):
            self.refuse(
                f"the model was asked for another answer after {use.tool} had changed something through Sluice. "
                "Reject an answer before the change is made"
            )
        self.response, self.output_tools = None, frozenset(tool.name for tool in asked.output_tools)
        self.note_prompt({part.tool_call_id: part.content for part in _parts(messages, ToolReturnPart)})
        since = list(itertools.takewhile(lambda message: not isinstance(message, ModelResponse), reversed(messages)))
        prompts = [part.content for part in _parts(messages, UserPromptPart)]
        self.note_shown(_results(messages), prompts, [id for id, _ in _results(since)])
        shown = [
            {**_without_bookkeeping(message), "parts": list(map(_without_bookkeeping, message["parts"]))}
            for message in ModelMessagesTypeAdapter.dump_python(messages, mode="json")
        ]
        request = [model.system, model.base_url, model.settings, settings, _RANDOM_ID.sub("", describe(asked)), shown]
        return Step(self.tx, f"model {model.model_name}", describe(request), _RESPONSE, shown[-1:])

    def hear(self, response: ModelResponse, messages: list[ModelMessage]) -> None:
        self.response = dataclasses.replace(response, parts=list(response.parts))
        calls = [(call.tool_call_id, call.tool_name) for call in response.tool_calls]
        shown = [call.tool_call_id for call in _parts(messages, ToolCallPart)]
        shown += [_answer_id(message) for message in messages if isinstance(message, ModelResponse)]
        self.turn = self.note_response(calls, shown, [id for id, _ in _results(messages)])
        if response.text and not calls:
            self.all.turns[_answer_id(response)] = self.turn
        self.arguments, self.approved = {}, {}
        if calls and response.state in ("incomplete", "interrupted"):
            self.refuse(CUT_CALLS.format("its stream was not read to the end"))
        if calls and response.state == "complete" and not is_own_ending(_ending(response), has_calls=True):
            self.refuse(CUT_CALLS.format(_ending(response)))

    def why_unfinished(self, result: AgentRunResult[Any]) -> str | None:
        """A hook can make up an answer, and a streamed run ends at the first text, so only the model is believed."""
        response = self.response
        if isinstance(result.output, DeferredToolRequests):
            return "it was interrupted to wait for a call, and only a submitted workflow can pause"
        if response is None or response.state != "complete":
            return "its last model request failed, or its stream was not read to the end"
        if not is_own_ending(_ending(response), bool(response.tool_calls)):
            return f"the model's last answer was cut short ({_ending(response)})"
        if left_open := self.why_left_open(lambda call: call.tool in self.output_tools):
            return left_open
        if not response.tool_calls:
            answered = any(map(_is_answer, response.parts))
            return None if answered else "the model's last answer was empty, or only commentary"
        if not any(call.tool_name in self.output_tools for call in response.tool_calls):
            return f"the model did not answer after it had asked for {response.tool_calls[0].tool_name}"
        for call in response.tool_calls:
            if call.tool_name not in self.output_tools and not self.succeeded(call.tool_call_id):
                return f"the call of {call.tool_name} in its last turn failed, or was never made"
        return None


def _ending(response: ModelResponse) -> str | None:
    """A reason that Pydantic AI does not know, such as a guardrail's, is only in the provider's details."""
    details = response.provider_details or {}
    return details.get(_NATIVE_CUT) or response.finish_reason or details.get("finish_reason")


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
        if args and isinstance(running(), _Run):
            for item in items_of(args[0]) or []:
                refuse_dropped_request(item, _DROPPED)
        return convert(owner, *args, **kwargs)

    setattr(converting, "checks_items", True)  # noqa: B010
    return converting


def _with_streamed_cut(details_of: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(details_of)
    def mapping(stream: StreamedResponse, chunk: Any) -> Any:
        details = details_of(stream, chunk)
        if isinstance(running(), _Run) and chunk.choices and (cut := native_cut(chunk.choices[0])):
            return {**(details or {}), _NATIVE_CUT: cut}
        return details

    return mapping


def _with_native_cut(process: Callable[..., ModelResponse]) -> Callable[..., ModelResponse]:
    @functools.wraps(process)
    def processing(model: Model, completion: Any, /, *args: Any, **kwargs: Any) -> ModelResponse:
        response, choices = process(model, completion, *args, **kwargs), member_of(completion, "choices")
        if isinstance(running(), _Run) and isinstance(choices, list) and choices and (cut := native_cut(choices[0])):
            response.provider_details = {**(response.provider_details or {}), _NATIVE_CUT: cut}
        return response

    setattr(processing, "keeps_native_cuts", True)  # noqa: B010
    return processing


def _lacks_ending(stream: StreamedResponse, response: ModelResponse) -> bool:
    """A stream of chat completions that has no reason is given "stop". A scripted model has no connection to lose."""
    made_up = response.finish_reason != "content_filter" and not getattr(stream, "_has_finish_reason", True)
    return bool(response.provider_url) and (made_up or not _ending(response))


def _is_answer(part: Any) -> bool:
    """Commentary is what a model says while it is still working."""
    if isinstance(part, TextPart):
        return bool(part.content.strip()) and (part.provider_details or {}).get("phase") != "commentary"
    return isinstance(part, FilePart)


def _parts(messages: list[ModelMessage], kind: Any) -> Iterator[Any]:
    return (part for message in messages for part in message.parts if isinstance(part, kind))


def _results(messages: list[ModelMessage]) -> list[tuple[str, Any]]:
    return [(part.tool_call_id, part.content) for part in _parts(messages, ToolReturnPart | RetryPromptPart)]


def _answer_id(response: ModelResponse) -> str:
    """A text answer has no call, so a later prompt is known to include it by its words."""
    return f"answer {response.text}"


def _without_bookkeeping(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name not in _BOOKKEEPING}


class _Model(WrapperModel):
    async def request(
        self,
        messages: list[ModelMessage],
        model_settings: ModelSettings | None,
        model_request_parameters: ModelRequestParameters,
    ) -> ModelResponse:
        run = current(_Run)
        step = run.ask(self.wrapped, messages, model_settings, model_request_parameters)
        response: ModelResponse = step.result
        if not step.found:
            _keep_native_cuts()
            _refuse_dropped_requests()
            response = await self.wrapped.request(messages, model_settings, model_request_parameters)
            step.store(response)
        run.hear(response, messages)
        return response

    @asynccontextmanager
    async def request_stream(
        self,
        messages: list[ModelMessage],
        model_settings: ModelSettings | None,
        model_request_parameters: ModelRequestParameters,
        run_context: RunContext[Any] | None = None,
    ) -> AsyncIterator[StreamedResponse]:
        run, asked = current(_Run), model_request_parameters
        step = run.ask(self.wrapped, messages, model_settings, asked)
        response: ModelResponse = step.result
        if step.found:
            yield CompletedStreamedResponse(response, model_request_parameters=asked, replay_events=True)
        else:
            _keep_native_cuts()
            _refuse_dropped_requests()
            async with self.wrapped.request_stream(messages, model_settings, asked, run_context) as stream:
                yield stream
            response = stream.get()
            if response.state == "complete":
                if _lacks_ending(stream, response):
                    run.refuse(NO_ENDING)
                step.store(response)
        run.hear(response, messages)


class _Toolset(WrapperToolset[Any]):
    async def call_tool(
        self, name: str, tool_args: dict[str, Any], ctx: RunContext[Any], tool: ToolsetTool[Any]
    ) -> Any:
        run, id = current(_Run), ctx.tool_call_id or ""

        if denial := run.ask_again_if_changed(id, name, tool_args):
            return denial

        async def body() -> Any:
            _refuse_repeated_names(run, id)
            return await self.wrapped.call_tool(name, tool_args, ctx, tool)

        try:
            return await run.run_tool(Awaiting(), id, name, tool_args, body, _is_async(tool))
        except NothingChanged as refusal:
            return str(refusal)  # `ToolFailed` would quote its JSON inside other JSON


def _is_async(tool: Any) -> bool:
    while hasattr(tool, "source_tool"):  # each toolset that combines others wraps their tools
        tool = tool.source_tool
    return getattr(tool, "is_async", False)


def _refuse_repeated_names(run: _Run, id: str) -> None:
    """Pydantic would silently keep the last of two arguments that have the same name."""
    for call in run.response.tool_calls if run.response else []:
        if call.tool_call_id == id and isinstance(call.args, str):
            try:
                decode(call.args, unique_names=True)
            except ValueError as error:
                raise NothingChanged(run.tell_refusal(id, f"The arguments are not JSON ({error})")) from error
