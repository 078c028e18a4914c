"""Asks the cluster for submitted workflows, and runs them."""

import asyncio
import contextvars
import inspect
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

from .. import sluice_pb2 as pb
from .._errors import ClosedError, Code, CommittedError, SluiceError, from_wire
from .._runs.assignment import Assignment, Unfit
from .._tx.handle import AsyncTx, BaseTx, Tx
from .._types import Observer, Options, Result
from .._values.json import decode
from .._wire.link import Link, log
from .._wire.request import InsistentRequest, Request
from .._wire.stream import Stream
from .._wire.style import Awaiting, Blocking, Job, Style, finish, start_on

DEFAULT_SLOTS = 100
DEFAULT_TRIES = 4
MAX_BRANCHES = 128
HAND_BACK_SECONDS = 2
_OUTDATED = "the cluster has refused its worker's functions"  # which says nothing about the workflow

Runner = Callable[..., Job[Result[Any]]]
"""`BaseClient._run`."""


@dataclass
class Offer:
    """A workflow's function, which is given a `tx` and its assignment."""

    function: Callable[[Any, pb.Assignment], Any]
    is_async: bool
    options: Options = field(default_factory=lambda: Options())
    terms: pb.Offer = field(default_factory=pb.Offer)
    parse: Callable[[pb.Assignment], object] = lambda given: None  # raises a `ValueError` at an unfit input

    @classmethod
    def of(cls, function: Callable[[Any, Any], Any], tries: int, branches: int, observer: Observer) -> Self:
        def call(tx: BaseTx, given: pb.Assignment) -> Any:
            return function(tx, decode(given.input_json))

        options = Options(branches=branches, observer=observer)
        return cls(call, inspect.iscoroutinefunction(function), options, terms_of(tries, branches))

    def require_fit(self, given: pb.Assignment) -> None:
        try:
            self.parse(given)
        except ValueError as error:
            raise Unfit(f"this worker cannot parse the input of {given.name}: {error}") from None


def terms_of(tries: int, branches: int) -> pb.Offer:
    if tries < 1:
        raise ValueError(f"tries must be at least 1, not {tries}")
    if not 1 <= branches <= MAX_BRANCHES:
        raise ValueError(f"branches must be from 1 to {MAX_BRANCHES}, not {branches}")
    return pb.Offer(tries=tries, branches=branches)


class Server:
    """The submitted workflows of one worker. `Client.serve` makes it."""

    def __init__(self, link: Link, run: Runner, slots: int, loop: asyncio.AbstractEventLoop | None):
        if slots < 1:
            raise ValueError(f"slots must be at least 1, not {slots}")
        self._link, self._run, self._slots, self._loop = link, run, slots, loop
        self._own_loop = False
        # The link's lock guards the rest.
        self._changed = threading.Condition(link.lock)
        self._offers: dict[str, Offer] = {}
        self._held: dict[int, Assignment] = {}  # by grant, until it is being released
        self._unstarted: list[Assignment] = []  # those that wait for a slot, or for the functions to be accepted
        self._committed: set[int] = set()  # the grants of those that have committed, and need no slot to wind up
        self._releasing = 0
        self._heard = 0  # the highest grant
        self._taking: tuple[Stream, int] | None = None  # where the present Take is, and under which lease
        self._takes = 0  # counts them, so that only the last one's answer is believed
        self._announced = False  # the cluster has answered a Take for no slots since the offers changed
        self._refusal: SluiceError | None = None
        self._stopping = False
        with link.lock:
            if link.serving:
                raise SluiceError("a client may have one server at a time", Code.INVALID)
            link.serving = True
            link.attempts.add(self)

    def offer(self, offers: Mapping[str, Offer], timeout: float) -> None:
        """Adds workflows, and blocks until their names are known to the cluster. It stops the server if it cannot."""
        with self._changed:
            self._offers.update(offers)
            answered = self._announce(timeout)
            error = self._link.closed or self._refusal
        if error or not answered:
            self.stop(0)
            message = f"the workflows were not offered in {timeout} s ({self._link.last_error})"
            raise error or SluiceError(message, Code.UNAVAILABLE, retryable=True)

    def _announce(self, timeout: float) -> bool:
        self._announced, self._taking, self._refusal = False, None, None
        self.advance()
        return bool(self._changed.wait_for(lambda: self._announced or self._refusal or self._link.closed, timeout))

    def stop(self, grace: float = 30) -> None:
        """Takes no more workflows, and gives those that are running `grace` seconds. Other workers get the rest."""
        if self._link.is_inherited():
            return
        with self._changed:
            if self._stopping:
                return
            self._stopping = True
            self._announce(HAND_BACK_SECONDS)
            self._changed.wait_for(lambda: not self._held or self._link.closed, grace)
            for assignment in list(self._held.values()):
                self._release(assignment, ClosedError("its worker is stopping"))
            self._changed.wait_for(lambda: not self._releasing, HAND_BACK_SECONDS)
            self._link.attempts.discard(self)
            self._link.serving, self._takes = False, self._takes + 1
        if self._loop and self._own_loop:
            asyncio.run_coroutine_threadsafe(_wind_down(), self._loop)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def advance(self) -> None:
        """Keeps one Take waiting while there is a free slot, on the present stream and under the present lease."""
        self._changed.notify_all()
        while self._unstarted and (self._stopping or self._link.outdated or self._may_start()):
            self._start(self._unstarted.pop(0))
        stream, lease = self._link.stream, self._link.lease
        wants_none = self._stopping or self._link.outdated or self._slots_in_use() >= self._slots
        if stream is None or not lease or self._taking == (stream, lease) or (wants_none and self._announced):
            return
        self._taking, self._takes = (stream, lease), self._takes + 1
        slots = self._slots if self._announced else 0
        take = pb.Take(lease=lease, names=self._offers, slots=slots, after=self._heard, reads_unset=True)
        take.offers.extend(offer.terms for offer in self._offers.values())
        stream.send(pb.Request(take=take), partial(self._handle_take, self._takes))

    def _may_start(self) -> bool:
        """A worker may wake after a function's contract has changed, and its calls would then fail for good."""
        return not self._link.is_registering() and not self._is_full()

    def _is_full(self) -> bool:
        """The cluster frees a slot at a deadline, but nothing can stop a plain function's thread."""
        return self._slots_in_use() - len(self._unstarted) >= self._slots

    def _slots_in_use(self) -> int:
        return len(self._held) - len(self._committed)

    def _free_slot(self, grant: int) -> None:
        """Follows a commit. Its `after_commit` may wait for a child, which needs the slot."""
        with self._changed:
            if grant in self._held and not self._stopping:
                self._committed.add(grant)
                self.advance()

    def tick(self) -> None:
        due = time.monotonic() - HAND_BACK_SECONDS
        while self._unstarted and self._is_full() and self._unstarted[0].granted_at < due:
            self._release(self._unstarted.pop(0), ClosedError("its worker's slots are taken by overdue workflows"))
        self.advance()

    def is_on(self, stream: Stream) -> bool:
        return False

    def _handle_take(self, number: int, response: pb.Response) -> None:
        if number != self._takes:
            return
        self._taking = None
        if response.HasField("error"):  # the next heartbeat asks again
            if not response.error.retryable:
                self._refusal = from_wire(response.error)
                log.warning("this worker was refused submitted workflows: %s", self._refusal)
                self._changed.notify_all()
            return
        self._announced = True
        for given in response.assignments.assignments:
            self._heard = given.grant
            self._held[given.grant] = assignment = Assignment(given, partial(self._free_slot, given.grant))
            self._unstarted.append(assignment)
        self.advance()

    def _start(self, assignment: Assignment) -> None:
        offer = self._offers.get(assignment.given.name)  # it may have been granted to this lease's earlier server
        try:
            if offer is None or self._stopping:
                raise ClosedError("its worker is stopping")
            if self._link.outdated:
                raise ClosedError(_OUTDATED)
            context = contextvars.Context()  # the present one is that of whichever request is reading the stream
            if offer.is_async:
                context.run(start_on, self._event_loop(), self._work(assignment, offer, Awaiting(), AsyncTx))
            else:
                job = self._work(assignment, offer, Blocking(), Tx)
                threading.Thread(target=context.run, args=[finish, job], name="sluice-workflow", daemon=True).start()
        except (ClosedError, RuntimeError) as error:  # the loop has closed, or there are no more threads
            self._release(assignment, ClosedError(str(error)))

    def _event_loop(self) -> asyncio.AbstractEventLoop:
        if self._loop is None:
            self._loop, self._own_loop = asyncio.new_event_loop(), True
            threading.Thread(target=_run_loop, args=[self._loop], name="sluice-workflows", daemon=True).start()
        return self._loop

    async def _work(self, assignment: Assignment, offer: Offer, style: Style, kind: type[BaseTx]) -> None:
        given = assignment.given
        failure: Exception | None = ClosedError("its worker was interrupted")

        def function(tx: BaseTx) -> Any:
            return offer.function(tx, given)

        try:
            offer.require_fit(given)
            result = await self._run(style, kind, function, given.workflow, None, offer.options, assignment)
            failure = ClosedError("its id had committed already") if result.repeat else None
        except CommittedError as error:
            log.error("%s", error, exc_info=error.__cause__)
            failure = None
        except Exception as error:
            failure = error
        except SystemExit as error:  # which would end only this thread, or the loop of every workflow
            failure = RuntimeError(f"the workflow's function called exit({error.code!r})")
        finally:
            with self._changed:
                self._release(assignment, failure)
                if not self._stopping:
                    self.advance()

    def _release(self, assignment: Assignment, failure: Exception | None) -> None:
        """Sends the steps that the cluster lacks, and then ends the grant. A commit has done that already."""
        self._changed.notify_all()
        self._committed.discard(assignment.given.grant)
        if self._held.pop(assignment.given.grant, None) is None or failure is None:
            return
        if self._link.outdated:
            failure = ClosedError(_OUTDATED)
        release = assignment.release(failure)
        if release.kind in (pb.Release.FAIL, pb.Release.RAISED, pb.Release.PARK):
            if self._link.is_registering():
                release.kind, release.retry_after_ms = pb.Release.RETRY, 0  # the cluster may be about to refuse them
            else:
                log.error("workflow %r has failed", release.workflow, exc_info=failure)
        for key, (text, _) in assignment.unsaved.items():
            Request(self._link, assignment.recording(key, text))
        self._send_release(release)

    def _send_release(self, release: pb.Release) -> None:
        def answered(response: pb.Response | SluiceError | None) -> None:
            self._releasing -= 1
            self._changed.notify_all()
            if isinstance(response, SluiceError) and release.kind == pb.Release.PAUSE and not self._link.closed:
                park = pb.Release(workflow=release.workflow, grant=release.grant, attempt=release.attempt, kind="PARK")
                park.reason = f"it could not pause: {response}"
                self._send_release(park)

        self._releasing += 1
        InsistentRequest(self._link, pb.Request(release=release)).then(answered)


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    loop.run_forever()
    loop.close()


async def _wind_down() -> None:
    others = asyncio.all_tasks() - {asyncio.current_task()}
    for task in others:
        task.cancel()
    await asyncio.gather(*others, return_exceptions=True)
    asyncio.get_running_loop().stop()
