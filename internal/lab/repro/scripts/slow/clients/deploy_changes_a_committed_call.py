"""N100, D48, B11. A payout of 500 commits while its function's default currency is USD. A release changes that default, and pays it in EUR.

The guide says that only a function's code and a few flags may change while calls are owed. This release is admitted. The bank is down
for a moment, so it sees one key with both currencies. This is the fixed bug default-changes-in-flight, for a plain parameter.
--control deploys a release with the same default.
"""

import json

import _rig
from launch import CONTROL
from processes import until

PYTHON = """
import json, sys, time, urllib.request, sluice
app, url = sluice.App(sys.argv[1]), sys.argv[2]

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
def pay_python(amount: int, currency: str = sys.argv[3]) -> None:
    if not json.load(urllib.request.urlopen(url, json.dumps(["python", f"{amount} {currency}"]).encode())):
        raise sluice.Retry(after=1)

@app.workflow
def python(tx) -> None:
    pay_python(tx, 500)

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""
TS = """import { App, Retry } from "sluice-runtime"; import { z } from "zod";
const [, , gateway, url, usual] = process.argv, app = new App({ gateways: [gateway] });
const pay = app.irreversible("pay_ts", z.object({ amount: z.int(), currency: z.string().default(usual) }), async ({ amount, currency }) => {
  if (!(await (await fetch(url, { method: "POST", body: JSON.stringify(["ts", `${amount} ${currency}`]) })).json())) throw new Retry();
}, { neverRefuses: true, dedupe: "key", keyLifetimeMs: 864e5, resources: [] });
app.workflow("ts", z.object({}), async (tx, _) => void (await pay(tx, { amount: 500 })));
await app.start(); console.log("I am up");
"""


def trial():
    asked, paid, up = {}, {}, []

    def bank(method, path, headers, body):
        (paid if up else asked).setdefault(*json.loads(body))
        return 200, bool(up)

    gateway, url = _rig.Cluster().gateway, _rig.service(bank)

    def start(command, currency, log):
        worker = _rig.spawn([*command, gateway, url, currency], log)
        assert until(lambda: worker.poll() is not None or "I am up\n" in _rig.tail(log, 99999), 40)
        return worker

    for name, command in ("python", _rig.python_command(PYTHON)), ("ts", _rig.node_command(TS)):
        old = start(command, "USD", f"{name}1.log")
        _rig.post(gateway, "Submit", {"workflow": name, "name": name, "input": {}})
        assert until(lambda: name in asked, 20), _rig.tail(f"{name}1.log")
        if start(command, "USD" if CONTROL else "EUR", f"{name}2.log").poll() is None:
            old.kill(), old.wait()
    up.append(True), until(lambda: len(paid) == 2, 60)
    print("before the release the bank was asked for", asked)
    return asked, paid


_rig.main(trial)
