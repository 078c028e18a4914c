"""Calls a statement that has come to use the records. `withdrawSetting` in sdk/scenarios runs this."""

import asyncio
import subprocess
import sys

import sluice

caller, *command = sys.argv[1:]
app = sluice.App()
stocks = app.records("stocks", int)


@app.transactional
def restock(tx):
    stocks.set(tx, "crate", 50)
    tx.call("audit", {"what": "crate"})


async def restock_beside_the_call(tx):
    """Makes the call outside the function, between that function's set and its return."""
    has_set, has_called = asyncio.Event(), asyncio.Event()

    @app.transactional
    async def restock_slowly(tx):
        await stocks.set(tx, "crate", 40)
        has_set.set()
        if tx.run == 1:  # once the worker knows what the statement does, that waits for this function
            await has_called.wait()

    async def audit(tx):
        await has_set.wait()
        await tx.call("audit", {"what": "crate"})
        has_called.set()

    await tx.all(restock_slowly, audit)


@app.transactional
def stock(tx):
    return stocks.get(tx, "crate")


with app:
    app.run(restock)
    assert app.run(stock).value == 50
    subprocess.run(command, check=True)  # nothing commits with the old statement once this has returned
    if caller == "sibling":
        assert asyncio.run(app.run_async(restock_beside_the_call)).repairs == 1
        assert app.run(stock).value == 39
    else:
        app.run(restock)
        assert app.run(stock).value == 49
