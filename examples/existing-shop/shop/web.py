"""The web shop, which goes on writing the same tables. Usage: python -m shop.web PORT"""

import sys

import uvicorn
from sqlalchemy.exc import IntegrityError
from starlette.applications import Starlette
from starlette.concurrency import run_in_threadpool
from starlette.requests import Request
from starlette.responses import JSONResponse
from starlette.routing import Route

from . import service
from .models import Inventory, Ledger


def pick_up(request_id: str, customer: str, currency: str, lines: dict[str, int]) -> int:
    """The customer collects the goods, so no carrier is booked."""
    with Inventory.begin() as inventory, Ledger.begin() as ledger:
        warehouse = (service.warehouses_with(inventory, lines) or [1])[0]
        service.reserve_stock(inventory, warehouse, lines)
        order = service.create_order(inventory, request_id, customer, currency, warehouse, lines, {})
        legs = {customer: -order.total, "revenue": order.total}
        service.post_entry(ledger, request_id, f"order {order.id}", currency, legs)
        return order.id


async def pickups(request: Request) -> JSONResponse:
    try:
        return JSONResponse({"order": await run_in_threadpool(pick_up, **await request.json())})
    except service.ShopError as error:
        return JSONResponse({"error": str(error)}, 409)
    except IntegrityError as error:
        if error.orig.diag.constraint_name != "zz_sluice_held":
            raise
        return JSONResponse({"error": "the rest is promised to an order that awaits its carrier"}, 409)


if __name__ == "__main__":
    uvicorn.run(
        Starlette(routes=[Route("/pickups", pickups, methods=["POST"])]), port=int(sys.argv[1]), log_level="error"
    )
