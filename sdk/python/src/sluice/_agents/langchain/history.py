"""Keeps a graph's checkpoints out of its thread until its workflow has committed.

A run charges, and then aborts or is repaired. If its checkpoints were in the thread, the next run would read
"charged" there, go on to book, and commit without a charge.
"""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
)
from langgraph.checkpoint.memory import InMemorySaver

from ..._errors import Code, SluiceError
from .claims import EMPTY_THREAD, ThreadClaims

_lock = threading.Lock()
_threads_in_use: set[tuple[int, str]] = set()  # by their checkpointer's identity, and their id


@contextmanager
def sole_use(saver: object, config: RunnableConfig) -> Iterator[None]:
    """Refuses a second workflow on a thread. Both would start from one checkpoint, and the thread would keep one."""
    if not isinstance(saver, BaseCheckpointSaver):
        yield
        return
    key = (id(saver), str(config.get("configurable", {}).get("thread_id")))
    with _lock:
        if key in _threads_in_use:
            message = f"another workflow is running on thread {key[1]!r}: wait for it, or use another thread"
            raise SluiceError(message, Code.INVALID)
        _threads_in_use.add(key)
    try:
        yield
    finally:
        _threads_in_use.discard(key)


class BufferedSaver(BaseCheckpointSaver[Any]):
    """The checkpointer of one run. The run reads its own checkpoints, and beneath them those of `saver`."""

    def __init__(self, saver: BaseCheckpointSaver[Any], config: RunnableConfig, blocking: bool):
        super().__init__(serde=saver.serde)
        self._saver, self._buffer = saver, InMemorySaver(serde=saver.serde)
        self._deferred: list[tuple[str, tuple[Any, ...]]] = []  # calls of the saver's methods, in order
        self._blocking = blocking  # whether to use the saver's blocking methods, or its coroutines
        self._thread_id = config.get("configurable", {}).get("thread_id")
        self._start: set[str] = set()  # the id of the thread's latest checkpoint before the run, if it had one
        self._own: set[str] = set()  # the ids of the run's checkpoints, apart from those of subgraphs

    async def open(self, claims: ThreadClaims) -> None:
        self._start = await self._latest(1)
        await claims.require_free(max(self._start, default=EMPTY_THREAD))  # before any model is paid

    async def claim(self, claims: ThreadClaims, attempt_id: int) -> None:
        """Makes this run the only one that may commit on its history. If it raises, the next attempt starts afresh."""
        await claims.take(attempt_id, max(self._start, default=EMPTY_THREAD), sorted(self._own)[:-1])
        await self.require_unchanged()

    async def require_unchanged(self) -> None:
        """Raises if another process has added to the thread since `open`. This run's history would hide that."""
        if await self._latest(1) != self._start:
            raise self._conflict()

    async def _latest(self, count: int) -> set[str]:
        """Returns the ids of the thread's newest checkpoints in the saver."""
        if self._blocking:
            found = list(self._saver.list(self._thread(), limit=count))
        else:
            found = [saved async for saved in self._saver.alist(self._thread(), limit=count)]
        return {saved.checkpoint["id"] for saved in found}

    def _thread(self) -> RunnableConfig:
        return {"configurable": {"thread_id": self._thread_id, "checkpoint_ns": ""}}

    def _conflict(self) -> SluiceError:
        message = f"something else wrote to thread {self._thread_id!r} meanwhile, and the thread can keep only one run"
        return SluiceError(message, Code.UNAVAILABLE, retryable=True)

    def get_next_version(self, current: Any, channel: None) -> Any:
        return self._saver.get_next_version(current, channel)

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self._buffer.get_tuple(config) or self._saver.get_tuple(config)

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return self._buffer.get_tuple(config) or await self._saver.aget_tuple(config)

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        # The buffer needs every channel, since it does not have the ones that only the saver stores.
        saved = self._buffer.put(config, checkpoint, metadata, checkpoint["channel_versions"])
        copied = self._buffer.get_tuple(saved)  # later nodes may change the values in place
        assert copied is not None
        self._deferred.append(("put", (config, copied.checkpoint, metadata, new_versions)))
        if not config["configurable"].get("checkpoint_ns"):
            self._own.add(checkpoint["id"])
        return saved

    def put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        self._buffer.put_writes(config, writes, task_id, task_path)
        copied = [(channel, self.serde.loads_typed(self.serde.dumps_typed(value))) for channel, value in writes]
        self._deferred.append(("put_writes", (config, copied, task_id, task_path)))

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return self.put(config, checkpoint, metadata, new_versions)

    async def aput_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        self.put_writes(config, writes, task_id, task_path)

    async def flush(self) -> None:
        """Saves the run's checkpoints, and raises if the thread now lacks this run or another.

        Only code that writes to the thread without Sluice, and so without a claim, can cause that.
        """
        await self.require_unchanged()
        for method, arguments in self._deferred:
            if self._blocking:
                getattr(self._saver, method)(*arguments)
            else:
                await getattr(self._saver, "a" + method)(*arguments)
        if await self._latest(len(self._own) + 1) - self._own - self._start:
            raise self._conflict()
