"""After a restore, `resolve retry --without-hold` says that the purchase will be sent, and it is not (N221).

A purchase is parked at the backup, since no hold can be had. --control has no restore.
"""

import time

from _lab import Cluster, Stub, commit, main, parked, resolve, until
from launch import CONTROL


def story():
    s, answers = Stub(), {"/capture": (429, {})}
    s.rule = lambda path, body: answers.get(path)
    c = Cluster(
        f'[services.cards]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="1s"\n'
        '[tools.authorize]\nservice="cards"\ntier="reversible"\nundo_leaves_trace=false\nlifetime="16s"\n'
        'late_undo="send"\nrequest.path="/authorize"\nundo.path="/void"\n'
        '[tools.capture]\nservice="cards"\nhold="authorize"\nmay_refuse=true\nschema.additionalProperties=true\nresources=["card/{card}"]\nrequest.path="/capture"\n'
    )
    commit(c, "w", ("capture", {"card": "ada"}))
    answers["/authorize"] = 422, {}
    until("the purchase is parked", lambda: parked(c), 70)
    del answers["/capture"]
    if not CONTROL:
        c.restore(c.backup())
    resolve(c, until("it is listed", lambda: parked(c))[0], "retry", "--without-hold")
    time.sleep(1)
    until("it is sent or parked", lambda: s.at("/capture") or parked(c), 90)
    made = len(s.at("/capture"))
    return made == 1, "1 capture", f"{made}, with {len(parked(c))} parked"


main(story)
