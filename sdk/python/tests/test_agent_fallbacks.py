"""A fallback model is asked at once, and it is the whole chain that is asked again."""

import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import ModelFallbackMiddleware
from langchain_openai import ChatOpenAI
from langgraph.graph import MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from openai import AsyncOpenAI
from pydantic_ai import Agent
from pydantic_ai.models.fallback import FallbackModel
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider
from test_agent_contract import Failure, LangChain, PydanticAI, impatient, play, provider  # noqa: F401
from test_agent_functions import app  # noqa: F401
from test_agents import looping

from sluice.langchain import SluiceMiddleware
from sluice.pydantic_ai import catalog_tools

# ruff: noqa: F811

MODELS = ["first", "second"]


class WithFallbackModel(PydanticAI):
    def agent(self, *tools):
        provider = OpenAIProvider(openai_client=AsyncOpenAI(**self.address))
        model = FallbackModel(*(OpenAIChatModel(name, provider=provider) for name in MODELS))
        return Agent(model, tools=catalog_tools(self.client, ["charge"]))


class WithMiddleware(LangChain):
    def agent(self, *tools):
        first, second = (ChatOpenAI(model=name, **self.address) for name in MODELS)
        stack = [ModelFallbackMiddleware(second), SluiceMiddleware(self.client, ["charge"])]
        return create_agent(first, middleware=stack)


class WithFallbacks(LangChain):
    def agent(self, *tools):
        first, second = (ChatOpenAI(model=name, **self.address) for name in MODELS)
        tools = SluiceMiddleware(self.client, ["charge"]).tools
        model = first.with_fallbacks([second]).bind_tools(tools)
        think = (lambda state: state["messages"]) | model | (lambda answer: {"messages": [answer]})
        return looping(StateGraph(MessagesState).add_node("model", think).add_node(ToolNode(tools))).compile()


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("kind", [WithFallbackModel, WithMiddleware, WithFallbacks])
def test_a_fallback_need_not_wait(client, provider, play, order, impatient, kind, is_async, streamed):
    adapter = kind(client, provider)
    adapter.is_async = is_async
    workflow = adapter.workflow(on_event=[].append if streamed else None)
    result = play(workflow, Failure(503), [("charge", order.text())], Failure(503), Failure(429), "Done.")
    assert [request["model"] for request in provider.requests] == [*MODELS, *MODELS, "first"]
    assert (result.value, result.attempts, order.settled()) == ("Done.", 1, (10, ["charge()"]))
