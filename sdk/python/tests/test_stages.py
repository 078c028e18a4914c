"""docs/stages.md shows what works. These are the mistakes."""

import copy
import dataclasses
import json
import pickle

import pytest

import sluice
from sluice import sluice_pb2 as pb
from sluice._runs.submissions import submit_request
from sluice._runs.woke import Ending, Woke, woke_from_wire


def test_a_handler_must_be_a_workflow_that_takes_the_input_and_has_no_handler():
    app = sluice.App()

    def sell(tx, item: str):
        return item

    too_few = app.workflow(name="too_few")(lambda tx: 1)
    handled = app.workflow(name="handled", on_failure=app.workflow(name="fits")(sell))(sell)
    for handler, words in [(sell, "another workflow"), (too_few, "must take item"), (handled, "of its own")]:
        with pytest.raises(TypeError, match=words):
            app.workflow(on_failure=handler)(sell)


def test_options_are_checked():
    for options in [{"after": "SIGNAL"}, {"after": 5}, {"afterwards": sluice.SIGNAL}]:
        with pytest.raises(TypeError, match="after"):
            submit_request("job", None, options)


def test_a_timeout_that_is_over_already_is_not_taken_for_none():
    assert [submit_request("job", None, {"timeout": seconds}).timeout_ms for seconds in (None, 0, -5)] == [0, 1, 1]


def test_an_answer_that_is_not_known_is_an_error():
    def call(name, state, too_large=False):
        return Ending(state, name, "", None, too_large, "")

    effects = [call("twice", "DONE"), call("twice", "DONE"), call("slow", "PENDING"), call("big", "DONE", True)]
    woke = Woke(True, None, effects, [], None)
    assert not woke.refused()
    for tool, words in [("twice", "2 times"), ("slow", "PENDING"), ("big", "too large"), ("typo", "no held call")]:
        with pytest.raises(sluice.SluiceError, match=words):
            woke.answer(tool)


def test_an_answer_that_was_not_kept_is_an_error():
    woke = Woke(False, None, [Ending("DONE", "insert", "", None, False, "", True)], [], None)
    with pytest.raises(sluice.SluiceError, match="keeps none"):
        woke.answer("insert")


def test_only_a_look_at_a_failed_call_counts_as_reading_of_it():
    seen = []
    effects = [pb.Ending(state="DONE", name="note", result_json="1"), pb.Ending(state="FAILED", name="book")]
    woke = woke_from_wire(pb.Woke(effects=effects), lambda: seen.append(True))
    assert not woke.timed_out and not woke.refused("note") and woke.answer("note") == 1 and not seen
    assert woke.refused("book") and woke.refused() and woke.effects and len(seen) == 3


def test_woke_is_plain_data_and_to_copy_it_counts_as_reading():
    seen = []
    woke = woke_from_wire(pb.Woke(effects=[pb.Ending(state="FAILED", name="book")]), lambda: seen.append(True))
    news = json.loads(json.dumps(dataclasses.asdict(woke)))
    assert list(news) == ["timed_out", "signal", "effects", "children", "failure"] and seen


def test_to_pickle_woke_counts_as_reading():
    seen = []
    woke = woke_from_wire(pb.Woke(effects=[pb.Ending(state="FAILED", name="book")]), lambda: seen.append(True))
    twin = copy.deepcopy(woke)
    assert not seen
    assert pickle.loads(pickle.dumps(twin)).refused("book") and seen == [True]


def test_a_stage_knows_another_version_of_a_function():
    effects = [Ending("FAILED", "book", "", None, False, ""), Ending("DONE", "pay-v2", "", 2, False, "")]
    woke = Woke(False, None, [*effects, Ending("DONE", "pay-v3", "", 3, False, "")], [], None)
    assert (woke.refused("book-v2"), woke.refused("pay"), woke.answer("pay-v3")) == (True, False, 3)
