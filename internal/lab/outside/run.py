#!/usr/bin/env python3
"""Checks Sluice's promises from outside, while its nodes fail under load. See README.md."""

import argparse
import faulthandler
import glob
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from types import SimpleNamespace
from typing import Any

sys.dont_write_bytecode = True
import check  # noqa: E402
import forgeries  # noqa: E402
import trials  # noqa: E402
import verdicts  # noqa: E402

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[2]
HUNG = 1200  # seconds that a trial may take beyond ten times its faults


def options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=CHECKOUT / "bin/sluice")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="a new one by default")
    parser.add_argument("--minutes", type=float, default=2, help="of faults in each trial")
    parser.add_argument("--trials", nargs="+", choices=trials.TRIALS, default=list(trials.TRIALS))
    parser.add_argument(
        "--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 6), help="trials at once; each wants 6 cores"
    )
    parser.add_argument("--out", type=Path, help="keeps the records here; a new temporary folder by default")
    return parser.parse_args()


def prepare(args, out):
    """Builds the Go parts, and finds the other two SDKs and PostgreSQL. The binary is copied, so that a later build
    cannot change a run.
    """
    subprocess.run(["go", "build", "-o", out / "lab", "./lab"], cwd=HERE, check=True)
    shutil.copy(args.binary, out / "sluice")
    python = CHECKOUT / "sdk/python/.venv/bin/python"
    os.environ["SLUICE_DEV"] = "1"  # most trials approve without a token
    os.environ["PYTHONPATH"] = str(CHECKOUT / "sdk/python/src")
    if not python.exists() or not (CHECKOUT / "sdk/typescript/dist/src/index.js").exists():
        sys.exit("the SDKs are not set up: run `make outside`")
    postgres = Path(max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=shutil.which("initdb"))).parent
    return SimpleNamespace(
        binary=out / "sluice",
        checkout=CHECKOUT,
        lab=out / "lab",
        python=python,
        postgres=postgres,
        can_mount="CHECK_HAS_OWN_MOUNTS" in os.environ,
    )


def within(seconds: float, function: Callable[..., Any], *args: Any) -> Any:
    faulthandler.dump_traceback_later(seconds, exit=True)
    return function(*args)


def apart(seconds: float, function: Callable[..., Any], *args: Any) -> Any:
    """Calls a function in a process of its own. In a shared pool, one process's death would end all the others."""
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        return pool.submit(within, seconds, function, *args).result()


def trial(tools, folder, name, seed, seconds):
    """A trial that raises, dies or hangs has failed. What it has recorded is checked all the same."""
    began, limit, errors = time.time(), HUNG + 10 * seconds, []
    result = {"trial": name, "counts": Counter(), "figures": {}, "violations": {}}
    try:
        apart(limit, trials.run, tools, folder, name, seed, seconds)
    except Exception:
        errors.append(traceback.format_exc())
    try:
        result = apart(limit, check.check_folder, folder, name in forgeries.OF_TRIAL)
    except Exception:
        errors.append(traceback.format_exc())
    for error in errors:
        found = result["violations"].setdefault(check.HARNESS, {"count": 0, "examples": []})
        found["count"] += 1
        found["examples"].append(error)
        result["counts"][check.HARNESS] += 1
    print(f"== {name}, {time.time() - began:.0f} s\n{check.report(result)}", flush=True)
    return result


def main():
    args = options()
    if (
        os.getuid() == 0
        and os.path.exists("/dev/loop-control")
        and "CHECK_HAS_OWN_MOUNTS" not in os.environ
        and not subprocess.run(["unshare", "-m", "true"]).returncode
    ):
        os.execvpe(
            "unshare",
            ["unshare", "-m", sys.executable, *sys.argv, "--seed", str(args.seed)],
            os.environ | {"CHECK_HAS_OWN_MOUNTS": "1"},
        )
    out = (args.out or Path(tempfile.mkdtemp(prefix="sluice-check-"))).resolve()
    out.mkdir(parents=True, exist_ok=True)
    out.chmod(0o755)  # PostgreSQL runs as another user
    tools = prepare(args, out)
    print(f"seed {args.seed}, records in {out}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        ended = pool.map(lambda name: trial(tools, out / name, name, args.seed, args.minutes * 60), args.trials)
        results = dict(zip(args.trials, ended, strict=True))
    (out / "summary.json").write_text(json.dumps(results, indent=1))
    return verdicts.show(list(results.values()), whole=results.keys() == trials.TRIALS.keys())


if __name__ == "__main__":
    sys.exit(main())
