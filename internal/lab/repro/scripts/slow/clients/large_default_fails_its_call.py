"""An irreversible function's default is a template of 300 KB. Defaults are now logged, and this one is too large, so the call fails.

--control has a template of 3 KB.
"""

import _rig
from launch import CONTROL
from processes import until

import sluice

TEMPLATE = "x" * (3_000 if CONTROL else 300_000)


def trial() -> tuple[object, object]:
    app, sent = sluice.App(_rig.Cluster().gateway), []

    @app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
    def send(to: str, template: str = TEMPLATE) -> None:
        sent.append(len(template))

    app.start()
    try:
        app.run(lambda tx: send(tx, "ann") and None, timeout=20)
    except sluice.SluiceError as error:
        return [len(TEMPLATE)], str(error)[:300]
    until(lambda: sent, 20)
    return [len(TEMPLATE)], sent


_rig.main(trial)
