"""Calls a statement that has come to use the records. `withdrawSetting` in sdk/scenarios runs this."""

import subprocess
import sys

import pytest

import sluice
from sluice._current import current_tx

app = sluice.App()
stocks = app.records("stocks", int)


@app.transactional
def restock():
    stocks["crate"] = 50
    current_tx().call("audit", {"what": "crate"})


with app:
    app.run(restock)
    subprocess.run(sys.argv[1:], check=True)
    with pytest.raises(sluice.SluiceError, match="restart the worker"):
        app.run(restock)
