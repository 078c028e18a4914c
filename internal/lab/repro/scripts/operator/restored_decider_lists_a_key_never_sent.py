"""After a restore, `sluice parked` gives a deciding call a key that was never
sent, so the runbook books twice (N224, D10, B11).

A deciding booking is out at the backup, and commits. After the restore the
operator notes the listed key, asks the carrier about it, and
runs the id again if the carrier has never seen it. --control makes the booking an ordinary held call.
"""

import threading

from _lab import Cluster, Stub, commit, main, parked, resolve, say, until
from launch import CONTROL


def story():
    s, backed_up = Stub(), threading.Event()
    s.rule = lambda path, body: backed_up.wait() and None
    c = Cluster(
        f'[services.carrier]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\nremembers_refusals=true\nrefused={{status=[422],has=["error"]}}\ndone="2xx"\ntimeout="3s"\n'
        f'[tools.book]\nservice="carrier"\n{"never_refuses" if CONTROL else "decides"}=true\nresources=["order/{{order}}"]\nrequest.path="/book"\n'
    )
    first = threading.Thread(target=commit, args=(c, "w", ("book", {"order": 1})))
    first.start()
    until("the booking is out", lambda: s.requests)
    backup = c.backup()
    backed_up.set()
    first.join()
    until("it is made", lambda: s.applied)
    c.restore(backup)
    e = until("it is listed", lambda: parked(c))[0]
    print(c.cli("parked").text, e, sep="\n")
    seen = e.get("key") in s.keys
    say("listed:", e.get("key"), "sent:", list(s.keys))
    resolve(c, e, "done" if seen else "give-up")
    if not seen:
        commit(c, "w", ("book", {"order": 1}))
    return (
        len(s.applied) == 1,
        "the listed key to be the one that was sent, and 1 booking",
        f"a key that the carrier has {'' if seen else 'never '}seen, and {len(s.applied)} bookings",
    )


main(story)
