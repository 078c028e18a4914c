"""D11, D11d. One label always gets a 401. The provider grants three tokens an hour, each good for an hour, and all
three stay valid. A booking is committed 20 s later. In the control the label is accepted."""

import os
import time

from _rig import main, until


def test(rig):
    valid, served = [], []

    def carrier(r):
        if r.path == "/token":
            if len(valid) == 3:
                return 429, {"error": "slow_down"}
            valid.append(f"made-up-token-{len(valid)}")
            return 200, {"access_token": valid[-1], "token_type": "Bearer", "expires_in": 3600}
        if r.path == "/labels" and not rig.control or r.headers["Authorization"].removeprefix("Bearer ") not in valid:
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
    time.sleep(20)
    client.run(lambda tx: tx.call("book", {}) and None, id="booking")
    booked = until(lambda: "/bookings" in served, 30)
    return booked, "a booking within 30 s", f"{served}, {len(valid)} valid tokens, and {len(rig.parked())} parked"


main(test)
