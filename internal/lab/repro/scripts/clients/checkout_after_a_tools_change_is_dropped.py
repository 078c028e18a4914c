"""A model checks out a cart of 1, adds 2 with a configured tool, and checks out again. The second checkout is answered
as a repeat, and the workflow commits with 3 in the cart and 1 paid, in all four adapters.

--control changes the cart with a transactional function, after which the second checkout aborts the workflow.
"""

import json

import _models
import _rig
from launch import CONTROL

import sluice

CONFIG = """
[records.carts]

[tools.add_item]
records = "carts"
op = "add"
key = "{cart}"
amount = "count"
schema = { type = "object", required = ["cart", "count"], properties = { cart.type = "string", count.type = "integer" } }
"""
JS = """
const carts = app.records("carts", z.int()), paid = app.records("paid", z.int()), Items = z.object({ cart: z.string(), count: z.int() });
const charge = app.irreversible("charge_ts", Items, () => null, { neverRefuses: true, dedupe: "none", resources: ["card/{cart}"] });
const addItem = app.configured("add_item", Items, z.unknown());
const addOwn = app.transactional("add_own", Items, async (tx, { cart, count }) => carts.set(tx, cart, (await carts.get(tx, cart)) + count));
const checkout = app.transactional("checkout", z.object({ cart: z.string() }), async (tx, { cart }) => {
  const total = await carts.get(tx, cart);
  await charge(tx, { cart, count: total - (await paid.get(tx, cart)) });
  await paid.set(tx, cart, total);
  return "Paid in full";
});
const twice = ["checkout", { cart: "vercel" }], add = [control ? "add_own" : "add_item", { cart: "vercel", count: 2 }];
const told = await app.run((tx) => runAgent(tx, [checkout, addItem, addOwn], [twice, add, twice])).then(() => "committed", String);
await app.stop();
console.log(JSON.stringify(told));
"""


def trial():
    with open(config := f"{_rig.TMP}/sluice.toml", "w") as file:
        file.write(CONFIG)
    app = sluice.App(gateway := _rig.dev("--config", config))
    carts, paid = app.records("carts", int), app.records("paid", int)

    @app.configured
    def add_item(cart: str, count: int) -> None: ...

    @app.transactional
    def add_own(tx, cart: str, count: int) -> None:
        carts.set(tx, cart, carts.get(tx, cart) + count)

    @app.irreversible(never_refuses=True, dedupe="none", resources=["card/{cart}"])
    def charge(cart: str, count: int) -> None:
        print("charged", cart, count)

    @app.transactional
    def checkout(tx, cart: str) -> str:
        total = carts.get(tx, cart)
        charge(tx, cart, total - paid.get(tx, cart))
        paid.set(tx, cart, total)
        return "Paid in full"

    def script(messages):
        cart = {"cart": messages[0]["content"]}
        twice = [("checkout", json.dumps(cart))]
        add = [("add_own" if CONTROL else "add_item", json.dumps(cart | {"count": 2}))]
        return [twice, add, twice, "Done."][len(messages) // 2]

    url, names = _models.serve(script), [*_models.FRAMEWORKS, "vercel"]
    app.run(lambda tx: [[carts.set(tx, name, 1), paid.set(tx, name, 0)] for name in names])
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [checkout, add_item, add_own], name)))
        except sluice.AbortedError as error:
            print(name, error)
    print("vercel:", _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)))
    ends = app.run(lambda tx: {name: [carts.get(tx, name), paid.get(tx, name)] for name in names}).value
    wrong = {name: end for name, end in ends.items() if end not in ([1, 0], [3, 3])}
    return "each cart paid in full, or its workflow aborted", wrong or "each cart paid in full, or its workflow aborted"


_rig.main(trial)
