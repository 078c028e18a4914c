"""After a restore, a refund that `resend` has let go is neither sent nor listed once a newer undo is refused (D8, N224).

A workflow charges a card, reserves a dock and aborts. Both undos are owed at the backup. After the restore both
services are resent, and the depot refuses its undo, which is parked. --control has no backup and no restore.
"""

from _lab import Cluster, Stub, begin, main, parked, say, until
from launch import CONTROL


def story():
    s, depot = Stub(), [429]
    s.rule = lambda path, body: (depot[0], {}) if path == "/release" else None
    c = Cluster(
        "".join(
            f'[services.{service}]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="1s"\n'
            f'[tools.{tool}]\nservice="{service}"\ntier="reversible"\nundo_leaves_trace=false\nresources=[]\n'
            f'request.path="/{tool}"\nundo.path="/{undo}"\n'
            for service, tool, undo in (("cards", "charge", "refund"), ("depot", "reserve", "release"))
        )
    )
    attempt, _ = begin(c, "w", ("charge", {}), ("reserve", {}))
    c.post("Abort", workflow="w", attempt=attempt)
    until("the newer undo is tried", lambda: any(r[1] == "/release" for r in s.requests))
    if not CONTROL:
        c.restore(c.backup())
        until("both undos are listed", lambda: len(parked(c)) == 2)
    assert not s.at("/refund")
    depot[0] = 422
    for service in () if CONTROL else ("depot", "cards"):
        say(c.cli("resend", service, "--none-resolved").text)
    until("the refusal", lambda: any("422" in e["reason"] for e in parked(c)), 80)
    until("", lambda: s.at("/refund"), 45, must=False)
    say(c.cli("why", "w", check=False).text)
    refunds = len(s.at("/refund"))
    return (
        refunds == 1,
        "1 refund, since the newer undo has failed anew and is parked",
        f"{refunds}, and only {[e['service'] for e in parked(c)]} listed",
    )


main(story)
