"""What `Tx.start` returns."""

from typing import TYPE_CHECKING, Any

from .._errors import Code, SluiceError
from .._runs.run import Entry
from .._types import ServiceWait
from .._wire.style import finish
from .calls import Asked, ToolCall

if TYPE_CHECKING:
    from .handle import BaseTx


class BaseCall:
    def __init__(self, tx: "BaseTx", asked: Asked):
        self._tx, self._call = tx, ToolCall(tx._frame, asked)
        self._loan: tuple[str, bool] | None = f"a call of {asked.tool}", self._call.only_reads
        tx._lend(*self._loan)
        self._call.send_unless_it_must_wait()

    @property
    def index(self) -> int:
        """The call's place in its run, from 0."""
        return self._entry().made.index

    @property
    def from_transcript(self) -> bool:
        """Whether the SDK answered it, in a repair, without asking a gateway."""
        return self._entry().from_transcript

    @property
    def waits(self) -> list[ServiceWait]:
        """The requests to a service that the call waited for, once it is answered."""
        answer = self._entry().answer
        waits = answer.waits if answer and not self.from_transcript else ()
        return [ServiceWait(wait.answered, wait.elapsed_us / 1e6, wait.service_us / 1e6) for wait in waits]

    def _entry(self) -> Entry:
        if self._call.entry is None:
            raise SluiceError("this call waits for its turn in tx.all: read its result first", Code.INVALID)
        return self._call.entry

    async def _result(self) -> Any:
        tx = self._tx
        tx._state.link.check_process()
        with tx._frame.lock:
            if self._loan and not self._loan[1]:
                tx._require_usable(*self._loan)
            loan, self._loan = self._loan, None
        try:
            return await self._call.result(tx._style)
        finally:
            if loan:
                tx._take_back(*loan)


class Call(BaseCall):
    """A call that has been started."""

    def result(self) -> Any:
        """Waits for the answer, as `Tx.call` does."""
        return finish(self._result())


class AsyncCall(BaseCall):
    """A call that has been started."""

    async def result(self) -> Any:
        """Waits for the answer, as `AsyncTx.call` does."""
        return await self._result()
