"""D11d. A bank has ended a token early, and answers a payment with 401. Sluice gets another token, and the bank refuses
the resend with its own 400, whose body the file describes.
There is no proxy. One payment decides, and one is reversible. In the control the token stays valid."""

import os

from _rig import main, spawn, until


def test(rig):
    tokens, seen, ends = [], set(), {}

    def bank(r):
        if r.path == "/token":
            tokens.append(f"made-up-token-{len(tokens)}")
            return 200, {"access_token": tokens[-1], "token_type": "Bearer", "expires_in": 3600}
        if r.path not in seen and not rig.control:
            seen.add(r.path)
            tokens.append("revoked")
        if r.headers["Authorization"] != "Bearer " + tokens[-1]:
            return 401, {"error": "invalid_token"}
        return 400, {"error": "no such card"}

    url, os.environ["BANK_SECRET"] = rig.serve(bank), "made-up-secret"
    client = rig.cluster(f"""
[services.bank]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true
done.has = ["id"]
refused = {{ status = [400], has = ["error"] }}
oauth = {{ url = "{url}/token", client_id = "shop", client_secret = "${{BANK_SECRET}}" }}
[tools]
pay = {{ service = "bank", resources = [], decides = true, request.path = "/payments" }}
charge = {{ service = "bank", resources = [], tier = "reversible", undo_leaves_trace = false, request.path = "/charges", undo.path = "/refunds" }}
""")

    def order(tool):
        try:
            client.run(lambda tx: tx.call(tool, {"cents": 900}) and None, id=tool)
            ends[tool] = "committed"
        except Exception as error:
            ends[tool] = type(error).__name__

    spawn(order, "charge").join(20)
    spawn(order, "pay")
    until(lambda: "pay" in ends or any(p["tool"] == "pay" for p in rig.parked()), 20)
    parked = [(p["tool"], p["reason"][:45]) for p in rig.parked()]
    return (
        ends == {"charge": "RefusedError", "pay": "CommitRefusedError"} and not parked,
        "two refusals, and nothing parked",
        f"{ends}, and parked: {parked}",
    )


main(test)
