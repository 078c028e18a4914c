"""Runs a snapshot's function again, over the reads that an earlier run has recorded."""

import base64
import json
import zlib
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence

from google.protobuf import json_format

from .. import sluice_pb2 as pb
from .._errors import SluiceError
from .._types import Attempt
from .._values.json import decode, decode_stored, encode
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
        self._reads = [(identity, answers[0]) for identity, answers in self._answers.items()]
        self._records: dict[str, dict[str, str]] = {}

    def take_shortcut(self, entry: Entry) -> bool:
        if answers := self._answers[entry.made.identity()]:
            entry.settle(answers.popleft())
        elif (document := self._record_for(entry)) is not None:
            entry.settle(pb.Answer(kind=pb.Answer.OK, value_json=document))
        else:
            self.cancel(SluiceError("its snapshot is taken anew, since this read is not recorded"))
        return True

    def _record_for(self, entry: Entry) -> str | None:
        """Answers a get that the earlier run was spared, because another function of `tx.all` had come first."""
        collection, _, verb = entry.made.tool.rpartition(".")
        if verb != "get":
            return None
        if collection not in self._records:
            self._records[collection] = dict(self._records_of(collection))
        return self._records[collection].get(decode(entry.made.arguments_json)["key"])

    def _records_of(self, collection: str) -> Iterator[tuple[str, str]]:
        for (tool, arguments, *_), answer in self._reads:
            if answer.kind == pb.Answer.OK and tool == f"{collection}.get":
                yield decode(arguments)["key"], answer.value_json
            if answer.kind == pb.Answer.OK and tool == f"{collection}.find":
                for row in decode_stored(answer.value_json):
                    yield row["key"], encode(row["value"], ordered=True)

    def advance(self) -> None:
        """It has nothing to send."""

    def is_whole(self) -> bool:
        return self.cause is None and self.run.declined is None and self.run.abandoned is None
