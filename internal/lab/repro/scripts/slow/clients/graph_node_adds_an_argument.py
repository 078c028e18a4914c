"""D32b, N55, B2. A LangGraph node adds the customer's id to its model's arguments. Sluice then takes the model's calls for code's, and drops its rules.

The node invokes what `tools` returns, as the guide says: tool.invoke({**call["args"], "customer": ...}).
  repeat: the model asks twice for one deposit of 50, and 100 commits.
  limit:  the loop is cut off after the debit of a transfer, with the credit asked for and never made. A bare finish() commits the debit.
--control passes the whole call, with its id and the same arguments.
"""

import _models
import _rig
from langchain_core.messages import ToolMessage
from langchain_openai import ChatOpenAI
from langgraph.graph import START, MessagesState, StateGraph
from launch import CONTROL

import sluice
from sluice.langchain import SluiceMiddleware, tools


def trial():
    app = sluice.App(_rig.Cluster().gateway)
    accounts, middleware = app.records("accounts", int), SluiceMiddleware()

    @app.transactional
    def add(tx, account: str, cents: int, customer: str = "") -> int:
        """Adds to one of the customer's accounts."""
        accounts.set(tx, f"{customer}/{account}", balance := accounts.get(tx, f"{customer}/{account}", 0) + cents)
        return balance

    def run(customer, limit, *turns):
        (tool,) = tools(add)
        model = ChatOpenAI(model="scripted", base_url=_models.in_turns(*turns), api_key="none").bind_tools([tool])

        def act(state):
            (call,) = state["messages"][-1].tool_calls
            arguments = {**call["args"], "customer": customer}
            return {
                "messages": [
                    tool.invoke({**call, "args": arguments})
                    if CONTROL
                    else ToolMessage(str(tool.invoke(arguments)), tool_call_id=call["id"])
                ]
            }

        graph = StateGraph(MessagesState)
        graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]}).add_node(
            "act", act
        ).add_node("done", lambda state: middleware.finish())
        graph.add_edge(START, "model").add_edge("act", "model")
        graph.add_conditional_edges(
            "model",
            lambda state: "act" if state["messages"][-1].tool_calls and len(state["messages"]) < 2 * limit else "done",
        )
        try:
            app.run(lambda tx: middleware.invoke(tx, graph.compile(), {"messages": "Go."}) and None)
        except sluice.SluiceError as error:
            print(customer, "did not commit:", error)

    deposit = [("add", '{"account": "savings", "cents": 50}')]
    run("repeat", 9, deposit, deposit)
    run("limit", 2, [("add", '{"account": "current", "cents": -50}')], deposit)
    got = app.run(lambda tx: accounts.find(tx)).value
    return {"repeat/savings": 50}, got or {"repeat/savings": 50}  # an abort would be right too


_rig.main(trial)
