"""Keeps workflows in different processes from committing on the same history of a LangGraph thread.

A and B both find the thread unchanged, and both commit a charge. Each then stores its run, and the thread keeps one.
So a run claims the thread before its commit, and holds the claim until its history is stored.

A checkpointer has no conditional write. But if each process writes its claim and then lists all claims, at least one
sees the other. A claim is an empty checkpoint in a namespace of its own, which the thread's history does not show.
"""

import time
import uuid
from contextlib import suppress
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import BaseCheckpointSaver, Checkpoint, empty_checkpoint

from ... import sluice_pb2 as pb
from ..._errors import Code, SluiceError
from ..._runs.attempt import AttemptState
from ..._wire.request import ask
from ..._wire.style import Blocking, Style

OUTCOME_SECONDS = 5
GRACE_SECONDS = 60  # for which the holder of a claim is left alone, although the log does not show it as open
EMPTY_THREAD = ""  # stands for the id of the latest checkpoint, if there is none

_HELD = {"sluice_claim": "held"}


class ThreadClaims:
    """The claims of one run on a thread.

    No time limit ends a claim, because its holder may only be paused. It ends when it is released, when Sluice says
    that its attempt cannot commit, or when the thread has moved past the checkpoints that it covers.
    """

    def __init__(self, saver: BaseCheckpointSaver[Any], thread: Any, state: AttemptState, style: Style):
        self._saver, self._thread, self._workflow = saver, thread, state.workflow
        self._link, self._style, self._attempt = state.link, style, state.info.id
        self._grant = state.assignment.given.grant if state.assignment else 0
        self._own: list[str] = []  # the namespaces of its claims
        self._checkpoints: dict[str, Checkpoint] = {}  # of each claim that it has seen, by namespace

    async def require_free(self, start: str) -> None:
        """Raises if another workflow may commit a run that the history at the checkpoint `start` lacks."""
        await self._require_none_of(await self._held(), start)

    async def take(self, attempt_id: int, start: str, unfinished: list[str]) -> None:
        """Claims the thread at `start`, and at the checkpoints that it will pass through while the run is stored."""
        name = f"sluice_claim:{uuid.uuid4()}"
        self._own.append(name)
        self._checkpoints[name] = empty_checkpoint()
        holder = {"workflow": self._workflow, "attempt": attempt_id, "grant": self._grant, "at": time.time()}
        await self._put(name, {**_HELD, **holder, "covers": [start, *unfinished]})
        try:
            held = await self._held()
            if name not in held:
                message = "the checkpointer does not list what it has just stored, so it cannot keep workflows apart"
                raise SluiceError(f"{message}: use one whose `list` covers all namespaces", Code.INVALID)
            await self._require_none_of(held, start)
        except Exception:
            await self._release(name)
            raise

    async def release(self) -> None:
        """Is for a workflow whose history is stored, or that is known not to have committed."""
        for name in self._own:
            await self._release(name)

    async def _release(self, name: str) -> None:
        with suppress(Exception):  # a claim that stays can only refuse a later workflow
            await self._put(name, {"sluice_claim": "released"})

    async def _require_none_of(self, claims: dict[str, Any], start: str) -> None:
        for name, claim in claims.items():
            if start not in claim["covers"]:
                continue
            if await self._has_lost(claim):
                await self._release(name)  # now, since the next attempt of its id would hide this one's outcome
            elif claim["workflow"] != self._workflow:  # an id commits once, so its attempts need not exclude each other
                raise SluiceError(
                    f"workflow {claim['workflow']!r} is committing on thread {self._thread!r}, which does not hold its "
                    "run yet: wait for it. If its worker has died, run that id again, and if it had committed, "
                    "add what it did to the thread with update_state",
                    Code.UNAVAILABLE,
                    retryable=True,
                )

    async def _has_lost(self, claim: Any) -> bool:
        """Reports whether a claim's attempt can never commit.

        The cluster tells only of an id's latest attempt, and not for ever. So an old claim's attempt, of which it says
        nothing, is aborted. The clock decides only when that is tried, and the answer says whether a commit came first.
        """
        workflow, attempt, is_own = claim["workflow"], claim["attempt"], claim["workflow"] == self._workflow
        if is_own and (attempt == self._attempt or claim.get("grant", 0) < self._grant):
            return bool(attempt != self._attempt)  # a later grant has fenced it
        outcome = (await self._ask(pb.Request(outcome=pb.GetOutcomeRequest(workflow=workflow)))).outcome
        if outcome.state == (pb.Outcome.ABORTED if outcome.attempt == attempt else pb.Outcome.COMMITTED):
            return True
        is_live = outcome.state in (pb.Outcome.OPEN, pb.Outcome.COMMITTED)
        is_old = time.time() - claim.get("at", 0) >= GRACE_SECONDS
        # An abort would fail a submitted workflow, whose next run releases its claim.
        if is_own or is_live or not is_old or await self._is_submitted(workflow):
            return False
        reason = f"its claim on thread {self._thread!r} was holding up workflow {self._workflow!r}"
        answer = await self._ask(pb.Request(abort=pb.AbortRequest(workflow=workflow, attempt=attempt, reason=reason)))
        return answer.abort.state == pb.Outcome.ABORTED

    async def _is_submitted(self, workflow: str) -> bool:
        """Reports whether the cluster may yet give a workflow to a worker."""
        request = pb.Request(submission=pb.GetSubmissionRequest(workflow=workflow))
        try:
            submission = (await self._ask(request)).submission
        except SluiceError as error:
            if error.code != Code.NOT_FOUND:
                raise
            return False
        return submission.state not in (pb.Submission.STATE_UNSPECIFIED, pb.Submission.FAILED)

    async def _ask(self, request: pb.Request) -> pb.Response:
        return await ask(self._link, self._style, request, OUTCOME_SECONDS)

    async def _held(self) -> dict[str, Any]:
        config: RunnableConfig = {"configurable": {"thread_id": self._thread}}
        if isinstance(self._style, Blocking):
            found = list(self._saver.list(config, filter=_HELD))
        else:
            found = [saved async for saved in self._saver.alist(config, filter=_HELD)]
        by_name = {saved.config["configurable"]["checkpoint_ns"]: saved for saved in found}
        self._checkpoints |= {name: saved.checkpoint for name, saved in by_name.items()}
        return {name: saved.metadata for name, saved in by_name.items()}

    async def _put(self, name: str, metadata: Any) -> None:
        config: RunnableConfig = {"configurable": {"thread_id": self._thread, "checkpoint_ns": name}}
        if isinstance(self._style, Blocking):
            self._saver.put(config, self._checkpoints[name], metadata, {})
        else:
            await self._saver.aput(config, self._checkpoints[name], metadata, {})
