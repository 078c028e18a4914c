"""After a restore, step 2 of the runbook cannot resolve an effect that waits
behind another, and step 3 then sends it twice (N224, N216, B11).

A booking and its payout are owed at the backup. In the lost time the payout is
refused, and an operator's retry makes it. The old log names it.
After the restore `resolve` says "is not parked", just as for an effect that the backup
does not owe. --control takes the backup once the booking is made.
"""

import re

from _lab import Cluster, Stub, commit, log_of, main, parked, resolve, say, until
from launch import CONTROL


def story():
    s, answers = Stub(), {"/book": None if CONTROL else (429, {}), "/pay": (429, {})}
    s.rule = lambda path, body: answers.get(path)
    c = Cluster(
        f'[services.carrier]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="1s"\n'
        + "".join(
            f'[tools.{t}]\nservice="carrier"\nmay_refuse=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/{t}"\n'
            for t in ("book", "pay")
        )
    )
    commit(c, "w", ("book", {"order": 1}), ("pay", {"order": 1}))
    until("a request", lambda: any(r[1] == ("/pay" if CONTROL else "/book") for r in s.requests))
    backup = c.backup()
    answers.update({"/book": None, "/pay": (402, {})})
    refused = until("the payout is parked", lambda: parked(c))[0]
    answers.clear()
    resolve(c, refused, "retry")
    until("the payout", lambda: s.at("/pay"))
    c.restore(backup)
    listed = {str(e["effect"]): e["round"] for e in until("something is listed", lambda: parked(c))}
    for n in c.nodes:
        for line, effect in re.findall(r"(resolved a parked effect\D+(\d+).*)", log_of(n.name)):
            say("step 2:", line, "->", c.cli("resolve", f"{effect}.{listed.get(effect, 1)}", "done", check=False).text)
    say("an effect that is not owed ->", c.cli("resolve", "7.1", "done", check=False).text)
    say("step 3:", c.cli("resend", "carrier", "--none-resolved", check=False).text)
    until("", lambda: len(s.at("/pay")) > 1, 6, must=False)
    return len(s.at("/pay")) == 1, "1 payout", len(s.at("/pay"))


main(story)
