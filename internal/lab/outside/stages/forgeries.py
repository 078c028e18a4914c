"""A forged record for each rule of rules.py, in the form of ../forgeries.py."""

from collections.abc import Callable, Iterator
from typing import Any

from . import rules
from .rules import Event

Edit = Callable[[], tuple[Any, Any, Any]]


def of_stages(r: Any, check: Any) -> Iterator[tuple[str, str, Edit]]:
    def first(kind: str, wanted: Callable[[Event], Any]) -> Event:
        return next(event for event in r.harness if event["k"] == kind and wanted(event))

    def seen(prefix: str, state: str) -> Event:
        """The committed run of a stage whose first ending has that state."""
        runs = (event["answer"].get("result") for event in r.harness if event["k"] == "GetOutcome")
        stages = (run for run in runs if run and run["id"].startswith(prefix) and run["saw"]["endings"])
        return next(run for run in stages if run["saw"]["endings"][0][0] == state)

    def added(event: Callable[[], Event]) -> Edit:
        return lambda: (vars(r), "harness", [*r.harness, event()])

    def again(kind: str, prefix: str, **changes: Any) -> Edit:
        return added(lambda: first(kind, lambda event: event["id"].startswith(prefix)) | changes)

    def answered(was: str, now: str) -> Edit:
        return lambda: (first("Signal", lambda event: event["answer"]["result"] == was)["answer"], "result", now)

    def heard(prefix: str, was: str, now: str) -> Edit:
        return lambda: (seen(prefix, was)["saw"]["endings"][0], 0, now)

    def early() -> tuple[Any, Any, Any]:
        return first("ran", lambda run: run["saw"] and run["saw"]["timed_out"]), "t", r.harness[0]["t"]

    def parked() -> Event:
        return {"k": "parked_refusal", "id": seen("booked", "FAILED")["id"].replace("booked", "order")}

    yield "a stage that reports twice", rules.ONCE, again("received", "delivery")
    yield "a second try that sees more", rules.SAME, again("ran", "delivery", saw={"timed_out": False, "signal": 1})
    yield "a late signal that is accepted", rules.SIGNAL, answered("LATE", "ACCEPTED")
    yield "a signal that is seen, and called late", rules.SIGNAL, answered("ACCEPTED", "LATE")
    yield "an early timeout", rules.EARLY, early
    yield "a booking that is told as refused", rules.EFFECTS, heard("booked", "DONE", "FAILED")
    yield "a failed child that is told as done", rules.JOIN, heard("join", "FAILED", "DONE")
    yield "a handler that runs twice", rules.HANDLER, again("received", "handler")
    yield "a refusal that is told and parked", rules.EITHER, added(parked)
    yield "a stage that runs again after the restore", rules.REPEATS, again("ran", "delivery", t=r.harness[-1]["t"])
