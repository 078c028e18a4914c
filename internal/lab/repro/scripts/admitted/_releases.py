"""Builds the last release."""

import subprocess

from launch import CHECKOUT

OLD = "30ebb663"  # release 0.4.0


def build_old(folder):
    folder.mkdir()
    source = subprocess.check_output(["git", "-C", CHECKOUT, "archive", OLD])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "./cmd/sluice"], cwd=folder, check=True)
    return str(folder / "sluice")
