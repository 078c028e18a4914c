"""After a recovery at level 4, the runbook's step 2 does not keep a follower from `resend`, which pays twice (B11, N224).

The story is that of runbook_cannot_resolve_a_follower.py, but two replicas are lost before `upgrade finish`.
The runbook of a recovery has no such step. --control runs it all the same, before step 2.
"""

import re
import shutil

import _lab
from _lab import NEW, Cluster, Stub, commit, log_of, main, old_release, parked, resolve, run, say, until
from launch import CONTROL

_lab.OLD = "ae0300e5"  # release 0.3.0


def story():
    s, answers = Stub(), {"/book": (429, {}), "/pay": (429, {})}
    s.rule = lambda path, body: answers.get(path)
    c = Cluster(
        f'[services.carrier]\nurl="{s.url}"\ndedupe="key"\ndone="2xx"\ntimeout="1s"\n'
        + "".join(
            f'[tools.{t}]\nservice="carrier"\nmay_refuse=true\nresources=[]\nrequest.path="/{t}"\n'
            for t in ("book", "pay")
        ),
        binary=old_release() + "/bin/sluice",
    )
    for n in c.nodes:
        n.restart(NEW)
    commit(c, "w", ("book", {"order": 1}), ("pay", {"order": 1}))
    until("the booking is tried again", lambda: len(s.requests) > 2)
    survivor, *others = c.nodes
    survivor.stop()
    answers.update({"/book": None, "/pay": (402, {})})
    refused = until("the payout is parked", lambda: parked(c))[0]
    answers.clear()
    resolve(c, refused, "retry")
    until("the payout", lambda: s.at("/pay"))
    for n in others:
        n.kill()
        shutil.rmtree(n.data)
    run(NEW, "recover", "--id", 1, "--data", survivor.data, "--replicas", "@" + c.roster(0), "--accept-loss")
    for n in c.nodes:
        n.start()
    for n in c.nodes:
        n.wait()
    if CONTROL:
        until("the upgrade", lambda: c.cli("upgrade", "finish", check=False).returncode == 0)
    until("the booking is listed", lambda: parked(c))
    for n in c.nodes:
        for effect in re.findall(r"resolved a parked effect\D+(\d+)", log_of(n.name)):
            say("step 2:", c.cli("resolve", f"{effect}.1", "done", check=False).text)
    say("step 3:", c.cli("resend", "carrier", "--none-resolved", check=False).text)
    until("", lambda: len(s.at("/pay")) > 1, 10, must=False)
    return len(s.at("/pay")) == 1, "1 payout", len(s.at("/pay"))


main(story)
