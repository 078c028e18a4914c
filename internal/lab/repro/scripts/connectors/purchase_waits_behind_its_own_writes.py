"""D13, B1. No fault and no other workflow. An order makes eight notes on one customer, which may be refused, and buys
a seat whose hold lasts 10 s. The CRM takes 1.5 s for each. Somebody else takes the seat once it is free.
The control has one note."""

import time

from _rig import main, until


def test(rig):
    held, notes, tickets = [], [], []

    def venue(r):
        if r.path == "/holds":
            held.append(time.monotonic())
        if r.path != "/releases" and time.monotonic() > held[0] + 10.5:
            return 422, {"error": "sold"}
        if r.path == "/tickets":
            tickets.append(r.body)
        return 200, {"id": r.headers["Idempotency-Key"]}

    def crm(r):
        time.sleep(1.5)
        notes.append(r.body)
        return 200, {"id": 1}

    client = rig.cluster(f"""
services.venue = {{ url = "{rig.serve(venue)}", timeout = "1s", dedupe = "key", key_lifetime = "24h", done.has = ["id"] }}
services.crm = {{ url = "{rig.serve(crm)}", timeout = "2s", dedupe = "key", key_lifetime = "24h", done.has = ["id"] }}
[tools]
hold = {{ service = "venue", tier = "reversible", undo_leaves_trace = false, lifetime = "10s", late_undo = "send", request.path = "/holds", undo.path = "/releases" }}
buy = {{ service = "venue", resources = ["seat/{{seat}}"], hold = "hold", may_refuse = true, schema.additionalProperties = true, request.path = "/tickets" }}
note = {{ service = "crm", tier = "bufferable", may_refuse = true, schema.additionalProperties = true, resources = ["customer/{{name}}"], request.path = "/notes" }}
""")

    def order(tx):
        for line in range(1 if rig.control else 8):
            tx.call("note", {"name": "ann", "line": line})
        tx.call("buy", {"seat": 1})

    try:
        client.run(order, id="order")
    except Exception as error:
        return not notes and not tickets, "all or nothing", f"{len(notes)} notes, and {error}"
    until(lambda: tickets or rig.parked(), 60)
    parked = [p["reason"][:60] for p in rig.parked()]
    return tickets, "all or nothing", f"a commit, {len(notes)} notes, {len(tickets)} tickets, and parked: {parked}"


main(test)
