"""Which of a model's calls are repeats. See test_agent_contract.py for the plain cases."""

import json
import threading
from contextlib import nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import pydantic
import pytest
from agents import RunContextWrapper
from conftest import MAX_WAIT_SECONDS
from langchain.agents import AgentState, create_agent
from langchain.agents.middleware import ModelCallLimitMiddleware, wrap_model_call
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.tools import InjectedToolArg, InjectedToolCallId
from langgraph.func import entrypoint, task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import InjectedState, ToolNode, ToolRuntime
from langgraph.types import Command, Send, interrupt
from pydantic_ai import Agent, RunContext
from pydantic_ai.messages import ModelRequest, ModelResponse, TextPart, ToolCallPart, ToolReturnPart, UserPromptPart
from test_agent_contract import LangChain, OpenAIAgents, PydanticAI, adapter, play, provider  # noqa: F401
from test_agent_functions import add, app, count_of, paused, submit  # noqa: F401
from test_agent_graphs import asking, middleware, sequence
from test_agent_hazards import RETRY, failing_once
from test_agents import chat_model, finish, looping, pydantic_model

import sluice
from sluice import pydantic_ai
from sluice.langchain import SluiceMiddleware, tools

# ruff: noqa: F811


def running(graph):
    return lambda tx: middleware.invoke(tx, graph, {"messages": "Go."}) and None


def pay(tx, order: str, text: str) -> None:
    tx.call("charge", {"order": order, "text": text})


def calling(tool, *arguments, id="call_0"):
    return AIMessage("", tool_calls=[{"name": tool, "args": each, "id": id} for each in arguments])


@pytest.mark.parametrize("change", ["a call with no resources", "a record", "after_commit"])
def test_any_change_puts_a_repeat_in_doubt(adapter, play, app, order, change):
    notes = app.records("lines", int)

    def between(tx) -> None:
        if change == "a record":
            notes.set(tx, order.id, 1)
        elif change == "after_commit":
            tx.after_commit(print)
        else:
            tx.call("book", order.text())

    charge = [("charge", order.text())]
    with in_doubt(True):
        play(adapter.workflow(between), charge, [("between", {})], charge, "Done.")
    assert order.settled() == (10, ["charge()", "refund()"])


def test_a_function_that_adds_to_its_own_write_is_not_run_again_for_what_it_read(adapter, play, app, add, order):
    prices = app.records("prices", int)

    def sell(tx) -> None:
        add(tx, prices.get(tx, order.id, 1))

    def reprice(tx) -> None:
        prices.set(tx, order.id, 2)

    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(sell, reprice), [("sell", {}), ("reprice", {})], [("sell", {})], "Done.")
    assert count_of(app, add) == 0


def test_a_deposit_is_not_made_again_because_its_account_has_changed(adapter, play, app, order):
    accounts = app.records("deposit_accounts", dict)
    app.run(lambda tx: accounts.set(tx, order.id, {"balance": 0}))

    def deposit(tx) -> None:
        accounts.update(tx, order.id, balance=accounts.get(tx, order.id)["balance"] + 10)

    def note(tx) -> None:
        accounts.update(tx, order.id, note="paid")

    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(deposit, note), [("deposit", {}), ("note", {}), ("deposit", {})], "Done.")


def test_a_function_does_not_inherit_repeat_from_the_tools_that_it_calls(adapter, play, order):
    def pay_order(tx) -> None:
        tx.call("charge", order.text(), repeat=True)

    play(adapter.workflow(pay_order), [("pay_order", {})], [("pay_order", {})], "Done.")
    assert order.settled() == (10, ["charge()"])


@pytest.mark.parametrize("tool", ["reserve", "checkout"])
def test_a_call_is_no_repeat_once_a_tool_has_changed_its_resources(adapter, play, order, tool):
    def checkout(tx, key: str, qty: int) -> None:
        pay(tx, order.id, str(tx.call("get", order.key())))

    again = (tool, order.key(qty=1))
    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(checkout), [again, ("put", order.key(value=5)), again], "Done.")
    assert order.settled() == (10, ["charge(10)", "refund(10)"] if tool == "checkout" else [])


def test_a_change_after_a_repeat_leaves_it_a_repeat(adapter, play, order):
    play(adapter.workflow(), [("reserve", order.key(qty=qty)) for qty in (1, 1, 2)], "Done.")
    assert order.settled() == (7, [])


@pytest.mark.parametrize("separate", [False, True])
def test_a_loop_that_forgets_its_calls_does_not_charge_twice(app, order, separate):
    model = chat_model([[("buy", {})], [("buy", {})], "Done."])

    def buy(tx) -> None:
        tx.call("charge", order.text("tea"), repeat=True)

    def forgetful(state):
        chat_model(["So far, so good."]).invoke(state["messages"])
        return {"messages": [model.invoke("So far, so good.")]}

    loop = looping(StateGraph(MessagesState).add_node("model", forgetful).add_node(ToolNode(tools(buy)))).compile()

    def work(tx):
        with sluice.separate_tasks() if separate else nullcontext():
            running(loop)(tx)

    with pytest.raises(sluice.AbortedError, match="without knowing"):
        app.run(work)
    assert order.settled() == (10, ["charge(tea)", "refund(tea)"])


@pytest.mark.parametrize("how", ["invoked twice", "twice in a node", "sent to twice"])
def test_a_graph_that_is_run_for_each_task_charges_for_each(app, order, how):
    def buy(tx) -> None:
        tx.call("charge", order.text("tea"), repeat=True)

    def ask(state):
        turn = "Done." if state["messages"][-1].type == "tool" else [("buy", {})]
        return {"messages": [chat_model([turn]).invoke(state["messages"])]}

    loop = looping(StateGraph(MessagesState).add_node("model", ask).add_node(ToolNode(tools(buy)))).compile()
    outer = StateGraph(MessagesState).add_node("done", lambda _: middleware.finish())
    tasks = [{"messages": text} for text in ("Ada's tea.", "Bob's tea.")]
    if how == "sent to twice":
        outer.add_node("clerk", loop).add_conditional_edges(START, lambda _: [Send("clerk", task) for task in tasks])
    else:
        outer.add_node("clerk", lambda _: [loop.invoke(task) for task in tasks][-1]).add_edge(START, "clerk")

    def work(tx):
        with sluice.separate_tasks():
            if how == "invoked twice":
                for each in tasks:
                    middleware.invoke(tx, loop, each)
            else:
                middleware.invoke(tx, outer.add_edge("clerk", "done").compile(), {"messages": "Go."})

    app.run(work)
    assert order.settled() == (10, ["charge(tea)", "charge(tea)"])


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("tasks", ["ask", "turn", "turn ask", "clerk", "clerk ask", "clerk turn ask"])
def test_a_loop_of_tasks_is_one_agent_and_each_task_with_a_loop_is_another(app, order, tasks, forgets):
    def buy(tx) -> None:
        tx.call("charge", order.text("tea"), repeat=True)

    def maybe_task(function):
        return (lambda given: task(function)(given).result()) if function.__name__ in tasks else function

    clerks = 2 if "clerk" in tasks and not forgets else 1
    model, node = chat_model([[("buy", {})], [("buy", {})], "Done."] * clerks), ToolNode(tools(buy))

    @maybe_task
    def ask(messages):
        return model.invoke(messages)

    @maybe_task
    def turn(messages):
        reply = ask(messages)
        return [reply, *node.invoke([reply])] if reply.tool_calls else []

    @maybe_task
    def clerk(messages):
        while more := turn(messages):
            messages = messages if forgets else messages + more

    @entrypoint()
    def shop(state):
        for number in range(clerks):
            clerk([f"Tea for table {number}."])
        middleware.finish()
        return {"messages": []}

    def work(tx):
        with sluice.separate_tasks():
            running(shop)(tx)

    with pytest.raises(sluice.AbortedError, match="without knowing") if forgets else nullcontext():
        app.run(work)
    assert order.settled() == (10, ["charge(tea)", "refund(tea)"] if forgets else ["charge(tea)"] * clerks)


def test_tasks_side_by_side_each_charge_before_either_has_read_its_result(app, order):
    abreast = threading.Barrier(2, timeout=MAX_WAIT_SECONDS)

    def buy(tx) -> None:
        tx.call("charge", order.text("tea"), repeat=True)

    @task
    def clerk(text):
        model = chat_model([calling("buy", {}, id=text), "Done."])
        reply = model.invoke(text)
        results = ToolNode(tools(buy)).invoke([reply])
        abreast.wait()
        return model.invoke([text, reply, *results])

    @entrypoint()
    def shop(state):
        answers = [future.result() for future in [clerk("ada"), clerk("bob")]]
        middleware.finish()
        return {"messages": answers}

    def work(tx):
        with sluice.separate_tasks():
            running(shop)(tx)

    app.run(work)
    assert order.settled() == (10, ["charge(tea)"] * 2)


def test_a_functions_own_write_does_not_make_its_search_stale(adapter, play, app, order):
    lines = app.records("lines", int)

    def append(tx, cents: int) -> None:
        lines.set(tx, f"{order.id}{len(lines.find(tx, prefix=order.id))}", cents)

    play(adapter.workflow(append), *[[("append", {"cents": 5})]] * 2, "Done.")
    assert app.run(lambda tx: len(lines.find(tx, prefix=order.id))).value == 1


@pytest.mark.parametrize("ids", ["left out", "all the same", "empty"])
@pytest.mark.parametrize("cause", ["a retry", "an interrupt"])
def test_a_node_that_runs_again_makes_no_call_again(app, add, submit, cause, ids):
    (add_tool,), flaky = tools(add), failing_once()

    def by_hand(state):
        results = []
        for call in state["messages"][-1].tool_calls:
            if call["args"]["amount"] == 100:
                flaky() if cause == "a retry" else interrupt("So much?")
            result = add_tool.invoke(call["args"]) if ids == "left out" else add_tool.invoke(call).content
            results.append(ToolMessage(result, tool_call_id=call["id"]))
        return {"messages": results}

    turn = calling("add", {"amount": 1}, {"amount": 10}, {"amount": 100}, id="" if ids == "empty" else "call_0")
    graph = StateGraph(MessagesState)
    graph.add_node("model", lambda state: asking("Done." if state["messages"][1:] else turn)(state))
    handle = submit(running(looping(graph.add_node("tools", by_hand, retry_policy=RETRY)).compile()))
    if cause == "an interrupt":
        app.answer(paused(handle), True)
    handle.result(MAX_WAIT_SECONDS)
    assert count_of(app, add) == 111


@pytest.mark.parametrize("injected", ["a field of the state", "by the node"])
def test_a_call_with_another_injected_value_is_not_taken_for_a_repeat(app, order, injected):
    class State(AgentState):
        guest: str

    def select(guest: str, id: Annotated[str, InjectedToolCallId]) -> Command:
        """Selects a guest."""
        return Command(update={"guest": guest, "messages": [ToolMessage("Selected.", tool_call_id=id)]})

    mark = InjectedToolArg if injected == "by the node" else InjectedState("guest")

    def bill(tx, guest: Annotated[str, mark]) -> None:
        pay(tx, order.id, guest)

    def by_hand(state):
        (call,) = state["messages"][-1].tool_calls
        return {"messages": [bill_tool.invoke({**call, "args": {"guest": guests.pop(0)}})]}

    (bill_tool,), guests, billing = tools(bill), ["ada", "bob", "bob"], [("bill", {})]
    if injected == "by the node":
        graph = StateGraph(MessagesState).add_node("model", asking(*[billing] * 3, "Done."))
        agent = looping(graph.add_node("tools", by_hand)).compile()
    else:
        script = [turn for guest in guests for turn in ([("select", {"guest": guest})], billing)]
        model = chat_model([*script, "Done."])
        agent = create_agent(model, [select, bill_tool], middleware=[middleware], state_schema=State)
    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        app.run(running(agent))
    assert order.settled() == (10, ["charge(ada)", "refund(ada)"])


@dataclass
class Desk:
    guest: str = "ada"
    connection: object = field(default_factory=object)


@pytest.mark.parametrize(("guest", "repeat"), [("ada", False), ("bob", False), ("bob", True)])
def test_a_call_is_a_repeat_only_in_the_same_context(adapter, play, app, order, guest, repeat):
    kind, member = {
        PydanticAI: (RunContext[Desk], "deps"),
        LangChain: (ToolRuntime[Desk], "context"),
        OpenAIAgents: (RunContextWrapper[Desk], "context"),
    }[type(adapter)]
    desk = Desk()

    def select() -> None:
        """Selects the next guest."""
        desk.guest = guest

    @app.transactional(repeat=repeat)
    def bill(tx, runtime: kind) -> None:
        pay(tx, order.id, getattr(runtime, member).guest)

    workflow = adapter.workflow(bill, plain=[select], **{member: desk})
    script = [("bill", {})], [("select", {})], [("bill", {})], "Done."
    if guest == "ada" or repeat:
        play(workflow, *script)
        assert order.settled() == (10, ["charge(ada)", "charge(bob)"][: 1 + repeat])
    else:
        with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
            play(workflow, *script)
        assert order.settled() == (10, ["charge(ada)", "refund(ada)"])


def test_an_agent_within_a_graph_is_one_conversation_though_its_history_is_summarized(app, order):
    @wrap_model_call
    def summarize(request, handler):
        return handler(request.override(messages=[chat_model(["So far, so good."]).invoke(request.messages)]))

    shop, charge = SluiceMiddleware(app.client, ["charge"]), [("charge", order.text())]
    agent = create_agent(chat_model([charge, charge, "Done."]), middleware=[summarize, shop])

    def work(tx):
        with sluice.separate_tasks():
            running(sequence(agent, finish))(tx)

    app.run(work)
    assert order.settled() == (10, ["charge()"])


def test_what_every_turn_changes_does_not_make_a_call_new(app, add):
    def count(
        tx,
        id: Annotated[str, InjectedToolCallId],
        state: Annotated[dict, InjectedState],
        messages: Annotated[list, InjectedState("messages")],
    ) -> int:
        return add(tx, 1)

    model = chat_model([[("count", {})], [("count", {})], "Done."])
    app.run(running(create_agent(model, tools(count), middleware=[middleware, ModelCallLimitMiddleware(run_limit=9)])))
    assert count_of(app, add) == 1


def test_a_reused_id_in_an_old_history_does_not_excuse_a_second_run(app, order):
    history = [
        ModelRequest([UserPromptPart("Pay for yesterday.")]),
        ModelResponse([ToolCallPart("pay", order.text("yesterday"), "call_0")]),
        ModelRequest([ToolReturnPart("pay", None, "call_0")]),
        ModelResponse([TextPart("Paid.")]),
    ]
    first, second = (ModelResponse([ToolCallPart("pay", order.text(text), "call_0")]) for text in ("tea", "Tea"))
    agent = Agent(pydantic_model([first, "Payed.", second, "Paid."]), tools=pydantic_ai.tools(pay))

    def until_well_spelled(tx):
        while pydantic_ai.run_sync(tx, agent, "Pay for tea.", message_history=history).output != "Paid.":
            pass

    with pytest.raises(sluice.AbortedError, match="without knowing"):
        app.run(until_well_spelled)
    assert order.settled() == (10, ["charge(tea)", "refund(tea)"])


@pytest.mark.parametrize("texts", [("tea", "jam"), ("tea", "tea")])
@pytest.mark.parametrize("calls", [1, 2])
def test_conversations_side_by_side_are_told_apart_though_their_calls_have_one_id(app, order, texts, calls):
    abreast = threading.Barrier(2, timeout=MAX_WAIT_SECONDS)

    def buy(tx, text: str) -> str:
        tx.call("charge", order.text(text), repeat=True)
        return text

    def clerk(text):
        ask = asking(*[calling("buy", {"text": text})] * calls, "Done.")
        loop = StateGraph(MessagesState).add_node(
            "model", lambda state: (abreast.wait(), ask(state), abreast.wait())[1]
        )
        return looping(loop.add_node(ToolNode(tools(buy)))).compile()

    graph = StateGraph(MessagesState).add_node("done", lambda _: middleware.finish())
    for name, text in zip(("ada", "bob"), texts, strict=True):
        graph.add_node(name, clerk(text)).add_edge(START, name)

    def both(tx):
        with sluice.separate_tasks():
            state = middleware.invoke(tx, graph.add_edge(["ada", "bob"], "done").compile(), {"messages": "Go."})
        return ["repeat" in message.text for message in state["messages"] if message.type == "tool"]

    with in_doubt(calls == 2):  # the later charge lies between the earlier one and its repeat
        assert app.run(both).value == [False] * 2
    effects = [f"{effect}({text})" for effect in ("charge", "refund")[:calls] for text in texts]
    assert sorted(order.settled()[1]) == sorted(effects)


TABLE = json.loads((Path(__file__).parents[2] / "scenarios/testdata/repeats.json").read_text())


def in_doubt(aborts):
    return pytest.raises(sluice.AbortedError, match="a repeat or a new call") if aborts else nullcontext()


@pytest.mark.parametrize("row", TABLE, ids=lambda row: row["name"])
def test_the_table_of_repeats(adapter, play, app, order, monkeypatch, row):
    catalog = ["get", "put", "reserve", "count_items", "set_items", "add_items", "set_gifts"]
    monkeypatch.setattr("test_agent_contract.CATALOG", catalog)
    carts = app.records("trolleys", int)

    def checkout(tx, key: str, qty: int, value: int) -> None:
        pay(tx, key, str(carts.get(tx, key)))

    def checkout_all(tx, key: str, qty: int, value: int) -> None:
        pay(tx, key, str(sum(carts.find(tx, prefix=key, limit=qty).values())))

    def fill(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, qty)

    def buy(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, qty)
        pay(tx, key, str(qty))

    def deposit(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, carts.get(tx, key) + qty)

    def top_up(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, tx.call("count_items", {"key": key}) + qty)

    def copy(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, tx.call("get", {"key": key}))

    def grow(tx, key: str, qty: int, value: int) -> None:
        if carts.get(tx, key):
            tx.call("add_items", {"key": key, "qty": qty})

    def refill(tx, key: str, qty: int, value: int) -> None:
        carts.set(tx, key, 5)
        tx.call("add_items", {"key": key, "qty": qty})

    def wrap(tx, key: str, qty: int, value: int) -> None:
        tx.call("set_gifts", {"key": key, "value": len(carts.find(tx, prefix=key))})

    functions = checkout, checkout_all, fill, buy, deposit, top_up, copy, grow, refill, wrap
    app.run(lambda tx: carts.set(tx, order.id, 1))
    turns = [[(tool, order.key(qty=int(n), value=int(n)))] for tool, n in map(str.split, row["calls"])]
    with in_doubt(row.get("aborts")):
        play(adapter.workflow(*functions), *turns, "Done.")
    assert order.settled() == (row.get("stock", 10), row.get("effects", []))
    assert app.run(lambda tx: carts.get(tx, order.id)).value == row.get("cart", 1)


@pytest.mark.parametrize("repeat", [False, True])
def test_a_patch_that_spells_out_another_default_is_no_repeat(adapter, play, app, order, repeat):
    customers = app.records("subscribers", dict)

    class Settings(pydantic.BaseModel):
        mail: bool = True
        texts: bool = True

    @app.transactional(repeat=repeat)
    def change(tx, customer: str, patch: Settings) -> None:
        customers.update(tx, customer, **patch.model_dump(exclude_unset=True))

    app.run(lambda tx: customers.set(tx, order.id, {"mail": False, "texts": False}))
    turns = [[("change", {"customer": order.id, "patch": {name: True}})] for name in ("mail", "texts")]
    with in_doubt(not repeat):
        play(adapter.workflow(change), *turns, "Done.")
    assert app.run(lambda tx: customers.get(tx, order.id)).value == {"mail": repeat, "texts": repeat}


def test_the_workflows_own_write_between_two_runs_of_a_conversation_is_a_change(app, order):
    carts = app.records("trolleys", int)

    def checkout(tx) -> None:
        pay(tx, order.id, str(carts.get(tx, order.id, 1)))

    agent = Agent(pydantic_model([[("checkout", {})], "Paid."] * 2), tools=pydantic_ai.tools(checkout))

    def work(tx):
        messages = pydantic_ai.run_sync(tx, agent, "Pay.").all_messages()
        carts.set(tx, order.id, 2)
        pydantic_ai.run_sync(tx, agent, "Pay for the new cart.", message_history=messages)

    with in_doubt(True):
        app.run(work)
