"""A worker's lease, and its way to whichever gateway works.

It runs on threads of its own, so heartbeats go on while the application blocks or computes.
"""

import atexit
import enum
import json
import logging
import os
import random
import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Protocol

from .. import sluice_pb2 as pb
from .._errors import ClosedError, Code, SluiceError
from .._types import TLS
from .stream import Stream
from .websocket import HandshakeError, tls_context

LEVEL = 5  # of the protocol
HEARTBEAT_SECONDS = 0.25
# Silence is counted in heartbeats and not by the clock. A paused worker misses its ticks,
# so it does not blame the gateway when it wakes.
SILENT_BEATS = 4
# The wait grows to this while every gateway fails, or a slow cluster could never be rejoined.
MAX_SILENT_BEATS = 8
# A worker that is away from its first gateway tries that again within this many seconds.
RETURN_SECONDS = 20.0
# A worker that is told to move tries every gateway, and at least this often. One address may be a load balancer's.
LEAST_TRIES = 4

log = logging.getLogger("sluice")
log.addHandler(logging.NullHandler())


def may_hold_text_bytes(lease: pb.Lease) -> bool:
    """Python's SDK of 0.2.0 stored bytes as text, and b"PAID" is base64 too. Nothing tells the two apart."""
    return lease.has_been_at_level3


class Visit(enum.Enum):
    """How a stay with one gateway ended. After the last two, its stream is left open."""

    FAILED = enum.auto()
    SERVED = enum.auto()  # until it failed
    RETURNING = enum.auto()  # it is time to try the first gateway again
    MOVING = enum.auto()  # it is time to look for a quicker gateway


class Follower(Protocol):
    def advance(self) -> None:
        """Reacts to a new stream or lease, or to the link's end."""

    def tick(self) -> None:
        """Reacts to the passing of about one heartbeat."""

    def is_on(self, stream: Stream) -> bool:
        """Whether its requests go there."""


class Unwelcome(Exception):
    """The answer to a heartbeat that will never be taken, such as one that names no cluster."""

    denied = True


class Link:
    """One lock guards the link, its stream and all its attempts."""

    def __init__(self, gateways: Sequence[str], local: str | None, name: str, tls: TLS | None, token: str | None):
        self.lock = threading.RLock()
        # None until a heartbeat has been confirmed on it. So the lease is safe before any attempt
        # resumes, and none uses up an incarnation on a gateway that has no leader.
        self.stream: Stream | None = None
        self.lease = 0
        self.may_hold_text_bytes = True  # as the last heartbeat was told
        self.records_in_database = False  # as the Welcome of that heartbeat's stream says
        self.opened = 0  # how many Begins in a row have opened an attempt
        self.details = False  # the cluster has recorded some attempt's details
        self.begins_unawaited = False  # the last of those was answered before its function needed that
        self.attempts: set[Follower] = set()
        self.closed: SluiceError | None = None
        self.outdated = False  # the cluster no longer accepts this worker's functions
        self.is_registering: Callable[[], bool] = lambda: False  # it has yet to say so on the present stream
        self.refusal: SluiceError | None = None  # set while every gateway refuses the token
        self.serving = False  # a lease has one Take at a time
        self.last_error = "no gateway has answered yet"
        self._name, self._tls, self._token = name, tls_context(tls) if tls else None, token
        self._visiting: Stream | None = None
        self._retiring: list[threading.Thread] = []  # each tends a stream that was left open for its attempts
        self._moves_from = 0.0  # when it starts to obey the visited gateway's advice to move
        self._must_move = False
        self._process = os.getpid()
        self._clock_us = 0
        # As named, or else from the first lease, so that another cluster's gateway refuses this worker.
        named = os.environ.get("SLUICE_CLUSTER")
        self._cluster = json.dumps(named, ensure_ascii=False) if named else ""
        self._beats_left = 0
        self._refusing: set[str] = set()  # the gateways that refused the token when they were last tried
        # Each worker has its own order, so those that leave a gateway spread over the rest,
        # and it returns to the first, so that they spread out again after a restart.
        order = ([local] if local else []) + random.sample(gateways, len(gateways))
        self._gateways = set(order)
        self._thread = threading.Thread(target=self._stay_connected, args=[order], name="sluice-link", daemon=True)
        self._thread.start()
        atexit.register(self.close)  # so that no thread is inside OpenSSL while the interpreter shuts down

    def is_inherited(self) -> bool:
        """Reports whether this process is a forked child of the one that made the link."""
        return os.getpid() != self._process

    def check_process(self) -> None:
        """Refuses a forked child, which has none of the link's threads. Call it before taking the lock."""
        if self.is_inherited():
            raise SluiceError("this client was made before a fork: make one in each process, after it", Code.INVALID)

    def close(self) -> None:
        atexit.unregister(self.close)
        if self.is_inherited():
            return  # the connection is the parent's
        self._end(ClosedError("the client is closed"))
        self._thread.join()
        for thread in self._retiring:
            thread.join()

    def _end(self, cause: SluiceError) -> None:
        with self.lock:
            self.closed = self.closed or cause
            if self._visiting:
                self._visiting.fail(self.closed)
            self._relink(None, 0)

    def _relink(self, stream: Stream | None, lease: int) -> None:
        if self.closed or (stream, lease) != (self.stream, self.lease):
            self.stream, self.lease = stream, lease
            for attempt in list(self.attempts):
                attempt.advance()

    def _tick(self) -> None:
        for attempt in list(self.attempts):
            attempt.tick()

    def _stay_connected(self, gateways: list[str]) -> None:
        failures = 0  # gateways in a row that did not serve for long
        i = 0
        while not self.closed:
            start = time.monotonic()
            max_wait = min(SILENT_BEATS + failures // len(gateways), MAX_SILENT_BEATS)
            visit = self._visit(gateways[i], max_wait, away=i != 0, choosy=failures < max(len(gateways), LEAST_TRIES))
            i = 0 if visit is Visit.RETURNING else (i + 1) % len(gateways)
            spent = time.monotonic() - start
            failures = 0 if visit is not Visit.FAILED and spent > HEARTBEAT_SECONDS else failures + 1
            if failures and failures % len(gateways) == 0:
                time.sleep(max(jitter(HEARTBEAT_SECONDS) - spent, 0))

    def _visit(self, address: str, max_wait: int, away: bool, choosy: bool) -> Visit:
        """Keeps the lease alive through one gateway until that fails, or it is time to try another.

        A choosy worker has not yet looked everywhere in vain, and so moves as soon as it is told to.
        """
        stay_until = time.monotonic() + jitter(RETURN_SECONDS)
        with self.lock:
            stream = self._visiting = Stream(address, self._tls, self._token, self.lock)
            self._beats_left, self._moves_from, self._must_move = max_wait, 0.0 if choosy else stay_until, False
            self._heartbeat(stream)
        while not stream.failed.wait(HEARTBEAT_SECONDS):
            with self.lock:
                self._beat(stream)
            self._retiring = [thread for thread in self._retiring if thread.is_alive()]
            if self._must_move or (away and time.monotonic() >= stay_until and not self._retiring):
                thread = threading.Thread(target=self._retire, args=[stream], name="sluice-link", daemon=True)
                self._retiring.append(thread)
                thread.start()
                return Visit.MOVING if self._must_move else Visit.RETURNING
        with self.lock:
            confirmed = self.stream is stream
            self._leave(address, stream.reason)
        stream.close()
        return Visit.SERVED if confirmed else Visit.FAILED

    def _retire(self, stream: Stream) -> None:
        """Keeps a stream, and the lease, alive until another has taken over and the attempts on this one have ended.

        Moving them would repeat the calls that they are waiting for.
        """
        silent = 0

        def confirm(response: pb.Response) -> None:
            nonlocal silent
            if response.HasField("lease"):
                silent, self._clock_us = 0, max(self._clock_us, response.lease.clock_us)

        while not stream.failed.wait(HEARTBEAT_SECONDS):
            with self.lock:
                silent += 1
                used = self.stream is stream or any(attempt.is_on(stream) for attempt in self.attempts)
                if silent >= SILENT_BEATS or not self.lease or not used:
                    stream.fail(SluiceError("the worker has moved on"))
                else:
                    moved = self.stream is not stream
                    heartbeat = pb.Heartbeat(lease=self.lease, clock_us=self._clock_us, level=LEVEL, moved=moved)
                    stream.send_heartbeat(heartbeat, confirm)
        with self.lock:
            for attempt in list(self.attempts):
                attempt.advance()
        stream.close()

    def _beat(self, stream: Stream) -> None:
        self._beats_left -= 1
        if self._beats_left <= 0 or self.closed:
            stream.fail(SluiceError("no heartbeat was confirmed: the gateway is stalled or has no leader"))
        elif self.lease:  # otherwise one is being taken, and this would take another
            self._heartbeat(stream)
        self._tick()

    def _leave(self, address: str, reason: Exception | None) -> None:
        if self.stream and not self.stream.failed.is_set():
            return self._tick()  # the gateway that it is trying to leave still serves
        self._relink(None, self.lease)
        if self.closed:
            return
        self.last_error = f"gateway {address}: {reason}"
        log.warning("worker %s is leaving %s", self._name, self.last_error)
        self._judge_token(address, isinstance(reason, HandshakeError | Unwelcome) and reason.denied)
        self._tick()

    def _judge_token(self, address: str, denied: bool) -> None:
        """Fails workflows once every gateway refuses the token. The link goes on trying, since it may be put back."""
        self.refusal = None
        if not denied:
            return self._refusing.discard(address)
        connected = self._clock_us or self.lease
        if connected and not self._refusing:
            message = f"the token of worker {self._name} was refused ({self.last_error})"
            log.error("%s", message)
            if not logging.root.handlers and len(log.handlers) == 1:  # nobody has set up logging
                print(f"sluice: {message}", file=sys.stderr)
        self._refusing.add(address)
        if self._refusing == self._gateways:
            self.refusal = SluiceError(
                f"every gateway refuses this worker or its token ({self.last_error})", Code.INVALID
            )
            if not connected:
                self._end(self.refusal)  # fails the connection at once

    def _heartbeat(self, stream: Stream) -> None:
        lease = self.lease
        worker = "" if lease else self._name
        heartbeat = pb.Heartbeat(
            lease=lease, clock_us=self._clock_us, worker=worker, cluster=self._cluster, level=LEVEL
        )
        stream.send_heartbeat(heartbeat, lambda response: self._confirm(stream, lease, response))

    def _confirm(self, stream: Stream, renewed: int, response: pb.Response) -> None:
        if response.error.code == pb.Error.INVALID:
            return stream.fail(Unwelcome(response.error.message))
        lost = response.error.code == pb.Error.LEASE_LOST
        if not lost and not response.HasField("lease"):
            return
        self.refusal = None
        self._refusing.clear()
        self._beats_left = MAX_SILENT_BEATS if response.lease.busy else SILENT_BEATS
        if renewed != self.lease or stream is not self._visiting:
            return  # about a lease that is already given up, or a stream that is retiring
        if lost:
            log.warning("the lease of worker %s expired", self._name)
            self._relink(stream if stream is self.stream else None, 0)  # a new gateway has yet to show its level
            self._heartbeat(stream)
            return
        if response.lease.level < LEVEL:
            return stream.fail(SluiceError(f"it is below protocol level {LEVEL}: run `sluice upgrade finish` of 0.4.0"))
        if response.lease.move and time.monotonic() >= self._moves_from:
            if self.stream and self.stream is not stream and not self.stream.failed.is_set():
                return stream.fail(SluiceError("the gateway is much slower than the others"))
            self._must_move = True
        self._clock_us = max(self._clock_us, response.lease.clock_us)
        stream.backlogged = response.lease.backlogged
        self.records_in_database = stream.welcome.records_in_database
        self.may_hold_text_bytes = may_hold_text_bytes(response.lease)
        self._cluster = self._cluster or response.lease.cluster
        if renewed and self.stream is not stream:
            self._heartbeat(stream)  # the one just answered was dated before the outage
        self._relink(stream, response.lease.id)


def jitter(seconds: float) -> float:
    return random.uniform(seconds / 2, seconds)
