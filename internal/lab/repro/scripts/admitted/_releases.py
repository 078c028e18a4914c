"""Builds earlier releases."""

import subprocess
from pathlib import Path

from launch import CHECKOUT

COMMITS = {"0.4.0": "30ebb663", "0.5.0": "0693ddee"}


def build_old(folder: Path, release: str = "0.5.0") -> str:
    folder.mkdir()
    source = subprocess.check_output(["git", "-C", CHECKOUT, "archive", COMMITS[release]])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "./cmd/sluice"], cwd=folder, check=True)
    return str(folder / "sluice")
