"""A `set` of a snapshot's value commits over a newer commit, if its transactional function searches afterwards.

A workflow reads an account of 100 in a snapshot. A deposit of 50 commits. A function sets 99, and then counts the accounts.
Its write is kept back, so the search reaches the gateway first, and passes for a reading. --control leaves the search out.
"""

import _rig
from launch import CONTROL

import sluice

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] });
const accounts = app.records("accounts", z.object({ balance: z.int() }));
const store = app.transactional("store", z.int(), async (tx, balance) => {
  await accounts.set(tx, "ts", { balance });
  if (process.argv[3] !== "True") await accounts.find(tx);
});
const client = await app.client();
const told = await app.run(async (tx) => {
  const seen = await tx.snapshot(async (tx) => (await accounts.get(tx, "ts")).balance);
  await client.run({ id: "deposit/ts" }, async (tx) => accounts.update(tx, "ts", { balance: (await accounts.get(tx, "ts")).balance + 50 }));
  await store(tx, seen - 1);
}).then(() => "committed", String);
console.log(JSON.stringify(told));
await app.stop();
"""


def trial():
    app = sluice.App(gateway := _rig.dev())
    accounts = app.records("accounts", dict[str, int])

    @app.transactional
    def store(tx, balance: int) -> int:
        accounts.set(tx, "python", {"balance": balance})
        return 0 if CONTROL else len(accounts.find(tx))

    def deposit(tx):
        accounts.update(tx, "python", balance=accounts.get(tx, "python")["balance"] + 50)

    def fee(tx):
        seen = tx.snapshot(lambda tx: accounts.get(tx, "python")["balance"])
        app.client.run(deposit, id="deposit/python")  # stands for another worker. Its id commits once
        store(tx, seen - 1)

    app.run(lambda tx: [accounts.set(tx, key, {"balance": 100}) for key in ("python", "ts")])
    try:
        print("python:", app.run(fee))
    except sluice.SluiceError as error:
        print("python:", error)
    print("ts:", _rig.output(_rig.node_command(JS), gateway, str(CONTROL)))
    balances = {key: account["balance"] for key, account in app.run(lambda tx: accounts.find(tx)).value.items()}
    lost = {key: balance for key, balance in balances.items() if balance not in (149, 150)}
    return "every balance 149 or 150", f"{lost}" if lost else "every balance 149 or 150"


_rig.main(trial)
