"""Run an agent's tool calls as one Sluice transaction: all take effect, exactly once, or none does.

A workflow's function may run more than once. If something that it read has changed by the time it
commits, it runs again with the fresh values, and no effect is repeated. So it should touch the world
only through its `Tx`, and put each model call in a `Tx.step`. A step's input must hold
whatever it uses that does not come through Sluice, such as the time or a random id.

Any exception from a workflow means that its attempts did not commit and never will, except an
`UnknownOutcomeError`, a `CommittedError` or an interruption of the caller. Running the same id again is always safe.
"""

from ._agent import separate_tasks
from ._app import App
from ._client import AsyncClient, Client
from ._durable import Handle, Workflow
from ._errors import (
    AbortedError,
    CallError,
    ClosedError,
    Code,
    CommitRefusedError,
    CommittedError,
    FailedError,
    Refused,
    RefusedError,
    Retry,
    SluiceError,
    UnknownOutcomeError,
)
from ._functions import idempotency_key
from ._provisional import Retraction, after_commit, provisional
from ._records import Records
from ._server import Server
from ._steps import pause, pure, recorded, step
from ._submissions import Status
from ._tasks import bind, to_thread
from ._tx import AsyncCall, AsyncTx, Call, Tx
from ._types import TLS, Attempt, Change, Observer, Options, Outcome, Placeholder, Result, ServiceWait, Tool

__all__ = [
    "TLS",
    "AbortedError",
    "App",
    "AsyncCall",
    "AsyncClient",
    "AsyncTx",
    "Call",
    "CallError",
    "Change",
    "Client",
    "ClosedError",
    "Code",
    "CommitRefusedError",
    "CommittedError",
    "FailedError",
    "Handle",
    "Observer",
    "Options",
    "Outcome",
    "Placeholder",
    "Records",
    "Refused",
    "RefusedError",
    "Result",
    "Retraction",
    "Retry",
    "Server",
    "ServiceWait",
    "SluiceError",
    "Status",
    "Tool",
    "Attempt",
    "Tx",
    "UnknownOutcomeError",
    "Workflow",
    "after_commit",
    "bind",
    "idempotency_key",
    "pause",
    "provisional",
    "pure",
    "recorded",
    "separate_tasks",
    "step",
    "to_thread",
]
