"""A model deposits 500, deposits 20, and repeats the 500. The workflow commits with the 500 in twice.

The function reads the balance with a configured read tool, and so passes for a blind write. --control reads it with
the collection's `get`, after which the third call aborts the workflow.
"""

import json

import _models
import _rig
from launch import CONTROL

import sluice

CONFIG = """
[records.accounts]

[tools.balance]
records = "accounts"
op = "get"
key = "{account}"
"""
JS = """
const accounts = app.records("accounts", z.int());
const deposit = app.transactional("deposit", z.object({ account: z.string(), cents: z.int() }), async (tx, { account, cents }) => {
  const balance = await (control ? accounts.get(tx, account) : tx.call("balance", { account }));
  await accounts.set(tx, account, balance + cents);
});
const calls = [500, 20, 500].map((cents) => ["deposit", { account: "vercel", cents }]);
const told = await app.run((tx) => runAgent(tx, [deposit], calls)).then(() => "committed", String);
await app.stop();
console.log(JSON.stringify(told));
"""


def trial():
    with open(config := f"{_rig.TMP}/sluice.toml", "w") as file:
        file.write(CONFIG)
    app = sluice.App(gateway := _rig.dev("--config", config))
    accounts = app.records("accounts", int)

    @app.transactional
    def deposit(tx, account: str, cents: int) -> None:
        balance = accounts.get(tx, account) if CONTROL else tx.call("balance", {"account": account})
        accounts.set(tx, account, balance + cents)

    def script(messages):
        calls = [json.dumps({"account": messages[0]["content"], "cents": cents}) for cents in (500, 20, 500)]
        return [*([("deposit", call)] for call in calls), "Done."][len(messages) // 2]

    url = _models.serve(script)
    app.run(lambda tx: [accounts.set(tx, name, 0) for name in (*_models.FRAMEWORKS, "vercel")])
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [deposit], name)))
        except sluice.AbortedError as error:
            print(name, error)
    print("vercel:", _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)))
    twice = {name: end for name, end in app.run(lambda tx: accounts.find(tx)).value.items() if end not in (0, 520)}
    return "520, or an abort", twice or "520, or an abort"


_rig.main(trial)
