"""A provider that has paused its turn, through the frameworks' real clients for OpenAI and a local server."""

import pytest
from langchain_core.messages import HumanMessage
from langchain_openai import ChatOpenAI
from langgraph.graph import START, MessagesState, StateGraph
from test_agent_cut_short import Said, booking, each_framework, each_way, with_langchain, with_pydantic
from test_agent_cut_short import serve as serve_chat  # noqa: F401
from test_agent_functions import app  # noqa: F401
from test_agent_native_tools import CALLS, call, mcp_request, say, serve  # noqa: F401
from test_agents import finish

import sluice
from sluice.langchain import SluiceMiddleware

# ruff: noqa: F811

REQUESTS = {"approval": mcp_request(), **{kind: CALLS[kind]("1") for kind in ("shell", "patch", "local shell")}}


@each_way
@pytest.mark.parametrize("kind", REQUESTS)
@pytest.mark.parametrize("run", [with_langchain, with_pydantic])
def test_words_before_a_request_are_no_answer(client, order, serve, run, kind, streamed):
    address = serve(call("book", **order.text()), say("Let me look.") + REQUESTS[kind])
    with pytest.raises(sluice.SluiceError, match="has paused"):
        run(client, order.id, address, streamed, responses=True)
    assert order.settled() == (10, [])


@pytest.mark.parametrize("version", ["v0", "v1", "responses/v1"])
def test_an_answer_that_passes_over_a_request_does_not_commit(client, order, serve, version):
    address = serve(call("book", **order.text()) + mcp_request(), say("Done."))
    with pytest.raises(sluice.SluiceError, match="has paused"):
        with_langchain(client, order.id, address, streamed=False, responses=True, output_version=version)


def test_a_shell_that_its_provider_has_run_waits_for_nobody(app, serve):
    (shell,) = CALLS["shell"]("1")
    output = {"type": "shell_call_output", "id": "out", "call_id": shell["call_id"], "output": []}
    model = ChatOpenAI(model="clerk", use_responses_api=True, **serve([shell, output, *say("Done.")]))
    graph = StateGraph(MessagesState).add_node("think", lambda state: {"messages": [model.invoke(state["messages"])]})
    agent = graph.add_node(finish).add_edge(START, "think").add_edge("think", "finish").compile()
    assert (
        app.run(lambda tx: SluiceMiddleware().invoke(tx, agent, {"messages": "Go."})["messages"][-1].text).value
        == "Done."
    )


def test_a_graph_that_answers_the_request_commits(app, serve):
    asked = mcp_request()
    model = ChatOpenAI(model="clerk", use_responses_api=True, **serve(say("Let me look.") + asked, say("Done.")))

    def think(state):
        answer = {"type": "mcp_approval_response", "approval_request_id": asked[0]["id"], "approve": True}
        messages = [model.invoke(state["messages"]), HumanMessage([answer])]
        return {"messages": [*messages, model.invoke([*state["messages"], *messages])]}

    graph = (
        StateGraph(MessagesState)
        .add_node(think)
        .add_node(finish)
        .add_edge(START, "think")
        .add_edge("think", "finish")
        .compile()
    )
    assert (
        app.run(lambda tx: SluiceMiddleware().invoke(tx, graph, {"messages": "Go."})["messages"][-1].text).value
        == "Done."
    )


@each_way
@each_framework
def test_a_pause_behind_a_proxy_does_not_commit(client, order, serve_chat, run, streamed):
    address = serve_chat(booking(order, ending="tool_calls"), Said("Let me look.", native_ending="pause_turn"))
    with pytest.raises(sluice.SluiceError, match="pause_turn"):
        run(client, order.id, address, streamed)
    assert order.settled() == (10, [])
