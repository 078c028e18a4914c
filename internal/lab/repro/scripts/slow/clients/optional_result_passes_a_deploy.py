"""N100, P53, B1. A release whose function may now return None is admitted beside one that is sure of its result, and a mail is parked.

Release 1 has `book() -> Booking`, and its workflow mails the tracking number. Release 2 has `book() -> Booking | None`, since
a pickup has no booking. Both types are true. The guide says that a change of what a result is sure to have is refused while calls
are owed. An order commits, release 1 stops, and release 2 is admitted, runs the owed call, and leaves the mail with nothing to quote.
--control makes the same change as `tracking: str | None`, which is refused, so release 1 comes back and sends the mail.
"""

import json

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import json, sys, time, urllib.request, dataclasses, sluice
app, url, release = sluice.App(sys.argv[1]), sys.argv[2], sys.argv[3]

def ask(path, **body):
    return json.load(urllib.request.urlopen(url + path, json.dumps(body).encode()))

@dataclasses.dataclass
class Booking:
    tracking: (str | None) if release == "control" else str

terms = dict(never_refuses=True, dedupe="key", key_lifetime=86400)

@app.irreversible(resources=["order/{order}"], **terms)
def book(order: str) -> (Booking | None) if release == "2" else Booking:
    if not ask("/book", order=order)["up"]:
        raise sluice.Retry(after=1)
    return {"1": Booking("T-1"), "2": None, "control": Booking(None)}[release]

@app.irreversible(resources=[], **terms)
def mail(text: str) -> None:
    ask("/mail", text=text)

@app.workflow
def ship(tx, order: str) -> None:
    booking = book(tx, order)
    mail(tx, f"Your number is {booking.ref('tracking')}" if release == "1" else "Shipped")

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    carrier, booked, mails = {"up": False}, set(), []

    def world(method, path, headers, body):
        if path == "/mail":
            mails.append(json.loads(body)["text"])
        elif carrier["up"]:
            booked.add(json.loads(body)["order"])
        return 200, carrier

    gateway, url = _rig.Cluster().gateway, _rig.service(world)

    def start(release):
        worker = _rig.spawn([*_rig.python_command(WORKER), gateway, url, release], f"{release}.log")
        assert until(lambda: worker.poll() is not None or "I am up\n" in _rig.tail(f"{release}.log"), 40)
        return worker

    old = start("1")
    _rig.post(gateway, "Submit", {"workflow": "o1", "name": "ship", "input": {"order": "o1"}})
    assert _rig.post(gateway, "GetSubmission", {"workflow": "o1", "wait_ms": 20000})["state"] == "COMMITTED"
    release = "control" if CONTROL else "2"
    admitted = start(release).poll() is None
    print("release 2 was", "admitted" if admitted else "refused: " + _rig.tail(f"{release}.log", 300))
    if admitted:
        old.kill(), old.wait()
    carrier["up"] = True
    until(lambda: mails or "Nothing is parked" not in _rig.cli(gateway, "parked"), 40)
    print(_rig.cli(gateway, "parked"))
    return (["o1"], ["Your number is T-1"]), (sorted(booked), mails)


_rig.main(trial)
