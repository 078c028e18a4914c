"""A TypeScript charge has no `returns`, and its undo reads an optional member. After a restart of the same code the refund stays owed.

--control does not restart the worker.
"""

import _rig
from launch import CONTROL
from processes import until

TS = """import { App } from "sluice-runtime"; import { z } from "zod";
const [, , gateway, url] = process.argv, app = new App({ gateways: [gateway] }), In = z.object({});
const ask = (path, body) => fetch(url + path, { method: "POST", body: JSON.stringify(body) }).then(() => {});
const charge = app.reversible("charge", In, async () => (await ask("/charge", {}), { id: "ch_1" }),
  { undo: ({ id, coupon }) => ask("/refund", { id, coupon }), undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 864e5, resources: ["pay/ann"] });
app.workflow("order", In, async (tx, input) => { await charge(tx, input); tx.pause("ship it?"); });
await app.start(); console.log("I am up");
"""


def trial() -> tuple[object, object]:
    asked = []
    gateway, url = _rig.Cluster().gateway, _rig.service(lambda method, path, *_: asked.append(path) or (200, {}))

    def start(log: str) -> None:
        workers.append(_rig.spawn([*_rig.node_command(TS), gateway, url], log))
        assert until(lambda: "I am up\n" in _rig.tail(log), 40), _rig.tail(log)

    workers = []
    start("first.log")
    _rig.post(gateway, "Submit", {"workflow": "o1", "name": "order", "input": {}})
    assert _rig.post(gateway, "GetSubmission", {"workflow": "o1", "wait_ms": 20000})["state"] == "PAUSED"
    if not CONTROL:
        workers[0].kill(), workers[0].wait()
        start("second.log")
    assert _rig.post(gateway, "Steer", {"workflow": "o1", "action": "CANCEL"})["state"] == "FAILED"
    until(lambda: "/refund" in asked, 25)
    print(_rig.cli(gateway, "why", "o1"))
    return ["/charge", "/refund"], asked


_rig.main(trial)
