"""A snapshot's record that is too large for one step."""

from sluice import sluice_pb2 as pb
from sluice._runs.assignment import SNAPSHOT_STEP, Assignment, digest


def test_a_snapshot_that_is_taken_anew_replaces_its_parts():
    def stored(text):
        assignment = Assignment(pb.Assignment())
        assignment.record(SNAPSHOT_STEP, key, text)
        return {key: pb.RecordedStep(key=key, result_json=part) for key, (part, _) in assignment.unsaved.items()}

    def recalled(steps):
        return Assignment(pb.Assignment(steps=steps.values())).recall(key)

    key, size = digest("a step"), 2 << 20
    old, new = stored("a" * size), stored("b" * size)
    assert old.keys() == new.keys()
    assert recalled(old | new) == "b" * size
    first = next(iter(old))
    assert recalled(new | {first: old[first]}) is None
