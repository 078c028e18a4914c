"""A service has a rate for each carrier, and concurrency = 16, which is the default for MCP. 60 workflows reserve with
one carrier. A workflow for another carrier, whose rate is unused, should go at
once. The control has 5 in place of 60."""

import time

from _rig import main, spawn


def test(rig):
    client = rig.cluster(f"""
[services.broker]
url = "{rig.serve(lambda r: (200, {"id": 1}))}"
rate = {{ per_second = 1, key = "{{carrier}}" }}
concurrency = 16
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[tools.reserve]
service = "broker"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/reserve"
undo.path = "/cancel"
""")

    def reserve(carrier, n):
        try:
            client.run(
                lambda tx: tx.call("reserve", {"carrier": carrier, "n": n}), id=f"{carrier}/{n}", give_up_after=45
            )
            return "committed"
        except Exception as error:
            return repr(error)

    for n in range(5 if rig.control else 60):
        spawn(reserve, "busy", n)
    time.sleep(2)
    start = time.monotonic()
    ending = reserve("quiet", 0)
    took = time.monotonic() - start
    return (
        ending == "committed" and took < 3,
        "the quiet carrier's workflow to commit within 3 s",
        f"{ending} after {took:.1f} s",
    )


main(test)
