"""A blocking WebSocket that one thread reads while another writes."""

import contextlib
import json
import socket
import ssl
import tempfile
import threading
from collections import deque
from pathlib import Path

from websockets.client import ClientProtocol
from websockets.frames import DATA_OPCODES, Frame, Opcode
from websockets.http11 import Response
from websockets.protocol import State
from websockets.uri import parse_uri

from .._types import TLS

MAX_MESSAGE_BYTES = 16 << 20
# It only ends the thread of an abandoned attempt. The link moves to another gateway much sooner.
_CONNECT_SECONDS = 5
# Each read gives up the interpreter lock, which a busy thread then keeps for 5 ms. So reads are large.
_READ_BYTES = 1 << 20
DONT_WAIT = getattr(socket, "MSG_DONTWAIT", 0)  # which Windows lacks
_TLS_RECORD_BYTES = 16 << 10  # the most that a record holds, so each read empties one


class HandshakeError(Exception):
    """The HTTP answer of a gateway, or of a proxy before it, that did not open the stream."""

    def __init__(self, response: Response):
        reason = ""
        with contextlib.suppress(ValueError, LookupError, TypeError):  # a proxy's answer may be anything
            reason = f": {json.loads(response.body)['message']}"
        super().__init__(f"the stream was refused with HTTP {response.status_code} {response.reason_phrase}{reason}")
        self.denied = response.status_code in (401, 403)


def tls_context(tls: TLS) -> ssl.SSLContext:
    context = ssl.create_default_context(cadata=tls.ca.decode() if tls.ca else None)
    context.set_alpn_protocols(["http/1.1"])
    if tls.certificate:
        with tempfile.TemporaryDirectory() as private:  # the ssl module reads keys only from files
            chain = Path(private, "chain.pem")
            chain.write_bytes(tls.certificate + b"\n" + (tls.key or b""))
            context.load_cert_chain(chain)
    return context


class WebSocket:
    """Two threads may not use one `ssl.SSLSocket` at once. So TLS and framing work on memory under
    a lock, and the socket is read and written outside it.

    The reader never waits to write once the stream is open, or it could block while the gateway is waiting
    for it to read. A pong goes out with the next message, which is a heartbeat at the latest.
    """

    def __init__(self, address: str, tls: ssl.SSLContext | None):
        """Makes the TCP connection."""
        uri = parse_uri(f"{'wss' if tls else 'ws'}://{address}/v1/Work")
        self._lock = threading.Lock()
        self._protocol = ClientProtocol(uri, max_size=MAX_MESSAGE_BYTES)
        self._events: deque[object] = deque()
        self._fragments: list[bytes | bytearray | memoryview] = []  # of the message that is being received
        self._buffer = memoryview(bytearray(_READ_BYTES))
        self._tls_in, self._tls_out = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = tls.wrap_bio(self._tls_in, self._tls_out, server_hostname=uri.host) if tls else None
        self._socket = socket.create_connection((uri.host, uri.port), _CONNECT_SECONDS)
        self._socket.settimeout(None)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)

    def handshake(self, token: str | None) -> None:
        """Opens the stream. It must return before anything is sent or received."""
        while self._tls and not self._advance_tls(self._tls):
            self._socket.sendall(self._tls_out.read())
            self._tls_in.write(self._read_socket())
        request = self._protocol.connect()
        if token:
            request.headers["Authorization"] = f"Bearer {token}"
        self._protocol.send_request(request)
        self._socket.sendall(self._output())
        while not self._events:
            self._read()
        response = self._events.popleft()
        if isinstance(response, Response) and response.status_code != 101:
            raise HandshakeError(response)
        if self._protocol.handshake_exc:
            raise self._protocol.handshake_exc

    def frame(self, message: bytes) -> bytes:
        """Returns what must be written to send a message, before any later one."""
        with self._lock:
            self._protocol.send_binary(message)
            return self._output()

    def write(self, output: bytes) -> None:
        self._socket.sendall(output)

    def write_some(self, output: bytes) -> bytes:
        """Writes what it can without blocking, and returns the rest."""
        try:
            return output[self._socket.send(output, DONT_WAIT) :] if DONT_WAIT else output
        except BlockingIOError:
            return output

    def receive(self, *, wait: bool) -> list[bytes]:
        """Reads once, and returns the messages that are then whole. Only one thread at a time may receive."""
        try:
            self._read(0 if wait else DONT_WAIT)
        except BlockingIOError:
            return []
        return self.buffered()

    def buffered(self) -> list[bytes]:
        """Returns the whole messages that have been read already."""
        messages = []
        while self._events:
            frame = self._events.popleft()
            if isinstance(frame, Frame) and frame.opcode in DATA_OPCODES:
                if frame.opcode is Opcode.TEXT:
                    raise ConnectionError("the stream carries only binary messages")
                self._fragments.append(frame.data)
                if frame.fin:
                    messages.append(b"".join(self._fragments))
                    self._fragments = []
        return messages

    def wait_readable(self) -> None:
        """Blocks until there is something to receive, and leaves that to whichever thread comes first."""
        self._socket.recv(1, socket.MSG_PEEK)

    def fileno(self) -> int:
        return self._socket.fileno()

    def interrupt(self) -> None:
        """Ends every send and receive, from any thread."""
        with contextlib.suppress(OSError):  # the other end was first
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Frees the socket, which no thread may be using."""
        self._socket.close()

    @staticmethod
    def _advance_tls(tls: ssl.SSLObject) -> bool:
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def _output(self) -> bytes:
        output = b"".join(self._protocol.data_to_send())
        if not self._tls:
            return output
        self._tls.write(output)
        return self._tls_out.read()

    def _read(self, flags: int = 0) -> None:
        if error := self._protocol.parser_exc or self._protocol.handshake_exc:
            raise error
        if self._protocol.state in (State.CLOSING, State.CLOSED):
            raise ConnectionError("the gateway ended the stream")
        data = self._read_socket(flags)
        with self._lock:
            self._protocol.receive_data(self._decrypt(data))
            self._events.extend(self._protocol.events_received())

    def _read_socket(self, flags: int = 0) -> bytes:
        size = self._socket.recv_into(self._buffer, 0, flags)
        if not size:
            raise ConnectionError("the gateway ended the stream")
        return bytes(self._buffer[:size])

    def _decrypt(self, data: bytes) -> bytes:
        if not self._tls:
            return data
        self._tls_in.write(data)
        records = []
        with contextlib.suppress(ssl.SSLWantReadError):  # the rest of a record is still on its way
            while self._tls_in.pending and (record := self._tls.read(_TLS_RECORD_BYTES)):
                records.append(record)
        return b"".join(records)
