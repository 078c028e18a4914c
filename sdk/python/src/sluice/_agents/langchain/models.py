"""Makes each request to a chat model within an agent's run a recorded step.

LangChain has no hook that can answer every request, whichever node or middleware makes it. So this wraps the method
through which all of them pass. Outside an agent's run it changes nothing.
"""

import functools
import json
from collections.abc import Awaitable, Callable
from typing import Any
from weakref import WeakKeyDictionary

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, BaseMessage, message_to_dict, messages_from_dict
from langchain_core.outputs import ChatGeneration, ChatResult

from ..._wire.style import AWAITING, BLOCKING, Style, finish
from ..run import describe, running
from .arguments import keep_long_numbers, parse_strictly, parsed_texts
from .fallbacks import persist
from .run import GraphRun
from .streams import require_whole_streams, watching

_generate, _agenerate = watching(BaseChatModel._generate_with_cache), watching(BaseChatModel._agenerate_with_cache)
# By attempt and id(). Holding the model keeps its id from being reused.
_settings: WeakKeyDictionary[object, dict[int, tuple[object, str]]] = WeakKeyDictionary()


@functools.cache
def record_models() -> None:
    setattr(BaseChatModel, "_generate_with_cache", _recorded)  # noqa: B010
    setattr(BaseChatModel, "_agenerate_with_cache", _recorded_async)  # noqa: B010
    parse_strictly()
    require_whole_streams()


def _recorded(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
    async def ask() -> Any:
        return _generate(model, *args, **kwargs)

    if not isinstance(run := running(), GraphRun):
        return _generate(model, *args, **kwargs)
    return finish(_respond(run, BLOCKING, ask, model, *args, **kwargs))


async def _recorded_async(model: BaseChatModel, /, *args: Any, **kwargs: Any) -> Any:
    if not isinstance(run := running(), GraphRun):
        return await _agenerate(model, *args, **kwargs)
    return await _respond(run, AWAITING, lambda: _agenerate(model, *args, **kwargs), model, *args, **kwargs)


async def _respond(
    run: GraphRun,
    style: Style,
    ask: Callable[[], Awaitable[ChatResult]],
    model: BaseChatModel,
    /,
    messages: list[BaseMessage],
    stop: list[str] | None = None,
    run_manager: Any = None,
    **options: Any,
) -> ChatResult:
    shown, rest = run.shown.of(messages), json.dumps(_describe_request(run, model, stop, options))
    key = f"[[{', '.join(shown)}], {rest}]"  # recorded steps are known by this very text
    with run.responses.exchange("model", key, list(map(json.loads, shown[-1:]))) as exchange:
        if exchange.recorded is not None:
            return ChatResult(generations=model._convert_cached_generations(_load(exchange.recorded)))
        task: Any = getattr(run_manager, "run_id", None)
        with parsed_texts() as parsed:
            result: ChatResult = await persist(run, style, ask, lambda: task in run.streaming)
        if isinstance(response := result.generations[0].message, AIMessage):
            keep_long_numbers(response, list(run.streaming.get(task, {}).values()) or parsed)
        exchange.fresh = describe([[message_to_dict(one.message), one.generation_info] for one in result.generations])
        return result


def _load(text: str) -> list[Any]:
    stored = json.loads(text)
    return [ChatGeneration(message=messages_from_dict([message])[0], generation_info=info) for message, info in stored]


def _describe_request(run: GraphRun, model: BaseChatModel, stop: list[str] | None, options: dict[str, Any]) -> str:
    """For a model that it cannot serialize, such as ChatOllama, LangChain's key may lack even the model's name.

    Such a model is described as it was when the attempt first used it, since it may count its own requests.
    """
    described = model._get_llm_string(stop, **options)
    if model.is_lc_serializable():
        return described
    known = _settings.setdefault(run.loan.state, {})
    _, settings = known.setdefault(id(model), (model, repr((type(model), vars(model)))))
    return repr((described, model._get_ls_params(stop, **options), settings))
