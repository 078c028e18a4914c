"""A healthy venue has rate = 10, holds of 12 s and late_undo = "park". 200 workflows each buy a seat of their own.
A hold that has waited its turn counts as expired the moment that it is made. The control has 30 workflows."""

import collections
import time

from _rig import main, spawn, until


def test(rig):
    made, ends, count, ages = {}, collections.Counter(), 30 if rig.control else 200, []

    def venue(r):
        if r.path == "/holds":
            made[r.body["seat"]] = time.monotonic()
        return 200, {"id": r.headers["Idempotency-Key"]}

    client = rig.cluster(f"""
[services.venue]
url = "{rig.serve(venue)}"
timeout = "1s"
rate = 10
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[tools]
hold = {{ service = "venue", tier = "reversible", undo_leaves_trace = false, lifetime = "12s", late_undo = "park", request.path = "/holds", undo.path = "/releases" }}
buy = {{ service = "venue", resources = ["seat/{{seat}}"], hold = "hold", may_refuse = true, schema.additionalProperties = true, request.path = "/tickets" }}
""")

    def buy(seat):
        try:
            client.run(lambda tx: tx.call("buy", {"seat": seat}) and None, id=f"seat/{seat}")
            ends["committed"] += 1
        except Exception as error:
            ends["failed"] += 1
            ages.append((time.monotonic() - made.get(seat, 0), str(error)))

    for seat in range(count):
        spawn(buy, seat)
    until(lambda: ends.total() == count, 140)
    parked = rig.parked()
    if parked and ages:
        print(parked[0]["reason"], "\n{:.1f} s after the venue made its hold: {}".format(*min(ages)))
    return (
        not parked and not ends["failed"],
        f"{count} commits, and nothing parked",
        f"{dict(ends)}, and {len(parked)} parked",
    )


main(test)
