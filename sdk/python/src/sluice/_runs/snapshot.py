"""The workflow behind `tx.snapshot`."""

import secrets
from collections.abc import Callable
from typing import Any

from .._errors import AbortedError, SluiceError, UnknownOutcomeError
from .._values.json import decode
from .._wire.style import Style
from .attempt import AttemptState
from .run import Entry
from .workflow import Workflow


class Snapshot(Workflow):
    """It may only read, and ends when its caller's attempt does. The cluster keeps no result of it."""

    def __init__(self, caller: AttemptState, style: Style, enter: Callable[[AttemptState], Any]):
        super().__init__(caller.link, style, enter, f"snapshot/{secrets.token_hex(16)}", None, {"begin_first": True})
        self._begin.snapshot, self._begin.caller, self._begin.caller_attempt = True, caller.workflow, caller.info.id
        self._caller = caller

    async def take(self) -> tuple[Any, list[str], list[Entry]]:
        """Returns the function's value, the resources that it has covered, and its reads."""
        self._caller.over.on(self._follow_caller)
        try:
            result = await self.run()
        except UnknownOutcomeError as doubt:  # which would say that the caller's own outcome is in doubt
            raise AbortedError(self._begin.workflow, doubt.__cause__ or SluiceError("it was stopped")) from None
        finally:
            self._caller.over.off(self._follow_caller)
        assert self._committed is not None
        return result.value, decode(self._committed.result_json), self._attempts[0].run.calls

    def _follow_caller(self) -> None:
        assert self._caller.cause is not None
        self._stop(self._caller.cause)

    def _result_json(self, value: Any) -> str:
        return ""
