"""D11, B11. A store allows 100 writes a second, from a bucket of 100, and answers 503 to a request that has more than
are left. It is down while 300 workflows each add 1 to one record. The control has 80."""

import threading
import time

from _rig import main, until


def test(rig):
    record, lock, down = {"key": "7", "value": 0, "version": 0}, threading.Lock(), threading.Event()
    bucket, too_many = [100, time.monotonic()], []

    def store(r):
        with lock:
            if r.command == "GET":
                return 200, dict(record)
            if down.is_set():
                return 503, b"<html>restarting</html>"
            now = time.monotonic()
            bucket[:] = min(100, bucket[0] + (now - bucket[1]) * 100), now
            if len(r.body["writes"]) > bucket[0]:
                too_many.append(len(r.body["writes"]))
                return 503, {"error": "100 writes a second"}
            bucket[0] -= len(r.body["writes"])
            for write in r.body["writes"]:
                if write["version"] != record["version"]:
                    return 409, dict(record)
                record.update(value=write["value"], version=write["version"] + 1)
            return 200, {"ok": True}

    client = rig.cluster(f"""
[services.inventory]
url = "{rig.serve(store)}"
timeout = "2s"
never_refuses = true
[records.stock]
service = "inventory"
load = {{ path = "/records/{{@record}}", absent = {{ status = [404], has = ["version"] }} }}
store = {{ path = "/writes", done.has = ["ok"] }}
[tools]
restock = {{ records = "stock", op = "add", key = "{{sku}}", amount = 1 }}
""")
    count = 80 if rig.control else 300
    down.set()
    for n in range(count):
        client.run(lambda tx: tx.call("restock", {"sku": "7"}), id=f"w{n}")
    down.clear()
    until(lambda: record["value"] == count, 60)
    return (
        record["value"] == count,
        f"a stock of {count} within 60 s",
        f"{record['value']}, {len(rig.parked())} parked, and 503s for requests of {too_many} writes",
    )


main(test)
