"""After an UnknownOutcomeError the caller runs the same id again, as told. It
gets a final error, and then the id commits.

The first attempt's commit is with a slow carrier that decides. The second attempt does not wait for that verdict:
  declined: its model, asked anew, says no.
  child:    it submits a child under the same id with a newly written text, which is ID_REUSED.
--control has the carrier answer before the second run.
"""

import itertools
import threading
import time

import _rig
from launch import CONTROL

import sluice


def trial():
    app, answers, counter = sluice.App(_rig.dev()), threading.Event(), itertools.count()

    @app.irreversible(
        decides=True, remembers_refusals=True, dedupe="key", key_lifetime=86400, resources=["order/{order}"]
    )
    def book(order: str) -> None:
        answers.wait(8)

    @app.recorded
    def ask_a_model() -> str:
        return "Ship it." if next(counter) % 2 == 0 else "Do not."

    @app.workflow
    def confirm(tx, text: str) -> str:
        return text

    def declined(tx):
        book(tx, tx.id)
        if ask_a_model(tx) != "Ship it.":
            raise sluice.Fail("the model says no")

    def child(tx):
        book(tx, tx.id)
        confirm.options(id=f"confirm/{tx.id}").submit(tx, ask_a_model(tx))

    app.start()
    misled = []
    for workflow in declined, child:
        id, counter = workflow.__name__, itertools.count()
        answers.clear()
        try:
            app.run(workflow, id=id, give_up_after=2)
            raise AssertionError("the carrier was not slow")
        except sluice.UnknownOutcomeError:
            pass
        if CONTROL:
            answers.set()
            while app.client.outcome(id).state == "OPEN":
                time.sleep(0.1)
        try:
            told = f"committed, {app.run(workflow, id=id)}"
        except (sluice.Fail, sluice.AbortedError) as error:
            told = repr(error)
        while (state := app.client.outcome(id).state) == "OPEN":
            time.sleep(0.1)
        print(f"{id}: the second run gave {told}. The id is {state}")
        misled += [id] * (told.startswith("committed") != (state == "COMMITTED"))
    return (
        "0 second runs with an error for an id that commits",
        f"{len(misled)} second runs with an error for an id that commits",
    )


_rig.main(trial)
