"""Tools and nodes that get a `tx` from the run in their config."""

import dataclasses
import inspect
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from langchain_core.messages import BaseMessage, ToolMessage
from langchain_core.runnables import ensure_config
from langchain_core.tools import BaseTool, StructuredTool
from langgraph.prebuilt import ToolRuntime
from pydantic import BaseModel

from ..._app.declared import is_async
from ..._types import Tool
from ..._wire.style import AWAITING, BLOCKING, Style, finish
from ..arguments import ExactPlaces, as_written, leave_out_nones, restore_scales, unrounded
from ..calls import BY_CODE, State
from ..changes import Arguments
from ..functions import Function, Work, catalog_work
from ..run import NothingChanged, Use, is_listed, placed
from .run import current, run_in, tool_names

_asked: ContextVar[tuple[str, Any]] = ContextVar("sluice.asked")
"""The id and the input of the call that is being made. LangChain gives a tool's code neither."""

_COUNTERS = ("_call_count", "remaining_steps", "is_last_step", "jump_to")  # how the framework's own state is named


class SluiceTool(BaseTool):
    def model_post_init(self, context: Any, /) -> None:
        super().model_post_init(context)
        tool_names.add(self.name)

    def run(self, tool_input: Any, *args: Any, **kwargs: Any) -> Any:
        token = _asked.set((kwargs.get("tool_call_id") or "", tool_input))
        try:
            return super().run(tool_input, *args, **kwargs)
        finally:
            _asked.reset(token)

    async def arun(self, tool_input: Any, *args: Any, **kwargs: Any) -> Any:
        token = _asked.set((kwargs.get("tool_call_id") or "", tool_input))
        try:
            return await super().arun(tool_input, *args, **kwargs)
        finally:
            _asked.reset(token)

    def _parse_input(self, tool_input: Any, tool_call_id: str | None) -> Any:
        if written := as_written(self._text_of(tool_call_id, tool_input)):
            tool_input = unrounded(tool_input, self._exact(written))
        return super()._parse_input(tool_input, tool_call_id)

    def _text_of(self, id: str | None, tool_input: Any) -> str | None:
        """Returns a call's arguments as its model wrote them, if parsing has lost some digits."""
        run = run_in(ensure_config())
        if not (run and run.written and isinstance(tool_input, dict)):
            return None
        given = self._filter_injected_args(tool_input)
        call = run.find(id or run.id_of(self.name, given), self.name, given)
        return run.written.get(call) if call else None

    def _exact(self, written: dict[str, Any]) -> Any:
        return written

    async def _make(self, style: Style, work: Work) -> Any:
        run, (id, given) = current(self.name), _asked.get()
        given = self._filter_injected_args(given) if isinstance(given, dict) else given
        call = run.take_with_tx(id, self.name, given)
        use = Use(run, call, unrounded(given, as_written(run.written.get(call))), None)
        if self.return_direct:
            run.final_tools.add(self.name)
            work = dataclasses.replace(work, may_be_final=True)
        try:
            return await run.use(style, use, lambda: run.make(style, use, work))
        except NothingChanged as refusal:
            if use.call.id == BY_CODE and refusal.__cause__:
                raise refusal.__cause__ from None  # to the graph's own code, which would not read a message
            return ToolMessage(str(refusal), tool_call_id=id, name=self.name, status="error") if id else str(refusal)


class _CatalogTool(SluiceTool):
    listed: Any

    def _run(self, /, **arguments: Any) -> Any:
        return finish(self._make(BLOCKING, self._work(arguments)))

    async def _arun(self, /, **arguments: Any) -> Any:
        return await self._make(AWAITING, self._work(arguments))

    def _work(self, arguments: dict[str, Any]) -> Work:
        return catalog_work(
            self.listed, arguments, ensure_config().get("configurable", {}).get("sluice_repeat") is True
        )


class _FunctionTool(SluiceTool, StructuredTool):
    def _exact(self, written: dict[str, Any]) -> Any:
        schema: Any = self.tool_call_schema
        schema = schema if isinstance(schema, dict) else schema.model_json_schema()
        return ExactPlaces(schema, is_listed(self.name)).only(written)


def catalog_tool(tool: Tool) -> BaseTool:
    schema = {"properties": {}, **tool.schema}
    return _CatalogTool(name=tool.name, description=tool.description, args_schema=schema, listed=tool)


def function_tool(function: Function, settings: dict[str, Any]) -> BaseTool:
    def mend(bound: inspect.BoundArguments) -> Any:
        id, given = _asked.get()
        restore_scales(bound, text := tool._text_of(id, given))
        leave_out_nones(bound, as_written(given))
        return text or given

    def work(args: Any, kwargs: dict[str, Any]) -> Work:
        supplied = kwargs.keys() - tool._filter_injected_args(kwargs).keys()
        context = [_users_own(kwargs[name]) for name in sorted(supplied - {"callbacks", "run_manager"})]
        return dataclasses.replace(function.work(args, kwargs, supplied, mend), context=context)

    def call(*args: Any, **kwargs: Any) -> Any:
        return finish(tool._make(BLOCKING, work(args, kwargs)))

    async def call_async(*args: Any, **kwargs: Any) -> Any:
        return await tool._make(AWAITING, work(args, kwargs))

    tool: Any = _FunctionTool.from_function(function.disguise(call), function.disguise(call_async), **settings)
    assert isinstance(tool, SluiceTool)
    return tool


def _users_own(injected: Any) -> Any:
    """Leaves out what differs in every turn: the messages, the call's id and the framework's counters."""
    if isinstance(injected, ToolRuntime):
        return [_users_own(injected.state), injected.context]
    if isinstance(injected, dict | BaseModel):
        return {name: _users_own(value) for name, value in dict(injected).items() if not str(name).endswith(_COUNTERS)}
    if isinstance(injected, list):
        return [each for each in injected if not isinstance(each, BaseMessage)]
    return None if isinstance(injected, str) and injected == _asked.get()[0] else injected


def function_node(original: Callable[..., Any]) -> Callable[..., Any]:
    function = Function(original)

    async def make(style: Style, work: Work) -> Any:
        run = current(work.name)
        use = Use(run, run.take_with_tx("", work.name, None), None, None)
        with placed(use):
            value, effects = await run.function(style, work)
        run.note_change(use, Arguments("null", None), effects, None, None)
        use.call.end(State.SUCCEEDED)
        return value

    def call(*args: Any, **kwargs: Any) -> Any:
        return finish(make(BLOCKING, function.work(args, kwargs)))

    async def call_async(*args: Any, **kwargs: Any) -> Any:
        return await make(AWAITING, function.work(args, kwargs))

    return function.disguise(call_async if is_async(original) else call)
