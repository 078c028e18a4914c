"""Tells a provider's passing failure from a request that can never succeed."""

import email.utils
import math
import time
from contextlib import suppress
from functools import reduce
from typing import Any

from .endings import member_of

# By name, since each provider's client is optional: OpenAI's, Anthropic's, botocore, httpx, requests and frameworks.
_LOST_CONNECTIONS = {
    "ConnectionError",
    "TimeoutError",
    "APIConnectionError",
    "ConnectionClosedError",
    "NetworkError",
    "RemoteProtocolError",
    "TimeoutException",
    "ModelConnectionError",
    "ModelTimeoutError",
}
_STREAMED_STATUSES = {"rate_limit_error": 429, "api_error": 500, "server_error": 500, "overloaded_error": 529}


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
    """An error within a stream has only a type, since that response began with a 200."""
    paths = "status_code", "response.status_code", "code", "response.ResponseMetadata.HTTPStatusCode"
    found = [_at(error, path) for path in paths]
    found += [_STREAMED_STATUSES.get(str(_at(error, path))) for path in ("body.type", "body.error.type")]
    return next((status for status in found if isinstance(status, int) and 400 <= status < 600), None)


def _at(error: object, path: str) -> Any:
    return reduce(member_of, path.split("."), error)


def _retry_after(error: BaseException) -> float:
    """The header holds seconds, or a date."""
    found = [_at(error, path) for path in ("headers", "response.headers", "response.ResponseMetadata.HTTPHeaders")]
    text = next((headers.get("retry-after", "") for headers in found if headers), "")
    with suppress(ValueError):
        return max(float(text), 0) if math.isfinite(float(text)) else 0
    with suppress(ValueError):
        return max(email.utils.parsedate_to_datetime(str(text)).timestamp() - time.time(), 0)
    return 0
