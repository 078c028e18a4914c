"""After a restore, `sluice resend` takes a second hold for a purchase that the lost history had made (N216).

A backup is taken while a card's capture is on its way. The capture and the
receipt are delivered, and all disks are lost.
The restore comes after the authorization's lifetime, as a real one nearly always does. --control restores within it.
"""

import threading
import time

from _lab import Cluster, Stub, main, say, until
from launch import CONTROL

LIFETIME = 24


def story():
    s, backed_up = Stub(), threading.Event()
    s.rule = lambda path, body: backed_up.wait() and None if path == "/capture" else None
    c = Cluster(f'''
[services.cards]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
timeout = "3s"
[tools.authorize]
service = "cards"
tier = "reversible"
undo_leaves_trace = false
lifetime = "{LIFETIME}s"
late_undo = "send"
request.path = "/authorize"
undo = {{ path = "/void", body.id = "{{@result.id}}" }}
[tools.capture]
service = "cards"
hold = "authorize"
may_refuse = true
schema.additionalProperties = true
resources = ["card/{{card}}"]
request = {{ path = "/capture", body = {{ card = "{{card}}", authorization = "{{@hold.id}}" }} }}
[tools.receipt]
service = "cards"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/receipt"
''')
    attempt = c.post("Begin", workflow="w")["attempt"]
    for i, tool in enumerate(("capture", "receipt")):
        c.post("Call", workflow="w", attempt=attempt, index=i, tool=tool, arguments={"card": "ada"})
    assert c.post("Commit", workflow="w", attempt=attempt, calls=2)["outcome"]["state"] == "COMMITTED"
    backup = c.backup()
    backed_up.set()
    until("the workflow is delivered", lambda: s.at("/receipt"))
    for n in c.all():
        n.kill()
    time.sleep(0 if CONTROL else LIFETIME + 2)
    c.restore(backup)
    parked = until("the capture is listed", lambda: c.json("parked").get("parked"))[0]
    say(c.cli("resend", "cards", "--none-resolved").text)
    resent = time.time()
    time.sleep(8)
    say("parked:", c.cli("parked").text, "\nwhy:", c.cli("why", "w").text)
    if c.post("ListOwed", workflow="w").get("effects") or "capture" in c.cli("why", "w").text:
        if not c.json("parked").get("parked"):
            say("resolve:", c.cli("resolve", f"{parked['effect']}.{parked['round'] + 1}", "done", check=False).text)

    def settled():
        return c.json("parked").get("parked") or not any(x.get("owed") for x in c.json("status").get("services", []))

    until(
        "it is delivered or parked, or a second hold appears",
        lambda: len(s.at("/authorize")) > 1 or settled(),
        4 * LIFETIME,
    )
    took = time.time() - resent
    until("nothing is owed", settled, 2 * LIFETIME, must=False)
    for _, path, key, body in s.requests:
        print(path, key, body)
    holds, voids = len(s.at("/authorize")), len(s.at("/void"))
    return (
        holds == 1,
        "1 authorization, and the capture resent or parked",
        f"{holds} authorizations and {voids} voids, {took:.0f} s after the resend",
    )


main(story)
