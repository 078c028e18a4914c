"""A backup of 0.3.0 with a home is restored, and `resend` books what a stage had refunded (B12, D45d, N216, N224).

The story is that of resend_sends_what_a_stage_gave_up.py. The runbook is followed, with `upgrade finish` before
the `resend`. --control has no home.
"""

import time

import _lab
from _lab import Cluster, Stub, main, old_release, parked, say, until
from launch import CONTROL

_lab.OLD = "ae0300e5"  # release 0.3.0

WORKER = """
import sluice, sys, time
app = sluice.App()

@app.workflow
def booked(tx: sluice.Tx) -> str:
    if any(str(call.state).endswith("FAILED") for call in tx.woke.effects):
        tx.call("refund", {"order": 1})
    return ", ".join(f"{call.name} {call.state}" for call in tx.woke.effects)

@app.workflow
def ship(tx: sluice.Tx) -> None:
    tx.call("book", {"order": 1})
    tx.call("mail", {"text": "Your load is booked."})
    booked.options(id="booked/1", after=sluice.EFFECTS).submit(tx)

with app:
    print("up")
    time.sleep(999)
"""


def story():
    s, carrier = Stub(), ["busy"]
    s.rule = lambda path, body: (
        {"busy": (429, {}), "full": (422, {"error": "no room"}), "open": None}[carrier[0]] if path == "/book" else None
    )
    text = "".join(
        f'[services.{n}]\nurl="{s.url}"\ndedupe="key"\ndone="2xx"\ntimeout="1s"\n'
        for n in ("carrier", "email", "cards")
    )
    for tool, service, refusal in (
        ("book", "carrier", "may_refuse"),
        ("mail", "email", "never_refuses"),
        ("refund", "cards", "never_refuses"),
    ):
        text += f'[tools.{tool}]\nservice="{service}"\n{refusal}=true\nresources=[]\nrequest.path="/{tool}"\n'
    old = old_release() + "/bin/sluice"
    c = Cluster(text, binary=old)
    if not CONTROL:
        c.add_home(old)
        time.sleep(3)
    w = c.worker("w", WORKER, sdk=old_release())
    until(
        "the submission",
        lambda: "http_error" not in c.post("Submit", workflow="ship/1", name="ship", input={}),
    )
    until("the booking is tried", lambda: s.requests)
    backup = c.backup(binary=old)
    carrier[0] = "full"
    until("the refund", lambda: s.at("/refund"))
    say("the stage saw:", c.post("GetOutcome", workflow="booked/1").get("result"))
    w.kill()
    carrier[0] = "open"
    c.restore(backup)
    until("the upgrade", lambda: c.cli("upgrade", "finish", check=False).returncode == 0)
    until("the booking is listed", lambda: parked(c))
    for service in ("carrier", "email", "cards"):
        say("step 3:", c.cli("resend", service, "--none-resolved", check=False).text)
    if not CONTROL:
        say("step 4:", c.cli("submissions", "cancel", "booked/1").text)
    time.sleep(4)
    got = [a["path"] for a in s.applied]
    return (
        got == ["/refund"],
        "only the refund, since the booking was given up and its mail dropped",
        f"{got}, with {len(parked(c))} parked",
    )


main(story)
