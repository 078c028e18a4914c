"""The other builds of Sluice that some trials need. Neither changes the checkout."""
import subprocess
import sys
import tempfile

from cluster import HERE

LAST_RELEASE = "1ecd375"


def last_release(c):
    with tempfile.TemporaryDirectory() as source:
        archive = subprocess.run(["git", "archive", LAST_RELEASE], cwd=c.tools.checkout, check=True, capture_output=True).stdout
        subprocess.run(["tar", "x"], input=archive, cwd=source, check=True)
        subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", c.folder / "sluice", "./cmd/sluice"], cwd=source, check=True)
    return c.folder / "sluice"


def with_steppable_clock(c):
    """Its time of day is off by the seconds in the file $CLOCK_STEP."""
    sys.path.append(str(HERE.parent / "repro/scripts"))
    from rig import build_with_steppable_clock
    return build_with_steppable_clock(c.tools.checkout, str(c.folder))
