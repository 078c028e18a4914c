"""Python's part of the benchmark in internal/lab/interfaces. It answers each line of "KIND LINES N" when done."""

import asyncio
import sys
import uuid
from collections.abc import Iterator, Sequence
from functools import partial

import pydantic

import sluice

FOUND, AT_ONCE = 20, 8


class Line(pydantic.BaseModel, frozen=True):
    sku: str
    qty: int
    note: str


class Order(pydantic.BaseModel, frozen=True):
    customer: str
    lines: Sequence[Line]


app = sluice.App(sys.argv[1])
orders = app.records("orders", Order, index=["customer"])


async def run(kind: str, size: int, turns: Iterator[int]) -> None:
    lines = [Line(sku=f"crate-{i}", qty=i, note="keep dry, and this side up") for i in range(size)]
    order = Order(customer="other", lines=lines)
    plain = order.model_dump()

    async def workflow(key: str, tx: sluice.AsyncTx) -> None:
        if kind == "write":
            await orders.set(tx, key, order)
        elif kind == "read":
            got = await orders.get(tx, f"{size}-0")
            assert got and len(got.lines) == size
        elif kind == "search":
            assert len(await orders.find(tx, customer=str(size))) == FOUND
        else:
            assert len((await tx.call("get", {"key": f"{size}-0"}))["lines"]) == size
            await tx.call("put", {"key": key, "value": plain})

    for _ in turns:
        key = uuid.uuid4().hex
        await app.run_async(partial(workflow, key), id=key)


async def main() -> None:
    async with app:
        while line := await asyncio.to_thread(sys.stdin.readline):
            kind, size, n = line.split()
            turns = iter(range(int(n)))
            await asyncio.gather(*(run(kind, int(size), turns) for _ in range(AT_ONCE)))
            print("done", flush=True)


asyncio.run(main())
