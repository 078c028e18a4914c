"""The one workflow that ships an order. Run this file to start a worker."""

import signal
from decimal import Decimal

from shop import service
from shop.models import Inventory, Ledger

import sluice
from sluice.sqlalchemy import Database

WAREHOUSES = (1, 2, 3)  # the nearest first

app = sluice.App(workflow_slots=100)
# The shop's own queries. No workflow changes what they return.
prices_of = Database(app, Inventory).read(resources=[])(service.prices_of)
account_ids = Database(app, Ledger).read(resources=[])(service.account_ids)


async def has_all(tx: sluice.AsyncTx, warehouse: int, lines: dict[str, int]) -> bool:
    try:
        for sku, qty in lines.items():
            await tx.call("has_stock", {"warehouse": warehouse, "sku": sku, "qty": qty})
    except sluice.RefusedError:
        return False
    return True


@app.workflow
async def ship(tx: sluice.AsyncTx, customer: str, currency: str, lines: dict[str, int], zip: str) -> int:
    for warehouse in WAREHOUSES:
        if await has_all(tx, warehouse, lines):
            break
    else:
        raise sluice.Fail("no warehouse has the stock")
    for sku, qty in lines.items():
        await tx.call("take_stock", {"warehouse": warehouse, "sku": sku, "qty": qty})

    prices: dict[str, Decimal] = await prices_of(tx, list(lines))
    total = sum(prices[sku] * qty for sku, qty in lines.items())
    order = {"request_id": tx.id, "customer": customer, "warehouse": warehouse, "ship_to": {"zip": zip}}
    priced = [{"sku": sku, "qty": qty, "price": prices[sku]} for sku, qty in lines.items()]
    number = (await tx.call("create_order", {**order, "total": total, "currency": currency, "lines": priced}))["id"]

    payer, payee = await account_ids(tx, [customer, "revenue"], currency)
    await tx.call("debit", {"account": payer, "amount": total})
    await tx.call("credit", {"account": payee, "amount": total})
    entry = {"ref": tx.id, "memo": f"order {number}", "payer": payer, "payee": payee, "amount": total}
    await tx.call("post_entry", entry)

    tracking = (await tx.call("book", {"order": number, "zip": zip})).ref("tracking")
    await tx.call("store_tracking", {"order": number, "request_id": tx.id, "tracking": tracking})
    await tx.call("send_mail", {"to": f"{customer}@example.com", "text": f"Order {number}, tracking {tracking}"})
    return number


if __name__ == "__main__":
    with app:
        signal.pause()
