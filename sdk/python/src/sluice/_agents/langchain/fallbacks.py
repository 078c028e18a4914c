"""Asks a model's fallbacks at once, and the whole chain again if all of them fail.

The wrapper of a model's request cannot see that a fallback exists. So the two classes that hold fallbacks are wrapped
too, and only the outermost wrapper asks again. Outside an agent's run nothing changes.
"""

import functools
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

from langchain.agents.middleware import ModelFallbackMiddleware
from langchain_core.language_models import BaseChatModel
from langchain_core.runnables import RunnableWithFallbacks

from ..._wire.style import AWAITING, BLOCKING, Style, finish
from ..run import running
from .run import GraphRun

_persisting: ContextVar[bool] = ContextVar("sluice.persisting", default=False)


async def persist(run: GraphRun, style: Style, ask: Callable[[], Awaitable[Any]], streamed: Callable[[], bool]) -> Any:
    if _persisting.get():
        return await ask()
    token = _persisting.set(True)
    try:
        return await run.persist(style, ask, streamed)
    finally:
        _persisting.reset(token)


def persist_around_fallbacks() -> None:
    _wrap(ModelFallbackMiddleware, "wrap_model_call", lambda _: True)
    _wrap(RunnableWithFallbacks, "invoke", _holds_only_models)


def _holds_only_models(chain: Any) -> bool:
    """Anything else, such as a `ToolNode`, may not be safe to run again."""
    return all(isinstance(getattr(each, "bound", each), BaseChatModel) for each in chain.runnables)


def _wrap(owner: type, name: str, applies: Callable[[Any], bool]) -> None:
    call, call_async = getattr(owner, name), getattr(owner, f"a{name}")

    async def around(chain: Any, style: Style, ask: Callable[[], Awaitable[Any]]) -> Any:
        run = running()
        if not (isinstance(run, GraphRun) and applies(chain)):
            return await ask()
        streams = len(run.streaming)
        return await persist(run, style, ask, lambda: len(run.streaming) > streams)

    @functools.wraps(call)
    def blocking(chain: Any, /, *args: Any, **kwargs: Any) -> Any:
        async def ask() -> Any:
            return call(chain, *args, **kwargs)

        return finish(around(chain, BLOCKING, ask))

    @functools.wraps(call_async)
    async def awaiting(chain: Any, /, *args: Any, **kwargs: Any) -> Any:
        return await around(chain, AWAITING, lambda: call_async(chain, *args, **kwargs))

    setattr(owner, name, blocking)
    setattr(owner, f"a{name}", awaiting)
