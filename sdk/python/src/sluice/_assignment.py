"""A submitted workflow on this worker: its grant, and the steps that outlive the worker."""

import contextlib
import hashlib
import json
import re
import secrets
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from . import sluice_pb2 as pb
from ._json import decode, encode
from ._link import log
from ._stream import Stream

KEY_BYTES = 16
MAX_RECORDED_BYTES = 1 << 20

StepKey = tuple[str, str, int]  # a name, an input, and the occurrence of both in the run


class StepCodec(NamedTuple):
    """The way between a step's result and JSON. Either function raises a `TypeError` or a `ValueError` if it cannot."""

    dump: Callable[[Any], str]
    load: Callable[[str], Any]


def is_plain(value: Any) -> bool:
    """Reports whether JSON gives a value back with the very same types."""
    if type(value) is dict:
        return all(type(key) is str and is_plain(member) for key, member in value.items())
    if type(value) is list:
        return all(map(is_plain, value))
    return value is None or type(value) in (str, int, float, bool)


def _dump_plain(value: Any) -> str:
    if not is_plain(value):
        raise TypeError("it is not made of dicts, lists, strings and numbers")
    return encode(value, class_names=True)  # which keeps the order of a dict, since a later step's input may hold it


PLAIN = StepCodec(_dump_plain, decode)

_warned: set[str] = set()  # the names of steps that could not be recorded


def digest(*parts: str) -> bytes:
    return hashlib.sha256(json.dumps(parts).encode()).digest()[:KEY_BYTES]


def _key(step: StepKey) -> bytes:
    return digest("step", *map(str, step))


# A result's JSON may be wrapped in what it shares (`with_links`), and in its unset fields (`_codec_for`). A worker of
# an older release finds a pure step's record, and would take the wrapping for the result. So that has a key of its own.
_WRAPPING = re.compile(r'(\{"\$shared":\[.*?\],"\$result":)?(\{"\$unset":\[.*?\],"result":)?')


def _unwrap(text: str) -> tuple[str, str, str]:
    """Returns what comes before a result's own JSON, that JSON, and what comes after it."""
    match = _WRAPPING.match(text)
    if match and (depth := sum(map(bool, match.groups()))):
        with contextlib.suppress(ValueError):  # a plain result may happen to begin so
            json.loads(result := text[match.end() : -depth])
            return match[0], result, text[-depth:]
    return "", text, ""


def _wrapping_key(step: StepKey, result: str) -> bytes:
    return digest("wrapping", *map(str, step), result)


class Assignment:
    """The link's lock guards `unsaved` and `question`."""

    def __init__(self, given: pb.Assignment):
        self.given = given
        self.attempt = given.attempt or secrets.randbelow(2**32 - 1) + 1
        self.recorded = {step.key: step.result_json for step in given.steps}
        self.unsaved: dict[bytes, tuple[pb.RecordedStep, Stream | None]] = {}  # with where each was last sent
        self.question: pb.Question | None = None  # set once it pauses
        self.question_number = 0  # its place in its run

    def recall(self, step: StepKey, codec: StepCodec) -> tuple[Any, str] | None:
        """Returns the result that an earlier worker recorded, and its JSON, if it still fits the step's type."""
        try:
            if not self.recorded:
                return None
            result = self.recorded[_key(step)]
            before, after = decode(self.recorded.get(_wrapping_key(step, result), '["",""]'))
            return codec.load(text := before + result + after), text
        except (KeyError, TypeError, ValueError):
            return None

    def prepare(self, step: StepKey, text: str | Exception, pure: bool) -> list[pb.RecordedStep]:
        """Returns what to record of a step, given its result's JSON, or the reason why it has none."""
        try:
            if isinstance(text, Exception):
                raise text
            if len(text.encode()) > MAX_RECORDED_BYTES:
                raise ValueError(f"it has over {MAX_RECORDED_BYTES} bytes")
        except (TypeError, ValueError) as error:
            if step[0] not in _warned:
                _warned.add(step[0])
                log.warning(
                    "the result of step %s is not recorded, so another worker would repeat it: %s", step[0], error
                )
            return []
        before, result, after = _unwrap(text) if pure else ("", text, "")
        records = [pb.RecordedStep(key=_key(step), result_json=result)]
        if before or _wrapping_key(step, result) in self.recorded:  # it goes first, so that no result is without it
            records.insert(0, pb.RecordedStep(key=_wrapping_key(step, result), result_json=encode([before, after])))
        return records

    def save_on(self, stream: Stream) -> None:
        """Queues the steps that a stream has not carried, ahead of the attempt's next request."""
        for key, (step, sent_on) in list(self.unsaved.items()):
            if sent_on is not stream:
                self.unsaved[key] = step, stream
                stream.enqueue(self.recording(step), partial(self._saved, key))

    def _saved(self, key: bytes, _: pb.Response) -> None:
        self.unsaved.pop(key, None)

    def recording(self, step: pb.RecordedStep) -> pb.Request:
        return pb.Request(
            record_steps=pb.RecordSteps(workflow=self.given.workflow, grant=self.given.grant, steps=[step])
        )
