"""A loop of a graph that is cut off, after which other nodes go on. See test_agents.py for scripts."""

import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_model_call
from langchain.agents.structured_output import ToolStrategy
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.tools import ToolException, tool
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, create_react_agent
from pydantic import BaseModel
from test_agent_functions import add, app, count_of  # noqa: F401
from test_agents import chat_model
from typing_extensions import TypedDict

import sluice
from sluice.langchain import SluiceMiddleware

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore:create_react_agent")
ADD = [("add", {"amount": 1})]
middleware = SluiceMiddleware()


class Report(BaseModel):
    summary: str


class Plain(TypedDict):
    summary: str


class State(MessagesState):
    structured_response: Report


def tool_node(add):
    return ToolNode([add], wrap_tool_call=middleware.wrap_tool_call)


def then_a_writer(agent, private):
    """A private agent passes on only the text of its last message."""

    def delegate(state):
        return {"messages": [AIMessage(agent.invoke(state)["messages"][-1].text)]}

    writer = chat_model(["Dear customer"])
    graph = StateGraph(MessagesState).add_node("clerk", delegate if private else agent)
    graph.add_node("writer", lambda state: {"messages": [writer.invoke(state["messages"])]})
    return graph.add_edge(START, "clerk").add_edge("clerk", "writer").compile()


def play(app, graph, streamed=False, **config):
    on_event = [].append if streamed else None
    app.run(
        lambda: middleware.invoke(graph, {"messages": "Go."}, config, on_event=on_event, stream_mode="updates") and None
    )


def adding(id):
    return AIMessage("", tool_calls=[{"name": "add", "args": {"amount": 1}, "id": id}])


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("ids", ["ab", "aa"])
@pytest.mark.parametrize(("limit", "private"), [(2, True), (4, True), (4, False)])
def test_an_agent_at_its_limit_does_not_commit(app, add, limit, ids, private, streamed):
    agent = create_react_agent(chat_model([*map(adding, ids), "Done."]), tool_node(add))
    graph = then_a_writer(agent.with_config(recursion_limit=limit), private)
    with pytest.raises(sluice.AbortedError, match="was never made"):
        play(app, graph, streamed, **({} if private else {"recursion_limit": limit}))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("last", [" ", AIMessage("Let me look.", response_metadata={"stop_reason": "pause_turn"})])
def test_a_writer_does_not_stand_for_an_agents_answer(app, add, last):
    with pytest.raises(sluice.AbortedError, match="did not finish"):
        play(app, then_a_writer(create_react_agent(chat_model([ADD, last]), tool_node(add)), private=False))


@pytest.mark.parametrize("private", [False, True])
@pytest.mark.parametrize("ending", ["text", "structure", "discarded"])
def test_an_agent_that_has_finished_commits(app, add, private, ending):
    @wrap_model_call
    def discard(request, handler):
        response = handler(request)
        return handler(request) if response.result[0].text == "Discard this." else response

    unwanted = AIMessage("Discard this.", tool_calls=adding("unwanted").tool_calls)
    turns = {"text": ["Done."], "structure": [[("Report", {"summary": ""})]], "discarded": [unwanted, "Done."]}[ending]
    format = ToolStrategy(Report) if ending == "structure" else None
    agent = create_agent(chat_model([ADD, *turns]), [add], middleware=[discard], response_format=format)
    play(app, then_a_writer(agent, private))
    assert count_of(app, add) == 1


@pytest.mark.parametrize("schema", [Report, Plain, Report.model_json_schema()])
def test_each_kind_of_structured_answer_commits(app, add, schema):
    model = chat_model([ADD, [("Plain" if schema is Plain else "Report", {"summary": "added"})]])
    play(app, create_agent(model, [add], middleware=[middleware], response_format=ToolStrategy(schema)))
    assert count_of(app, add) == 1


def test_another_nodes_structured_response_is_no_answer(app, add):
    model = chat_model([ADD])
    graph = StateGraph(State).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", tool_node(add)).add_node("report", lambda _: {"structured_response": Report(summary="")})
    graph.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "report")
    with pytest.raises(sluice.AbortedError, match="did not answer after"):
        play(app, graph.compile())
    assert count_of(app, add) == 0


@pytest.mark.parametrize("shown", ["nothing", "a quotation", "the messages"])
def test_a_later_model_must_be_shown_the_last_change(app, add, shown):
    model = chat_model([ADD, "Dear customer"])

    def write(state):
        prompts = {"nothing": "Write.", "a quotation": f"It is {state['messages'][-1].text}."}
        return {"messages": [model.invoke(prompts.get(shown, state["messages"]))]}

    graph = StateGraph(MessagesState).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", tool_node(add)).add_node(write)
    graph.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "write")
    if shown == "nothing":
        with pytest.raises(sluice.AbortedError, match="no model was shown"):
            play(app, graph.compile())
    else:
        play(app, graph.compile())
    assert count_of(app, add) == (shown != "nothing")


def test_an_agent_may_end_at_a_direct_tool(app, add):
    agent = create_react_agent(chat_model([ADD]), tool_node(tool(add, return_direct=True)))

    def delegate(state):
        agent.invoke(state)
        return {"messages": [chat_model(["Dear customer"]).invoke("Write.")]}

    play(app, StateGraph(MessagesState).add_node(delegate).add_edge(START, "delegate").compile())
    assert count_of(app, add) == 1


def offering(turns, *names):
    """Returns a model for `create_react_agent` whose requests name their tools, as a real provider's do."""
    model = chat_model(turns).bind(tools=[{"type": "function", "function": {"name": name}} for name in names])
    return lambda state, runtime: model


@pytest.mark.parametrize("second_can_add", [False, True])
def test_only_an_agent_with_its_tools_goes_on_for_one_at_its_limit(app, add, second_can_add):
    clerk = create_react_agent(offering([adding("a"), adding("b")], "add", "look"), tool_node(add))
    second = offering([adding("c"), "Done."], "look", "add") if second_can_add else offering(["Dear customer"], "look")
    scribe = create_react_agent(second, tool_node(add))

    def team(state):
        return scribe.invoke(clerk.invoke(state, {"recursion_limit": 4}), {"recursion_limit": 25})

    graph = StateGraph(MessagesState).add_node(team).add_edge(START, "team").compile()
    if second_can_add:
        play(app, graph)
    else:
        with pytest.raises(sluice.AbortedError, match="was never made"):
            play(app, graph)
    assert count_of(app, add) == (2 if second_can_add else 0)


@pytest.mark.parametrize("prompt", ["Write to room 21.", "It is 1.", repr("It is\n1")])
def test_a_part_of_a_word_quotes_no_result(app, add, prompt):
    model = chat_model([ADD, "Dear customer"])
    graph = StateGraph(MessagesState).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", tool_node(add)).add_node("write", lambda _: {"messages": [model.invoke(prompt)]})
    graph.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "write")
    if "room" in prompt:
        with pytest.raises(sluice.AbortedError, match="no model was shown"):
            play(app, graph.compile())
    else:
        play(app, graph.compile())
    assert count_of(app, add) == ("room" not in prompt)


def test_an_agent_that_the_graph_cannot_see_may_end_at_a_direct_tool(app, add):
    agents = {"clerk": create_react_agent(chat_model([ADD]), tool_node(tool(add, return_direct=True)))}

    def delegate(state):
        agents["clerk"].invoke(state)
        return {"messages": [chat_model(["Dear customer"]).invoke("Write.")]}

    play(app, StateGraph(MessagesState).add_node(delegate).add_edge(START, "delegate").compile())
    assert count_of(app, add) == 1


def test_a_withdrawn_structured_answer_does_not_commit(app, add):
    model = chat_model([ADD, [("Report", {"summary": "added"})]])
    agent = create_agent(model, [add], middleware=[middleware], response_format=ToolStrategy(Report))
    graph = StateGraph(State).add_node("clerk", agent).add_node("review", lambda _: {"structured_response": None})
    with pytest.raises(sluice.AbortedError, match="did not finish"):
        play(app, graph.add_edge(START, "clerk").add_edge("clerk", "review").compile())
    assert count_of(app, add) == 0


@pytest.mark.parametrize("last", [("Report", {"summary": "added"}), ("add", {"summary": "added"})])
def test_a_tool_node_may_list_the_answers_class(app, add, last):
    """The call of a real tool is no answer, even if it has the answer's fields."""
    model = chat_model([ADD, [last]])

    def respond(state):
        (call,) = state["messages"][-1].tool_calls
        return {"structured_response": Report(**call["args"]), "messages": [ToolMessage("", tool_call_id=call["id"])]}

    graph = StateGraph(State).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([add, Report], wrap_tool_call=middleware.wrap_tool_call)).add_node(respond)
    graph.add_conditional_edges("model", lambda state: "tools" if len(state["messages"]) == 2 else "respond")
    graph.add_edge(START, "model").add_edge("tools", "model")
    if last[0] == "Report":
        play(app, graph.compile())
    else:
        with pytest.raises(sluice.AbortedError, match="did not finish"):
            play(app, graph.compile())
    assert count_of(app, add) == (last[0] == "Report")


@pytest.mark.parametrize("dropped", ["credit", "Report"])
def test_a_call_that_a_limit_has_dropped_is_no_structured_answer(app, add, dropped):
    model = chat_model([ADD, [(dropped, {"summary": "the rest"})]])

    def give_up(state):
        (call,) = state["messages"][-1].tool_calls
        result = ToolMessage("Not run.", tool_call_id=call["id"])
        return {"structured_response": {**call["args"], "status": "gave up"}, "messages": [result]}

    graph = StateGraph(State).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([add, Report], wrap_tool_call=middleware.wrap_tool_call)).add_node(give_up)
    graph.add_conditional_edges("model", lambda state: "tools" if len(state["messages"]) == 2 else "give_up")
    graph.add_edge(START, "model").add_edge("tools", "model")
    with pytest.raises(sluice.AbortedError, match="did not finish"):
        play(app, graph.compile())
    assert count_of(app, add) == 0


@pytest.mark.parametrize("private", [False, True])
@pytest.mark.parametrize("same_turn", [False, True])
@pytest.mark.parametrize("argument", ["account", "misnamed"])
def test_a_failed_call_of_a_direct_tool_is_no_answer(app, add, argument, same_turn, private):
    @tool(return_direct=True)
    def credit(account: str) -> str:
        """Credits an account."""
        raise ToolException("The bank is down.")

    credit.handle_tool_error = True
    failing = [("credit", {argument: "bob"})]
    model = chat_model([ADD + failing] if same_turn else [ADD, failing])
    agent = create_react_agent(model, ToolNode([add, credit], wrap_tool_call=middleware.wrap_tool_call))
    with pytest.raises(sluice.AbortedError, match="last turn failed"):
        play(app, then_a_writer(agent, private))
    assert count_of(app, add) == 0


def test_a_direct_tool_of_an_unseen_loop_excuses_no_other_change(app, add):
    @tool(return_direct=True)
    def notify() -> str:
        """Tells the customer."""
        return "told"

    model = chat_model([[*ADD, ("notify", {})], "Dear customer"])
    loop = StateGraph(MessagesState).add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    loop.add_node("tools", ToolNode([add, notify], wrap_tool_call=middleware.wrap_tool_call))
    agents = {"clerk": loop.add_edge(START, "model").add_edge("model", "tools").compile()}

    def delegate(state):
        agents["clerk"].invoke(state)
        return {"messages": [model.invoke("Write.")]}

    with pytest.raises(sluice.AbortedError, match="no model was shown"):
        play(app, StateGraph(MessagesState).add_node(delegate).add_edge(START, "delegate").compile())
    assert count_of(app, add) == 0
