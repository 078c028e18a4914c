"""A graph of one's own has finished only if it says so. See test_agents.py for scripts."""

import contextlib
import itertools
import json

import pytest
from conftest import MAX_WAIT_SECONDS
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, ModelCallLimitMiddleware, wrap_model_call
from langchain.agents.structured_output import ToolStrategy
from langchain.tools import ToolRuntime
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.tools import ToolException, tool
from langchain_openai import ChatOpenAI
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, create_react_agent
from langgraph.types import Command, RetryPolicy
from pydantic import BaseModel
from test_agent_contract import Provider
from test_agent_functions import add, app, count_of, paused, submit  # noqa: F401
from test_agents import chat_model, finish, looping
from typing_extensions import TypedDict

import sluice
from sluice.langchain import SluiceMiddleware, node, tools

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore:create_react_agent")
ADD, ADD_MORE = [("add", {"amount": 1})], [("add", {"amount": 2})]
middleware = SluiceMiddleware()


class Report(BaseModel):
    summary: str


class Plain(TypedDict):
    summary: str


@tool(return_direct=True)
def credit(account: str) -> str:
    """Credits an account."""
    raise ToolException("The bank is down.")


credit.handle_tool_error = True


def asking(*script):
    model = chat_model(script)
    return lambda state: {"messages": [model.invoke(state["messages"])]}


def sequence(*nodes):
    steps = [(str(place), each) for place, each in enumerate(nodes)]
    return StateGraph(MessagesState).add_sequence(steps).add_edge(START, "0").compile()


def play(app, graph, **settings):
    app.run(lambda tx: middleware.invoke(tx, graph, {"messages": "Go."}, **settings) and None)


HALF_DONE = {
    "graph-cut-at-its-limit-commits": [ADD, ADD_MORE, "Done."],
    "failed-direct-tool-commits": [ADD + [("credit", {"account": "bob"})]],
    "failed-direct-tool-commits, misnamed": [ADD + [("credit", {"misnamed": "bob"})]],
    "an empty answer": [ADD, " "],
    "providers-pause-counts-as-final": [
        ADD,
        AIMessage("Let me look.", response_metadata={"stop_reason": "pause_turn"}),
    ],
}


@pytest.mark.parametrize("then", ["a writer", "a second agent", "finish"])
@pytest.mark.parametrize("bug", HALF_DONE)
def test_nothing_answers_for_a_loop_that_was_cut_off(app, add, bug, then):
    clerk = create_react_agent(chat_model(HALF_DONE[bug]), [*tools(add), credit])
    last = {
        "a writer": asking("Dear customer"),
        "a second agent": create_agent(chat_model(["Dear customer"]), tools(add), middleware=[middleware]),
        "finish": finish,
    }[then]
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        play(app, sequence(lambda state: clerk.invoke(state, {"recursion_limit": 4}), last))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("limit", [3, 9], ids=["own-limit-then-a-writer", "whole"])
def test_a_limit_of_ones_own_leaves_by_an_edge_that_does_not_finish(app, add, limit):
    graph = StateGraph(MessagesState).add_node("clerk", asking(ADD, ADD_MORE, "Done.")).add_node(finish)
    graph.add_node("tools", ToolNode(tools(add))).add_node("writer", asking("Dear Ada"))
    graph.add_edge(START, "clerk").add_edge("finish", "writer")
    graph.add_conditional_edges("clerk", lambda state: "tools" if state["messages"][-1].tool_calls else "finish")
    graph.add_conditional_edges("tools", lambda state: "clerk" if len(state["messages"]) < limit else "writer")
    if limit == 3:
        with pytest.raises(sluice.SluiceError, match=r"did not finish.*middleware.finish\(answer\)"):
            play(app, graph.compile())
    else:
        play(app, graph.compile())
    assert count_of(app, add) == (0 if limit == 3 else 3)


@pytest.mark.parametrize("withdrawn", [False, True], ids=["kept", "withdrawn-answer-commits"])
def test_an_agents_structured_answer_does_not_finish_the_graph_around_it(app, add, withdrawn):
    class State(MessagesState):
        structured_response: Report

    model = chat_model([ADD, [("Report", {"summary": "added"})]])
    agent = create_agent(model, tools(add), middleware=[middleware], response_format=ToolStrategy(Report))
    graph = StateGraph(State).add_node("clerk", agent)
    graph.add_node("review", lambda _: {"structured_response": None} if withdrawn else {})
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        play(app, graph.add_edge(START, "clerk").add_edge("clerk", "review").compile())
    assert count_of(app, add) == 0


def test_finish_does_not_excuse_an_agent_within_the_graph(app, add):
    agent = create_agent(chat_model([ADD]), tools(add), middleware=[middleware, ModelCallLimitMiddleware(run_limit=1)])
    with pytest.raises(sluice.SluiceError, match="which the model did not say"):
        play(app, sequence(agent, lambda _: middleware.finish()))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("outer", ["agent", "graph"])
def test_an_agent_that_inherits_a_plain_tools_config_has_no_tx(app, add, outer):
    clerk = create_agent(chat_model([ADD]), tools(add), middleware=[ModelCallLimitMiddleware(run_limit=1)])

    @tool
    def delegate() -> str:
        """Has a clerk do it, who stops quietly at a limit."""
        return clerk.invoke({"messages": "Go."})["messages"][-1].text

    script = [[("delegate", {})], "Sorry."]
    graph = looping(StateGraph(MessagesState).add_node("model", asking(*script)).add_node(ToolNode([delegate])))
    agent = create_agent(chat_model(script), [delegate], middleware=[middleware])
    with pytest.raises(sluice.AbortedError, match="add needs a tx"):
        play(app, agent if outer == "agent" else graph.compile())
    assert count_of(app, add) == 0


def test_a_subgraphs_finish_does_not_answer_for_another_that_gave_up(app, add):
    gives_up, finishes = sequence(asking(ADD), ToolNode(tools(add))), sequence(asking("Done."), finish)
    with pytest.raises(sluice.SluiceError, match="did not finish.*subgraph"):
        play(app, sequence(gives_up, finishes))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("same_turn", [False, True])
@pytest.mark.parametrize("last", ["Report", "credit", "add"])
def test_finish_takes_no_call_for_an_answer(app, add, last, same_turn):
    """It is a call that was dropped, that failed or that was never shown, however like an answer its fields are."""
    call, tool_node = [(last, {"summary": "added", "amount": 2})], ToolNode([*tools(add), credit])
    turns = [asking(ADD + call)] if same_turn else [asking(ADD), tool_node, asking(call)]
    with pytest.raises(sluice.SluiceError, match="did not answer after it had asked for"):
        play(app, sequence(*turns, tool_node, lambda state: middleware.finish(state["messages"][-2 - same_turn])))
    assert count_of(app, add) == 0


def test_a_models_later_call_needs_another_finish(app, add):
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        play(app, sequence(asking("Done."), finish, asking(ADD), ToolNode(tools(add))))
    assert count_of(app, add) == 0


def test_a_bare_finish_does_not_commit_a_loop_that_was_cut_off(app, add):
    clerk = create_react_agent(chat_model([ADD, ADD_MORE, "Done."]), tools(add))
    with pytest.raises(sluice.SluiceError, match="has called add, and has not answered"):
        play(app, sequence(lambda state: clerk.invoke(state, {"recursion_limit": 4}), lambda _: middleware.finish()))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("case", ["finish-commits-half", "a writer comes first", "its model is not LangChain's"])
def test_a_bare_finish_does_not_commit_a_loop_that_was_cut_off_after_its_calls(app, add, case):
    def by_hand(state):
        return {"messages": [AIMessage("", tool_calls=[{"name": "add", "args": {"amount": 1}, "id": "1"}])]}

    nodes = [by_hand if "LangChain" in case else asking(ADD), ToolNode(tools(add))]
    nodes += [asking("Dear customer")] if "writer" in case else []
    with pytest.raises(sluice.SluiceError, match="has called add, and has not answered"):
        play(app, sequence(*nodes, lambda _: middleware.finish()))
    assert count_of(app, add) == 0


@pytest.mark.parametrize("case", ["require names the tool", "another node has answered"])
def test_a_bare_finish_does_not_commit_while_a_model_waits_for_a_call(app, add, case):
    clerk = create_react_agent(chat_model([ADD, "Done."]), tools(add))
    nodes, require = ([asking(ADD), ToolNode(tools(add))], [add]) if "require" in case else ([clerk], [])
    with pytest.raises(sluice.SluiceError, match="last call, of add, was never made"):
        play(app, sequence(*nodes, asking(ADD_MORE), lambda _: middleware.finish()), require=require)
    assert count_of(app, add) == 0


@pytest.mark.parametrize("last", [[], ADD_MORE], ids=["alone", "beside a change"])
def test_a_bare_finish_in_a_tool_takes_its_models_call_for_an_answer(app, add, last):
    @tool
    def close() -> str:
        """Ends the job."""
        return middleware.finish() or "Closed."

    graph = StateGraph(MessagesState).add_node("model", asking(ADD, [*last, ("close", {})]))
    graph.add_node(ToolNode([*tools(add), close])).add_edge(START, "model").add_edge("model", "tools")
    graph.add_conditional_edges("tools", lambda state: END if state["messages"][-1].name == "close" else "model")
    with pytest.raises(sluice.SluiceError, match="did not finish") if last else contextlib.nullcontext():
        play(app, graph.compile())
    assert count_of(app, add) == (0 if last else 1)


@pytest.mark.parametrize("within", [False, True])
def test_a_subgraphs_bare_finish_judges_only_its_own_models(app, add, within):
    change, check = [asking(ADD), ToolNode(tools(add))], lambda _: middleware.finish()
    nodes = [sequence(*change, check)] if within else [*change, sequence(check)]
    with pytest.raises(sluice.SluiceError, match="has not answered") if within else contextlib.nullcontext():
        play(app, sequence(*nodes, asking("Done."), finish))
    assert count_of(app, add) == (0 if within else 1)


def test_a_bare_finish_commits_a_loop_whose_model_has_answered(app, add):
    clerk = create_react_agent(chat_model([ADD, ADD_MORE, "Done."]), tools(add))
    play(app, sequence(clerk, asking("Dear customer"), lambda _: middleware.finish()))
    assert count_of(app, add) == 3


WHOLE = {
    "finished-graphs-now-abort": ADD,
    "failed-read-aborts-a-whole-graph": [("credit", {"account": "bob"}), *ADD],
}


@pytest.mark.parametrize("bug", WHOLE)
def test_a_graph_that_names_its_tools_commits_without_an_answer(app, add, bug):
    def write(state):
        rewritten = json.dumps([json.loads(state["messages"][-1].text)], indent=2)
        middleware.finish()
        return {"messages": [chat_model(["Dear Ada"]).invoke(rewritten)]}

    play(app, sequence(asking(WHOLE[bug]), ToolNode([*tools(add), credit]), write), require=[add])
    assert count_of(app, add) == 1


@pytest.mark.parametrize("ending", ["text", "structure", "direct tool", "discarded"])
def test_an_agent_that_has_finished_may_be_followed_by_a_writer(app, add, ending):
    @wrap_model_call
    def discard(request, handler):
        response = handler(request)
        return handler(request) if response.result[0].text == "Discard this." else response

    unwanted = AIMessage("Discard this.", tool_calls=[{"name": "add", "args": {"amount": 2}, "id": "unwanted"}])
    turns = {"structure": [[("Report", {"summary": ""})]], "discarded": [unwanted, "Done."]}.get(ending, ["Done."])
    agent = create_agent(
        chat_model([ADD, *turns]),
        tools(add, return_direct=ending == "direct tool"),
        middleware=[discard, middleware],
        response_format=ToolStrategy(Report) if ending == "structure" else None,
    )
    play(app, sequence(agent, asking("Dear customer"), finish))
    assert count_of(app, add) == 1


@pytest.mark.parametrize("schema", [Report, Plain, Report.model_json_schema()])
def test_each_kind_of_structured_answer_commits(app, add, schema):
    model = chat_model([ADD, [("Plain" if schema is Plain else "Report", {"summary": "added"})]])
    play(app, create_agent(model, tools(add), middleware=[middleware], response_format=ToolStrategy(schema)))
    assert count_of(app, add) == 1


def by_hand(add, change):
    """Returns a node that makes a model's calls with no id."""
    (made,) = tools(add)

    def answer(call):
        return ToolMessage(made.invoke(change(call["args"])), tool_call_id=call["id"])

    return lambda state: {"messages": list(map(answer, state["messages"][-1].tool_calls))}


CHANGES = {
    "as they are": dict,
    "with one more": lambda asked: {**asked, "customer": "ada"},
    "with another value": lambda asked: {"amount": str(asked["amount"])},
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(("script", "count"), [([ADD, ADD], 1), ([ADD + ADD_MORE], 3)], ids=["a repeat", "two calls"])
def test_a_node_that_runs_calls_by_their_arguments_makes_each_once(app, add, change, script, count):
    graph = StateGraph(MessagesState).add_node("model", asking(*script, "Done."))
    play(app, looping(graph.add_node("tools", by_hand(add, CHANGES[change]))).compile())
    assert count_of(app, add) == count


@pytest.mark.parametrize("change", CHANGES)
def test_a_bare_finish_does_not_commit_a_loop_whose_node_runs_its_calls(app, add, change):
    with pytest.raises(sluice.SluiceError, match="has called add, and has not answered"):
        play(app, sequence(asking(ADD), by_hand(add, CHANGES[change]), lambda _: middleware.finish()))
    assert count_of(app, add) == 0


def test_a_loop_is_known_though_its_model_and_its_calls_are_in_two_subgraphs(app, add):
    calls = sequence(by_hand(add, CHANGES["with one more"]))
    with pytest.raises(sluice.SluiceError, match="has called add, and has not answered"):
        play(app, sequence(sequence(asking(ADD)), calls, lambda _: middleware.finish()))
    assert count_of(app, add) == 0


def test_a_retried_node_that_stamps_its_arguments_changes_nothing_twice(app, add):
    @app.transactional
    def deposit(tx, amount: int, stamp: int = 0) -> int:
        """Adds to the count."""
        return add(tx, amount)

    tries = itertools.count()
    stamping = by_hand(deposit, lambda asked: {**asked, "stamp": next(tries)})
    failures = [ConnectionError()]

    def flaky(state):
        update = stamping(state)
        if failures:
            raise failures.pop()
        return update

    graph = StateGraph(MessagesState).add_node("model", asking([("deposit", {"amount": 1})], "Done."))
    graph.add_node("tools", flaky, retry_policy=RetryPolicy(initial_interval=0, jitter=False))
    with pytest.raises(sluice.AbortedError, match="run again after it had changed"):
        play(app, looping(graph).compile())
    assert count_of(app, add) == 0


@pytest.mark.parametrize("change", CHANGES)
def test_a_fee_between_a_models_calls_is_never_left_out(app, add, change):
    (made,) = tools(add)

    def with_fees(state):
        for call in state["messages"][-1].tool_calls:
            told = made.invoke(CHANGES[change](call["args"]))
            made.invoke({"amount": 10})
            yield ToolMessage(told, tool_call_id=call["id"])

    graph = StateGraph(MessagesState).add_node("model", asking(ADD + ADD_MORE, "Done."))
    graph.add_node("tools", lambda state: {"messages": list(with_fees(state))})
    with pytest.raises(sluice.AbortedError, match="model's calls first"):
        play(app, looping(graph).compile())
    assert count_of(app, add) == 0


def test_another_graphs_node_of_the_same_name_does_not_answer_for_a_loop(app, add):
    graph = StateGraph(MessagesState).add_node("model", asking(ADD)).add_node("tools", ToolNode(tools(add)))
    graph.add_node("writer", create_agent(chat_model(["Dear Ada"]))).add_node("done", lambda _: middleware.finish())
    graph.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "writer").add_edge("writer", "done")
    with pytest.raises(sluice.SluiceError, match="has called add, and has not answered"):
        play(app, graph.compile())
    assert count_of(app, add) == 0


def test_nodes_side_by_side_each_have_a_tx(app, add):
    def one(tx, state, config):
        add(tx, len(config["metadata"]["langgraph_node"]))

    graph = StateGraph(MessagesState).add_node("finish", lambda _: middleware.finish())
    for name in ("a", "bb", "ccc"):
        graph.add_node(name, node(one)).add_edge(START, name).add_edge(name, "finish")
    play(app, graph.compile())
    assert count_of(app, add) == 6


def test_a_function_may_take_the_runtime_and_return_a_command(app, add):
    def count(tx, amount: int, runtime: ToolRuntime) -> Command:
        return Command(update={"messages": [ToolMessage(add(tx, amount), tool_call_id=runtime.tool_call_id)]})

    turn = [("count", {"amount": 2})]
    play(app, create_agent(chat_model([turn, turn, "Done."]), tools(count), middleware=[middleware]))
    assert count_of(app, add) == 2


def test_denial_with_fewer_tools_aborts_no_longer(app, submit):
    @tool
    def mail() -> str:
        """Sends a letter."""
        raise AssertionError("it was denied")

    @wrap_model_call
    def withdraw_denied(request, handler):
        denied = {message.name for message in request.messages if message.type == "tool"}
        return handler(request.override(tools=[one for one in request.tools if one.name not in denied]))

    def write(tx):
        stack = [HumanInTheLoopMiddleware({"mail": True}), withdraw_denied, middleware]
        agent = create_agent(ChatOpenAI(model="clerk", **address), [mail], middleware=stack)
        return middleware.invoke(tx, agent, {"messages": "Write."})["messages"][-1].text

    with Provider([("mail", {})], "Done.") as provider:
        address = provider.address
        handle = submit(write)
        app.answer(paused(handle), False)
        assert handle.result(MAX_WAIT_SECONDS) == "Done."
