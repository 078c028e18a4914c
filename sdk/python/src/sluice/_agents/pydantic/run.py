"""Records the model requests of one run of a Pydantic AI agent, runs its tools, and says whether it finished."""

import dataclasses
import itertools
import json
import re
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AbstractContextManager, AsyncExitStack, asynccontextmanager
from typing import Any

from pydantic_ai import AgentRunResult, DeferredToolRequests, RunContext
from pydantic_ai.exceptions import ApprovalRequired, CallDeferred, ModelRetry, ToolFailed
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
from pydantic_ai.models.function import FunctionStreamedResponse
from pydantic_ai.models.test import TestModel, TestStreamedResponse
from pydantic_ai.models.wrapper import WrapperModel
from pydantic_ai.settings import ModelSettings
from pydantic_ai.toolsets import ToolsetTool, WrapperToolset

from ..._values.json import decode_floats, same_value
from ..._wire.style import AWAITING
from ..calls import Asked, Call, Prompt, State, Turn
from ..endings import CUT_CALLS, EMPTY_ANSWER, NO_ENDING, why_cut
from ..loan import Loan
from ..responses import Exchange
from ..run import AgentRun, NothingChanged, Use, describe, tell_refusal
from ..spellings import Contents, Spellings
from .providers import ending, lacks_ending, watch_clients

# What a message says about its own making. It differs in each run, and no model is shown it.
_BOOKKEEPING = {
    *("timestamp", "request_timestamp", "duration", "run_id", "conversation_id", "history_digest"),
    *("usage", "failed_attempts", "model_id"),
}
_RANDOM_ID = re.compile(r"<\w+:[0-9a-f]{6}>")  # which each run gives to a capability that has no id


@dataclasses.dataclass
class HookedArguments:
    """A call's arguments on their way through the hooks, as JSON."""

    shown: str  # to a person. If it can, it leaves out the defaults, which may differ in each run
    validated: str | None = None  # what validation has made of those

    def follow(self, given: dict[str, Any]) -> None:
        """Takes the validated arguments. If a hook has changed them, they are shown whole."""
        spelled = describe(given)
        if self.validated not in (None, spelled):
            self.shown = spelled
        self.validated = spelled


class PydanticRun(AgentRun):
    deliberate = (ModelRetry, ToolFailed, ApprovalRequired, CallDeferred)

    def __init__(self, loan: Loan, required: Sequence[str]):
        super().__init__(loan, required)
        self.result: AgentRunResult[Any] | None = None
        self.arguments: dict[str, HookedArguments] = {}  # by call id, in the latest turn
        self.approved: dict[str, str] = {}  # likewise, those that a person was asked about
        self.last: tuple[ModelResponse, Turn] | None = None  # the response to the latest request, unless that failed
        self._output_tools: frozenset[str] = frozenset()
        self._shown = Spellings(_contents, _as_shown)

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

    def spells(self, content: Any, call: Call) -> bool:
        return bool(content == getattr(call.result, "return_value", call.result))

    def ask(
        self, model: Model, messages: list[ModelMessage], settings: ModelSettings | None, asked: ModelRequestParameters
    ) -> AbstractContextManager[Exchange]:
        watch_clients()
        self.last, self._output_tools = None, frozenset(tool.name for tool in asked.output_tools)
        self.read(_prompt(messages))
        shown = self._shown.of(messages)
        rest = describe([model.system, model.base_url, model.settings, settings, _RANDOM_ID.sub("", describe(asked))])
        request = f"{rest.removesuffix(']')}, [{', '.join(shown)}]]"  # recorded steps are known by this very text
        return self.responses.exchange(f"model {model.model_name}", request, list(map(json.loads, shown[-1:])))

    def take_response(self, response: ModelResponse, messages: list[ModelMessage]) -> None:
        calls = _calls([response])
        self.last = dataclasses.replace(response, parts=list(response.parts)), self.hear(calls, _prompt(messages))
        self.arguments, self.approved = {}, {}
        if calls and response.state in ("incomplete", "interrupted"):
            self.fail(CUT_CALLS.format("its stream was not read to the end"))
        if calls and response.state == "complete" and (cut := why_cut(ending(response), has_calls=True)):
            self.fail(cut)

    def why_unfinished(self) -> str | None:
        """A hook can make up an answer, and a streamed run ends at the first text, so only the model is believed."""
        if self.result is None:
            return "it was not given its Recorded, or was not run to its end"
        if isinstance(self.result.output, DeferredToolRequests):
            return "it was interrupted to wait for a call, and only a submitted workflow can pause"
        if self.last is None or self.last[0].state != "complete":
            return "its last model request failed, or its stream was not read to the end"
        response, turn = self.last
        outputs = [call for call in turn.calls if call.tool in self._output_tools]
        for call in outputs:
            call.end(State.SUCCEEDED)
        if objection := why_cut(ending(response), bool(turn.calls)) or self.open_calls.why_left_open(turn):
            return objection
        if turn.calls:
            return None if outputs else f"the model did not answer after it had asked for {turn.calls[0].tool}"
        return None if any(map(_is_answer, response.parts)) else EMPTY_ANSWER


def _is_answer(part: Any) -> bool:
    """Commentary is what a model says while it is still working."""
    if isinstance(part, TextPart):
        return bool(part.content.strip()) and (part.provider_details or {}).get("phase") != "commentary"
    return isinstance(part, FilePart)


def _parts(messages: list[ModelMessage], kind: Any) -> Iterator[Any]:
    return (part for message in messages for part in message.parts if isinstance(part, kind))


def _calls(messages: list[ModelMessage]) -> list[Asked]:
    return [(call.tool_call_id, call.tool_name, call.args) for call in _parts(messages, ToolCallPart)]


def _results(messages: list[ModelMessage]) -> list[tuple[str, Any]]:
    return [(part.tool_call_id, part.content) for part in _parts(messages, ToolReturnPart | RetryPromptPart)]


def _prompt(messages: list[ModelMessage]) -> Prompt:
    since = list(itertools.takewhile(lambda message: not isinstance(message, ModelResponse), reversed(messages)))
    return Prompt(
        calls=_calls(messages),
        results=_results(messages),
        latest=[id for id, _ in _results(since)],
        others=[part.content for part in _parts(messages, UserPromptPart)],
    )


def _without_bookkeeping(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name not in _BOOKKEEPING}


def _contents(message: ModelMessage) -> Contents | None:
    """Only Pydantic AI's own classes are known to be spelled from their `vars` alone."""
    own = [message, *message.parts]
    if any(type(each).__module__ != ModelResponse.__module__ for each in own):
        return None
    fields = [_without_bookkeeping(vars(each)) for each in own]
    del fields[0]["parts"]
    return tuple(map(type, own)), fields


def _as_shown(message: ModelMessage) -> str:
    [dumped] = ModelMessagesTypeAdapter.dump_python([message], mode="json")
    return json.dumps({**_without_bookkeeping(dumped), "parts": list(map(_without_bookkeeping, dumped["parts"]))})


def _dump(response: ModelResponse) -> str:
    return ModelMessagesTypeAdapter.dump_json([response]).decode()


def _load(text: str) -> Any:
    return ModelMessagesTypeAdapter.validate_json(text)[0]


class RecordedModel(WrapperModel):
    """`TestModel`, and a `FunctionModel` that streams, cannot say why they stopped, and have no connection to lose."""

    def __init__(self, model: Model, run: PydanticRun):
        super().__init__(model)
        self._run = run

    async def request(
        self,
        messages: list[ModelMessage],
        model_settings: ModelSettings | None,
        model_request_parameters: ModelRequestParameters,
    ) -> ModelResponse:
        request = messages, model_settings, model_request_parameters
        with self._run.ask(self.wrapped, *request) as exchange:
            if exchange.recorded is not None:
                response: ModelResponse = _load(exchange.recorded)
            else:
                response = await self._run.persist(AWAITING, lambda: self.wrapped.request(*request))
                if isinstance(self.wrapped, TestModel):
                    response.finish_reason = "stop"
                exchange.fresh = _dump(response)
        self._run.take_response(response, messages)
        return response

    @asynccontextmanager
    async def request_stream(
        self,
        messages: list[ModelMessage],
        model_settings: ModelSettings | None,
        model_request_parameters: ModelRequestParameters,
        run_context: RunContext[Any] | None = None,
    ) -> AsyncIterator[StreamedResponse]:
        asked = model_request_parameters
        with self._run.ask(self.wrapped, messages, model_settings, asked) as exchange:
            if exchange.recorded is not None:
                response = _load(exchange.recorded)
                yield CompletedStreamedResponse(response, model_request_parameters=asked, replay_events=True)
            else:
                async with self._open(messages, model_settings, asked, run_context) as stream:
                    yield stream
                response = stream.get()
                if response.state == "complete":
                    if isinstance(stream, FunctionStreamedResponse | TestStreamedResponse):
                        response.finish_reason = "stop"
                    if lacks_ending(stream, response):
                        self._run.fail(NO_ENDING)
                    exchange.fresh = _dump(response)
        self._run.take_response(response, messages)

    @asynccontextmanager
    async def _open(self, *request: Any) -> AsyncIterator[StreamedResponse]:
        try:
            async with AsyncExitStack() as stack:
                enter = stack.enter_async_context
                yield await self._run.persist(AWAITING, lambda: enter(self.wrapped.request_stream(*request)))
        except Exception as error:
            self._run.note_failure(error)
            raise


@dataclasses.dataclass
class WatchedTools(WrapperToolset[Any]):
    run: PydanticRun

    async def call_tool(
        self, name: str, tool_args: dict[str, Any], ctx: RunContext[Any], tool: ToolsetTool[Any]
    ) -> Any:
        run, id = self.run, ctx.tool_call_id or ""
        if denial := run.ask_again_if_changed(id, name, tool_args):
            return denial
        call = run.take(id, name)
        has_twin = sum(other.id == id for other in call.turn.calls) > 1
        given = json.loads(run.arguments[id].shown) if id in run.arguments and not has_twin else tool_args

        async def execute() -> Any:
            _refuse_repeated_names(run, call)
            return await self.wrapped.call_tool(name, tool_args, ctx, tool)

        try:
            return await run.use(AWAITING, Use(run, call, given, ctx.run_id), execute)
        except NothingChanged as refusal:
            return str(refusal)  # `ToolFailed` would quote its JSON inside other JSON


def _refuse_repeated_names(run: PydanticRun, call: Call) -> None:
    """Pydantic would silently keep the last of two arguments that have the same name."""
    for part in run.last[0].tool_calls if run.last else []:
        if part.tool_call_id == call.id and isinstance(part.args, str):
            try:
                decode_floats(part.args, unique_names=True)
            except ValueError as error:
                raise NothingChanged(tell_refusal(call, f"The arguments are not JSON ({error})")) from error
