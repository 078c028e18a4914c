"""A request that belongs to no attempt, and is safe to repeat."""

from collections.abc import Callable

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError, from_wire
from .event import Event
from .link import Link
from .stream import Stream
from .style import Style


class Request:
    """A follower of the link, which sends the request on one stream after another until it is answered."""

    def __init__(self, link: Link, request: pb.Request):
        self._link, self._request = link, request
        self._stream: Stream | None = None
        self.response: pb.Response | SluiceError | None = None
        self.settled = Event()
        with link.lock:
            link.attempts.add(self)
            self.advance()

    def advance(self) -> None:
        if self._link.closed:
            self.settle(self._link.closed)
        elif self._link.stream and self._link.stream is not self._stream and not self.settled.is_set:
            self._stream = self._link.stream
            try:
                self._stream.send(self._request, self._handle)
            except SluiceError as too_large:
                self.settle(too_large)

    def tick(self) -> None:
        pass

    def is_on(self, stream: Stream) -> bool:
        return False  # it loses nothing by moving

    def _handle(self, response: pb.Response) -> None:
        self.settle(from_wire(response.error) if response.HasField("error") else response)

    def settle(self, response: pb.Response | SluiceError | None) -> None:
        if not self.settled.is_set:
            self.response = response
            self._link.attempts.discard(self)
            self.settled.set()

    def then(self, callback: Callable[[pb.Response | SluiceError | None], None]) -> None:
        """Has `callback` given the response or the error. It must not block."""
        self.settled.on(lambda: callback(self.response))


class InsistentRequest(Request):
    """A request that nobody waits for. After an error that may pass, it is sent again with the next heartbeat."""

    def tick(self) -> None:
        self.advance()

    def _handle(self, response: pb.Response) -> None:
        if response.error.retryable:
            self._stream = None
        else:
            super()._handle(response)


async def ask(link: Link, style: Style, request: pb.Request, timeout: float | None = None) -> pb.Response:
    """Asks until some gateway answers, and raises the answer if that is an error."""
    link.check_process()
    asked = Request(link, request)
    try:
        await style.wait(asked.settled, timeout)
    finally:
        with link.lock:
            asked.settle(None)
    if asked.response is None:
        raise SluiceError(f"no answer in {timeout} s ({link.last_error})", Code.UNAVAILABLE, retryable=True)
    if isinstance(asked.response, SluiceError):
        raise asked.response
    return asked.response
