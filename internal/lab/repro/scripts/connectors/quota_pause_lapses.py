"""A service's quota is used up, and it is owed three effects. After 110 s it should still get one request every 8 s.
In the control it is owed 30, so none has yet had six 429s."""

import time

from _rig import main


def test(rig):
    times = []
    client = rig.cluster(f"""
[services.mail]
url = "{rig.serve(lambda r: times.append(time.monotonic()) or (429, {"error": "quota"}))}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[tools]
mail = {{ service = "mail", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/messages" }}
""")
    for n in range(30 if rig.control else 3):
        client.run(lambda tx: tx.call("mail", {"n": n}) and None, id=f"w{n}")
    time.sleep(110)
    start = time.monotonic()
    time.sleep(32)
    count = sum(t > start for t in times)
    return count <= 8, "about 4 requests in 32 s", count


main(test)
