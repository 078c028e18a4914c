"""Tells a provider's passing failure from a request that can never succeed."""

import email.utils
import math
import time
from contextlib import suppress

# By name, since each provider's client is optional: those of OpenAI and Anthropic, httpx, requests and the frameworks.
_LOST_CONNECTIONS = {
    "ConnectionError",
    "TimeoutError",
    "APIConnectionError",
    "NetworkError",
    "RemoteProtocolError",
    "TimeoutException",
    "ModelConnectionError",
    "ModelTimeoutError",
}


def wait_asked_by(error: BaseException) -> float | None:
    """Returns the least seconds to wait after a 408, a 429, a 5xx or a lost connection, and None for other errors."""
    waits, pending, seen = [], [error], set()
    while pending:
        error = pending.pop()
        if id(error) in seen:
            continue
        seen.add(id(error))
        if status := _status(error):
            if status in (408, 429) or status >= 500:
                waits.append(_retry_after(error))
        elif any(kind.__name__ in _LOST_CONNECTIONS for kind in type(error).__mro__):
            waits.append(0.0)
        elif isinstance(error, BaseExceptionGroup):  # of a model and its fallbacks, of which one is enough
            pending += error.exceptions
        elif error.__cause__:
            pending.append(error.__cause__)
    return min(waits, default=None)


def _status(error: BaseException) -> int | None:
    response = getattr(error, "response", None)
    found = getattr(error, "status_code", None), getattr(response, "status_code", None), getattr(error, "code", None)
    return next((status for status in found if isinstance(status, int) and 400 <= status < 600), None)


def _retry_after(error: BaseException) -> float:
    """The header holds seconds, or a date."""
    headers = getattr(error, "headers", None) or getattr(getattr(error, "response", None), "headers", None) or {}
    text = headers.get("retry-after", "")
    with suppress(ValueError):
        return max(float(text), 0) if math.isfinite(float(text)) else 0
    with suppress(ValueError):
        return max(email.utils.parsedate_to_datetime(str(text)).timestamp() - time.time(), 0)
    return 0
