"""Graphs in which the adapter cannot tell a loop that was cut off from one that has finished."""

import json

from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, wrap_model_call
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langchain_core.tools import ToolException, tool
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode

import sluice
from cases import case, main, name
from sluice.langchain import SluiceMiddleware


@case
def own_limit_then_a_writer():
    app, middleware = sluice.App(), SluiceMiddleware()
    accounts = app.records(name("accounts"), int)

    @app.transactional
    def move(account: str, cents: int) -> None:
        """Adds to an account."""
        accounts[account] = accounts.get(account, 0) + cents

    def asking(script):
        model = GenericFakeChatModel(messages=iter(script))
        return lambda state: {"messages": [model.invoke(state["messages"])]}

    moves = [{"account": "ada", "cents": -30}, {"account": "bob", "cents": 30}]
    turns = [AIMessage("", tool_calls=[{"name": "move", "args": one, "id": one["account"]}]) for one in moves]
    graph = StateGraph(MessagesState).add_node("clerk", asking(turns)).add_node("writer", asking(["Dear Ada"]))
    graph.add_node("tools", ToolNode([move], wrap_tool_call=middleware.wrap_tool_call))
    graph.add_edge(START, "clerk").add_edge("clerk", "tools")
    graph.add_conditional_edges("tools", lambda state: "clerk" if len(state["messages"]) < 3 else "writer")
    try:
        app.run(lambda: middleware.invoke(graph.compile(), {"messages": "Move 30."}) and None)
    except sluice.AbortedError:
        return None
    return "the debit has committed without its credit"


@case
def finished_graphs_now_abort():
    app, middleware = sluice.App(), SluiceMiddleware()
    accounts = app.records(name("accounts"), int)

    @app.transactional
    def open_account(account: str) -> dict:
        """Opens an account."""
        accounts[account] = 0
        return {"opened": account}

    call = {"name": "open_account", "args": {"account": "ada"}, "id": "ada"}
    model = GenericFakeChatModel(messages=iter([AIMessage("", tool_calls=[call]), "Dear Ada"]))

    def write(state):
        return {"messages": [model.invoke(json.dumps(json.loads(state["messages"][-1].text), indent=2))]}

    graph = StateGraph(MessagesState).add_node("clerk", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([open_account], wrap_tool_call=middleware.wrap_tool_call)).add_node(write)
    graph.add_edge(START, "clerk").add_edge("clerk", "tools").add_edge("tools", "write")
    try:
        app.run(lambda: middleware.invoke(graph.compile(), {"messages": "Open one."}) and None)
    except sluice.AbortedError as error:
        return f"a graph whose work is whole has aborted: {error}"
    return None


@case
def failed_read_aborts_a_whole_graph():
    app, middleware = sluice.App(), SluiceMiddleware()

    @tool
    def look_up(customer: str) -> str:
        """Finds a customer's title."""
        raise ToolException("There is no title.")

    look_up.handle_tool_error = True
    call = {"name": "look_up", "args": {"customer": "ada"}, "id": "ada"}
    model = GenericFakeChatModel(messages=iter([AIMessage("", tool_calls=[call]), "Dear Ada"]))
    graph = StateGraph(MessagesState).add_node("clerk", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([look_up], wrap_tool_call=middleware.wrap_tool_call))
    graph.add_node("write", lambda state: {"messages": [model.invoke("Write to Ada.")]})
    graph.add_edge(START, "clerk").add_edge("clerk", "tools").add_edge("tools", "write")
    try:
        app.run(lambda: middleware.invoke(graph.compile(), {"messages": "Find her title."}) and None)
    except sluice.AbortedError as error:
        return f"a graph whose only failure was a lookup has aborted: {error}"
    return None


@case
def denial_with_fewer_tools_aborts():
    app, middleware = sluice.App(), SluiceMiddleware()

    class Model(GenericFakeChatModel):
        def bind_tools(self, tools, **options):
            return self.bind(tools=[{"name": one.name} for one in tools])

    @tool
    def mail() -> str:
        """Sends a letter."""
        return "sent"

    @wrap_model_call
    def withdraw_denied(request, handler):
        denied = {message.name for message in request.messages if message.type == "tool"}
        return handler(request.override(tools=[one for one in request.tools if one.name not in denied]))

    model = Model(messages=iter([AIMessage("", tool_calls=[{"name": "mail", "args": {}, "id": "mail"}]), "Done."]))
    stack = [HumanInTheLoopMiddleware({"mail": True}), withdraw_denied, middleware]
    agent = create_agent(model, [mail], middleware=stack)

    @app.workflow(name=name("write"))
    def write() -> None:
        middleware.invoke(agent, {"messages": "Write."})

    with app:
        handle = write.start()
        app.answer(handle.status(60), False)
        try:
            handle.result()
        except sluice.SluiceError as error:
            return f"an agent that answered after a denial has failed: {error}"
    return None


main()
