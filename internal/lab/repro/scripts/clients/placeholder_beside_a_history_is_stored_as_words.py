"""An order's tracking number commits as "[result of held call 0.tracking]", because the same write has the agent's messages.

--control writes the two members one after the other, which is refused, as any write of a placeholder was at ae0300e5.
"""

import re

import _models
import _rig
from launch import CONTROL

import sluice


def trial():
    app = sluice.App(_rig.dev())
    orders = app.records("orders", dict)

    @app.irreversible(dedupe="key", key_lifetime=86400, never_refuses=True, resources=[])
    def book(order: str) -> dict:
        return {"tracking": "TRK-1"}

    def script(messages):
        if len(messages) == 1:
            return [("book", '{"order": "%s"}' % messages[0]["content"])]
        return re.search(r"\{\{[^}]*FIELD\}\}", messages[-1]["content"])[0].replace("FIELD", "tracking")

    def ship(tx, name):
        messages = _models.run_agent(tx, name, url, [book], name)
        answer = re.search(r"\{\{[^}]*\}\}", str(messages[-1]))[0]  # the agent's final answer
        if CONTROL:
            orders.set(tx, name, {"messages": messages})
            orders.update(tx, name, tracking=answer)
        else:
            orders.set(tx, name, {"messages": messages, "tracking": answer})

    url = _models.serve(script)
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: ship(tx, name))
        except sluice.SluiceError as error:
            print(name, str(error)[:200])
    stored = {key: order["tracking"] for key, order in app.run(lambda tx: orders.find(tx)).value.items()}
    return "TRK-1, or a refusal", {k: v for k, v in stored.items() if v != "TRK-1"} or "TRK-1, or a refusal"


_rig.main(trial)
