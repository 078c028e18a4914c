"""Puts the `sluice` command in a wheel that is built from the repository, on a machine that has Go."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BuildServer(BuildHookInterface):  # type: ignore[type-arg]
    """Hatchling finds this hook by the name of its file."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        """Build the server, unless SLUICE_SDK_ONLY is set."""
        repository = Path(self.root).parent.parent
        if os.environ.get("SLUICE_SDK_ONLY") or not shutil.which("go") or not (repository / "cmd/sluice").is_dir():
            return
        self._directory = tempfile.TemporaryDirectory()  # kept until the wheel has been written
        binary = str(Path(self._directory.name, "sluice"))
        subprocess.run(["go", "build", "-o", binary, "./cmd/sluice"], cwd=repository, check=True)
        build_data["shared_scripts"][binary] = "sluice"
        build_data.update(pure_python=False, infer_tag=True)
