"""An agent's loop, written by hand as a LangGraph graph, with a charge and a mail."""

import contextlib

import _lab
import _shop
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition

from sluice.langchain import SluiceMiddleware, tools


def charge(tx, key: str) -> None:
    """Charges a customer."""
    tx.call("charge", {"key": key}, repeat=True)


def mail(tx, key: str) -> None:
    """Mails a customer."""
    tx.call("mail", {"key": key})


def run(lab, ask, turns, around=contextlib.nullcontext):
    """ask(messages) gives the model's next message. Returns the services, and how the workflow ended."""
    web, middleware, graph = _shop.Services(), SluiceMiddleware(), StateGraph(MessagesState)
    lab.configure(web.config)
    graph.add_node("model", lambda state: {"messages": [ask(state["messages"])]}).add_edge(START, "model")
    graph.add_node(ToolNode(tools(charge, mail))).add_node("finish", lambda _: middleware.finish())
    graph.add_conditional_edges("model", tools_condition, {"tools": "tools", END: "finish"})
    graph.add_conditional_edges("tools", lambda state: "model" if len(state["messages"]) // 2 < turns else "finish")

    def work(tx):
        with around():
            middleware.invoke(tx, graph.compile(), {"messages": "Go."})

    return web, _lab.attempt(_lab.Cluster(lab).gateway().client(), "order", work)
