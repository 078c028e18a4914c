"""Agents inside an app's workflows, with its functions as their tools. See test_agents.py for scripts."""

import itertools
import os
import threading

import agents
import pytest
from agents.testing import ScriptedModel, function_call
from conftest import MAX_WAIT_SECONDS
from langchain.agents import create_agent
from langchain_core.tools import tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from pydantic_ai import Agent, CallDeferred
from test_agent_hazards import RETRY, THREAD, UNDONE, failing_once, graph_of
from test_agents import agents_model, agents_output, chat_model, finish, looping, meanwhile, pydantic_model

import sluice
from sluice import langchain, openai_agents
from sluice.langchain import SluiceMiddleware, node
from sluice.openai_agents import SluiceRunner
from sluice.pydantic_ai import run_sync, tools


def make_app():
    return sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS)


def paused(handle):
    status = handle.status(MAX_WAIT_SECONDS)
    assert status.state == "PAUSED", status
    return status


@pytest.fixture
def app():
    with make_app() as app:
        yield app


@pytest.fixture
def add(app, order):
    """A function that adds its argument to a record, and returns the sum."""
    counts = app.records("counts", int)

    @app.transactional
    def add(tx, amount: int) -> int:
        """Adds to the count."""
        counts.set(tx, order.id, counts.get(tx, order.id, 0) + amount)
        return counts.get(tx, order.id)

    return add


def count_of(app, add):
    return app.run(lambda tx: add(tx, 0)).value


@pytest.fixture
def submit(app, order):
    return lambda function: app.workflow(name="w" + order.id)(function).start()


@pytest.mark.parametrize("retried", ["a node", "the tools"])
def test_a_retry_does_not_run_a_transactional_function_twice(app, add, retried):
    middleware, flaky = SluiceMiddleware(), failing_once()

    def first(tx, state):
        add(tx, 1)
        flaky()

    if retried == "a node":
        graph = graph_of(chat_model(["Done."]), [], first=node(first))
    else:
        model = chat_model([[("add", {"amount": 1}), ("flaky", {})], "Done."])
        graph = graph_of(model, [*langchain.tools(add), tool(flaky)], retry_policy=RETRY)
    app.run(lambda tx: middleware.invoke(tx, graph.compile(), {"messages": "Add."}) and None)
    assert count_of(app, add) == 1


def test_a_tool_that_writes_within_a_transactional_function_writes_again_in_a_repair(app, add, order):
    script = [[("add", {"amount": 1})], "Added."]
    agent = Agent(pydantic_model(script), tools=tools(add))

    @app.transactional
    def delegate(tx) -> None:
        add(tx, 0)  # so that the tool finds its record at hand, and makes no call
        run_sync(tx, agent, "Add one.")

    def function(tx):
        delegate(tx)
        if tx.call("get", order.key()) == 10:
            order.overwrite(20)
        tx.call("put", order.key(value=0))

    assert (app.client.run(function, id=order.id).repairs, count_of(app, add)) == (1, 1)


def test_a_graph_of_ones_own_records_its_tools(app, order):
    middleware, notes = SluiceMiddleware(app.client, ["get"]), itertools.count()
    model = chat_model([[("note", {}), ("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20"])
    (note,) = langchain.tools(sluice.App().recorded(lambda: next(notes)), name="note")
    graph = StateGraph(MessagesState)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([note, *middleware.tools], wrap_tool_call=middleware.wrap_tool_call))
    agent = looping(graph).compile()
    result = app.run(lambda tx: middleware.invoke(tx, agent, {"messages": "Count."})["messages"][-1].text)
    assert (result.value, next(notes)) == ("20", 1)


@pytest.mark.parametrize("answer", [True, False])
def test_a_static_interrupt_pauses_a_submitted_workflow(app, submit, order, answer):
    middleware = SluiceMiddleware(app.client, ["charge"])

    def think(state):
        turn = [("charge", order.text())] if len(state["messages"]) == 1 else "Charged."
        return {"messages": [reply(turn)]}

    def reply(turn) -> dict:
        calls = [] if isinstance(turn, str) else [{"name": name, "args": args, "id": "1"} for name, args in turn]
        return {"role": "ai", "content": "" if calls else turn, "tool_calls": calls}

    graph = StateGraph(MessagesState).add_node("model", think).add_node("tools", ToolNode(middleware.tools))
    agent = looping(graph, lambda _: middleware.finish()).compile(interrupt_after=["tools"])
    handle = submit(
        lambda tx: middleware.invoke(tx, agent, {"messages": "Charge."}, require=["charge"])["messages"][-1].text
    )
    app.answer(paused(handle), answer)
    if answer:
        assert (handle.result(MAX_WAIT_SECONDS), order.settled()) == ("Charged.", (10, ["charge()"]))
    else:
        with pytest.raises(sluice.FailedError, match="did not let the graph continue"):
            handle.result(MAX_WAIT_SECONDS)
        assert order.settled() == UNDONE


@pytest.mark.parametrize("way", ["plain", "async", "with a history", "in a subgraph"])
def test_a_static_interrupt_shows_the_calls_that_will_be_made(app, submit, order, way):
    """Another model has spoken since the one that asked for the call, and a node has rewritten the call."""
    middleware = SluiceMiddleware(app.client, ["charge"])

    def think(state):
        turn = [("charge", order.text("5"))] if len(state["messages"]) == 1 else "Charged."
        return {"messages": [chat_model([turn]).invoke(state["messages"])]}

    def review(state):
        chat_model(["Fine."]).invoke("Is this fine?")
        asked = state["messages"][-1]
        calls = [{**call, "args": order.text("500")} for call in asked.tool_calls]
        return {"messages": [asked.model_copy(update={"tool_calls": calls})]}

    graph = StateGraph(MessagesState).add_node("model", think).add_node("review", review).add_node(finish)
    graph.add_node("tools", ToolNode(middleware.tools))
    graph.add_edge(START, "model").add_edge("review", "tools").add_edge("tools", "model")
    graph.add_conditional_edges("model", tools_condition, {"tools": "review", END: "finish"})
    agent = graph.compile(InMemorySaver() if way == "with a history" else None, interrupt_before=["tools"])
    if way == "in a subgraph":
        agent = StateGraph(MessagesState).add_sequence([("inner", agent), finish]).add_edge(START, "inner").compile()

    def work(tx):
        middleware.invoke(tx, agent, {"messages": "Charge."}, THREAD)

    async def work_async(tx):
        await middleware.ainvoke(tx, agent, {"messages": "Charge."})

    handle = submit(work_async if way == "async" else work)
    status = paused(handle)
    assert status.question == {"continue_with": [{"tool": "charge", "arguments": order.text("500")}]}
    app.answer(status, True)
    handle.result(MAX_WAIT_SECONDS)
    assert order.settled() == (10, ["charge(500)"])


@pytest.mark.parametrize("kept_in", ["messages", "private"])
def test_a_static_interrupt_after_the_tools_shows_their_calls_despite_a_router(app, submit, order, kept_in):
    """The router's structured output is a call that is in no state, and is never made."""
    middleware = SluiceMiddleware(app.client, ["charge"])

    class State(MessagesState):
        private: list

    def think(state):
        chat_model([[("Route", {"desk": "sales"})]]).invoke("Which desk?")
        return {kept_in: [chat_model([[("charge", order.text("500"))]]).invoke(state["messages"])]}

    graph = StateGraph(State).add_node("model", think)
    graph.add_node("tools", ToolNode(middleware.tools, messages_key=kept_in))
    graph.add_node("end", lambda _: middleware.finish())
    graph.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "end")

    def work(tx):
        middleware.invoke(tx, graph.compile(interrupt_after=["tools"]), {"messages": "Charge."}, require=["charge"])

    handle = submit(work)
    status = paused(handle)
    assert {"tool": "charge", "arguments": order.text("500")} in status.question["continue_with"]
    app.answer(status, True)
    handle.result(MAX_WAIT_SECONDS)
    assert order.settled() == (10, ["charge(500)"])


def test_a_deferred_call_gets_its_result_from_a_person(app, submit):
    def colour() -> str:
        raise CallDeferred

    shown = []
    agent = Agent(pydantic_model([[("colour", {})], "Painted."], shown), tools=[colour])
    handle = submit(lambda tx: run_sync(tx, agent, "Paint it.").output)
    status = paused(handle)
    assert status.question == {"result_of": "colour", "arguments": {}}
    app.answer(status, "red")
    assert (handle.result(MAX_WAIT_SECONDS), shown) == ("Painted.", [[], ["red"]])


def test_a_workflow_runs_one_agent_on_a_thread(app):
    middleware = SluiceMiddleware()
    agent = create_agent(chat_model(["One.", "Two.", "Three."]), middleware=[middleware], checkpointer=InMemorySaver())

    def ask(tx, times):
        return [middleware.invoke(tx, agent, {"messages": "Count."}, THREAD)["messages"][-1].text for _ in range(times)]

    with pytest.raises(sluice.AbortedError, match="only one agent on a thread"):
        app.run(lambda tx: ask(tx, 2))
    assert app.run(lambda tx: ask(tx, 1), max_attempts=1).value == ["Two."]
    assert [message.text for message in agent.get_state(THREAD).values["messages"]] == ["Count.", "Two."]


def test_a_result_that_cannot_be_copied_is_not_recorded(app):
    class Handle(str):
        def __deepcopy__(self, memo):
            return threading.Lock().__reduce_ex__(4)

    agent = Agent(pydantic_model([[("open", {})], "Opened."]))
    agent.tool_plain(name="open")(lambda: Handle("a file"))
    assert app.run(lambda tx: run_sync(tx, agent, "Open it.").output).value == "Opened."


@pytest.mark.parametrize("streamed", [False, True])
def test_an_abort_leaves_the_agents_sdk(app, order, streamed):
    runner = SluiceRunner(app.client, ["charge"])
    model = agents_model([[("charge", order.text())], [("abort_workflow", {"reason": "sold out"})]])
    agent = agents.Agent(name="clerk", model=model, tools=runner.tools)
    with pytest.raises(sluice.AbortedError, match="sold out"):
        runner.run_sync(agent, "Ship it.", id=order.id, on_event=[].append if streamed else None)
    assert order.settled() == UNDONE


def test_a_function_that_returns_an_object_is_not_taken_for_a_replaced_result(app, add):
    def count(tx, amount: int) -> dict:
        return {"sum": add(tx, amount)}

    runner = SluiceRunner()
    model = ScriptedModel([[function_call("count", '{"amount": 2}', call_id="1")], agents_output("Two.")])
    app.run(
        lambda tx: (
            runner.run_sync(
                tx, agents.Agent(name="clerk", model=model, tools=openai_agents.tools(count)), "Add."
            ).final_output
        )
    )
    assert count_of(app, add) == 2


def test_a_submitted_agent_is_shown_a_read_functions_error_and_code_outlives_it():
    app = sluice.App(os.environ["FUNCTIONS_GATEWAYS"], connect_timeout=MAX_WAIT_SECONDS)
    shown, runs = [], itertools.count(1)

    @app.read(resources=[])
    def track_parcel(parcel: str) -> int:
        """Finds a parcel."""
        if parcel != "3":
            raise ConnectionResetError(f"no answer about {parcel}")
        return 3

    @app.workflow
    def find_parcel(tx) -> int:
        model = pydantic_model([[("track_parcel", {"parcel": "x"})], "Not found."], shown)
        run_sync(tx, Agent(model, tools=tools(track_parcel)), "Find it.")
        return track_parcel(tx, str(next(runs)))

    with app:
        assert find_parcel.start().result(MAX_WAIT_SECONDS) == 3
    assert "no answer about x" in str(shown)


def test_a_nested_agent_goes_on_after_an_approval_and_is_not_taken_for_a_retry(app, add, submit):
    runner, session = SluiceRunner(), agents.SQLiteSession("1")
    ship = agents.function_tool(lambda: "shipped", name_override="ship", needs_approval=True)
    script = [[("add", {"amount": 1})], [("ship", {})], "Shipped."]
    clerk = agents.Agent(name="clerk", model=agents_model(script), tools=[*openai_agents.tools(add), ship])
    model = agents_model([[("ask", {"input": "Ship it."})], "Done."])
    boss = agents.Agent(name="boss", model=model, tools=[clerk.as_tool("ask", "Asks the clerk.")])

    async def work(tx) -> str:
        return (await runner.run(tx, boss, "Ship it.", session=session)).final_output

    handle = submit(work)
    app.answer(paused(handle), True)
    assert (handle.result(MAX_WAIT_SECONDS), count_of(app, add)) == ("Done.", 1)
