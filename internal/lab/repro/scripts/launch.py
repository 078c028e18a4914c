"""Usage: launch.py FOLDER/NAME.py [--control], after `make build postgres sdk/python/.venv/installed typescript`.

The launcher of the scripts in the folders. It runs one against this checkout, with the SDK and none of the user's
settings. A script exits with 0 if Sluice is right, 1 if it shows its bug, and 2 if it broke. With --control it leaves
the bug's trigger out. PG_BIN may name the folder of PostgreSQL's programs.
"""

import logging
import os
import signal
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

SCRIPTS = Path(__file__).resolve().parent
CHECKOUT = str(SCRIPTS.parents[3])
SLUICE = f"{CHECKOUT}/bin/sluice"
PYTHON = f"{CHECKOUT}/sdk/python/.venv/bin/python"
CONTROL = "--control" in sys.argv
PG_BIN = os.environ.get("PG_BIN") or str(
    max(Path("/usr/lib/postgresql").glob("*/bin"), key=lambda path: int(path.parent.name), default="/usr/bin")
)
LIMIT_SECONDS = 175


def judge(
    story: Callable[[], tuple[object, object, object]], clean_up: Callable[[], object], limit: int = LIMIT_SECONDS
) -> NoReturn:
    """Plays a story, which returns whether Sluice was right, what was expected, and what was got."""

    def interrupt(*_: object) -> NoReturn:
        raise KeyboardInterrupt("out of time, or told to stop")

    signal.signal(signal.SIGALRM, interrupt)
    signal.signal(signal.SIGTERM, interrupt)
    signal.alarm(limit)
    try:
        right, expected, got = story()
        code = 0 if right else 1
    except BaseException as error:
        traceback.print_exc()
        code, expected, got = 2, "the script to run", repr(error)
    signal.alarm(0)
    logging.disable()  # an SDK would complain that its gateway has gone
    try:
        clean_up()
    finally:
        sys.stderr.flush()
        print(*f"{('RIGHT', 'BUG', 'BROKEN')[code]}: expected {expected}; got {got}".split(), flush=True)
        os._exit(code)


def compare(expected: object, got: object) -> tuple[bool, object, object]:
    return expected == got, expected, got


def launch(script: str, *flags: str) -> NoReturn:
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("SLUICE_", "LANGSMITH_", "LANGCHAIN_", "OTEL_")) and not name.lower().endswith("_proxy")
    }
    environment |= {
        "PYTHONPATH": os.pathsep.join([f"{CHECKOUT}/sdk/python/src", str(SCRIPTS)]),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
        "SLUICE_BINARY": SLUICE,
        "SLUICE_DEV": "1",  # a script about naming the cluster, or about who may approve, takes this out
        "OPENAI_AGENTS_DISABLE_TRACING": "1",
        "PYDANTIC_AI_NO_BANNER": "1",
    }
    if script.startswith("slow/"):  # these name their clusters, as a deployment does
        del environment["SLUICE_DEV"]
    os.execve(PYTHON, [PYTHON, str(SCRIPTS / script), *flags], environment)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    launch(*sys.argv[1:])
