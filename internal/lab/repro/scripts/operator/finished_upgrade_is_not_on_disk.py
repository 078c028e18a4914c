"""A cluster of 0.1.0 is upgraded to 0.2.0, `upgrade finish` succeeds, and it is
stopped cleanly. This release then refuses its data.

0.2.0 cannot be mended, so the refusal must give a step that works. The script follows that step.
With --control, 0.2.0 runs for 20 s more, and so happens to write a checkpoint.
Both old releases are built from CHECKOUT's history.
"""

import contextlib
import os
import pathlib
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

from launch import CHECKOUT

checkout = pathlib.Path(CHECKOUT).resolve()
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    address = "127.0.0.1:%d" % free.getsockname()[1]


def build(folder, commit):
    subprocess.run(["git", "clone", "-q", checkout, folder / commit], check=True)
    for command in (["git", "checkout", "-q", commit], ["go", "build", "-o", "sluice", "./cmd/sluice"]):
        subprocess.run(command, cwd=folder / commit, check=True)
    return folder / commit / "sluice"


@contextlib.contextmanager
def cluster(binary, folder):
    """Yields whether the cluster has become ready."""
    with open(folder / "log", "w") as log:
        process = subprocess.Popen(
            [binary, "dev", "--no-browser", "--listen", address, "--data", folder / "data"],
            stdout=log,
            stderr=log,
            start_new_session=True,
            env={**os.environ, "TMPDIR": str(folder)},
        )
    try:
        ready, deadline = False, time.monotonic() + 60
        while not ready and process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
            ready = subprocess.run([binary, "ready", address], capture_output=True).returncode == 0
        yield ready
    finally:
        with contextlib.suppress(OSError):
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()
        time.sleep(1)


def story(folder):
    first, second = build(folder, "1ecd375"), build(folder, "7b7186fe")
    with cluster(first, folder) as ready:
        assert ready
    with cluster(second, folder) as ready:
        assert ready
        subprocess.run([second, "upgrade", "finish", "--gateway", address], check=True)
        time.sleep(20 if "--control" in sys.argv else 0)
    with cluster(checkout / "bin/sluice", folder) as ready:
        step = None if ready else re.search(r"start it again, and let it run for (\d+) s", (folder / "log").read_text())
    if step:
        with cluster(second, folder) as ready:
            assert ready
            time.sleep(int(step[1]))
    with cluster(checkout / "bin/sluice", folder) as ready:
        said = [line for line in (folder / "log").read_text().splitlines() if line.startswith("sluice:")]
        print("expected the data to open; got", "that" if ready else said)
        return 0 if ready else 1


try:
    with tempfile.TemporaryDirectory() as scratch:
        verdict = story(pathlib.Path(scratch))
except Exception:
    traceback.print_exc()
    verdict = 2
sys.exit(verdict)
