"""A plain HTTP caller's numbered read is held up in a proxy. The caller hangs
up and sends it again, as the proto says, and is told 10.
A rival deposits 40. The caller makes a search that covers the record. The first
copy then arrives, and its answer, 50, goes to nobody.
The caller writes 10 + 1, and commits.
In the control the proxy drops the first copy."""

import json
import threading
import urllib.request

from _rig import main, until


def test(rig):
    client = rig.cluster("[records.stock]\n")

    def get(key):
        return rig.once("stock.get", key=key)

    go, passed = threading.Event(), []

    def proxy(r):
        go.wait()
        passed.append(rig.control or rig.api("Call", r.body))

    slow = rig.serve(proxy)
    rig.once("stock.put", key="a", value=10)
    own = {"workflow": "w", "attempt": rig.api("Begin", {"workflow": "w"})[1]["attempt"]}
    for run in 1, 2:

        def request(index, tool, **arguments):
            return own | {"run": run, "index": index, "tool": tool, "arguments": arguments}

        first = request(0, "stock.get", key="a")
        if run == 1:
            try:
                urllib.request.urlopen(
                    urllib.request.Request(slow, json.dumps(first).encode(), {"Content-Type": "application/json"}),
                    timeout=0.5,
                )
            except TimeoutError:
                pass
        answer = rig.api("Call", first)[1]["answer"]
        if run == 1:
            client.run(
                lambda tx: tx.call("stock.put", {"key": "a", "value": tx.call("stock.get", {"key": "a"}) + 40}),
                id="rival",
            )
        rig.api("Call", request(1, "stock.find"))
        go.set(), until(lambda: passed, 5)
        last = request(2, "stock.put", key="a", value=answer["value"] + 1)
        assert rig.api("Call", last)[1]["answer"]["kind"] == "OK"
        if outcome := rig.api("Commit", own | {"run": run, "calls": 3})[1].get("outcome"):
            break
    assert outcome["state"] == "COMMITTED", outcome
    return get("a") == 51, "10 + 40 + 1 = 51", f"{get('a')}, committed in run {run}"


main(test)
