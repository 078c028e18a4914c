"""P53, B1, D9. A function returns just what its type says, the quoted member is there, and the mail is still parked after the commit.

`book() -> Booking` has `tracking: str`, and one more member that Pydantic keeps out of JSON:
a private attribute, or an optional field with exclude=True.
The declaration promises `tracking`, so the quote is accepted. After the booking the SDK throws the whole result away.
--control leaves the attribute unset, and does not exclude the field.
"""

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import json, sys, time, urllib.request, pydantic, sluice
app, url, control = sluice.App(sys.argv[1]), sys.argv[2], sys.argv[3] == "True"

def ask(path, **body):
    return json.load(urllib.request.urlopen(url + path, json.dumps(body).encode()))

class Booking(pydantic.BaseModel):
    tracking: str
    _request_id: str | None = None

class Pickup(pydantic.BaseModel):
    tracking: str
    label_token: str | None = pydantic.Field(None, exclude=not control)

terms = dict(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])

@app.irreversible(**terms)
def book() -> Booking:
    booking = Booking(**ask("/book"))
    booking._request_id = None if control else "req-1"
    return booking

@app.irreversible(**terms)
def pick_up() -> Pickup:
    return Pickup(**ask("/book"))

@app.irreversible(**terms)
def mail(text: str) -> None:
    ask("/mail", text=text)

with app:
    for tool in book, pick_up:
        app.run(lambda tx: mail(tx, f"Your number is {tool(tx).ref('tracking')}") and None)
    print("committed", flush=True)
    time.sleep(600)
"""


def trial():
    made = []

    def world(method, path, headers, body):
        made.append(path)
        return 200, {"tracking": "T-1", "label_token": "abc"}

    gateway = _rig.Cluster().gateway
    worker = _rig.spawn([*_rig.python_command(WORKER), gateway, _rig.service(world), CONTROL])
    assert until(lambda: worker.poll() is not None or "committed" in _rig.tail(size=99999), 40)
    if worker.poll() is not None:  # a refusal before the commit is right too
        print(_rig.tail())
        return [], made
    until(lambda: len(made) == 4, 10)
    print(_rig.cli(gateway, "parked"))
    return ["/book", "/book", "/mail", "/mail"], sorted(made)


_rig.main(trial)
