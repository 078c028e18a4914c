"""Checked by mypy, and never run: a decorated workflow keeps its parameters and its result's type."""

from typing import assert_type

import sluice

client, async_client = sluice.Client(), sluice.AsyncClient()


@client.workflow("order/{order}", timeout=5)
def ship(tx: sluice.Tx, order: int) -> str:
    return tx.step("plan", order, lambda: "by sea", pure=True)


@async_client.workflow("order/{order}")
async def count(tx: sluice.AsyncTx, order: int) -> int:
    return order


async def use() -> None:
    assert_type(ship(17).value, str)
    assert_type((await count(order=17)).value, int)
    ship("17")  # type: ignore[arg-type]
    client.run(lambda tx: 1, id="a", time_out=5)  # type: ignore[call-arg]


app = sluice.App()
stock = app.records("stock", int)


@app.configured
def charge(account: str, amount: int) -> str: ...  # type: ignore[empty-body]


@app.recorded(pure=True)
async def draft(left: int) -> str:
    return str(left)


@app.transactional
def take(tx: sluice.Tx, item: str) -> int:
    assert_type(charge(tx, "ada", 5), str)
    assert_type(stock.get(tx, item), int | None)
    return stock.get(tx, item, 0)


@app.workflow
async def sell(tx: sluice.AsyncTx, item: str) -> str:
    assert_type(await tx.all(lambda tx: take(tx, item)), list[int])
    assert_type(await sell.submit(tx, item), sluice.Handle[str])
    await charge(tx, "ada", "5")  # type: ignore[call-overload]
    take(item)  # type: ignore[call-overload]
    return await draft(tx, await take(tx, item))
