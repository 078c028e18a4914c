"""An agent's own tool books, and tells the model a reference, which the model mails. The workflow returns the messages.

At ae0300e5 that committed, and the mail had the tracking number. Now it aborts. Nor can those messages be stored in a
record, then or now. --control has the tool return the whole placeholder, which the adapter explains.
"""

import json
import re
from dataclasses import dataclass

import _models
import _rig
from launch import CONTROL

import sluice


@dataclass
class Booking:
    tracking: str


def trial():
    app = sluice.App(_rig.dev())
    chats = app.records("chats", dict)

    @app.irreversible(dedupe="key", key_lifetime=86400, never_refuses=True, resources=[])
    def book(order: str) -> Booking:
        return Booking("TRK-1")

    @app.irreversible(dedupe="key", key_lifetime=86400, never_refuses=True, resources=[])
    def mail(text: str) -> None: ...

    def ship(tx, order: str):
        booking = book(tx, order)
        return booking if CONTROL else f"Booked as {booking.ref('tracking')}"

    def script(messages):
        if len(messages) == 3:
            reference = re.findall(r"\{\{[^}]*\}\}", messages[-1]["content"])[-1].replace("FIELD", "tracking")
            return [("mail", json.dumps({"text": reference}))]
        return [("ship", '{"order": "17"}')] if len(messages) == 1 else "Done."

    def returned(tx):
        return _models.run_agent(tx, name, url, [ship, mail], "Ship it.")

    def stored(tx):
        chats.set(tx, name, {"messages": returned(tx)})

    url, aborted = _models.serve(script), []
    for name in _models.FRAMEWORKS:
        for workflow in returned, stored:
            try:
                app.run(workflow)
            except sluice.SluiceError as error:
                print(str(error)[:160])
                aborted.append(f"{workflow.__name__}/{name}")
    return [], aborted


_rig.main(trial)
