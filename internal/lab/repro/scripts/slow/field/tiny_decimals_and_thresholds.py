"""Payouts are read from a numeric(20,8), and passed on unchanged to a provider that takes only plain decimals, in a form. Above 0.5 a payout
needs a yes. Dust such as 0.00000050 must arrive as the database spells it, and only what is above the threshold may ask.
--control has no amount under 0.000001.
"""

import os
import re
import subprocess
import urllib.parse
from decimal import Decimal

from _lab import TMP, Nodes, Postgres, mock, need, verdict
from _shop import outcome, prepare, service
from launch import CONTROL, SLUICE
from processes import until

import sluice

AMOUNTS = ["0.49999999", "0.50000000", "0.50000001", "-0.75000000", "100000000000.00000001", "0.00000100"] + (
    [] if CONTROL else ["0.00000050", "0.00000000"]
)
received = {}


def provider(request, body):
    form = dict(urllib.parse.parse_qsl(body.decode()))
    received[int(form["payout"])] = form["amount"]
    return (
        (201, {"id": "p1"}, {})
        if re.fullmatch(r"-?\d+(\.\d+)?", form["amount"])
        else (422, {"error": "amount is no plain decimal"}, {})
    )


pg = Postgres()
pg.sql(
    "CREATE TABLE payouts (id int PRIMARY KEY, amount numeric(20,8) NOT NULL); INSERT INTO payouts VALUES "
    + ",".join(f"({n}, {a})" for n, a in enumerate(AMOUNTS))
)
config = (
    service(pg.url)
    + f"""
services.bank = {{ url = "{mock(provider)}", dedupe = "key", key_lifetime = "24h", done.has = ["id"], refused = {{ status = [422], has = ["error"] }} }}
"""
    + """
records.payouts = { service = "db", table = "payouts", key_columns = ["id"], columns = ["amount"] }
tools.load = { records = "payouts", op = "get", key = "{id}" }
[tools.pay]
service = "bank"
never_refuses = true
resources = ["payout/{payout}"]
approval = "1h"
approval_above.amount = "0.5"
schema.properties = { payout.type = "integer", amount.type = "number" }
request = { path = "/payouts", encoding = "form" }
"""
)
code, said = prepare(pg, config)
need(code == 0, said)


def token(*more):
    return subprocess.run(
        [SLUICE, "token", "tokens.toml", *more], cwd=TMP, capture_output=True, text=True, check=True
    ).stdout.strip()


worker, desk, os.environ["SLUICE_TOKEN"] = (
    token("shop", "worker", "--tools", "*", "--offers", "*"),
    token("desk", "approver"),
    token("ops", "operator"),
)
nodes = Nodes(config, "--tokens", "tokens.toml")
app, approver, asked = sluice.App(nodes.address, token=worker), sluice.Approver(nodes.address, token=desk), set()


@app.workflow
def payout(tx, n: int) -> None:
    tx.call("pay", {"payout": n, "amount": tx.call("load", {"id": n})["amount"]})


def answer():
    for request in approver.pending():
        asked.add(request.effects[0].arguments["payout"])
        approver.approve(request)
    return len(received) == len(AMOUNTS)


app.start()
ids = [payout.start(n).id for n in range(len(AMOUNTS))]
until(answer, 30)
states, reason = outcome(app, ids, 10)
print(nodes.cli("parked")[1])
large = {n for n, amount in enumerate(AMOUNTS) if abs(Decimal(amount)) > Decimal("0.5")}
changed = {amount: received.get(n) for n, amount in enumerate(AMOUNTS) if received.get(n) != amount}
verdict(
    not changed and asked == large,
    f"{len(AMOUNTS)} amounts as they are stored, and a request for {sorted(large)}",
    f"{states}, requests for {sorted(asked)}, and these changed: {changed} on {pg.version}. {reason}",
)
