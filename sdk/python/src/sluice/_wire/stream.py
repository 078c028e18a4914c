"""One connection to a gateway. api/sluice.proto has the protocol."""

import asyncio
import os
import ssl
import threading
import weakref
from collections import deque
from collections.abc import Callable

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError, from_wire
from .shortcut import Shortcut, shortcuts_of
from .websocket import DONT_WAIT, MAX_MESSAGE_BYTES, WebSocket

# A batch is kept small so that a heartbeat never waits long behind one.
MAX_BATCH_BYTES = 64 << 10
# A request that the gateway's transport rejected would break every stream that it was resent on.
MAX_REQUEST_BYTES = MAX_MESSAGE_BYTES - 2 * MAX_BATCH_BYTES
# How long the stream's thread stays away from the socket after an event loop has read it.
STANDBY_SECONDS = 0.1
_REQUESTS_FIELD = bytes([pb.WorkRequest.REQUESTS_FIELD_NUMBER << 3 | 2])  # 2 says that a length follows

Handler = Callable[[pb.Response], None]


class Stream:
    """It is never repaired: what is unanswered when it fails gets no answer, and its attempts resume on the next.

    Its methods are called, and it calls its handlers, with `lock` held. Its own two threads do all the
    waiting for the socket, without the lock, so a stalled gateway blocks nobody else.
    """

    def __init__(self, address: str, tls: ssl.SSLContext | None, token: str | None, lock: threading.RLock):
        self.welcome = pb.Welcome()  # filled in before any response is handled
        self.shortcuts: dict[str, Shortcut] = {}  # likewise
        self.offers: dict[str, Shortcut] = {}  # by tool, those that came with answers
        self.backlogged = False  # as the last heartbeat was told
        self.on_invocation: Callable[[pb.Invocation], None] | None = None  # set before any function is offered
        self._socket: WebSocket | None = None
        self._lock, self._ready = lock, threading.Condition(lock)
        self._failing = _Failing(self, lock)
        self._last_id = 0
        self._heartbeat: pb.Request | None = None  # goes ahead of the queue
        self._queue: deque[bytes] = deque()  # one for each waiting caller, and each call that was noted
        self._unwritten = b""  # the rest of a batch that the socket had no room for
        self._writer_busy = True  # as it is until the stream is open. Nobody else writes meanwhile
        self._handlers: dict[int, Handler] = {}
        self._reading = threading.Lock()  # is taken before `lock`
        self._loops: weakref.WeakSet[asyncio.AbstractEventLoop] = weakref.WeakSet()
        self._loop_is_reading = False
        self.failed = threading.Event()
        self.reason: Exception | None = None
        self._reader = threading.Thread(target=self._run, args=[address, tls, token], name="sluice-reader", daemon=True)
        self._reader.start()

    def fail(self, reason: Exception) -> None:
        self.reason = self.reason or reason
        self.failed.set()
        self._ready.notify()

    def close(self) -> None:
        """Frees the connection of a failed stream. Unlike the rest, it is called without the lock."""
        if self._socket:  # otherwise the reader is still connecting, and will find that the stream has failed
            self._socket.interrupt()
            self._reader.join()
            with self._reading:
                self._socket.close()

    def read_on(self, loop: asyncio.AbstractEventLoop) -> None:
        """Has the running loop read the socket, which spares each answer a hand-over between threads.

        Other kinds of loop are left out, because uvloop would make the socket non-blocking for every thread.
        """
        socket = self._socket
        if socket and DONT_WAIT and isinstance(loop, asyncio.SelectorEventLoop) and not self.failed.is_set():
            self._loop_is_reading = True
            if loop in self._loops:
                return
            self._loops.add(loop)
            watched = os.dup(socket.fileno())  # the socket's own may be closed, and reused, while the loop is stopped
            close = weakref.finalize(loop, os.close, watched)

            def stop() -> None:
                asyncio.get_running_loop().remove_reader(watched)
                close()

            loop.add_reader(watched, self._read_for_loop, socket, stop)

    def send(self, request: pb.Request, handle: Handler) -> None:
        """Sends a request without blocking. Requests are written in this order."""
        self.enqueue(request, handle)
        self._flush()

    def enqueue(self, request: pb.Request, handle: Handler) -> None:
        """Is `send` for a request that can go with the next, which is a heartbeat at the latest."""
        self._last_id = request.id = self._last_id + 1
        encoded = _encode(request)
        if (size := len(encoded)) > MAX_REQUEST_BYTES:
            raise SluiceError(f"a request of {size} bytes is over the limit of {MAX_REQUEST_BYTES}", Code.TOO_LARGE)
        self._handlers[self._last_id] = handle
        self._queue.append(encoded)

    def note(self, request: pb.Request) -> None:
        """Queues a request that has no response. It goes with the next that has, which is a heartbeat at the latest."""
        self._queue.append(_encode(request))

    def send_heartbeat(self, heartbeat: pb.Heartbeat, handle: Handler) -> None:
        """Replaces any heartbeat that is still unsent."""
        if self._heartbeat is not None:
            del self._handlers[self._heartbeat.id]
        self._last_id += 1
        self._heartbeat = pb.Request(id=self._last_id, heartbeat=heartbeat)
        self._handlers[self._last_id] = handle
        self._flush()

    def _flush(self) -> None:
        """Writes on the caller's thread, since waking another costs more. The writer gets what does not fit."""
        if self._writer_busy or self._socket is None or self.failed.is_set():
            return
        with self._failing:
            self._unwritten = self._socket.write_some(self._socket.frame(self._take_batch()))
        if self._unwritten or self._queue:
            self._writer_busy = True
            self._ready.notify()

    def _run(self, address: str, tls: ssl.SSLContext | None, token: str | None) -> None:
        writer = None
        with self._failing:
            socket = WebSocket(address, tls)
            with self._ready:
                if self.failed.is_set():
                    return socket.close()
                self._socket = socket
            socket.handshake(token)
            messages = socket.buffered()
            while not messages:
                messages = socket.receive(wait=True)
            self.welcome.ParseFromString(messages[0])  # nothing else comes before a request
            self.shortcuts = shortcuts_of(self.welcome)
            writer = threading.Thread(target=self._write, args=[socket], name="sluice-writer", daemon=True)
            writer.start()
            self._keep_reading(socket)
        if writer and writer.is_alive():
            writer.join()

    def _keep_reading(self, socket: WebSocket) -> None:
        """Leaves the socket to event loops for as long as they show signs of life. A blocked one cannot hold it up."""
        while not self.failed.is_set():
            if self._loop_is_reading:
                self._loop_is_reading = False
                self.failed.wait(STANDBY_SECONDS)
            else:
                socket.wait_readable()
                self._read(socket)

    def _read_for_loop(self, socket: WebSocket, stop: Callable[[], object]) -> None:
        self._loop_is_reading = True
        self._read(socket)
        if self.failed.is_set():
            stop()

    def _read(self, socket: WebSocket) -> None:
        with self._reading, self._failing:
            for message in () if self.failed.is_set() else socket.receive(wait=False):
                batch = pb.WorkResponse.FromString(message)
                with self._lock:
                    self._dispatch(batch)

    def _write(self, socket: WebSocket) -> None:
        with self._failing:
            while True:
                with self._ready:
                    self._writer_busy = bool(self._unwritten or self._heartbeat or self._queue)
                    self._ready.wait_for(lambda: self._writer_busy or self.failed.is_set())
                    if self.failed.is_set():
                        return
                    output, self._unwritten = self._unwritten or socket.frame(self._take_batch()), b""
                socket.write(output)

    def _dispatch(self, batch: pb.WorkResponse) -> None:
        for response in batch.responses[:]:  # a list, since a message's own iterator ends by raising an IndexError
            if response.HasField("error") and response.error.code == pb.Error.UNAVAILABLE:
                raise from_wire(response.error)
            if not self.failed.is_set() and (handle := self._handlers.pop(response.id, None)):
                handle(response)
            elif not response.id and self.on_invocation and response.HasField("invoke"):
                self.on_invocation(response.invoke)

    def _take_batch(self) -> bytes:
        batch, size = [_encode(self._heartbeat)] if self._heartbeat else [], 0
        self._heartbeat = None
        while self._queue and size < MAX_BATCH_BYTES:
            batch.append(self._queue.popleft())
            size += len(batch[-1])
        return b"".join(batch)


class _Failing:
    """Fails a stream at any exception in a `with` block. One from `contextlib` would cost as much as a request."""

    def __init__(self, stream: Stream, lock: threading.RLock):
        self._stream, self._lock = stream, lock

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> bool:
        if error is None:
            return False
        # Any other, such as Ctrl-C on the application's thread in the middle of a message, is raised too.
        with self._lock:
            self._stream.fail(error if isinstance(error, Exception) else SluiceError("the stream was interrupted"))
        return isinstance(error, Exception)


def _encode(request: pb.Request) -> bytes:
    """Returns a WorkRequest with one request. Several of those in a row are one with all of theirs."""
    encoded = request.SerializeToString()
    size, header = len(encoded), bytearray(_REQUESTS_FIELD)  # by hand, since a WorkRequest would copy the request
    while size >= 0x80:
        header.append(size & 0x7F | 0x80)
        size >>= 7
    header.append(size)
    return bytes(header) + encoded
