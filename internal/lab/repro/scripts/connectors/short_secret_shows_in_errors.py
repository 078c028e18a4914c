"""A service quotes its key in a refusal. A key of under eight bytes reaches the worker. The control has a longer key."""

import os

from _rig import main

import sluice


def test(rig):
    key = os.environ["DESK_KEY"] = "k3y-0f-the-desk" if rig.control else "k3y-0f"
    url = rig.serve(lambda r: (404, {"error": f"no rates for {r.headers['X-Key']}"}))
    rig.cluster(f"""
[services.desk]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
headers.X-Key = "${{DESK_KEY}}"
[tools.rates]
service = "desk"
tier = "read"
resources = []
request = {{ path = "/rates", refused.status = [404] }}
""")
    try:
        told = rig.once("rates")
    except sluice.RefusedError as refusal:
        told = str(refusal)
    assert "no rates" in told, told
    return key not in told, "a refusal without the key", told


main(test)
