"""A model calls deposit(account, 10, cheque=7), sets a note on the account, and repeats the deposit. 20 is deposited.

docs/contract.md: "If a model repeats one, it is given the first result." --control puts the note on another account.
"""

import json

import _models
import _rig
from launch import CONTROL

import sluice

JS = """
const accounts = app.records("accounts", z.object({ balance: z.int(), note: z.string() }));
const deposit = app.transactional("deposit", z.object({ account: z.string(), amount: z.int(), cheque: z.int() }),
  async (tx, { account, amount }) => accounts.update(tx, account, { balance: (await accounts.get(tx, account)).balance + amount }));
const note = app.transactional("note", z.object({ account: z.string() }), (tx, { account }) => accounts.update(tx, account, { note: "paid" }));
const paying = ["deposit", { account: "vercel", amount: 10, cheque: 7 }];
await app.run((tx) => runAgent(tx, [deposit, note], [paying, ["note", { account: control ? "other" : "vercel" }], paying])).catch((error) => {
  if (!/same arguments/.test(error.message)) throw error;
});
await app.stop();
console.log(null);
"""


def trial():
    gateway = _rig.dev()
    app = sluice.App(gateway)
    accounts = app.records("accounts", dict)
    app.run(
        lambda tx: [
            accounts.set(tx, name, {"balance": 0, "note": ""}) for name in (*_models.FRAMEWORKS, "vercel", "other")
        ]
    )

    @app.transactional
    def deposit(tx, account: str, amount: int, cheque: int) -> None:
        accounts.update(tx, account, balance=accounts.get(tx, account)["balance"] + amount)

    @app.transactional
    def note(tx, account: str) -> None:
        accounts.update(tx, account, note="paid")

    def script(messages):
        account = messages[0]["content"]
        paying = [("deposit", json.dumps(dict(account=account, amount=10, cheque=7)))]
        return [paying, [("note", json.dumps(dict(account="other" if CONTROL else account)))], paying, "Done."][
            len(messages) // 2
        ]

    url = _models.serve(script)
    for framework in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, framework, url, [deposit, note], framework)))
        except sluice.AbortedError as error:  # which would be safe too
            print(error)
    _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL))
    doubled = {
        name: each["balance"]
        for name, each in app.run(lambda tx: accounts.find(tx)).value.items()
        if each["balance"] > 10
    }
    return "no balance over 10", doubled or "no balance over 10"


_rig.main(trial)
