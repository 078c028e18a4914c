"""A closes the inbox if it is overfull, which it learns from its search's TOO_LARGE.
B empties the inbox unless it is closed. B commits while A thinks.
Serially, the inbox ends closed and full, or open and empty. In the control, A
learns the same from a search with a limit."""

import threading

from _lab import Cluster, Http, main, until
from launch import CONTROL

import sluice


def test():
    with Cluster() as c:
        app = sluice.App(c.address)
        inbox, flags = app.records("inbox", str), app.records("flags", bool)
        searched, emptied, ended = threading.Event(), threading.Event(), []

        def close_if_overfull(tx):
            try:
                overfull = len(inbox.find(tx, **({"limit": 10} if CONTROL else {}))) >= 10
            except sluice.CallError:
                overfull = True
            searched.set()
            emptied.wait(20)
            if overfull:
                flags.set(tx, "closed", True)
            return overfull

        def empty_unless_closed(tx):
            if not flags.get(tx, "closed", False):
                for i in range(25):
                    inbox.discard(tx, str(i))

        def run_a():
            try:
                ended.append(f"committed with overfull={app.run(close_if_overfull, id='A').value}")
            except sluice.SluiceError as e:
                ended.append(f"ended with {e}")

        app.start()
        app.run(lambda tx: [inbox.set(tx, str(i), "x" * 50_000) for i in range(25)] and None)
        a = threading.Thread(target=run_a, daemon=True)
        a.start()
        until(lambda: searched.is_set() or ended, 20, "A's search")
        app.run(empty_unless_closed, id="B")
        emptied.set()
        a.join(30)
        closed, left = app.run(lambda tx: [flags.get(tx, "closed", False), len(inbox.find(tx, limit=1))]).value
        epochs = {id: Http(c.address).post("GetOutcome", workflow=id).get("epoch") for id in "AB"}
        return (
            not (closed and not left),
            "A is repaired or does not commit",
            f"A {ended[0]}, epochs {epochs}, and the inbox is {'closed' if closed else 'open'} and {'full' if left else 'empty'}",
        )


main(test)
