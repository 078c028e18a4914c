"""What one call of a tool has changed."""

from collections.abc import Iterable, Iterator

from .._tx.documents import as_it_is
from .._tx.frame import Frame
from .._values.json import encode, same_value
from .._wire.style import Style


class Effects:
    def __init__(self, frames: Iterable[Frame] = ()):
        self.frames = list(frames)  # of the functions that did the work

    def _standing(self) -> list[Frame]:
        """A function's writes are dropped if any function around it raises, even later."""
        return [frame for frame in self.frames if all(own.ended != "raised" for own in _with_callers(frame))]

    def stand(self) -> bool:
        return any(frame.layer.written or frame.layer.has_called() for frame in self._standing())

    async def overwritten(self, reader: Frame, style: Style) -> bool:
        """Reports whether the call only wrote records, of which one now holds something else."""
        layers = [frame.layer for frame in self._standing()]
        if any(layer.has_called() for layer in layers):
            return False
        written = {record: document for layer in layers for record, document in layer.written.items()}
        for record, document in written.items():
            if not same_value(encode(document), encode(await as_it_is(reader, style, record))):
                return True
        return False


def _with_callers(frame: Frame | None) -> Iterator[Frame]:
    while frame:
        yield frame
        frame = frame.caller
