"""Workers in Python and TypeScript name no cluster. Each is refused at once, and told what to set. The control sets it."""

import os
import subprocess
import sys

import _desk
from _rig import main


def test(rig):
    del os.environ["SLUICE_DEV"]
    os.environ["SLUICE_CLUSTER"] = rig.name
    _desk.start(rig)
    if not rig.control:
        del os.environ["SLUICE_CLUSTER"]
    workers = [
        [sys.executable, "-c", f"import sluice; sluice.Client(['{rig.gateway}']).close()"],
        rig.node(
            f'import {{ connect }} from "sluice-runtime"; (await connect({{ gateways: ["{rig.gateway}"] }})).close();'
        ),
    ]
    ended = [subprocess.run(worker, capture_output=True, text=True, timeout=60) for worker in workers]
    got = [(run.returncode == 0, "set SLUICE_CLUSTER" in run.stderr) for run in ended]
    expected = [(rig.control, not rig.control)] * 2
    return got == expected, expected, got if got == expected else ended


main(test)
