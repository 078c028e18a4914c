"""Keeps a graph's checkpoints out of its thread until its workflow has committed.

A run charges, and then aborts or is repaired. If its checkpoints were in the thread, the next run would read
"charged" there, go on to book, and commit without a charge.
"""

from collections.abc import Sequence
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


class BufferedSaver(BaseCheckpointSaver[Any]):
    """The checkpointer of one run. The run reads its own checkpoints, and beneath them those of `saver`."""

    def __init__(self, saver: BaseCheckpointSaver[Any]):
        super().__init__(serde=saver.serde)
        self._saver, self._buffer = saver, InMemorySaver(serde=saver.serde)
        self._deferred: list[tuple[str, tuple[Any, ...]]] = []  # calls of the saver's methods, in order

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

    async def flush(self, blocking: bool) -> None:
        """Saves the run's checkpoints, with the saver's blocking methods or its coroutines."""
        for method, arguments in self._deferred:
            if blocking:
                getattr(self._saver, method)(*arguments)
            else:
                await getattr(self._saver, "a" + method)(*arguments)
