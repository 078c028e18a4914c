"""Agents on the real frameworks, with scripted models, for the probe `agents`. It prints one verdict on each line."""

import json
import sys
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from langchain.agents import create_agent
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langgraph.checkpoint.memory import InMemorySaver
from pydantic_ai import Agent, UsageLimits
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart, ToolReturnPart
from pydantic_ai.models.function import FunctionModel

import sluice
from sluice import langchain, pydantic_ai

gateways, services = sys.argv[1:]
app = sluice.App(gateways.split(","))
sales = app.records("sales", int, queue_reads=False)
ENDINGS = ["answer", "answer", "answer", "empty", "abort", "outage", "loop"]


def say(kind, **event):
    sys.stdout.write(json.dumps({"k": kind, **event}) + "\n")


def post(path, body):
    request = urllib.request.Request(
        f"http://{services}/host/{path}", json.dumps(body).encode(), {"Idempotency-Key": sluice.idempotency_key()}
    )
    with urllib.request.urlopen(request, timeout=5) as reply:
        return json.load(reply)


@app.reversible(
    undo=lambda receipt, memo: post("undo", {"id": receipt}),
    undo_leaves_trace=False,
    dedupe="key",
    key_lifetime=86400,
    resources=[],
)
def charge(memo: str) -> int:
    """Charges for a sale."""
    return post("charge", {"memo": memo})["id"]


@app.transactional
def count(tx) -> int:
    """Says how many sales there have been."""
    return sales.get(tx, "all", 0)


@app.transactional
def set_count(tx, n: int) -> int:
    """Sets how many sales there have been."""
    sales.set(tx, "all", n)
    return n


def turn(id, results):
    """Gives the model's next call, or its text. It charges, counts the sale, and ends as its id says."""
    if len(results) < 3:
        return [
            lambda: ("charge", {"memo": id}),
            lambda: ("count", {}),
            lambda: ("set_count", {"n": int(results[1]) + 1}),
        ][len(results)]()
    if id.endswith("outage"):
        raise OSError("the model is down")  # for good: the adapters would wait out a ConnectionError
    return {
        "answer": f"sale {results[2]}",
        "empty": "",
        "abort": ("abort_workflow", {"reason": "no"}),
        "loop": ("count", {}),
    }[id.split("-")[-1]]


def pydantic_model(messages, _):
    parts = [part for message in messages for part in message.parts]
    said = turn(parts[0].content, [part.content for part in parts if isinstance(part, ToolReturnPart)])
    return ModelResponse([TextPart(said) if isinstance(said, str) else ToolCallPart(*said)], finish_reason="stop")


class LangChainModel(BaseChatModel):
    _llm_type = "scripted"

    def bind_tools(self, tools, **_):
        return self

    def _generate(self, messages, *_, **__):
        asked = max(i for i, message in enumerate(messages) if isinstance(message, HumanMessage))
        id, results = (
            messages[asked].content,
            [message.content for message in messages[asked:] if isinstance(message, ToolMessage)],
        )
        said = turn(id, results)
        if isinstance(said, str):
            message = AIMessage(
                said,
                response_metadata={"finish_reason": "stop"},
                additional_kwargs={"saw": sum(isinstance(message, HumanMessage) for message in messages)},
            )
        else:
            message = AIMessage("", tool_calls=[{"name": said[0], "args": said[1], "id": f"{id}/{len(results)}"}])
        return ChatResult(generations=[ChatGeneration(message=message)])


tools = [charge, count, set_count]
pydantic_agent = Agent(FunctionModel(pydantic_model), tools=pydantic_ai.tools(*tools))
middlewares = [langchain.SluiceMiddleware() for _ in range(2)]
graph, threaded = (
    create_agent(LangChainModel(), langchain.tools(*tools), middleware=[middleware], checkpointer=saver)
    for middleware, saver in zip(middlewares, (None, InMemorySaver()), strict=True)
)
THREAD = {"configurable": {"thread_id": "shared"}, "recursion_limit": 20}


def sell(id):
    screen, stored = [], []

    def work(tx):
        show = tx.provisional(
            lambda piece: screen.clear() if isinstance(piece, sluice.Retraction) else screen.append(piece)
        )
        try:
            if id.startswith("pydantic"):
                text = pydantic_ai.run_sync(tx, pydantic_agent, id, usage_limits=UsageLimits(request_limit=8)).output
            elif id.startswith("thread"):
                text = middlewares[1].invoke(tx, threaded, {"messages": id}, THREAD)["messages"][-1].text
            else:
                text = middlewares[0].invoke(tx, graph, {"messages": id}, {"recursion_limit": 20})["messages"][-1].text
        except (OSError, RecursionError, sluice.SluiceError):  # a careless caller, which must not commit by this
            text = "sorry"
        show(text)
        tx.after_commit(stored.append, text)
        return text

    try:
        say("sold", id=id, text=app.run(work, id=id, max_attempts=50).value, screen=screen, stored=stored)
    except Exception:
        say("failed", id=id, error=traceback.format_exc()[-1200:], screen=screen, stored=stored)


with app, ThreadPoolExecutor(6) as pool:
    list(
        pool.map(
            sell,
            [
                f"{kind}-{i}-{ENDINGS[i % len(ENDINGS)]}"
                for i in range(35)
                for kind in ("pydantic", "langchain", "thread")
            ],
        )
    )
    messages = threaded.get_state(THREAD).values.get("messages", [])
    say(
        "end",
        count=app.run(count).value,
        asked=[message.content for message in messages if isinstance(message, HumanMessage)],
        saw=[message.additional_kwargs["saw"] for message in messages if "saw" in message.additional_kwargs],
    )
    sys.stdout.flush()
    sys.stdin.read()  # only a live worker can undo a charge, so this one stays until the probe has judged
