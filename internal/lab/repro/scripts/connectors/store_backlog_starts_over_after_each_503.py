"""D11, B11. A store is behind a limit of two requests a second with no burst, which answers 503, as nginx's limit_req
does by default. A request may have any number of writes. The store is down while 300 workflows each add 1 to one record.
Three requests would drain that backlog. But after each 503 Sluice starts again from the first write, so the one request
that gets through has only writes that are applied already. The control has no limit."""

import threading
import time

from _rig import main, until


def test(rig):
    record, lock, down = {"key": "7", "value": 0, "version": 0}, threading.Lock(), threading.Event()
    last, taken = [0.0], []

    def store(r):
        with lock:
            if r.command == "GET":
                return 200, dict(record)
            if down.is_set() or (time.monotonic() - last[0] < 0.5 and not rig.control):
                return 503, b"<html>503 Service Temporarily Unavailable</html>"
            last[0] = time.monotonic()
            taken.append((r.body["writes"][0]["version"], len(r.body["writes"])))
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
    down.set()
    for n in range(300):
        client.run(lambda tx: tx.call("restock", {"sku": "7"}), id=f"w{n}")
    down.clear()
    until(lambda: record["value"] == 300, 25)
    return (
        record["value"] == 300,
        "a stock of 300 within 25 s",
        f"{record['value']}, {len(rig.parked())} parked, and requests with these first versions and sizes: {taken}",
    )


main(test)
