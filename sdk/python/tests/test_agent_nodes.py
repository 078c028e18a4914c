"""A LangGraph graph's own code makes a call again, or asks another model in a repair."""

import pytest
from langchain_core.language_models import LLM, BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langgraph.graph import START, MessagesState, StateGraph
from test_agent_hazards import UNDONE, caller, failing_once, middleware, run  # noqa: F401

import sluice
from sluice.langchain import SluiceMiddleware

# ruff: noqa: F811


def graph_of(node):
    steps = [("node", node), ("finish", lambda _: SluiceMiddleware().finish())]
    return StateGraph(MessagesState).add_sequence(steps).add_edge(START, "node").compile()


def test_a_retry_inside_a_node_does_not_charge_twice(run, middleware, order):
    flaky = failing_once()

    def node(state):
        while True:  # as a retry decorator does, unseen by LangGraph
            try:
                caller(middleware)("charge", order.text())
                flaky()
                return
            except Exception:
                continue

    with pytest.raises(sluice.AbortedError, match="repeat"):
        run(graph_of(node))
    assert order.settled() == UNDONE


def test_a_node_may_repeat_a_read_or_a_change_that_it_marks(run, middleware, order):
    charge = next(tool for tool in middleware.tools if tool.name == "charge")

    def node(state):
        caller(middleware)("get", order.key())
        caller(middleware)("get", order.key())
        charge.invoke(order.text())
        charge.invoke(order.text(), {"configurable": {"sluice_repeat": True}})

    run(graph_of(node))
    assert order.settled() == (10, ["charge()", "charge()"])


ASKED = []


class Chat(BaseChatModel):
    """Like ChatOllama, it has settings that LangChain leaves out of a cache's key."""

    size: str

    @property
    def _llm_type(self):
        return "local"

    def _generate(self, messages, stop=None, **options):
        ASKED.append(self.size)
        return ChatResult(generations=[ChatGeneration(message=AIMessage(self.size))])


class Text(LLM):
    size: str

    @property
    def _llm_type(self):
        return "local"

    def _call(self, prompt, stop=None, **options):
        ASKED.append(self.size)
        return self.size


def asked_in_a_repair(run, middleware, order, choose_model):
    """Returns the models that were asked by a node whose record changes from 10 to 20."""

    def node(state):
        count = caller(middleware)("get", order.key())
        choose_model(count).invoke("Write a greeting.")
        if count == "10":
            order.overwrite(20)
        caller(middleware)("put", order.key(value=0))

    ASKED.clear()
    assert run(graph_of(node))["sluice"].repairs == 1
    return ASKED


@pytest.mark.parametrize("kind", [Chat, Text])
def test_a_repair_does_not_take_the_answer_of_another_model(run, middleware, order, kind):
    models = {"10": kind(size="small"), "20": kind(size="large")}
    assert asked_in_a_repair(run, middleware, order, models.get) == ["small", "large"]


def test_a_repair_takes_the_answer_of_an_equal_model(run, middleware, order):
    assert asked_in_a_repair(run, middleware, order, lambda count: Chat(size="small")) == ["small"]
