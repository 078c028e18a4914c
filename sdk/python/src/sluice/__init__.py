"""Run an agent's tool calls as one Sluice transaction: all take effect, exactly once, or none does.

A workflow's function may run more than once. If something that it read has changed by the time it
commits, it runs again with the fresh values, and no effect is repeated. So it should touch the world
only through its `Tx`, and put each model call in a step. docs/contract.md has the rules.

Any exception from a workflow means that its attempts did not commit and never will, except an
`UnknownOutcomeError`, a `CommittedError` or an interruption of the caller. Running the same id again is always safe.
"""

from typing import TYPE_CHECKING, NoReturn

from ._agents.changes import separate_tasks
from ._app.app import App
from ._app.declared import Function
from ._app.durable import Handle, Workflow
from ._app.functions import idempotency_key
from ._app.records import Records
from ._errors import (
    AbortedError,
    CallError,
    ClosedError,
    Code,
    CommitRefusedError,
    CommittedError,
    Fail,
    FailedError,
    ParkedError,
    Refused,
    RefusedError,
    Retry,
    SluiceError,
    UnknownOutcomeError,
)
from ._runs.submissions import EFFECTS, SIGNAL, Status, SubmitOptions
from ._runs.woke import Ending, Woke
from ._tx.handle import AsyncTx, Tx
from ._tx.provisional import Retraction
from ._tx.started import AsyncCall, Call
from ._types import TLS, Attempt, Change, Observer, Options, Outcome, Placeholder, Result, ServiceWait, Tool
from ._worker.approver import Approval, Approver
from ._worker.client import AsyncClient, Client
from ._worker.server import Server

__all__ = [
    "EFFECTS",
    "SIGNAL",
    "TLS",
    "AbortedError",
    "App",
    "Approval",
    "Approver",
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
    "Ending",
    "Fail",
    "FailedError",
    "Function",
    "Handle",
    "Observer",
    "Options",
    "Outcome",
    "ParkedError",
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
    "SubmitOptions",
    "Tool",
    "Attempt",
    "Tx",
    "UnknownOutcomeError",
    "Woke",
    "Workflow",
    "idempotency_key",
    "separate_tasks",
]

_DECLARE = "declare the step with @app.recorded{}, before the app starts, and call it as name(tx, ...)"
_REPLACED = {
    "after_commit": "use tx.after_commit(function, ...)",
    "bind": "have the job return a value, or use tx.all(first, second)",
    "pause": "use tx.pause(question)",
    "provisional": "use tx.provisional(send)",
    "pure": _DECLARE.format("(pure=True)"),
    "recorded": _DECLARE.format(""),
    "step": _DECLARE.format(""),
    "to_thread": "use await function(tx, ...), which gives a plain function a thread",
}

if not TYPE_CHECKING:  # which would take any name for one of this module's

    def __getattr__(name: str) -> NoReturn:
        if name in _REPLACED:  # `from sluice import step` would hide the words of an AttributeError
            raise ImportError(f"sluice.{name} is gone, since everything takes a tx: {_REPLACED[name]}")
        raise AttributeError(f"module 'sluice' has no attribute {name!r}")
