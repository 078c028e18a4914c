"""Keeps workflows in different processes from committing on the same history of a LangGraph thread.

A and B both find the thread unchanged, and both commit a charge. Each then stores its run, and the thread keeps one.
So a run claims the thread before its commit, and holds the claim until its history is stored.

A checkpointer has no conditional write. But if each process writes its claim and then lists all claims, at least one
sees the other. A claim is an empty checkpoint in a namespace of its own, which the thread's history does not show.
"""

import uuid
from contextlib import suppress
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import BaseCheckpointSaver, Checkpoint, empty_checkpoint

from ... import sluice_pb2 as pb
from ..._errors import Code, SluiceError
from ..._runs.attempt import AttemptState
from ..._types import outcome_from_wire
from ..._wire.request import ask
from ..._wire.style import Blocking, Style

OUTCOME_SECONDS = 5
EMPTY_THREAD = ""  # stands for the id of the latest checkpoint, if there is none

_HELD = {"sluice_claim": "held"}


class ThreadClaims:
    """The claims of one run on a thread.

    A claim has no time limit, because its holder may only be paused. It ends when it is released, when Sluice says that
    its attempt cannot commit, or when the thread has moved past the checkpoints that it covers.
    """

    def __init__(self, saver: BaseCheckpointSaver[Any], thread: Any, state: AttemptState, style: Style):
        self._saver, self._thread, self._workflow = saver, thread, state.workflow
        self._link, self._style = state.link, style
        self._written: dict[str, Checkpoint] = {}  # by namespace

    async def require_free(self, start: str) -> None:
        """Raises if another workflow may commit a run that the history at the checkpoint `start` lacks."""
        await self._require_none_of(await self._held(), start)

    async def take(self, attempt_id: int, start: str, unfinished: list[str]) -> None:
        """Claims the thread at `start`, and at the checkpoints that it will pass through while the run is stored."""
        name = f"sluice_claim:{uuid.uuid4()}"
        self._written[name] = empty_checkpoint()
        await self._put(
            name, {**_HELD, "workflow": self._workflow, "attempt": attempt_id, "covers": [start, *unfinished]}
        )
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
        for name in self._written:
            await self._release(name)

    async def _release(self, name: str) -> None:
        with suppress(Exception):  # a claim that stays can only refuse a later workflow
            await self._put(name, {"sluice_claim": "released"})

    async def _require_none_of(self, claims: dict[str, Any], start: str) -> None:
        for claim in claims.values():
            if claim["workflow"] == self._workflow or start not in claim["covers"]:
                continue  # an id commits only once, so its attempts need not exclude each other
            request = pb.Request(outcome=pb.GetOutcomeRequest(workflow=claim["workflow"]))
            outcome = outcome_from_wire((await ask(self._link, self._style, request, OUTCOME_SECONDS)).outcome)
            lost = "ABORTED" if outcome.attempt_id == claim["attempt"] else "COMMITTED"
            if outcome.state != lost:
                raise SluiceError(
                    f"workflow {claim['workflow']!r} is committing on thread {self._thread!r}, which does not hold its "
                    "run yet: wait for it. If its worker has died, run that id again, and if it had committed, "
                    "add what it did to the thread with update_state",
                    Code.UNAVAILABLE,
                    retryable=True,
                )

    async def _held(self) -> dict[str, Any]:
        config: RunnableConfig = {"configurable": {"thread_id": self._thread}}
        if isinstance(self._style, Blocking):
            found = list(self._saver.list(config, filter=_HELD))
        else:
            found = [saved async for saved in self._saver.alist(config, filter=_HELD)]
        return {saved.config["configurable"]["checkpoint_ns"]: saved.metadata for saved in found}

    async def _put(self, name: str, metadata: Any) -> None:
        config: RunnableConfig = {"configurable": {"thread_id": self._thread, "checkpoint_ns": name}}
        if isinstance(self._style, Blocking):
            self._saver.put(config, self._written[name], metadata, {})
        else:
            await self._saver.aput(config, self._written[name], metadata, {})
