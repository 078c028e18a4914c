"""An agent does not finish past a changing tool that has raised, although a hook has shown its model the error."""

import contextlib

import pytest
from langchain.agents.middleware import ToolRetryMiddleware
from pydantic_ai.capabilities import AbstractCapability
from test_agent_contract import OpenAIAgents, adapter, create_agent, play, provider  # noqa: F401
from test_agent_functions import app  # noqa: F401

import sluice
from sluice import openai_agents

# ruff: noqa: F811

HULL = [("truck", {"to": "Hull"})]


class ShowErrors(AbstractCapability):
    async def on_tool_execute_error(self, ctx, *, error, **details):
        return repr(error)


@pytest.fixture
def lenient(adapter, monkeypatch):
    """Is `adapter.workflow`, for an agent whose framework makes a message of every error."""

    def retrying(model, tools, middleware):
        return create_agent(model, tools, middleware=[ToolRetryMiddleware(max_retries=0), *middleware])

    monkeypatch.setattr("test_agent_contract.create_agent", retrying)
    monkeypatch.setattr(openai_agents, "_tell_of_its_own_mistake", lambda _, error: repr(error))
    settings = {"capabilities": [ShowErrors()]} if type(adapter).__name__ == "PydanticAI" else {}
    return lambda *functions: adapter.workflow(*functions, **settings)


def truck_that_raises_once(error):
    errors = [error]

    def truck(tx, to: str) -> None:
        if errors:
            raise errors.pop()

    return truck


@pytest.mark.parametrize("then", [[], [[("truck", {"to": "Leith"})]]], ids=["nothing", "another call"])
def test_a_charge_does_not_commit_without_the_call_that_raised(lenient, play, order, then):
    workflow = lenient(truck_that_raises_once(RuntimeError("no route")))
    with pytest.raises(sluice.SluiceError, match="did not finish: its call of truck raised .*no route"):
        play(workflow, [("charge", order.text()), ("truck", {"to": "Hull"})], *then, "Sorry.")
    assert order.settled() == (10, ["charge()", "refund()"])


def test_it_does_if_that_call_later_succeeds(lenient, play, order):
    workflow, truck = lenient(truck_that_raises_once(RuntimeError("no route"))), ("truck", {"to": "Hull"})
    play(workflow, [("charge", order.text()), truck], [truck], "Done.")
    assert order.settled() == (10, ["charge()"])


def test_a_refusal_stays_an_answer(lenient, play, order):
    workflow = lenient(truck_that_raises_once(sluice.Refused("no route")))
    play(workflow, [("charge", order.text()), ("truck", {"to": "Hull"})], "Sorry.")
    assert order.settled() == (10, ["charge()"])


@pytest.mark.parametrize(
    ("error", "then", "commits"),
    [
        (RuntimeError("no route"), [], False),
        (RuntimeError("no route"), [HULL], True),
        (sluice.Refused("full"), [], True),
    ],
    ids=["raises", "later succeeds", "refuses"],
)
def test_the_agents_sdks_own_tool_counts_too(client, provider, play, order, error, then, commits):
    once = truck_that_raises_once(error)

    def truck(to: str) -> None:
        once(None, to)

    workflow = OpenAIAgents(client, provider).workflow(plain=[truck])
    with contextlib.nullcontext() if commits else pytest.raises(sluice.SluiceError, match="call of truck raised"):
        play(workflow, [("charge", order.text())], [("truck", {"misnamed": 1})], HULL, *then, "Done.")
    assert order.settled() == (10, ["charge()"] if commits else ["charge()", "refund()"])
