"""An agent's model requests, as recorded steps."""

import json
from typing import Any

import pydantic_core

from ._assignment import StepCodec, digest
from ._signature import plain
from ._step_record import StepRecord
from ._tx import BaseTx


class Step:
    """A pure step in two halves, for a stream, or a framework that looks a result up and stores it in separate calls.

    Only the digest of the input is kept, since each request of a conversation holds all the earlier ones.
    `shown` is the part of the input that the cluster's history shows, if that has details.
    """

    def __init__(self, tx: BaseTx, name: str, input: str, codec: StepCodec, shown: Any = None):
        tx.check()
        self._record = StepRecord(tx._state, tx._run, name, digest(input).hex(), codec, True, shown)
        self.found = self._record.start()
        self.result: Any = self._record.reuse() if self.found else None

    def store(self, result: Any) -> None:
        if not self.found:
            self._record.store(result, retried=True)


def describe(value: Any) -> str:
    """Spells a framework's object the same in every process. A part that has no JSON is spelled by `repr`."""
    return json.dumps(plain(value), default=lambda part: pydantic_core.to_jsonable_python(part, fallback=repr))
