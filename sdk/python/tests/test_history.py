"""The cluster can hide a step's secrets only if it is given the step, or is told that it was not."""

from sluice._runs.history import LEFT_OUT, MAX_SEARCHED_BYTES, MAX_STEPS, NotedStep, describe_steps


def results(*texts: str) -> list[str]:
    return [step.result_json for step in describe_steps([NotedStep("s", "1", text, 0, 0) for text in texts])]


def test_a_large_step_is_sent_while_there_is_room() -> None:
    large = "1" * (MAX_SEARCHED_BYTES // 2 + 1)
    assert results(large, large, "2") == [large, LEFT_OUT, "2"]


def test_the_last_step_says_that_others_are_left_out() -> None:
    assert LEFT_OUT not in results(*["2"] * MAX_STEPS)
    assert results(*["2"] * (MAX_STEPS + 1))[-2:] == ["2", LEFT_OUT]
