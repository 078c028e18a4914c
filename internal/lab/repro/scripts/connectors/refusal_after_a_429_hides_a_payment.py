"""B12, D14. A proxy sends a keyed payment twice, and passes on the copy's 429. The payment is made. An ingress then
answers the resend with its own 400, which says nothing of the key. One payment decides, and one is reversible.
In the control the proxy passes on a 502, after which Sluice does not believe that refusal."""

import collections

from _rig import main, spawn, until


def test(rig):
    seen, paid, ends = collections.Counter(), {}, {}

    def bank(r):
        key = r.headers["Idempotency-Key"]
        if r.path == "/refunds":
            paid.pop("/charges", None)
            return 200, {"id": key}
        seen[key] += 1
        if seen[key] == 1:
            paid[r.path] = key
            return (502 if rig.control else 429), b"<html>try later</html>"
        return (400, {"message": "Bad Request"}) if seen[key] == 2 else (200, {"id": key})

    client = rig.cluster(f"""
[services.bank]
url = "{rig.serve(bank)}"
timeout = "1s"
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true
done.has = ["id"]
[tools]
pay = {{ service = "bank", resources = [], decides = true, request.path = "/payments" }}
charge = {{ service = "bank", resources = [], tier = "reversible", undo_leaves_trace = false, request.path = "/charges", undo.path = "/refunds" }}
""")

    def order(tool):
        try:
            client.run(lambda tx: tx.call(tool, {"cents": 900}) and None, id=tool)
            ends[tool] = "committed"
        except Exception as error:
            ends[tool] = type(error).__name__

    spawn(order, "pay"), spawn(order, "charge")

    def accounted_for():
        return len(seen) >= 2 and len(paid) == len(rig.parked()) + list(ends.values()).count("committed")

    right = until(accounted_for, 15)
    return (
        right,
        "each payment that stands to be committed, or parked in doubt",
        f"{sorted(paid)} stand, the workflows ended as {ends}, and {len(rig.parked())} are parked",
    )


main(test)
