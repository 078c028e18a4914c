"""Through the Vercel adapter, a model that repeats pay_order("17") has the order charged twice.

pay_order does not declare `repeat`. It only calls a tool that does, since two lines of an order may cost the same.
docs/protocol/sdks.md: "A function that has charged or sent anything never runs again." Python keeps to that.
--control takes `repeat` off the inner tool.
"""

import _models
import _rig
from launch import CONTROL

import sluice

JS = """
const charged = new Map();
const charge = app.reversible("charge_ts", z.object({ cents: z.int() }), ({ cents }, { idempotencyKey: key }) => (charged.set(key, cents), key),
  { repeat: !control, undo: (key) => charged.delete(key), undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] });
const payOrder = app.transactional("pay_order", z.object({ order: z.string() }), async (tx, { order }) => {
  for (const cents of [300, 200]) await charge(tx, { cents });
  return `order ${order} is paid`;
});
await app.run((tx) => runAgent(tx, [payOrder], [["pay_order", { order: "17" }], ["pay_order", { order: "17" }]]));
await app.stop();
console.log([...charged.values()].reduce((sum, cents) => sum + cents));
"""


def trial():
    gateway, charged = _rig.dev(), {}
    app = sluice.App(gateway)

    @app.reversible(
        repeat=not CONTROL,
        undo=lambda key, cents: charged.pop(key),
        undo_leaves_trace=False,
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )
    def charge(cents: int) -> str:
        charged[sluice.idempotency_key()] = cents
        return sluice.idempotency_key()

    @app.transactional
    def pay_order(tx, order: str) -> str:
        for cents in 300, 200:
            charge(tx, cents)
        return f"order {order} is paid"

    url = _models.serve(lambda messages: [("pay_order", '{"order": "17"}')] if len(messages) < 5 else "Done.")
    app.run(lambda tx: bool(_models.run_agent(tx, "pydantic_ai", url, [pay_order], "Go.")))
    got = {
        "python": sum(charged.values()),
        "vercel": _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)),
    }
    return {"python": 500, "vercel": 500}, got


_rig.main(trial)
