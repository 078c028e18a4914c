"""Code runs a nested agent again after that has finished. See test_agents.py for scripts."""

import contextlib

import agents
import pytest
from langchain.agents import create_agent
from test_agent_hazards import UNDONE, caller, graph_of, middleware, run, runner  # noqa: F401
from test_agents import agents_model, chat_model

import sluice
from sluice import langchain, openai_agents

# ruff: noqa: F811


@pytest.fixture(params=["LangChain", "OpenAI Agents"])
def framework(request):
    return request.param


@pytest.fixture
def delegate(framework, run, middleware, runner, order):
    """Has a boss call a tool `asks` times. Each time the tool runs a clerk `runs` times."""

    def with_langchain(script, asks=1, runs=2, continues=False, marked=contextlib.nullcontext):
        clerk = create_agent(chat_model(script), middleware=[middleware])

        def ask(tx, task: int) -> str:
            """Asks the clerk."""
            history = []
            with marked():
                for _ in range(runs):
                    messages = middleware.invoke(tx, clerk, {"messages": [*history, "Charge it."]})["messages"]
                    history = messages if continues else []
            return "Asked."

        run(
            create_agent(
                chat_model([*([("ask", {"task": n})] for n in range(asks)), "Shipped."]),
                langchain.tools(ask),
                middleware=[middleware],
            )
        )

    def with_agents(script, asks=1, runs=2, continues=False, marked=contextlib.nullcontext):
        clerk = agents.Agent(name="clerk", model=agents_model(script), tools=runner.tools)

        async def ask(tx, task: int) -> str:
            history = []
            with marked():
                for _ in range(runs):
                    asked = [*history, {"role": "user", "content": "Charge it."}]
                    result = (await runner.run(tx, clerk, asked)).run
                    history = result.to_input_list() if continues else []
            return "Asked."

        boss = agents.Agent(
            name="boss",
            model=agents_model([*([("ask", {"task": n})] for n in range(asks)), "Shipped."]),
            tools=openai_agents.tools(ask),
        )
        runner.run_sync(boss, "Go.", id=order.id)

    return with_langchain if framework == "LangChain" else with_agents


def charges(order, *texts):
    return [turn for text in texts for turn in ([("charge", order.text(text))], "Charged.")]


@pytest.mark.parametrize("second", ["", "in other words"])
def test_a_tool_that_runs_a_finished_agent_again_does_not_charge_twice(delegate, order, second):
    with pytest.raises(sluice.AbortedError, match="separate_tasks"):
        delegate(charges(order, "", second))
    assert order.settled() == UNDONE


def test_an_agent_that_is_asked_again_does_not_make_the_same_charge(delegate, order):
    with pytest.raises(sluice.AbortedError, match="separate_tasks"):
        delegate(charges(order, "", ""), asks=2, runs=1)
    assert order.settled() == UNDONE


def test_a_model_may_delegate_two_different_charges(delegate, order):
    delegate(charges(order, "a", "b"), asks=2, runs=1)
    assert order.settled() == (10, ["charge(a)", "charge(b)"])


@pytest.mark.parametrize("how", [{"continues": True}, {"marked": sluice.separate_tasks}])
def test_an_agent_may_charge_again_if_it_knows_or_the_code_says_so(delegate, order, how):
    second = "b" if "continues" in how else ""
    delegate(charges(order, "", second), **how)
    assert order.settled() == (10, ["charge()", f"charge({second})"])


def test_an_agent_may_be_run_again_after_a_read_or_a_refusal(delegate, order):
    read = ("get", order.key())
    delegate([[read, ("reserve", order.key(qty=11))], "No.", [read, ("reserve", order.key(qty=1))], "Yes."])
    assert order.settled() == (9, [])


def test_an_agent_does_not_repeat_a_charge_that_code_made_without_telling_it(run, middleware, order):
    def first(state):
        caller(middleware)("charge", order.text())

    with pytest.raises(sluice.AbortedError, match="separate_tasks"):
        run(graph_of(chat_model(charges(order, "")), middleware.tools, first=first).compile())
    assert order.settled() == UNDONE
