"""The checkpoints of a graph that has no checkpointer of its own. They serve only to go on from an interrupt."""

import marshal
from typing import Any

from langchain_core.messages import BaseMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer

from ..spellings import Spellings
from .messages import contents

_CONVERSATION = "sluice.conversation"


def scratch_saver() -> InMemorySaver:
    return InMemorySaver(serde=_MessageByMessage())


class _MessageByMessage(JsonPlusSerializer):
    """Each step of a graph stores the whole conversation. This serializes only the messages that are new or changed."""

    def __init__(self) -> None:
        super().__init__()
        self._messages = Spellings(contents, super().dumps_typed)

    def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
        # One message alone is what a node has written, and must not displace the conversation.
        if type(obj) is list and len(obj) > 1 and isinstance(obj[0], BaseMessage):
            return _CONVERSATION, marshal.dumps(self._messages.of(obj))
        return super().dumps_typed(obj)

    def loads_typed(self, data: tuple[str, bytes]) -> Any:
        kind, stored = data
        if kind == _CONVERSATION:
            return list(map(super().loads_typed, marshal.loads(stored)))
        return super().loads_typed(data)
