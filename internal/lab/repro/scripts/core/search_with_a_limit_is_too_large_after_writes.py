"""One workflow takes the first of 40 records of 50 kB with find(limit=1),
deletes it, and does so 30 times. Each search finds 50 kB, and
the run reads 1.5 MB: both are within the limits. The control deletes nothing, and pages on with `after`."""

from _lab import Cluster, main
from launch import CONTROL

import sluice


def test():
    with Cluster() as c:
        app = sluice.App(c.address)
        inbox, taken = app.records("inbox", str), []

        def drain(tx):
            taken.clear()
            for _ in range(30):
                [key] = inbox.find(tx, limit=1, **({"after": taken[-1]} if CONTROL and taken else {}))
                taken.append(key)
                if not CONTROL:
                    inbox.discard(tx, key)

        app.start()
        app.run(lambda tx: [inbox.set(tx, f"{i:02}", "x" * 50_000) for i in range(40)] and None)
        try:
            app.run(drain)
            return True, "30 records taken", "30 records taken"
        except sluice.SluiceError as e:
            return False, "30 records taken", f"after {len(taken)}, find(limit=1) raised {e}"


main(test)
