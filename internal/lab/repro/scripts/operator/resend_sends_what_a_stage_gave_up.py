"""After a restore, `sluice resend` books and mails what Sluice itself had given
up, and a stage had refunded (D45d, N216, N224).

A booking is owed at the backup. The carrier then refuses it, so Sluice gives it
up, drops its mail, and a stage refunds.
No operator resolves anything, and no log says "resolved a parked effect". The runbook is followed to the letter.
--control has no stage: an operator gives the booking up, which is logged, so step 2 of the runbook finds it.
"""

import re
import time

from _lab import Cluster, Stub, commit, log_of, main, parked, resolve, say, until
from launch import CONTROL

WORKER = """
import sluice, sys, time
app = sluice.App()

@app.workflow
def booked(tx: sluice.Tx) -> str:
    if any(str(call.state).endswith("FAILED") for call in tx.woke.effects):
        tx.call("refund", {"order": 1})
    return ", ".join(f"{call.name} {call.state}" for call in tx.woke.effects)

@app.workflow
def ship(tx: sluice.Tx, stage: bool) -> None:
    tx.call("book", {"order": 1})
    tx.call("mail", {"text": "Your load is booked."})
    if stage:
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
        f'[services.{n}]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="1s"\n'
        for n in ("carrier", "email", "cards")
    )
    for tool, service, refusal in (
        ("book", "carrier", "may_refuse"),
        ("mail", "email", "never_refuses"),
        ("refund", "cards", "never_refuses"),
    ):
        text += f'[tools.{tool}]\nservice="{service}"\n{refusal}=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/{tool}"\n'
    c = Cluster(text)
    w = c.worker("w", WORKER)
    until(
        "the submission",
        lambda: "http_error" not in c.post("Submit", workflow="ship/1", name="ship", input={"stage": not CONTROL}),
    )
    until("the booking is tried", lambda: s.requests)
    backup = c.backup()
    carrier[0] = "full"
    if CONTROL:
        resolve(c, until("it is parked", lambda: parked(c))[0], "give-up", "--drop-followers")
        commit(c, "by-hand", ("refund", {"order": 1}))
    until("the refund", lambda: s.at("/refund"))
    say("the stage saw:", c.post("GetOutcome", workflow="booked/1").get("result"))
    w.kill()
    carrier[0] = "open"
    c.restore(backup)
    until("the booking is listed", lambda: parked(c))
    resolved = [e for n in c.nodes for e in re.findall(r"resolved a parked effect\D+(\d+)", log_of(n.name))]
    say("step 2, the effects that the old logs name:", resolved)
    for e in parked(c):
        if str(e["effect"]) in resolved:
            resolve(c, e, "give-up", "--drop-followers")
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
