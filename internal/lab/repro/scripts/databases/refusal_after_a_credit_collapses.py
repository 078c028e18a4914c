"""At 1,000 orders a second, some credit one shared account and are then refused
their charge. Orders that nobody can refuse wait for a minute.

With --control, the same orders make their charge before the credit. It needs about 16 idle cores.
"""

import json
import pathlib
import subprocess
import sys
import tempfile

from launch import CHECKOUT

workload = (pathlib.Path(__file__).parent / "_short-payers.toml").read_text()
if "--control" in sys.argv:
    workload = workload.replace('"credit revenue", "charge prepaid"', '"charge prepaid", "credit revenue"')
with tempfile.TemporaryDirectory() as scratch:
    file, report = pathlib.Path(scratch, "short-payers.toml"), pathlib.Path(scratch, "report.json")
    file.write_text(workload)
    subprocess.run([pathlib.Path(CHECKOUT, "bin/sluice").resolve(), "bench", file, "--for", "15s", "--report", report])
    if not report.exists():
        print("expected a report; got none")
        sys.exit(2)
    figures = json.loads(report.read_text())
wait, failed = figures["shapes"]["invoiced"]["added_wait_ms"]["p50"], figures["workflows"]["failed"]
print(
    f"expected a median wait under 5,000 ms and no failure; got {wait} ms, {failed} failed, {figures['violations']} violations"
)
sys.exit(0 if wait is not None and wait < 5000 and not failed and not figures["violations"] else 1)
