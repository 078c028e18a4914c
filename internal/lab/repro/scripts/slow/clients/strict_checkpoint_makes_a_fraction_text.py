"""A LangGraph node keeps a service's price of 10.50 in its state. A strict checkpoint gives it back as a `str`, so twice the price is text.

--control makes a plain `Decimal` of the price first.
"""

import os
from decimal import Decimal
from typing import Any, TypedDict

import _rig
from launch import CONTROL

import sluice

CONFIG = """services.shop = { url = "URL", cache_buster = "" }
tools.quote = { service = "shop", tier = "read", resources = [], request = { method = "GET", path = "/", done.has = ["price"] } }"""


class State(TypedDict):
    price: Any


def trial() -> tuple[object, object]:
    os.environ["LANGGRAPH_STRICT_MSGPACK"] = "true"  # read at the import
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph

    app = sluice.App(_rig.Cluster(CONFIG.replace("URL", _rig.service(lambda *_: (200, '{"price":10.50}')))).gateway)

    def ask(state: State) -> State:
        price = app.run(lambda tx: tx.call("quote", {})["price"]).value
        return {"price": Decimal(price) if CONTROL else price}

    graph = StateGraph(State).add_node(ask).add_edge(START, "ask").compile(InMemorySaver())
    thread = {"configurable": {"thread_id": "one"}}
    graph.invoke({"price": None}, thread)
    return Decimal("21.00"), graph.get_state(thread).values["price"] * 2


_rig.main(trial)
