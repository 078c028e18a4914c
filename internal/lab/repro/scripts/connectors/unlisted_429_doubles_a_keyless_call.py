"""D6. A broker with no keys makes a booking, is throttled on its next step, and passes that 429 on. So its file says that
a 429 leaves doubt, and names the one that is harmless. In the control the broker passes on a 502."""

from _rig import main, until


def test(rig):
    booked = []

    def broker(r):
        booked.append(r.body)
        if len(booked) == 1:
            return (502 if rig.control else 429), {"error": "label_printer_busy"}
        return 200, {"id": 1}

    client = rig.cluster(f"""
[services.broker]
url = "{rig.serve(broker)}"
dedupe = "none"
done.has = ["id"]
retry_statuses = []
in_doubt.status = [429]
throttled = {{ status = [429], body.error = "rate_limited" }}
[tools]
book = {{ service = "broker", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/bookings" }}
""")
    client.run(lambda tx: tx.call("book", {"order": 17}) and None, id="order/17")
    until(lambda: len(booked) > 1 or rig.parked(), 25)
    parked = rig.parked()
    return (
        len(booked) == 1 and parked,
        "1 booking, parked in doubt",
        f"{len(booked)} bookings, and {len(parked)} parked",
    )


main(test)
