"""Calls a statement that has come to use the records. `withdrawSetting` in sdk/scenarios runs this."""

import subprocess
import sys
import time

import sluice
from sluice._current import current_tx

app = sluice.App()
stocks = app.records("stocks", int)
counts = []


@app.transactional
def restock():
    stocks["crate"] = 50
    current_tx().call("audit", {"what": "crate"})


@app.transactional
def count():
    counts.append(stocks["crate"])


def restock_until_the_change_shows():
    """A gateway may still have the old statement, which leaves 50. The new one must be refused, or else leave 49."""
    end = time.monotonic() + 30
    while time.monotonic() < end:
        try:
            app.run(restock)
        except sluice.SluiceError as error:
            assert "restart the worker" in str(error), error
            return
        app.run(count)
        if counts[-1] != 50:
            assert counts[-1] == 49
            return
    raise AssertionError("the set has undone the statement's change")


with app:
    app.run(restock)
    app.run(count)
    assert counts[-1] == 50
    subprocess.run(sys.argv[1:], check=True)
    restock_until_the_change_shows()
