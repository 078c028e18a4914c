"""What one call of a tool has changed."""

from collections.abc import Iterable

from .. import sluice_pb2 as pb
from .._tx.frame import Frame


class Effects:
    def __init__(self, frames: Iterable[Frame] = ()):
        self.frames = list(frames)  # of the functions that did the work

    def stand(self) -> bool:
        return any(frame.layer.written or frame.layer.has_called() for frame in self.frames if frame.stands())

    def report_repeat(self, tool: str, difference: str | None) -> None:
        """Tells the gateway what the run has done since the call began. It judges that at the commit."""
        run, layers = self.frames[0].run, {frame.layer for frame in self.frames}
        start = min(frame.calls_before for frame in self.frames)
        own = {entry.made.index for layer in layers for entry, _ in layer.calls}
        excused = [entry.made.index for entry in run.calls[start:] if entry.by_records or entry.made.index in own]
        later = run.unseen_changes[min(frame.changes_before for frame in self.frames) :]
        others = (what for by, what in later if by.stands() and layers.isdisjoint(by.layer.chain()))
        unseen = difference or next(others, None)
        if unseen or len(excused) < len(run.calls) - start:
            run.skipped.append(
                pb.SkippedRepeat(
                    tool=tool,
                    from_call=start,
                    after_calls=len(run.calls),
                    excused_calls=excused,
                    unseen_changes=[unseen] if unseen else [],
                )
            )
