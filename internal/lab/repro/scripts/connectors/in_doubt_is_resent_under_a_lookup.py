"""A broker with a lookup passes a booking on, loses its own connection, and says so with the declared sign in_doubt.
It has no record of that booking, so only a person can tell. The control has dedupe = "key"."""

from _rig import main, until


def test(rig):
    booked, recorded = [], set()

    def broker(r):
        if r.command == "GET":
            return (200, {"id": 1}) if r.path.split("/")[-1] in recorded else (404, {"error": "unseen"})
        booked.append(r.body)
        if len(booked) == 1:
            return 502, {"error": "outcome_unknown"}
        recorded.add(r.headers["Reference"])
        return 200, {"id": 1}

    client = rig.cluster(f"""
[services.broker]
url = "{rig.serve(broker)}"
timeout = "2s"
dedupe = "{"key" if rig.control else "lookup"}"
key_lifetime = "24h"
done.has = ["id"]
in_doubt = {{ status = [502], body.error = "outcome_unknown" }}
lookup = {{ path = "/lookup/{{@key}}", found.has = ["id"], not_seen = {{ status = [404], body.error = "unseen" }} }}
[tools.book]
service = "broker"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/bookings"
""")
    client.run(lambda tx: tx.call("book", {"order": 17}) and None, id="order/17")
    until(lambda: len(booked) > 1 or rig.parked(), 25)
    return (
        len(booked) == 1 and len(rig.parked()) == 1,
        "1 booking, parked in doubt",
        f"{len(booked)} bookings, and {len(rig.parked())} parked",
    )


main(test)
