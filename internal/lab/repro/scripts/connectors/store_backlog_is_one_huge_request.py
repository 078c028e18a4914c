"""An HTTP store takes requests of up to 128 writes, the documented size of a
batch, and 100 kB, which is Express's default.
It is down while 300 workflows each add 1 to one record. The control has no outage."""

import threading

from _rig import main, until


def test(rig):
    record, sizes, lock, down = {"key": "7", "value": 0, "version": 0}, [], threading.Lock(), threading.Event()

    def store(r):
        if down.is_set():
            return 503, b"<html>restarting</html>"
        with lock:
            if r.command == "GET":
                return 200, dict(record)
            sizes.append((len(r.body["writes"]), len(r.raw)))
            if len(r.body["writes"]) > 128 or len(r.raw) > 100_000:
                return 413, {"error": "too large"}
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
[tools.restock]
records = "stock"
op = "add"
key = "{{sku}}"
amount = 1
""")

    def restock(n):
        return client.run(lambda tx: tx.call("restock", {"sku": "7"}), id=f"w{n}")

    restock(0)
    assert until(lambda: record["value"] == 1, 10)
    if not rig.control:
        down.set()
    for n in range(1, 301):
        restock(n)
    down.clear()

    def settled():
        return record["value"] == 301 or rig.parked()

    until(settled, 40)
    got = f"{record['value']}, with a largest request of {max(sizes)[0]} writes"
    if not (parked := rig.parked()):
        return record["value"] == 301, "a stock of 301, and nothing parked", got
    print(rig.command("resolve", f"{parked[0]['effect']}.{parked[0].get('round', 0)}", "retry"))
    until(settled, 20)
    return (
        False,
        "a stock of 301, and nothing parked",
        f"{got}; parked: {parked[0]['reason']}; after an operator's retry {record['value']}, and {len(rig.parked())} parked",
    )


main(test)
