"""D10, B11. A proxy sends a keyed purchase twice, and passes on the copy's 429, whose Retry-After outlasts the hold.
The seat is bought, so the venue refuses another hold of it. In the control the proxy passes on a 503."""

from _rig import main, until


def test(rig):
    tickets, confirmed = set(), []

    def venue(r):
        key = r.headers["Idempotency-Key"]
        if r.path == "/holds" and tickets:
            return 422, {"error": "sold"}
        if r.path == "/tickets" and not tickets:
            tickets.add(key)
            return (503 if rig.control else 429), b"<html>try later</html>", {"Retry-After": 11}
        if r.path == "/tickets":
            tickets.add(key)
            confirmed.append(key)
        return 200, {"id": key}

    client = rig.cluster(f"""
services.venue = {{ url = "{rig.serve(venue)}", timeout = "1s", dedupe = "key", key_lifetime = "24h", done.has = ["id"] }}
[tools]
hold = {{ service = "venue", tier = "reversible", undo_leaves_trace = false, lifetime = "10s", late_undo = "send", request.path = "/holds", undo.path = "/releases" }}
buy = {{ service = "venue", resources = ["seat/{{seat}}"], hold = "hold", may_refuse = true, schema.additionalProperties = true, request.path = "/tickets" }}
""")
    client.run(lambda tx: tx.call("buy", {"seat": 1}) and None, id="order")
    assert until(lambda: confirmed or rig.parked(), 70)
    parked = rig.parked()
    return (
        confirmed or parked[0]["in_doubt"],
        "a purchase that is confirmed under its key, or parked in doubt",
        f"{len(tickets)} ticket, and parked: {[(p['in_doubt'], p['reason'][:50]) for p in parked]}",
    )


main(test)
