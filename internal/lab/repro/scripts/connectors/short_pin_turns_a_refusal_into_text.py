"""A service's PIN is 1000, and its refusal has the number 1000 as a limit. The worker gets one string
that is no JSON in place of the refusal's object. The control has another PIN."""

import os

from _rig import main


def test(rig):
    os.environ["DESK_PIN"] = "4711" if rig.control else "1000"
    url = rig.serve(lambda r: (422, {"why": "too heavy", "max_kg": 1000}))
    rig.cluster(f"""
[services.desk]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
headers.X-Pin = "${{DESK_PIN}}"
[tools.rates]
service = "desk"
tier = "read"
resources = []
request = {{ path = "/rates", refused.status = [422] }}
""")
    attempt = rig.api("Begin", {"workflow": "w"})[1]["attempt"]
    call = {"workflow": "w", "attempt": attempt, "index": 0, "tool": "rates", "arguments": {}}
    refusal = rig.api("Call", call)[1]["answer"]["value"]
    return isinstance(refusal, dict) and refusal["why"] == "too heavy", "an object with its why", repr(refusal)


main(test)
