"""Calls a statement that has come to use the records. `withdrawSetting` in sdk/scenarios runs this."""

import asyncio
import subprocess
import sys

import pytest

import sluice
from sluice._current import current_tx

caller, *command = sys.argv[1:]
app = sluice.App()
stocks = app.records("stocks", int)


@app.transactional
def restock():
    stocks["crate"] = 50
    current_tx().call("audit", {"what": "crate"})


async def restock_beside_the_call():
    """Makes the call outside the function, between that function's set and its return."""
    has_set, has_called = asyncio.Event(), asyncio.Event()

    @app.transactional
    async def restock_slowly():
        stocks["crate"] = 40
        has_set.set()
        await has_called.wait()

    async def audit():
        await has_set.wait()
        await current_tx().call("audit", {"what": "crate"})
        has_called.set()

    await asyncio.gather(restock_slowly(), audit())


@app.transactional
def stock():
    return stocks["crate"]


with app:
    app.run(restock)
    assert app.run(stock).value == 50
    subprocess.run(command, check=True)  # nothing commits with the old statement once this has returned
    if caller == "sibling":
        with pytest.raises(sluice.SluiceError, match="would undo that"):
            asyncio.run(app.run_async(restock_beside_the_call))
        assert app.run(stock).value == 50
    else:
        app.run(restock)
        assert app.run(stock).value == 49
