"""Mistakes with an `App` that would otherwise commit a stale value or a part of a workflow, or pass in silence."""

import asyncio
import contextlib
import functools
import inspect
import string
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import agents
import pytest
from conftest import MAX_WAIT_SECONDS
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, ModelCallLimitMiddleware
from pydantic_ai import Agent
from test_agent_functions import add, app, count_of, submit  # noqa: F401
from test_agents import ChatModel, agents_model, chat_model, pydantic_model
from test_durable import make_app, paused

import sluice
from sluice.langchain import SluiceMiddleware
from sluice.openai_agents import SluiceRunner
from sluice.pydantic_ai import Recorded

# ruff: noqa: F811


class Planner:
    def __init__(self, stock):
        self._stock, self.calls = stock, 0

    def think(self) -> int:
        self.calls += 1
        return self._stock + 1


def in_an_object(stock):
    planner = Planner(stock)

    def think() -> int:
        return planner.think()

    return think


def in_a_default(stock):
    def think(stock=stock) -> int:
        return stock + 1

    return think


def in_a_helper(stock):
    helper = functools.partial(lambda more: stock + more, 1)

    def think() -> int:
        return helper()

    return think


def in_a_librarys_object(stock):
    prompt = string.Template(str(stock))

    def think() -> int:
        return int(prompt.substitute()) + 1

    return think


def in_a_list_that_it_extends(stock):
    messages = [stock]

    def think() -> int:
        messages.append(1)
        return sum(messages)

    return think


def read_and_go_stale(tx, order):
    stock = tx.call("get", order.key())
    if stock == 10:
        order.overwrite(100)
    return stock


@pytest.mark.parametrize(
    "hide",
    [
        lambda v: Planner(v).think,
        in_an_object,
        in_a_default,
        in_a_helper,
        in_a_librarys_object,
        in_a_list_that_it_extends,
    ],
)
def test_a_step_that_holds_a_stale_value_is_run_again(client, order, hide):
    client.run(lambda tx: tx.call("put", order.key(value=sluice.step(hide(read_and_go_stale(tx, order))))), id=order.id)
    assert order.settled()[0] == 101


def test_a_step_that_holds_another_value_which_was_not_read_is_run_again(client, order):
    def function(tx):
        plan = sluice.step(Planner(tx.run).think)
        tx.call("put", order.key(value=read_and_go_stale(tx, order)))
        return plan

    assert client.run(function, id=order.id).value == 3


def test_a_clients_own_counter_does_not_keep_its_step_from_being_reused(client, order):
    planner = Planner(1)

    def function(tx):
        plan = sluice.step(planner.think)
        tx.call("put", order.key(value=read_and_go_stale(tx, order) + plan))

    assert (client.run(function, id=order.id).repairs, planner.calls) == (1, 1)


@pytest.mark.parametrize("forgotten", ["transactional", "irreversible", "submit_async"])
@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_forgotten_await_does_not_commit(forgotten):
    app = make_app(workflow_slots=0)

    async def work() -> None:
        pass

    if forgotten == "submit_async":
        call = app.workflow(work).submit_async
    else:
        call = getattr(app, forgotten)(work)
        app._declarations.clear()  # it is never called, and other tests' agents must not be given it
        assert inspect.iscoroutinefunction(call)

    async def function():
        call()

    with app, pytest.raises(sluice.AbortedError, match="work.* had not been awaited"):
        asyncio.run(app.run_async(function))


def test_a_call_from_a_thread_pool_does_not_commit_alone(app, add):
    with ThreadPoolExecutor() as pool:
        with pytest.raises(sluice.SluiceError, match="add was called outside a workflow"):
            app.run(lambda: pool.submit(add, 1).result())
        with pytest.raises(sluice.SluiceError, match="add was called outside a workflow"):
            pool.submit(add, 1).result()  # after the last workflow has ended
    assert count_of(app, add) == 0


def test_a_submission_says_whether_it_stands_alone(app, order):
    child = app.workflow(name="w" + order.id)(lambda: 7)
    with ThreadPoolExecutor() as pool, pytest.raises(sluice.SluiceError, match="use start in place of submit"):
        app.run(lambda: pool.submit(child.submit).result())
    with pytest.raises(sluice.SluiceError, match="use submit inside a workflow"):
        app.run(child.start)
    assert child.start().result(MAX_WAIT_SECONDS) == 7
    assert child.options(id=order.id).submit().result(MAX_WAIT_SECONDS) == 7


ADDING = [[("add", {"amount": 1})], "Added."]
MODELS = {"pydantic_ai": pydantic_model, "langchain": chat_model, "openai_agents": agents_model}


def run_agent(framework, model, tools, adapted):
    if framework == "pydantic_ai":
        asyncio.run(Agent(model, tools=tools, capabilities=[Recorded()] * adapted).run("Go."))
    elif framework == "langchain":
        middleware = SluiceMiddleware()
        agent = create_agent(model, tools, middleware=[middleware] * adapted)
        (functools.partial(middleware.invoke, agent) if adapted else agent.invoke)({"messages": "Go."})
    else:
        agent = agents.Agent(name="clerk", model=model, tools=list(map(agents.function_tool, tools)))
        (SluiceRunner() if adapted else agents.Runner).run_sync(agent, "Go.")


each_framework = pytest.mark.parametrize("framework", MODELS)


@each_framework
def test_an_agent_without_its_adapter_does_not_commit(app, add, framework):
    with pytest.raises(sluice.AbortedError, match="without Sluice's adapter"):
        app.run(lambda: run_agent(framework, MODELS[framework](ADDING), [add], False))
    assert count_of(app, add) == 0


@each_framework
@pytest.mark.parametrize("outer", MODELS)
def test_an_agent_without_its_adapter_does_not_commit_within_an_adapted_one(app, add, framework, outer):
    def delegate() -> str:
        """Has a clerk do it."""
        with contextlib.suppress(Exception):  # the clerk's model has no answer after its call
            run_agent(framework, MODELS[framework](ADDING[:1]), [add], False)
        return "The clerk was too busy."

    with pytest.raises(sluice.AbortedError):
        app.run(lambda: run_agent(outer, MODELS[outer]([[("delegate", {})], "Sorry."]), [delegate], True))
    assert count_of(app, add) == 0


def test_a_graph_without_its_adapter_does_not_commit_if_it_stops_quietly_within_a_tool(app, add):
    clerk = create_agent(chat_model(ADDING), [add], middleware=[ModelCallLimitMiddleware(run_limit=1)])

    def delegate() -> str:
        """Has a clerk do it."""
        return clerk.invoke({"messages": "Go."})["messages"][-1].text

    with pytest.raises(sluice.AbortedError, match="without Sluice's adapter"):
        app.run(lambda: run_agent("langchain", chat_model([[("delegate", {})], "Sorry."]), [delegate], True))
    assert count_of(app, add) == 0


@each_framework
@pytest.mark.parametrize("outer", MODELS)
def test_adapted_agents_may_be_nested(app, add, framework, outer):
    def delegate() -> str:
        """Has a clerk do it."""
        run_agent(framework, MODELS[framework](ADDING), [add], True)
        return "Done."

    app.run(lambda: run_agent(outer, MODELS[outer]([[("delegate", {})], "Done."]), [delegate], True))
    assert count_of(app, add) == 1


@each_framework
def test_a_whole_workflow_may_be_the_tool_of_any_agent(app, add, framework):
    @functools.wraps(add)
    def whole(amount):
        return app.run(lambda: add(amount)).value

    run_agent(framework, MODELS[framework](ADDING), [whole], False)
    assert count_of(app, add) == 1


chosen = None


@each_framework
@pytest.mark.parametrize("name", ["assign", "append", "assign_global"])
def test_a_tool_that_writes_a_variable_is_not_skipped(app, order, framework, name):
    model = MODELS[framework]([[(name, {})], "Chosen."])  # whose turns the repair takes from the record

    def function(tx):
        global chosen
        chosen, colour, cart = None, None, []

        def assign() -> None:
            """Chooses."""
            nonlocal colour
            colour = "red"

        def append() -> None:
            """Chooses."""
            cart.append("red")

        def assign_global() -> None:
            """Chooses."""
            global chosen
            chosen = "red"

        run_agent(framework, model, [assign, append, assign_global], True)
        tx.call("put", order.key(value=read_and_go_stale(tx, order)))
        return colour or chosen or "".join(cart)

    result = app.client.run(function, id=order.id)
    assert (result.repairs, result.value) == (1, "red")


def test_a_model_is_told_of_a_bad_key(app):
    counts, shown = app.records("counts", int), []

    @app.transactional
    def count(key: str) -> int:
        return counts.get(key, 0)

    agent = Agent(pydantic_model([[("count", {"key": ""})], "None."], shown), tools=[count], capabilities=[Recorded()])
    app.run(lambda: agent.run_sync("Count.").output)
    assert "cannot be a key" in shown[-1][0]


class AddsOnce(ChatModel):
    """Keeps no place in a script, since the workflow runs twice."""

    def _generate(self, messages, *args, **kwargs):
        return chat_model(["Done." if len(messages) > 1 else [("add", {"amount": 1})]])._generate(messages)


@pytest.mark.parametrize(("answer", "total"), [(True, 1), (False, 0), ({"decisions": [{"type": "approve"}]}, 1)])
def test_langchains_approval_takes_the_usual_answers(app, add, submit, answer, total):
    middleware, model = SluiceMiddleware(), AddsOnce(messages=iter([]))
    agent = create_agent(model, [add], middleware=[middleware, HumanInTheLoopMiddleware({"add": True})])
    handle = submit(lambda: middleware.invoke(agent, {"messages": "Add."}) and None)
    app.answer(paused(handle), answer)
    handle.result(MAX_WAIT_SECONDS)
    assert count_of(app, add) == total


def test_a_stub_is_never_run():
    name, front, worker = "w" + uuid.uuid4().hex, make_app(), make_app()

    @front.workflow(name=name)
    def sell() -> int:
        """Runs elsewhere."""
        ...

    worker.workflow(name=name)(lambda: 7)
    with front, worker:
        assert [handle.result(MAX_WAIT_SECONDS) for handle in [sell.start() for _ in range(20)]] == [7] * 20


def test_an_answer_that_comes_after_the_end_is_refused(app, submit):
    handle = submit(lambda: sluice.pause("how many?"))
    status = paused(handle)
    app.answer(status, 7)
    assert handle.result(MAX_WAIT_SECONDS) == 7
    with pytest.raises(sluice.SluiceError, match="too late"):
        app.answer(status, 8)
    app.answer(status, 7)  # a repeat of the answer that counted


def test_a_workflow_whose_question_is_new_each_time_is_parked():
    name, worker = "w" + uuid.uuid4().hex, make_app()

    @worker.reversible(name=name + "charge", undo=lambda _: None, dedupe="key", resources=[])
    def charge() -> None:
        raise sluice.Refused("the card is frozen")

    @worker.workflow(name=name)
    def ask() -> None:
        with contextlib.suppress(sluice.RefusedError):
            charge()
        for question in [*range(10), uuid.uuid4().hex]:
            sluice.pause(question)

    with worker:
        handle = ask.start()
        for _ in range(10 + 8):
            worker.answer(paused(handle), True)
        assert "changed after each of 8 answers" in handle.status(MAX_WAIT_SECONDS).reason


def test_a_workflow_does_not_charge_on_each_pass_of_an_outage():
    name, worker, charges, refunds, tries = "w" + uuid.uuid4().hex, make_app(), [], [], []

    @worker.reversible(name=name + "charge", undo=lambda _: refunds.append(1), dedupe="key", resources=[])
    def charge() -> None:
        charges.append(1)

    @worker.read(name=name + "track")
    def track() -> None:
        if len(tries) < 7:
            raise ConnectionError("the tracker is down")

    @worker.workflow(name=name)
    def ship() -> None:
        tries.append(1)
        charge()
        track()

    with worker:
        ship.start().result(MAX_WAIT_SECONDS)
    assert (len(charges), len(refunds)) == (3, 2)


def test_an_index_on_a_list_is_refused():
    @dataclass
    class Post:
        tags: list[str] | None = field(default_factory=list)

    with pytest.raises(TypeError, match="never matches a list"):
        make_app().records("posts", Post, index=["tags"])


def test_errors_say_what_to_do(app):
    async def sell():
        pass

    with pytest.raises(TypeError, match=r"sell\.start"):
        make_app().workflow(sell)()
    with pytest.raises(TypeError, match="run_async"):
        app.run(sell)
    with pytest.raises(TypeError, match=r"app\.status"):
        app.answer("sale/17", True)
    with pytest.raises(ValueError, match="no scheme"):
        sluice.App("http://127.0.0.1:7420").start()
    with pytest.raises(sluice.SluiceError, match="127.0.0.1:1: start a cluster with `sluice dev`"):
        sluice.App("127.0.0.1:1", connect_timeout=0.1).start()
