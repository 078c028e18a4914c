"""After a restore, `resolve retry` sends a key that the lost history has used (D52, N221).

A payout is parked at the backup. In the lost time it is retried, and refused
again. After the restore the cause is mended and it is
retried. The service knows that key, and repeats its refusal. --control has no retry in the lost time.
"""

import time

from _lab import Cluster, Stub, commit, main, parked, resolve, until
from launch import CONTROL


def story():
    s, funded, refused = Stub(), [False], set()

    def rule(path, body):
        key = s.requests[-1][2]
        if not funded[0] or key in refused:
            refused.add(key)
            return 402, {"error": "no funds"}

    s.rule = rule
    c = Cluster(
        f'[services.bank]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\nremembers_refusals=true\ndone="2xx"\ntimeout="1s"\n'
        '[tools.pay]\nservice="bank"\nmay_refuse=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/pay"\n'
    )
    commit(c, "w", ("pay", {"to": "ada"}))
    first = until("it is parked", lambda: parked(c))[0]
    backup = c.backup()
    if not CONTROL:
        resolve(c, first, "retry")
        until("it is parked again", lambda: len(s.requests) == 2 and parked(c))
    old, count = {r[2] for r in s.requests}, len(s.requests)
    c.restore(backup)
    funded[0] = True
    resolve(c, until("it is listed", lambda: parked(c))[0], "retry")
    until("the retry", lambda: len(s.requests) > count)
    time.sleep(1)
    key = s.requests[-1][2]
    return (
        key not in old and len(s.applied) == 1,
        "a new key, and the payout made",
        f"{'an old' if key in old else 'a new'} key, {len(s.applied)} payouts and {len(parked(c))} parked",
    )


main(story)
