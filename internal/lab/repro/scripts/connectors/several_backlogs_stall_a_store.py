"""D11. A store allows 20 writes a second, from a bucket of 20, and answers 429 to a request that has more than are
left. It is down while 400 workflows each add 1 to one of eight records. Its rate allows them all in 20 s.
The control spreads them over 400 records."""

import collections
import threading
import time

from _rig import main, until


def test(rig):
    records = collections.defaultdict(lambda: {"value": 0, "version": 0})
    lock, down = threading.Lock(), threading.Event()
    bucket, too_many, applied = [20, time.monotonic()], [], []

    def store(r):
        with lock:
            if r.command == "GET":
                key = r.path.split("/")[-1]
                return 200, dict(records[key], key=key)
            if down.is_set():
                return 503, b"<html>restarting</html>"
            now = time.monotonic()
            bucket[:] = min(20, bucket[0] + (now - bucket[1]) * 20), now
            if len(r.body["writes"]) > bucket[0]:
                too_many.append(len(r.body["writes"]))
                return 429, {"error": "20 writes a second"}, {"Retry-After": 1}
            bucket[0] -= len(r.body["writes"])
            for write in r.body["writes"]:
                record = records[write["key"]]
                if write["version"] != record["version"]:
                    return 409, dict(record, key=write["key"])
                record.update(value=write["value"], version=write["version"] + 1)
                applied.append(write["key"])
            return 200, {"ok": True}

    rig.cluster(f"""
[services.inventory]
url = "{rig.serve(store)}"
timeout = "2s"
cache_buster = ""
never_refuses = true
[records.stock]
service = "inventory"
load = {{ path = "/records/{{@record}}", absent = {{ status = [404], has = ["version"] }} }}
store = {{ path = "/writes", done.has = ["ok"] }}
[tools]
restock = {{ records = "stock", op = "add", key = "{{sku}}", amount = 1 }}
""")
    down.set()
    for n in range(400):
        rig.once("restock", sku=str(n if rig.control else n % 8))
    down.clear()
    until(lambda: len(applied) == 400, 120)
    return (
        len(applied) == 400,
        "400 writes within 120 s",
        f"{len(applied)}, {len(rig.parked())} parked, and the last 429s for requests of {too_many[-30:]} writes",
    )


main(test)
