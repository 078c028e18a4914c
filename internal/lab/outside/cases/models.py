"""Agents on two real frameworks, whose scripted models make the calls that their prompt names."""

import sys
import threading
from collections import Counter
from typing import Any

from langchain.agents import create_agent
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from pydantic_ai import Agent
from pydantic_ai.exceptions import ModelHTTPError
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel

import sluice
from sluice import langchain, pydantic_ai

app = sluice.App(sys.argv[1].split(","))
SCRIPTS = {"works": ["charge", "mail"], "repeats": ["charge", "charge", "mail", "mail"], "omits": ["charge"]}
SCRIPTS["waits"] = SCRIPTS["works"]
SCRIPTS["returns"] = ["charge", "mail", "charge"]
attempts: Counter[str] = Counter()


@app.configured
def charge(key: str) -> Any: ...


@app.configured
def mail(key: str) -> Any: ...


def next_call(key: str, messages: list[Any]) -> list[str]:
    if key.endswith("waits") and attempts[key] == 1 and len(messages) > 1:
        raise ModelHTTPError(503, "scripted")
    return SCRIPTS[key.split("-")[1]][len(messages) // 2 :][:1]


def pydantic_model(messages: list[Any], _: Any) -> ModelResponse:
    key = messages[0].parts[0].content
    calls = [ToolCallPart(tool, {"key": key}) for tool in next_call(key, messages)]
    return ModelResponse(calls or [TextPart("Done.")], finish_reason="stop")


class LangChainModel(BaseChatModel):
    _llm_type = "scripted"

    def bind_tools(self, tools: Any, **_: Any) -> "LangChainModel":
        return self

    def _generate(self, messages: list[Any], *_: Any, **__: Any) -> ChatResult:
        key = messages[0].content
        calls = [{"name": tool, "args": {"key": key}, "id": str(len(messages))} for tool in next_call(key, messages)]
        message = AIMessage("" if calls else "Done.", tool_calls=calls, response_metadata={"finish_reason": "stop"})
        return ChatResult(generations=[ChatGeneration(message=message)])


pydantic_agent = Agent(FunctionModel(pydantic_model), tools=pydantic_ai.tools(charge, mail))
middleware = langchain.SluiceMiddleware()
graph = create_agent(LangChainModel(), langchain.tools(charge, mail), middleware=[middleware])


@app.workflow(tries=1)
def agent(tx: sluice.Tx, key: str) -> str:
    attempts[key] += 1
    if key.startswith("pydantic"):
        return pydantic_ai.run_sync(tx, pydantic_agent, key, require=[charge, mail]).output
    return middleware.invoke(tx, graph, {"messages": key}, require=[charge, mail])["messages"][-1].text


with app:
    print("serving", flush=True)
    threading.Event().wait()
