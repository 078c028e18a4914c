"""A LangChain agent keeps a balance in its state. Its tool adds a deposit to that, stores the sum in a record, and returns
it as the new state. The model repeats one deposit of 500. The state has changed, by the first call itself, and the tool
reads no record, so it is run again as one that "cannot add to the first". The workflow commits 1000.

With --control the tool also reads the record, and the workflow aborts as in doubt.
"""

import _models
import _rig
from langchain.agents import AgentState, create_agent
from langchain.tools import ToolRuntime
from langchain_core.messages import ToolMessage
from langchain_openai import ChatOpenAI
from langgraph.types import Command
from launch import CONTROL

import sluice
from sluice.langchain import SluiceMiddleware, tools


class State(AgentState):
    balance: int


def trial():
    app = sluice.App(_rig.dev())
    balances = app.records("balances", int)

    def deposit(tx, cents: int, runtime: ToolRuntime) -> Command:
        """Adds to the balance."""
        if CONTROL:
            balances.get(tx, "ada", 0)
        balance = runtime.state["balance"] + cents
        balances.set(tx, "ada", balance)
        return Command(update={"balance": balance, "messages": [ToolMessage("ok", tool_call_id=runtime.tool_call_id)]})

    url = _models.serve(lambda messages: "Done." if len(messages) > 3 else [("deposit", '{"cents": 500}')])
    middleware, model = SluiceMiddleware(), ChatOpenAI(model="scripted", base_url=url, api_key="none")
    agent = create_agent(model, tools(deposit), middleware=[middleware], state_schema=State)

    def serve(tx):
        middleware.invoke(tx, agent, {"messages": "Deposit 500.", "balance": balances.get(tx, "ada", 0)})

    try:
        app.run(serve)
    except sluice.AbortedError as error:
        print(error)
    balance = app.run(lambda tx: balances.get(tx, "ada", 0)).value
    return "one deposit, or an abort", f"a balance of {balance}" if balance > 500 else "one deposit, or an abort"


_rig.main(trial)
