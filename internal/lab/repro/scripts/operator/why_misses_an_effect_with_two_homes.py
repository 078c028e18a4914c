"""With two homes, `sluice why` and ListOwed leave out a mail that waits for its
workflow's write in the other home (D62).

The store is busy, so each workflow is owed its write and the mail behind that. --control has one home.
"""

import time

from _lab import Cluster, Stub, commit, main
from launch import CONTROL


def story():
    s = Stub()
    s.rule = lambda path, body: (
        (429, {}) if path == "/store" else (404, {"error": "absent"}) if path.startswith("/load") else None
    )
    c = Cluster(f'''
[services.store]
url = "{s.url}"
may_refuse = true
done = "2xx"
[records.orders]
service = "store"
load = {{ path = "/load/{{@record}}", absent = {{ status = [404], body.error = "absent" }} }}
store.path = "/store"
[tools.put]
records = "orders"
op = "put"
key = "{{key}}"
value = "value"
[services.email]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.mail]
service = "email"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
''')
    for _ in range(1 if CONTROL else 2):
        c.add_home()
    ids = [f"w{i}" for i in range(12)]
    for w in ids:
        commit(c, w, ("put", {"key": w, "value": 1}), ("mail", {"w": w}))
    time.sleep(2)
    assert not s.at("/mail")
    missed = [w for w in ids if "mail" not in [e.get("tool") for e in c.post("ListOwed", workflow=w).get("owed", [])]]
    print(c.cli("why", (missed or ids)[0]).text)
    return not missed, "all 12 unsent mails to be listed", f"{12 - len(missed)}"


main(story)
