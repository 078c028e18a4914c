"""A worker that speaks the public stream of api/sluice.proto, since the Python SDK is too slow for thousands of steps or workers."""

import itertools
import queue
import socket
import struct
import threading
import time

from processes import later


class Worker:
    """It keeps its lease, and takes grants for as long as it has slots. It runs nothing by itself."""

    def __init__(self, lab, gateway, names, slots):
        from sluice import sluice_pb2

        self.pb, self.names, self.slots = sluice_pb2, names, slots
        self.ids, self.waiting, self.lock = itertools.count(1), {}, threading.Lock()
        self.lease, self.clock, self.lost, self.grants, self.alive = 0, 0, False, [], True
        self.socket = socket.create_connection(("127.0.0.1", lab.port(gateway)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            b"GET /v1/Work HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\nSluice-Cluster: lab\r\n\r\n"
        )
        self.input = self.socket.makefile("rb")
        assert b" 101 " in (status := self.input.readline()), status
        while self.input.readline().strip():
            pass
        self.message()  # the Welcome
        later(self.read)
        self.beat().get(timeout=20)
        later(self.keep_beating), later(self.take)

    def message(self):
        whole = b""
        while True:
            head, size = struct.unpack("BB", self.input.read(2))
            size = size if size < 126 else int.from_bytes(self.input.read(2 if size == 126 else 8), "big")
            data = self.input.read(size)
            if head & 15 == 9:
                self.frame(0x8A, data)
            elif head & 15 == 8:
                raise EOFError
            elif head & 15 < 8 and (whole := whole + data, head & 128)[1]:
                return whole

    def frame(self, head, data):
        n = len(data)
        size = (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + n.to_bytes(2, "big")
            if n < 65536
            else b"\xff" + n.to_bytes(8, "big")
        )
        with self.lock:
            self.socket.sendall(bytes([head]) + size + bytes(4) + data)

    def read(self):
        try:
            while True:
                for response in self.pb.WorkResponse.FromString(self.message()).responses:
                    if response.HasField("lease"):
                        self.lease, self.clock = response.lease.id, response.lease.clock_us
                    self.lost |= response.error.code == self.pb.Error.LEASE_LOST
                    if answer := self.waiting.pop(response.id, None):
                        answer.put(response)
        except (OSError, EOFError, struct.error, ValueError):
            self.alive = False

    def send_all(self, bodies):
        """Returns a queue for each, which gets its response."""
        requests = [self.pb.Request(id=next(self.ids), **body) for body in bodies]
        answers = [self.waiting.setdefault(request.id, queue.SimpleQueue()) for request in requests]
        try:
            self.frame(0x82, self.pb.WorkRequest(requests=requests).SerializeToString())
        except OSError:
            self.alive = False
        return answers

    def send(self, **body):
        return self.send_all([body])[0]

    def beat(self):
        return self.send(heartbeat=dict(lease=self.lease, worker="raw", clock_us=self.clock, level=6))

    def keep_beating(self):
        while self.alive and not self.lost:
            time.sleep(0.25), self.beat()

    def take(self):
        while self.slots and self.alive and not self.lost:
            after = self.grants[-1].grant if self.grants else 0
            got = self.send(
                take=dict(
                    lease=self.lease,
                    names=self.names,
                    slots=self.slots,
                    after=after,
                    offers=[dict(schema=1)] * len(self.names),
                )
            ).get()
            self.grants += got.assignments.assignments
            if got.HasField("error"):
                time.sleep(0.25)

    def die(self):
        self.alive = False
        self.socket.shutdown(socket.SHUT_RDWR)
