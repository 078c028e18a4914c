"""The real frameworks, with their own scripted models. A script is a list of turns.

A turn is a list of calls, the final answer, or a function that is run while the model thinks and returns one.
"""

import asyncio
import itertools
import json
import re

import agents
import pytest
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, ToolRetryMiddleware
from langchain_core.language_models import BaseChatModel
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage, ToolMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from pydantic_ai import Agent
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart, ToolReturnPart
from pydantic_ai.models.function import FunctionModel

import sluice
from sluice._agents.run import running
from sluice.langchain import SluiceMiddleware, tools
from sluice.openai_agents import SluiceRunner
from sluice.pydantic_ai import catalog_tools, run_sync

call_ids = (f"call-{n}" for n in itertools.count())


def think(turn):
    return turn() if callable(turn) else turn


class ChatModel(GenericFakeChatModel):
    shown: list = []  # for each model call, the tool results that it saw
    _stream = BaseChatModel._stream  # the fake one drops the reason for stopping

    def bind_tools(self, tools, **kwargs):
        return self

    def _generate(self, messages, *args, **kwargs):
        self.shown.append([message.content for message in messages if isinstance(message, ToolMessage)])
        return super()._generate(messages, *args, **kwargs)


def chat_model(script):
    def message(turn):
        if isinstance(turn, str | AIMessage):
            said = AIMessage(turn) if isinstance(turn, str) else turn
            return said.model_copy(update={"response_metadata": said.response_metadata or {"finish_reason": "stop"}})
        return AIMessage("", tool_calls=[{"name": name, "args": args, "id": next(call_ids)} for name, args in turn])

    return ChatModel(messages=map(message, map(think, script)))  # unlike a generator, it outlives an exception


def agents_output(turn):
    if isinstance(turn, str):
        return [assistant_message(turn)]
    return [function_call(name, json.dumps(args), call_id=next(call_ids)) for name, args in turn]


def agents_model(script):
    return ScriptedModel([ModelStep.respond(lambda _, turn=turn: agents_output(think(turn))) for turn in script])


def pydantic_model(script, shown=None):
    turns = map(think, script)

    def respond(messages, info):
        if shown is not None:
            shown.append([part.content for one in messages for part in one.parts if isinstance(part, ToolReturnPart)])
        turn = next(turns)
        if isinstance(turn, list):
            return ModelResponse([ToolCallPart(name, args, next(call_ids)) for name, args in turn])
        return ModelResponse([TextPart(turn)], finish_reason="stop") if isinstance(turn, str) else turn

    return FunctionModel(respond)


def finish(state):
    """The last node of a graph."""
    SluiceMiddleware().finish(state["messages"][-1])


def looping(graph, last=finish):
    """Joins the nodes "model" and "tools" in the usual way."""
    graph.add_node("finish", last).add_edge(START, "model").add_edge("tools", "model")
    return graph.add_conditional_edges("model", tools_condition, {"tools": "tools", END: "finish"})


class LangChain:
    """An agent whose own middleware turns a tool's every exception into a message."""

    def __init__(self, client, script):
        self.model, self.sluice = chat_model(script), SluiceMiddleware(client)
        self.agent = self.build()

    def build(self):
        return create_agent(self.model, middleware=[ToolRetryMiddleware(max_retries=0), self.sluice])

    def run(self, id):
        state = self.sluice.invoke(self.agent, {"messages": "Ship it."}, id=id)
        return state["messages"][-1].content, state["sluice"]

    def shown(self):
        return self.model.shown


class AsyncLangChain(LangChain):
    def run(self, id):
        state = asyncio.run(self.sluice.ainvoke(self.agent, {"messages": "Ship it."}, id=id))
        return state["messages"][-1].content, state["sluice"]


class LangGraph(LangChain):
    """A graph built by hand, whose tool node does the same."""

    def build(self):
        graph = StateGraph(MessagesState)
        graph.add_node("model", lambda state: {"messages": [self.model.invoke(state["messages"])]})
        graph.add_node("tools", ToolNode(self.sluice.tools, handle_tool_errors=True))
        return looping(graph).compile()


class OpenAIAgents:
    def __init__(self, client, script):
        self.model, self.sluice = agents_model(script), SluiceRunner(client)
        self.agent = agents.Agent(name="shipper", model=self.model, tools=self.sluice.tools)

    def run(self, id):
        result = self.sluice.run_sync(self.agent, "Ship it.", id=id)
        return result.final_output, result.workflow

    def shown(self):
        return [[item["output"] for item in call.input if "output" in item] for call in self.model.calls]


class PydanticAI:
    def __init__(self, client, script):
        self.client, self.results = client, []
        self.agent = Agent(pydantic_model(script, self.results), tools=catalog_tools(client))

    def run(self, id):
        result = self.client.run(lambda tx: run_sync(tx, self.agent, "Ship it.").output, id=id, begin_first=True)
        return result.value, result

    def shown(self):
        return self.results


@pytest.fixture(params=[LangChain, AsyncLangChain, LangGraph, OpenAIAgents, PydanticAI])
def scripted(request, client):
    return lambda *script: request.param(client, script)


def meanwhile(action, turn):
    def thinking():
        action()
        return turn

    return thinking


def test_an_agent_commits_once(scripted, order):
    def placeholder():
        return re.search(r"\{\{sluice:\w+:0", agent.shown()[1][0])[0]

    agent = scripted(
        [("book", order.text())],
        lambda: [("reserve", order.key(qty=3)), ("email", order.text("see " + placeholder() + ".reference}}"))],
        "Shipped.",
    )
    answer, result = agent.run(order.id)
    assert (answer, result.repeat) == ("Shipped.", False)
    assert "Held" in agent.shown()[1][0] and placeholder() + "}}" in agent.shown()[1][0]
    answer, result = agent.run(order.id)
    assert (answer, result.repeat, len(agent.shown())) == ("Shipped.", True, 3)
    assert order.settled() == (7, ["book()", f"email(see ref-{order.id})"])


def test_a_repair_asks_the_model_only_for_the_turns_after_the_stale_read(scripted, order):
    agent = scripted(
        [("charge", order.text("kept"))],
        [("get", order.key()), ("book", order.text())],
        [("put", order.key(value=11)), ("email", order.text("11"))],
        meanwhile(lambda: order.overwrite(20), "It is 11."),
        [("put", order.key(value=21)), ("email", order.text("21"))],
        "It is 21.",
    )
    answer, result = agent.run(order.id)
    assert (answer, result.attempts, result.repairs) == ("It is 21.", 1, 1)
    (charged, read, booked), resumed = agent.shown()[2], agent.shown()[4]
    assert read == "10" and len(resumed) == 3 and (resumed[0], resumed[2]) == (charged, booked)
    assert resumed[1] == "20" and len(agent.shown()) == 6
    assert order.settled() == (21, ["charge(kept)", "book()", "email(21)"])


def test_a_reservation_that_no_longer_fits_is_news_too(scripted, order):
    agent = scripted(
        [("charge", order.text())],
        [("reserve", order.key(qty=8))],
        [("book", order.text())],
        meanwhile(lambda: order.overwrite(5), "Shipped."),
        [("abort_workflow", {"reason": "sold out"})],
    )
    with pytest.raises(sluice.AbortedError, match="sold out"):
        agent.run(order.id)
    assert "was refused" in agent.shown()[4][1]
    assert order.settled() == (5, ["charge()", "refund()"])


def test_a_model_can_mend_a_refusal_or_a_mistake(scripted, order):
    agent = scripted([("reserve", order.key(qty=11))], [("get", {"key": 1})], [("reserve", order.key(qty=1))], "Done.")
    agent.run(order.id)
    assert "was refused" in agent.shown()[2][0] and "get failed" in agent.shown()[2][1]
    assert order.settled() == (9, [])


def end_attempt(error):
    state = running().loan.state
    with state.link.lock:
        state.cancel(error)


def test_an_abort_never_becomes_a_tool_message(scripted, order):
    agent = scripted(
        [("charge", order.text())],
        meanwhile(lambda: end_attempt(sluice.SluiceError("too late", sluice.Code.DEADLINE)), [("book", order.text())]),
        "The model is never asked for this.",
    )
    with pytest.raises(sluice.AbortedError) as raised:
        agent.run(order.id)
    assert (raised.value.code, len(agent.shown())) == (sluice.Code.DEADLINE, 2)
    assert order.settled() == (10, ["charge()", "refund()"])


def test_a_checkpointer_keeps_nothing_that_was_withdrawn(client, order):
    lost = sluice.SluiceError("lost", sluice.Code.LEASE_LOST, retryable=True)
    notes = []

    @sluice.App().recorded
    def note() -> str:
        """A tool that is not Sluice's."""
        notes.append(1)
        return "noted"

    middleware, config = SluiceMiddleware(client, ["get"]), {"configurable": {"thread_id": "1"}}
    script = [
        "Hello.",
        [("get", order.key())],
        meanwhile(lambda: end_attempt(lost), "In an attempt that is lost."),
        [("note", {})],
        [("get", order.key())],
        meanwhile(lambda: order.overwrite(20), "10."),
        "20.",
    ]
    agent = create_agent(chat_model(script), tools(note), middleware=[middleware], checkpointer=InMemorySaver())
    middleware.invoke(agent, {"messages": "Hi."}, config, id=order.id + "/hi")
    result = middleware.invoke(agent, {"messages": "How many?"}, config, id=order.id)["sluice"]
    said = [message.content for message in agent.get_state(config).values["messages"]]
    assert said == ["Hi.", "Hello.", "How many?", "", "noted", "", "20", "20."]
    assert (result.attempts, result.repairs, notes) == (2, 1, [1])


def test_an_interrupted_graph_does_not_commit(client, order):
    middleware, model = SluiceMiddleware(client), chat_model([[("charge", order.text())], [("book", order.text())]])
    approval = HumanInTheLoopMiddleware({"book": True})
    agent = create_agent(model, middleware=[middleware, approval], checkpointer=InMemorySaver())
    with pytest.raises(sluice.SluiceError, match="interrupted"):
        middleware.invoke(agent, {"messages": "Ship it."}, {"configurable": {"thread_id": "1"}}, id=order.id)
    assert order.settled() == (10, ["charge()", "refund()"])


def test_an_agent_cannot_run_outside_a_workflow(client):
    with pytest.raises(TypeError, match=r"middleware.invoke\(tx, agent, input\)"):
        LangChain(client, ["Hello."]).agent.invoke({"messages": "Hi."})


def test_a_repair_continues_after_a_handoff_and_a_session_gets_only_what_committed(client, order):
    runner, session = SluiceRunner(client), agents.SQLiteSession("1")
    script = [[("get", order.key())], meanwhile(lambda: order.overwrite(20), "10."), "20."]
    clerk = agents.Agent(name="clerk", model=agents_model(script), tools=runner.tools)
    triage = agents.Agent(name="triage", model=agents_model([[("transfer_to_clerk", {})]]), handoffs=[clerk])
    assert runner.run_sync(triage, "How many?", id=order.id, session=session, max_attempts=1).final_output == "20."
    answers = [
        item["content"][0]["text"] for item in asyncio.run(session.get_items()) if item.get("role") == "assistant"
    ]
    assert answers == ["20."]


def test_a_repair_reaches_a_read_in_a_sub_agent(client, order):
    runner = SluiceRunner(client)
    clerk_script = [[("get", order.key())], "10.", "20."]
    clerk = agents.Agent(name="clerk", model=agents_model(clerk_script), tools=runner.tools)
    ask = [("ask", {"input": "How many?"})]
    model = agents_model([ask, meanwhile(lambda: order.overwrite(20), "10."), "20."])
    boss = agents.Agent(name="boss", model=model, tools=[clerk.as_tool("ask", "Ask the clerk.")])
    assert runner.run_sync(boss, "How many?", id=order.id).final_output == "20."
    assert [call.input[-1]["output"] for call in model.calls[1:]] == ["10.", "20."]
