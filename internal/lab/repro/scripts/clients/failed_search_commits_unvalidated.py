"""On the embedded store, a search that finds over 1 MiB fails, and a run that
goes on from that failure commits unvalidated.

Here every record is deleted before that commit, so no serial order gives the failure. An adapter shows such an error to
its model, which goes on. --control keeps the records in PostgreSQL, where the run cannot commit.
"""

import _rig
from launch import CONTROL

import sluice


def trial():
    app = sluice.App(_rig.dev(*(["--records", _rig.postgres()] if CONTROL else [])))
    tickets, notes = app.records("tickets", str), app.records("notes", str)
    app.run(lambda tx: [tickets.set(tx, str(i), "x" * 10_000) for i in range(120)])

    def close_all(tx):
        for i in range(120):
            tickets.discard(tx, str(i))
        notes.set(tx, "queue", "empty")

    def look(tx):
        try:
            queue = "busy" if tickets.find(tx) else "empty"
        except sluice.CallError:
            queue = "overflowing"
        app.client.run(close_all, id="close")  # stands for another worker
        notes.set(tx, "queue", queue)

    try:
        print(app.run(look))
    except sluice.AbortedError as error:
        print(error)
    return "0 tickets, noted as empty", app.run(
        lambda tx: f"{len(tickets.find(tx))} tickets, noted as {notes.get(tx, 'queue')}"
    ).value


_rig.main(trial)
