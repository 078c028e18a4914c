"""One endpoint answers 401 to a valid OAuth token. Soon the service's other tools cannot be used either.

With --control the same service gets a fixed token in `headers`, and its other tools go on.
"""

import itertools
import os
import time

import _lab


def test(lab):
    import sluice

    numbers, valid, quotes = itertools.count(), {"Bearer a-fixed-token"}, []

    def answer(path, headers, body):
        if path == "/token":
            token = f"made-up-token-{next(numbers)}"
            valid.add("Bearer " + token)
            return 200, {"access_token": token, "token_type": "Bearer", "expires_in": 3600}
        if path == "/labels" or headers["Authorization"] not in valid:
            return 401, {"error": "this client may not print labels"}
        quotes.append(path)
        return 200, {"cents": 900}

    url = lab.serve(answer)
    login = f'oauth = {{ url = "{url}/token", client_id = "shop", client_secret = "${{CARRIER_SECRET}}" }}'
    os.environ.update(CARRIER_SECRET="made-up-secret", CARRIER_TOKEN="a-fixed-token")
    if lab.control:
        login = 'headers.Authorization = "Bearer ${CARRIER_TOKEN}"'
    lab.configure(f"""
[services.carrier]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
{login}

[tools]
label = {{ service = "carrier", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/labels" }}
quote = {{ service = "carrier", tier = "read", resources = [], request.path = "/quote" }}
""")
    client = lab.cluster()

    def quote():
        began = time.monotonic()
        try:
            client.run(lambda tx: tx.call("quote", {}), id=f"quote-{next(numbers)}", max_attempts=1)
        except sluice.SluiceError as error:
            return False, f"failed after {time.monotonic() - began:.0f} s ({error})"
        return time.monotonic() - began < 10, f"came after {time.monotonic() - began:.1f} s"

    assert quote()[0]
    for order in range(10):
        client.run(lambda tx: tx.call("label", {"order": order}) and None, id=f"label-{order}")
    time.sleep(70)
    quick, text = quote()
    return (
        quick,
        "a quote within 10 s",
        f"a quote that {text}; the service saw {len(quotes) - 1} requests for it; {len(lab.parked())} effects are parked",
    )


_lab.main(test)
