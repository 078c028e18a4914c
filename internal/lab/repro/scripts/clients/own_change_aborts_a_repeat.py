"""A function checks the stock, and takes from it with a configured tool. A model calls it, writes a note, and repeats it.

The workflow aborts, although only the first call itself has changed the stock. --control leaves the note out.
"""

import json

import _models
import _rig
from launch import CONTROL

import sluice

CONFIG = """
[records.stock]

[tools.add_stock]
records = "stock"
op = "add"
key = "{sku}"
amount = "count"
"""
JS = """
const stock = app.records("stock", z.int()), notes = app.records("notes", z.string()), Item = z.object({ sku: z.string() });
const take = app.transactional("take", Item, async (tx, { sku }) => {
  if ((await stock.get(tx, sku)) > 0) await tx.call("add_stock", { sku, count: -1 });
});
const note = app.transactional("note", Item, (tx, { sku }) => notes.set(tx, sku, "taken"));
const calls = (control ? ["take", "take"] : ["take", "note", "take"]).map((tool) => [tool, { sku: "vercel" }]);
const told = await app.run((tx) => runAgent(tx, [take, note], calls)).then(() => "committed", String);
await app.stop();
console.log(JSON.stringify(told));
"""


def trial():
    with open(config := f"{_rig.TMP}/sluice.toml", "w") as file:
        file.write(CONFIG)
    app = sluice.App(gateway := _rig.dev("--config", config))
    stock, notes = app.records("stock", int), app.records("notes", str)

    @app.transactional
    def take(tx, sku: str) -> None:
        if stock.get(tx, sku) > 0:
            tx.call("add_stock", {"sku": sku, "count": -1})

    @app.transactional
    def note(tx, sku: str) -> None:
        notes.set(tx, sku, "taken")

    def script(messages):
        item = json.dumps({"sku": messages[0]["content"]})
        tools = ["take", "take"] if CONTROL else ["take", "note", "take"]
        return [*([(tool, item)] for tool in tools), "Done."][len(messages) // 2]

    url, names = _models.serve(script), [*_models.FRAMEWORKS, "vercel"]
    app.run(lambda tx: [stock.set(tx, name, 10) for name in names])
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [take, note], name)))
        except sluice.AbortedError as error:
            print(name, error)
    print("vercel:", _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)))
    return dict.fromkeys(names, 9), app.run(lambda tx: stock.find(tx)).value


_rig.main(trial)
