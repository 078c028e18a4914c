"""Over `sluice mcp`, a model's read of Ann's order fails with "no such order".
A rival then opens that order and counts it, in one workflow.
The model's commit is stale on the count. It follows the directions, and commits
on both "no order" and the count of one.
With --http a plain caller gives its next call the index of the read that got an
error. The control has no repair, or takes the next index."""

import sys
import time

from _rig import main, until


def test(rig):
    orders = []

    def shop(r):
        if r.command == "GET":
            return (200, orders[0]) if orders else (404, {"error": "no such order"})
        orders.append(r.body)
        return 200, {}

    client = rig.cluster(f"""
[records.counts]
[tools.count]
records = "counts"
op = "get"
key = "{{who}}"
[tools.set_count]
records = "counts"
op = "put"
key = "{{who}}"
value = "value"
[services.shop]
url = "{rig.serve(shop)}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.order_of]
service = "shop"
tier = "read"
resources = ["order/{{who}}"]
request.path = "/orders/{{who}}"
[tools.open_order]
service = "shop"
resources = ["order/{{who}}"]
never_refuses = true
schema.additionalProperties = true
request.path = "/orders"
""")

    def rival():
        client.run(
            lambda tx: (
                [tx.call("open_order", {"who": "ann"}), tx.call("set_count", {"who": "ann", "value": 1})] and None
            ),
            id="rival",
        )
        assert until(lambda: orders, 10)

    if "--http" in sys.argv:
        own = {"workflow": "w", "run": 1, "attempt": rig.api("Begin", {"workflow": "w"})[1]["attempt"]}
        assert rig.api("Call", own | {"index": 0, "tool": "order_of", "arguments": {"who": "ann"}})[0] == 502
        rival()
        for index, tool in enumerate(["count", "open_order"], int(rig.control)):
            print(rig.api("Call", own | {"index": index, "tool": tool, "arguments": {"who": "ann"}}))
        status = rig.api("Commit", own | {"calls": index + 1})[1]["outcome"]["state"]
    else:
        call = rig.mcp()
        handle = call("begin")["workflow"]
        print(call("order_of", workflow=handle, who="ann")["message"])
        if rig.control:
            rival()
        call("count", workflow=handle, who="ann")
        if not rig.control:
            rival()
        status = "stale"
        while status == "stale":
            call("open_order", workflow=handle, who="ann")
            end = call("commit", workflow=handle, calls=["count", "open_order"])
            print(end["message"])
            status, handle = end["status"], end.get("workflow")
    time.sleep(2)
    return len(orders) == 1, "no commit after the failed read, and 1 order", f"{status}, and {len(orders)} orders"


main(test)
