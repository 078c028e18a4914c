"""What the frameworks do around an agent: limits, retries, interrupts and history. See test_agents.py for scripts."""

import asyncio
import functools
import json
import uuid

import agents
import pytest
from agents.testing import ModelStep, ScriptedModel, function_call
from langchain.agents import create_agent
from langchain.agents.middleware import (
    ModelCallLimitMiddleware,
    ModelRetryMiddleware,
    ToolCallLimitMiddleware,
    ToolRetryMiddleware,
)
from langchain.agents.structured_output import ToolStrategy
from langchain_core.messages import AIMessage, HumanMessage
from langchain_core.tools import tool
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from langgraph.types import RetryPolicy
from pydantic import BaseModel
from test_agents import agents_model, agents_output, chat_model, finish, meanwhile

import sluice
from sluice.langchain import SluiceMiddleware, tools
from sluice.openai_agents import SluiceRunner
from sluice.openai_agents import tools as agents_tools

UNDONE = (10, ["charge()", "refund()"])
THREAD = {"configurable": {"thread_id": "1"}}
RETRY = RetryPolicy(initial_interval=0, jitter=False, retry_on=OSError)


@pytest.fixture
def middleware(client):
    return SluiceMiddleware(client)


@pytest.fixture(params=["invoke", "ainvoke"])
def run(request, middleware, order):
    def invoke(agent, config=None, input=None, **settings):
        state = getattr(middleware, request.param)(
            agent, input or {"messages": "Ship it."}, config, id=order.id, **settings
        )
        return asyncio.run(state) if request.param == "ainvoke" else state

    return invoke


@pytest.fixture
def runner(client):
    return SluiceRunner(client)


def outage():
    raise OSError("the model is down")


def failing_once():
    failures = [OSError("flaky")]

    def flaky() -> str:
        """Fails the first time."""
        if failures:
            raise failures.pop()
        return "fine"

    return flaky


def malformed(tool):
    return AIMessage("", invalid_tool_calls=[{"name": tool, "args": '{"order": ', "id": "bad", "error": "not JSON"}])


def graph_of(model, tools, *, first=None, last=None, **tool_node_options):
    """Returns the usual loop of a model and its tools, with nodes of code before and after it."""
    graph = StateGraph(MessagesState)
    graph.add_node("first", first or (lambda state: {}), retry_policy=RETRY)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode(tools), **tool_node_options)
    graph.add_node(finish).add_node("last", last or (lambda state: {})).add_edge("finish", "last")
    graph.add_edge(START, "first").add_edge("first", "model").add_edge("tools", "model")
    return graph.add_conditional_edges("model", tools_condition, {"tools": "tools", END: "finish"})


def caller(middleware):
    tools = {tool.name: tool for tool in middleware.tools}
    return lambda name, arguments: tools[name].invoke(arguments)


# An agent that has not finished does not commit.


@pytest.mark.parametrize("saver", [None, InMemorySaver])
@pytest.mark.parametrize("pause", [{"interrupt_after": ["tools"]}, {"interrupt_before": ["last"]}])
def test_a_static_interrupt_does_not_commit(run, middleware, order, pause, saver):
    graph = graph_of(chat_model([[("charge", order.text())], "Charged."]), middleware.tools)
    with pytest.raises(sluice.SluiceError, match="interrupted"):
        run(graph.compile(checkpointer=saver and saver(), **pause), THREAD)
    assert order.settled() == UNDONE


def test_an_interrupt_in_a_subgraph_does_not_commit(run, middleware, order):
    inner = graph_of(chat_model([[("charge", order.text())], "Charged."]), middleware.tools)
    outer = StateGraph(MessagesState).add_node("inner", inner.compile(interrupt_before=["last"]))
    with pytest.raises(sluice.SluiceError, match="interrupted"):
        run(outer.add_edge(START, "inner").compile())
    assert order.settled() == UNDONE


@pytest.mark.parametrize("sluice_is", ["first", "last", "absent"])
@pytest.mark.parametrize("stop", ["outage", "model limit", "tool limit", "token limit"])
def test_an_agent_that_is_stopped_does_not_commit(run, middleware, order, stop, sluice_is):
    book = [("book", order.text())]
    others, second_turn = {
        "outage": ([ModelRetryMiddleware(max_retries=0)], outage),
        "model limit": ([ModelCallLimitMiddleware(run_limit=1)], book),
        "tool limit": ([ToolCallLimitMiddleware(run_limit=1, exit_behavior="end")], book),
        "token limit": ([], AIMessage("Now I will b", response_metadata={"finish_reason": "length"})),
    }[stop]
    stack = {"first": [middleware, *others], "last": [*others, middleware], "absent": others}[sluice_is]
    tools = middleware.tools if sluice_is == "absent" else []
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(create_agent(chat_model([[("charge", order.text())], second_turn]), tools, middleware=stack))
    assert order.settled() == UNDONE


def test_a_sub_agent_that_is_stopped_does_not_commit(run, middleware, order):
    stack = [middleware, ModelCallLimitMiddleware(run_limit=1)]
    clerk = create_agent(chat_model([[("charge", order.text())]]), middleware=stack)

    def ask(tx) -> str:
        """Asks the clerk."""
        return middleware.invoke(tx, clerk, {"messages": "Ship it."})["messages"][-1].text

    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(create_agent(chat_model([[("ask", {})], "Shipped."]), tools(ask), middleware=[middleware]))
    assert order.settled() == UNDONE


def test_a_malformed_call_is_a_tool_result(run, middleware, order):
    model = chat_model([[("charge", order.text())], malformed("book"), [("book", order.text())], "Shipped."])
    run(create_agent(model, middleware=[middleware]))
    assert len(model.shown[2]) == 2
    assert order.settled() == (10, ["charge()", "book()"])


def test_a_graph_that_ends_at_a_malformed_call_does_not_commit(run, middleware, order):
    with pytest.raises(sluice.SluiceError, match="malformed"):
        run(graph_of(chat_model([[("charge", order.text())], malformed("book")]), middleware.tools).compile())
    assert order.settled() == UNDONE


@pytest.mark.parametrize("declares", [False, True])
def test_a_graph_that_ends_after_its_tools_commits_only_if_its_code_says_so(run, middleware, order, declares):
    model = chat_model([[("charge", order.text())]])
    graph = StateGraph(MessagesState).add_edge(START, "model")
    steps = [("model", lambda state: {"messages": [model.invoke(state["messages"])]})]
    steps += [("tools", ToolNode(middleware.tools)), ("last", lambda _: middleware.finish() if declares else None)]
    if declares:
        run(graph.add_sequence(steps).compile(), require=["charge"])
    else:
        with pytest.raises(sluice.SluiceError, match=r"finish\(\)"):
            run(graph.add_sequence(steps).compile())
    assert order.settled() == ((10, ["charge()"]) if declares else UNDONE)


class Shipped(BaseModel):
    """The final answer."""

    count: int


@pytest.mark.parametrize("ending", ["Shipped", "done"])
def test_a_structured_answer_or_a_direct_tool_is_a_finish(run, middleware, order, ending):
    @tool(return_direct=True)
    def done(count: int) -> str:
        """Ends the work."""
        return "done"

    script = [[("get", order.key())], meanwhile(lambda: order.overwrite(20), [(ending, {"count": 10})])]
    model = chat_model([[("book", order.text())], *script, [(ending, {"count": 20})]])
    state = run(create_agent(model, [done], middleware=[middleware], response_format=ToolStrategy(Shipped)))
    assert state.get("structured_response") == (Shipped(count=20) if ending == "Shipped" else None)
    assert order.settled() == (20, ["book()"])


def test_an_answer_beside_a_refusal_does_not_commit(run, middleware, order):
    model = chat_model([[("charge", order.text())], [("reserve", order.key(qty=11)), ("Shipped", {"count": 11})]])
    with pytest.raises(sluice.SluiceError, match="was not told"):
        run(create_agent(model, middleware=[middleware], response_format=ToolStrategy(Shipped)))
    assert order.settled() == UNDONE


def test_a_refusal_of_a_call_from_code_is_raised(run, middleware, order):
    def first(state):
        caller(middleware)("charge", order.text())
        caller(middleware)("reserve", order.key(qty=11))

    with pytest.raises(sluice.RefusedError):
        run(graph_of(chat_model(["Shipped."]), middleware.tools, first=first).compile())
    assert order.settled() == UNDONE


# Each effect is made once.


def test_a_repair_does_not_repeat_the_effects_of_code_nodes(run, middleware, order):
    call = caller(middleware)

    def first(state):
        call("charge", order.text())
        call("email", order.text("begun"))

    def last(state):
        call("email", order.text(state["messages"][-1].text))
        return {"messages": [AIMessage("Mailed.")]}

    model = chat_model([[("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20"])
    assert run(graph_of(model, middleware.tools, first=first, last=last).compile())["sluice"].repairs == 1
    assert order.settled() == (20, ["charge()", "email(begun)", "email(20)"])


def test_a_repair_does_not_repeat_calls_that_a_code_node_writes_into_the_conversation(run, middleware, order):
    charge = next(tool for tool in middleware.tools if tool.name == "charge")

    def first(state):
        call = {"type": "tool_call", "name": "charge", "args": order.text(), "id": uuid.uuid4().hex}
        return {"messages": [AIMessage("", tool_calls=[call]), charge.invoke(call)]}

    model = chat_model([[("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20"])
    assert run(graph_of(model, middleware.tools, first=first).compile())["sluice"].repairs == 1
    assert order.settled() == (20, ["charge()"])


def test_a_retried_tool_node_does_not_repeat_the_other_calls(run, middleware, order):
    model = chat_model([[("charge", order.text()), ("book", order.text()), ("flaky", {})], "Shipped."])
    run(graph_of(model, [*middleware.tools, tool(failing_once())], retry_policy=RETRY).compile())
    assert order.settled() == (10, ["charge()", "book()"])


def test_a_model_that_reuses_an_id_makes_a_new_call(run, middleware, order):
    def take(qty):
        return AIMessage("", tool_calls=[{"name": "reserve", "args": order.key(qty=qty), "id": "call_0"}])

    run(graph_of(chat_model([take(1), take(2), "Took three."]), middleware.tools).compile())
    assert order.settled() == (7, [])


def test_a_code_node_that_is_retried_after_its_charge_does_not_commit(run, middleware, order):
    flaky = failing_once()

    def first(state):
        caller(middleware)("charge", order.text())
        flaky()

    with pytest.raises(sluice.SluiceError, match="after it had changed something"):
        run(graph_of(chat_model(["Shipped."]), middleware.tools, first=first).compile())
    assert order.settled() == UNDONE


def test_a_sub_agent_that_is_retried_after_its_charge_does_not_commit(run, middleware, order):
    charge = [("charge", order.text())]
    clerk = create_agent(chat_model([charge, outage, charge, "Charged."]), middleware=[middleware])

    def ask(tx) -> str:
        """Asks the clerk."""
        return middleware.invoke(tx, clerk, {"messages": "Charge it."})["messages"][-1].text

    retry = ToolRetryMiddleware(max_retries=1, initial_delay=0)
    with pytest.raises(OSError, match="the model is down"):
        run(create_agent(chat_model([[("ask", {})], "Shipped."]), tools(ask), middleware=[retry, middleware]))
    assert order.settled() == UNDONE


def test_a_turn_is_made_in_the_models_order_so_a_repair_finds_it_recorded(run, middleware, order):
    texts = [str(n) for n in range(8)]
    script = [[("email", order.text(text)) for text in texts], [("get", order.key())]]
    model = chat_model([*script, meanwhile(lambda: order.overwrite(20), "10"), "20"])
    run(create_agent(model, middleware=[middleware]))
    assert len(model.shown) == 4
    assert order.settled() == (20, [f"email({text})" for text in texts])


def test_a_recorded_function_cannot_hide_calls(run, middleware, order):
    @sluice.App().recorded
    def pay() -> str:
        return caller(middleware)("charge", order.text())

    with pytest.raises(sluice.AbortedError, match="charge needs a tx"):
        run(create_agent(chat_model([[("pay", {})], "Paid."]), tools(pay), middleware=[middleware]))
    assert order.settled() == (10, [])


def test_cached_nodes_and_streaming_are_refused(run, middleware, order):
    graph = graph_of(chat_model([[("charge", order.text())]]), middleware.tools)
    with pytest.raises(sluice.SluiceError, match="without a cache"):
        run(graph.compile(cache=InMemoryCache()))
    with pytest.raises(TypeError, match="needs a tx"):
        list(graph.compile().stream({"messages": "Ship it."}))
    assert order.settled() == (10, [])


# Input and history.


class OrderState(MessagesState):
    qty: int


def test_all_of_the_input_identifies_a_workflow(run, middleware):
    graph = StateGraph(OrderState).add_node("done", lambda _: SluiceMiddleware().finish())
    agent = graph.add_edge(START, "done").compile()
    run(agent, input={"messages": [HumanMessage("Ship.", id="a")], "qty": 1})
    assert run(agent, input={"messages": [HumanMessage("Ship.", id="b")], "qty": 1})["sluice"].repeat
    for other in ({"messages": "Ship.", "qty": 2}, {"messages": [("system", "Ship.")], "qty": 1}):
        with pytest.raises(sluice.SluiceError) as raised:
            run(agent, input=other)
        assert raised.value.code == sluice.Code.ID_REUSED


def test_a_thread_keeps_nothing_of_an_aborted_run(run, middleware, order):
    script = [[("charge", order.text("a"))], outage, [("charge", order.text("b"))], "Charged."]
    model = chat_model(script)
    agent = create_agent(model, middleware=[middleware], checkpointer=InMemorySaver())
    with pytest.raises(OSError):
        run(agent, THREAD)
    assert agent.get_state(THREAD).values == {}
    state = run(agent, THREAD)
    assert model.shown[2] == [] and agent.get_state(THREAD).values["messages"] == state["messages"]


def test_a_checkpointer_that_fails_does_not_hide_the_commit(run, middleware, order):
    class Full(InMemorySaver):
        def put(self, config, *arguments):
            if not config["configurable"]["checkpoint_ns"]:  # the history, and not the claim before the commit
                raise OSError("the disk is full")
            return super().put(config, *arguments)

    agent = create_agent(
        chat_model([[("book", order.text())], "Booked."]), middleware=[middleware], checkpointer=Full()
    )
    with pytest.raises(sluice.CommittedError, match="disk is full"):
        run(agent, THREAD)
    assert order.settled() == (10, ["book()"])


# The OpenAI Agents SDK.


def test_a_repair_does_not_force_a_tool_choice_again(runner, order):
    def respond(call):
        answers = [item["output"] for item in call.input if "output" in item]
        if call.model_settings.tool_choice == "book":
            turn = [("book", order.text())]
        elif len(answers) == 1:
            turn = [("get", order.key())]
        else:
            turn = answers[1]
            if turn == "10":
                order.overwrite(20)
        return agents_output(turn)

    model, forced = ScriptedModel([ModelStep.respond(respond)] * 9), agents.ModelSettings(tool_choice="book")
    agent = agents.Agent(name="shipper", model=model, tools=runner.tools, model_settings=forced)
    assert runner.run_sync(agent, "Ship it.", id=order.id).final_output == "20"
    assert (len(model.calls), order.settled()) == (4, (20, ["book()"]))


def test_a_recorded_tool_runs_once_through_a_repair(runner, order):
    notes = []

    @sluice.App().recorded
    async def note(text: str) -> int:
        notes.append(text)
        return len(notes)

    script = [[("note", {"text": "a"})], [("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20"]
    agent = agents.Agent(name="shipper", model=agents_model(script), tools=[*agents_tools(note), *runner.tools])
    assert (runner.run_sync(agent, "Ship it.", id=order.id).final_output, notes) == ("20", ["a"])


def test_a_nested_agent_commits_only_if_it_finishes(runner, order):
    def ship(last_turn):
        clerk = agents.Agent(name="clerk", tools=runner.tools)
        clerk.model = agents_model([[("charge", order.text())], last_turn])
        model = agents_model([[("ask", {"input": "Ship it."})], "Shipped."])
        runner.run_sync(agents.Agent(name="boss", model=model, tools=[clerk.as_tool("ask", "")]), "Go.", id=order.id)

    with pytest.raises(sluice.SluiceError, match="nested agent did not finish"):
        ship(outage)
    assert order.settled() == UNDONE
    ship("Charged.")
    assert order.settled() == (10, ["charge()", "refund()", "charge()"])


def test_an_agent_that_cannot_be_watched_changes_nothing(runner, order):
    clerk = agents.Agent(name="clerk", model=agents_model([[("charge", order.text())], "Done."]), tools=runner.tools)

    @agents.function_tool
    async def ask() -> str:
        return (await agents.Runner.run(clerk, "Ship it.")).final_output

    boss = agents.Agent(name="boss", model=agents_model([[("ask", {})], "Shipped."]), tools=[ask])
    with pytest.raises(sluice.AbortedError, match=r"runner.run\(tx, agent, input\)"):
        runner.run_sync(boss, "Go.", id=order.id)
    assert order.settled() == (10, [])


def test_an_agent_that_stops_at_a_tool_commits_unless_a_call_did_nothing(runner, order):
    def ship(*calls):
        model = ScriptedModel([[function_call("charge", json.dumps(order.text()), call_id="1"), *calls]])
        agent = agents.Agent(name="shipper", model=model, tools=runner.tools, tool_use_behavior="stop_on_first_tool")
        runner.run_sync(agent, "Ship it.", id=order.id)

    with pytest.raises(sluice.SluiceError, match="was not told"):
        ship(function_call("book", '{"order": ', call_id="2"))
    assert order.settled() == UNDONE
    ship()
    assert order.settled() == (10, ["charge()", "refund()", "charge()"])


def test_a_run_that_is_out_of_turns_does_not_commit(runner, order):
    agent = agents.Agent(name="shipper", model=agents_model([[("charge", order.text())]]), tools=runner.tools)
    ship = functools.partial(runner.run_sync, agent, "Ship it.", id=order.id, max_turns=1)
    with pytest.raises(sluice.SluiceError, match="error_handlers cannot be used"):
        ship(error_handlers={"max_turns": lambda _: "Sorry."})
    with pytest.raises(agents.MaxTurnsExceeded):
        ship()
    assert order.settled() == UNDONE


def test_a_session_that_fails_does_not_hide_the_commit(runner, order):
    class Full(agents.SQLiteSession):
        async def add_items(self, items):
            raise OSError("the disk is full")

    agent = agents.Agent(name="shipper", model=agents_model([[("book", order.text())], "Booked."]), tools=runner.tools)
    with pytest.raises(sluice.CommittedError, match="disk is full") as raised:
        runner.run_sync(agent, "Ship it.", id=order.id, session=Full("1"))
    assert (raised.value.result.value, order.settled()) == ("Booked.", (10, ["book()"]))
