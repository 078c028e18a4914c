"""A model that needs no key. It reads the stock, writes what is left after the sale, and reports that."""

import asyncio
import re

from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart, ToolReturnPart
from pydantic_ai.models.function import FunctionModel

sales_seen = set()
both_have_read = asyncio.Event()


async def clerk(messages, info):
    parts = [part for message in messages for part in message.parts]
    sold = int(re.search(r"sold (\d+)", parts[0].content)[1])
    results = [part.content for part in parts if isinstance(part, ToolReturnPart)]
    if not results:
        return ModelResponse([ToolCallPart("get_stock", {"item": "crate"})])
    if len(results) == 1:
        await think(sold)
        return ModelResponse([ToolCallPart("set_stock", {"item": "crate", "count": results[0] - sold})])
    return ModelResponse([TextPart(f"Sold {sold} of {results[0]}.")], finish_reason="stop")


async def think(sale):
    """Takes until the other agent has read the stock too, as a real model's seconds would, or 5 s if that is queued."""
    sales_seen.add(sale)
    if len(sales_seen) == 2:
        both_have_read.set()
    await asyncio.wait([asyncio.ensure_future(both_have_read.wait())], timeout=5)


model = FunctionModel(clerk)
