"""A graph of one's own asks its model for at most two turns, makes the calls, and then calls finish() with no answer.
The model had a third deposit to make, and the first two commit.

With --control the graph passes its last message to finish, and the workflow aborts.
"""

import _models
import _rig
from langchain_openai import ChatOpenAI
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from launch import CONTROL

import sluice
from sluice.langchain import SluiceMiddleware, tools


def trial():
    app, middleware = sluice.App(_rig.dev()), SluiceMiddleware()
    balances = app.records("balances", int)

    def deposit(tx, cents: int) -> None:
        balances.set(tx, "ada", balances.get(tx, "ada", 0) + cents)

    turns = [*([("deposit", f'{{"cents": {cents}}}')] for cents in (1, 2, 4)), "Done."]
    url = _models.serve(lambda messages: turns[len(messages) // 2])
    model = ChatOpenAI(model="scripted", base_url=url, api_key="none")

    graph = StateGraph(MessagesState)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode(tools(deposit)))
    graph.add_node("done", lambda state: middleware.finish(state["messages"][-1] if CONTROL else None))
    graph.add_edge(START, "model").add_edge("model", "tools")
    graph.add_conditional_edges("tools", lambda state: "model" if len(state["messages"]) < 5 else "done")
    try:
        app.run(lambda tx: bool(middleware.invoke(tx, graph.compile(), {"messages": "Make three deposits."})))
    except sluice.SluiceError as error:
        print(error)
    balance = app.run(lambda tx: balances.get(tx, "ada", 0)).value
    return "all or nothing", "all or nothing" if balance in (0, 7) else f"a balance of {balance}"


_rig.main(trial)
