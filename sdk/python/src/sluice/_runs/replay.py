"""Runs a snapshot's function again, over the reads that an earlier run has recorded."""

import base64
import json
import zlib
from collections import defaultdict, deque
from collections.abc import Sequence

from google.protobuf import json_format

from .. import sluice_pb2 as pb
from .._errors import SluiceError
from .._types import Attempt
from .attempt import AttemptState
from .run import Entry


def pack_reads(calls: Sequence[Entry]) -> str:
    """They are compressed, since a report reads far more than it returns, and a step's record has a limit."""
    reads = [
        (entry.made.identity(), json_format.MessageToDict(_as_told(entry.answer))) for entry in calls if entry.answer
    ]
    return base64.b64encode(zlib.compress(json.dumps(reads).encode())).decode()


def _as_told(answer: pb.Answer) -> pb.Answer:
    told = pb.Answer()
    told.CopyFrom(answer)
    for name in ("tag", "receipt", "waits"):
        told.ClearField(name)
    return told


class Replay(AttemptState):
    """An attempt of which no gateway hears. It ends at the first read that is not recorded."""

    def __init__(self, caller: AttemptState, packed: str):
        begin = pb.BeginRequest(workflow=caller.workflow, snapshot=True, caller=caller.workflow)
        super().__init__(caller.link, Attempt(caller.info.id, 0, 1), begin, None, 0)
        self._answers: dict[tuple[str, ...], deque[pb.Answer]] = defaultdict(deque)
        for identity, answer in json.loads(zlib.decompress(base64.b64decode(packed))):
            self._answers[tuple(identity)].append(
                json_format.ParseDict(answer, pb.Answer(), ignore_unknown_fields=True)
            )

    def take_shortcut(self, entry: Entry) -> bool:
        if answers := self._answers[entry.made.identity()]:
            entry.settle(answers.popleft())
        else:
            self.cancel(SluiceError("its snapshot is taken anew, since this read is not recorded"))
        return True

    def advance(self) -> None:
        """It has nothing to send."""

    def is_whole(self) -> bool:
        return self.cause is None and self.run.declined is None and self.run.abandoned is None
