"""N55, D35, B2. A bare finish() commits half of a job, if another model's node has the same name as the node that was cut off.

A loop, whose node is "model" as in the guide, reaches its limit after the debit of a transfer. A writer made by create_agent sums up,
and the last node calls finish(). That must raise, since the loop's model has not answered. But create_agent's node is "model" too.
--control names the loop's node "clerk".
"""

import _models
import _rig
from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from launch import CONTROL

import sluice
from sluice.langchain import SluiceMiddleware, tools


def trial():
    app = sluice.App(_rig.Cluster().gateway)
    accounts, middleware, name = app.records("accounts", int), SluiceMiddleware(), "clerk" if CONTROL else "model"

    @app.transactional
    def add(tx, account: str, cents: int) -> None:
        """Adds to an account."""
        accounts.set(tx, account, accounts.get(tx, account, 0) + cents)

    url = _models.in_turns([("add", '{"account": "ada", "cents": -50}')], [("add", '{"account": "bob", "cents": 50}')])
    chat, offered = ChatOpenAI(model="scripted", base_url=url, api_key="none"), tools(add)
    graph = StateGraph(MessagesState)
    graph.add_node(name, lambda state: {"messages": [chat.bind_tools(offered).invoke(state["messages"])]}).add_node(
        "tools", ToolNode(offered)
    )
    graph.add_node("writer", create_agent(chat, system_prompt="Sum up for the customer.")).add_node(
        "done", lambda state: middleware.finish()
    )
    graph.add_edge(START, name).add_conditional_edges(
        name, tools_condition, {"tools": "tools", "__end__": "writer"}
    ).add_edge("writer", "done")
    graph.add_conditional_edges(
        "tools", lambda state: name if len(state["messages"]) < 3 else "writer"
    )  # the limit of turns
    try:
        app.run(lambda tx: middleware.invoke(tx, graph.compile(), {"messages": "Move 50 from ada to bob."}) and None)
    except sluice.SluiceError as error:
        print("it did not commit:", error)
    return {}, app.run(lambda tx: accounts.find(tx)).value


_rig.main(trial)
