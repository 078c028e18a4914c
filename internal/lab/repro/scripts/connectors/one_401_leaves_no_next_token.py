"""D11, D11d. One label always gets a 401. The provider's quota is five tokens, each good for 25 s, which is enough for
over 90 s. A booking is committed after 55 s. In the control the label is accepted."""

import os
import time

from _rig import main, until


def test(rig):
    granted, served = [], []

    def carrier(r):
        if r.path == "/token":
            if len(granted) == 5:
                return 429, {"error": "slow_down"}
            granted.append(f"made-up-token-{len(granted)}")
            return 200, {"access_token": granted[-1], "token_type": "Bearer", "expires_in": 25}
        if r.path == "/labels" and not rig.control or r.headers["Authorization"].removeprefix("Bearer ") not in granted:
            return 401, {"error": "not allowed"}
        served.append(r.path)
        return 200, {"id": 1}

    url, os.environ["CARRIER_SECRET"] = rig.serve(carrier), "made-up-secret"
    client = rig.cluster(f"""
[services.carrier]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
oauth = {{ url = "{url}/token", client_id = "shop", client_secret = "${{CARRIER_SECRET}}" }}
[tools]
label = {{ service = "carrier", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/labels" }}
book = {{ service = "carrier", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/bookings" }}
""")
    client.run(lambda tx: tx.call("label", {}) and None, id="label")
    time.sleep(55)
    client.run(lambda tx: tx.call("book", {}) and None, id="booking")
    booked = until(lambda: "/bookings" in served, 20)
    return booked, "a booking within 20 s", f"{served}, {len(granted)} tokens granted, and {len(rig.parked())} parked"


main(test)
