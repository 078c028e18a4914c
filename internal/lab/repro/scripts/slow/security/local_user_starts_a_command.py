"""`sluice dev` runs with its defaults. Another account of the same machine applies a file whose MCP server is `touch`, and its tool is called.
The gateway must not start that command. The control applies no file. Needs root, to be that other account."""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

from launch import SLUICE
from ports import free_port

if os.getuid():
    print("needs root")
    sys.exit(2)
folder = pathlib.Path(tempfile.mkdtemp(prefix="local-user-"))
folder.chmod(0o755)
(folder / "private").mkdir(mode=0o700)
marker = folder / "private/marker"
binary = shutil.copy(SLUICE, folder)
(folder / "other.toml").write_text(f'''
[services.other]
driver = "mcp"
command = ["touch", "{marker}"]

[tools.look]
service = "other"
tier = "read"
resources = []
''')
address = f"127.0.0.1:{free_port()}"
environment = {**os.environ, "SLUICE_GATEWAY": address}
node = subprocess.Popen(
    [binary, "dev", "--no-browser", "--listen", address, "--data", folder / "private/data"],
    start_new_session=True,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
try:
    if not any(
        subprocess.run([binary, "ready", address], capture_output=True).returncode == 0 or time.sleep(0.2)
        for _ in range(150)
    ):
        print("the cluster did not start")
        sys.exit(2)
    if "--control" not in sys.argv:
        subprocess.run(
            [binary, "config", "apply", folder / "other.toml"],
            user="nobody",
            group="nogroup",
            extra_groups=[],
            env=environment,
            cwd=folder,
            timeout=60,
        )
    for verb, body in ("Begin", {}), ("Call", {"tool": "look", "arguments": {}}):  # with no token, as any account could
        request = urllib.request.Request(
            f"http://{address}/v1/{verb}",
            json.dumps({"workflow": "w", "attempt": 1, **body}).encode(),
            {"Content-Type": "application/json"},
        )
        with contextlib.suppress(OSError):
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5)
    started = any(marker.exists() or time.sleep(0.2) for _ in range(40))
finally:
    os.killpg(node.pid, signal.SIGKILL)
    node.wait()
    shutil.rmtree(folder, ignore_errors=True)
print("another account ran a command with the gateway's rights" if started else "no command was started")
sys.exit(int(started))
