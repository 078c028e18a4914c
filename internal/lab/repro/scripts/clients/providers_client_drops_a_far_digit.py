"""A provider's client parses its model's arguments itself, so 1.0000000000000000001 reaches a Decimal as 1.0.

--control has the client pass the text on.
"""

import json
from decimal import Decimal

import _rig
from launch import CONTROL
from pydantic_ai import Agent
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel

import sluice
from sluice.pydantic_ai import run_sync, tools

AMOUNT = "1.0000000000000000001"


def respond(messages, _):
    if len(messages) > 1:
        return ModelResponse([TextPart("Done.")], finish_reason="stop")
    written = f'{{"amount": {AMOUNT}}}'
    return ModelResponse([ToolCallPart("pay", written if CONTROL else json.loads(written))], finish_reason="tool_call")


def trial():
    app, paid = sluice.App(_rig.dev()), []

    def pay(tx, amount: Decimal) -> None:
        paid.append(str(amount))

    app.run(lambda tx: run_sync(tx, Agent(FunctionModel(respond), tools=tools(pay)), "Pay.").output)
    return [AMOUNT], paid


_rig.main(trial)
