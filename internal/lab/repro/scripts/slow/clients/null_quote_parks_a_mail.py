"""The known row null-quote-parks-a-mail, without SQL. Two bookings stand, and their mails are parked.

A function's type promises `tracking`, and it returns None there. A service's tracking number is longer than the mail's schema allows.
--control has both return a short number.
"""

import dataclasses
import json

import _rig
from launch import CONTROL
from processes import until

import sluice

CONFIG = """services.world = { url = "URL", dedupe = "key", key_lifetime = "24h", done.has = ["tracking"] }
tools.haul = { service = "world", never_refuses = true, resources = [], request.path = "/haul", schema.additionalProperties = true }
tools.mail = { service = "world", never_refuses = true, resources = [], request.path = "/mail", schema.properties.text = { type = "string", maxLength = 60 } }"""


@dataclasses.dataclass
class Booking:
    tracking: str


def trial():
    mails = []

    def world(method, path, headers, body):
        mails.extend([json.loads(body)["text"]] if path == "/mail" else [])
        return 200, {"tracking": "T" if CONTROL else "T" * 70}

    gateway = _rig.Cluster(CONFIG.replace("URL", _rig.service(world))).gateway
    app = sluice.App(gateway)

    @app.irreversible(never_refuses=True, dedupe="none", resources=[])
    def book() -> Booking:
        return Booking("T" if CONTROL else None)

    app.start()
    for make in book, lambda tx: tx.call("haul"):
        app.run(lambda tx: tx.call("mail", {"text": f"No. {make(tx).ref('tracking')}"}) and None)
    until(lambda: len(mails) == 2, 6)
    print(_rig.cli(gateway, "parked"))
    return ["No. T"] * 2, mails


_rig.main(trial)
