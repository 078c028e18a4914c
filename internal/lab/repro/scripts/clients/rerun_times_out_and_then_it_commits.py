"""After an UnknownOutcomeError the caller runs the same id again, as told. It gets AbortedError, though the id commits.

The first attempt's commit is with a slow carrier that decides, and the second attempt waits for that verdict.
  timeout:       the wait outlasts the attempt's time-out. The error comes just after the id has committed.
  give_up_after: the caller gives up as it did the first time, but is now told of an abort in place of an unknown outcome.
--control has the carrier answer before the second run.
"""

import threading
import time

import _rig
from launch import CONTROL

import sluice


def trial():
    app, answers = sluice.App(_rig.dev()), threading.Event()

    @app.irreversible(
        decides=True, remembers_refusals=True, dedupe="key", key_lifetime=86400, resources=["order/{order}"]
    )
    def book(order: str) -> None:
        answers.wait(8)

    def ship(tx) -> None:
        book(tx, tx.id)

    def final(id):
        while (state := app.client.outcome(id).state) == "OPEN":
            time.sleep(0.1)
        return state

    app.start()
    misled = []
    for limit in "timeout", "give_up_after":
        answers.clear()
        try:
            app.run(ship, id=limit, give_up_after=2)
            raise AssertionError("the carrier was not slow")
        except sluice.UnknownOutcomeError:
            pass
        if CONTROL:
            answers.set()
            final(limit)
        try:
            told = f"committed, {app.run(ship, id=limit, **{limit: 2})}"
        except (sluice.AbortedError, sluice.UnknownOutcomeError) as error:
            told = repr(error)
        print(
            f"{limit}: the second run gave {told}. The id is {app.client.outcome(limit).state}, and ends {final(limit)}"
        )
        misled += [limit] * (told.startswith("AbortedError") and final(limit) == "COMMITTED")
    return "AbortedError for a commit in []", f"AbortedError for a commit in {misled}"


_rig.main(trial)
