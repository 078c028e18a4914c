"""Offers the workflow "agent" to sdk/scenarios/agents_test.go: agent_worker.py FRAMEWORK GATEWAYS URL.

The URL is that of the model. It is also told what the tools do, what is stored as history, and what is streamed.
"""

import sys
import threading
import urllib.request
import uuid

import sluice

framework, gateways, url = sys.argv[1:]
app = sluice.App(gateways, connect_timeout=120)
crates = app.records("crates", int)
CATALOG = ["get", "put", "charge", "credit"]
OPENAI = {"base_url": url + "/v1", "api_key": "unused"}


def report(order, text, kind="events"):
    urllib.request.urlopen(f"{url}/{kind}/{order}", text.encode()).close()


@app.recorded
def note(order: str) -> str:
    """Is the agent's own, and never gives the same result."""
    report(order, "note")
    return uuid.uuid4().hex


def ship(order: str) -> str:
    """Needs the framework's approval."""
    report(order, "ship")
    return "shipped"


@app.transactional
def take(tx, order: str, qty: int) -> int:
    """Takes crates."""
    left = crates.get(tx, order, 10)
    if left < qty:
        raise sluice.Refused("too few are left", {"left": left})
    crates.set(tx, order, left - qty)
    return left - qty


@app.irreversible(dedupe="key", key_lifetime=86400, resources=[], may_refuse=True)
def notify(order: str) -> None:
    """Tells the customer."""
    report(order, "notify")


def pydantic_ai():
    from pydantic_ai import Agent, Tool
    from pydantic_ai.messages import PartDeltaEvent, PartStartEvent, TextPart, TextPartDelta
    from pydantic_ai.models.openai import OpenAIChatModel
    from pydantic_ai.providers.openai import OpenAIProvider

    from sluice import pydantic_ai as adapter

    tools = [*adapter.tools(note, take, notify), *adapter.catalog_tools(app.client, CATALOG)]
    tools.append(Tool(ship, requires_approval=True))
    agent = Agent(OpenAIChatModel("gpt-4o", provider=OpenAIProvider(**OPENAI)), tools=tools)

    async def run(tx, order, send):
        result = await adapter.run(tx, agent, order, on_event=send)
        tx.after_commit(report, order, "saved: " + result.all_messages()[-1].text)
        return result.output

    def text_of(event):
        if isinstance(event, PartStartEvent) and isinstance(event.part, TextPart):
            return event.part.content
        is_text = isinstance(event, PartDeltaEvent) and isinstance(event.delta, TextPartDelta)
        return event.delta.content_delta if is_text else ""

    return run, text_of


def langchain():
    from langchain.agents import create_agent
    from langchain.agents.middleware import HumanInTheLoopMiddleware
    from langchain_openai import ChatOpenAI
    from langgraph.checkpoint.memory import InMemorySaver

    from sluice.langchain import SluiceMiddleware, tools

    class Saver(InMemorySaver):
        def put(self, config, checkpoint, metadata, versions):
            last = checkpoint["channel_values"].get("messages", [None])[-1]
            if "messages" in versions and last.type == "ai" and last.text:
                report(config["configurable"]["thread_id"], "saved: " + last.text)
            return super().put(config, checkpoint, metadata, versions)

    middleware = SluiceMiddleware(app.client, CATALOG)
    stack = [middleware, HumanInTheLoopMiddleware({"ship": True})]
    model = ChatOpenAI(model="gpt-4o", use_responses_api=False, **OPENAI)
    agent = create_agent(model, [*tools(note, take, notify), ship], middleware=stack, checkpointer=Saver())

    async def run(tx, order, send):
        config = {"configurable": {"thread_id": order}}
        return (await middleware.ainvoke(tx, agent, {"messages": order}, config, on_event=send))["messages"][-1].text

    return run, lambda event: "" if event[0].type == "tool" else event[0].text


def openai_agents():
    import agents
    from openai import AsyncOpenAI

    from sluice.openai_agents import SluiceRunner, tools

    class Session(agents.SQLiteSession):
        async def add_items(self, items):
            report(self.session_id, "saved: " + items[-1]["content"][0]["text"])

    agents.set_tracing_disabled(True)
    runner = SluiceRunner(app.client, CATALOG)
    own = [*tools(note, take, notify), agents.function_tool(ship, needs_approval=True)]
    model = agents.OpenAIChatCompletionsModel("gpt-4o", AsyncOpenAI(**OPENAI))
    agent = agents.Agent(name="clerk", model=model, tools=[*own, *runner.tools])

    async def run(tx, order, send):
        return (await runner.run(tx, agent, order, session=Session(order), on_event=send)).final_output

    def text_of(event):
        is_text = event.type == "raw_response_event" and event.data.type == "response.output_text.delta"
        return event.data.delta if is_text else ""

    return run, text_of


run, text_of = globals()[framework]()


@app.workflow
async def agent(tx, order: str, streamed: bool) -> str:
    def send(event):
        report(order, "<retracted>" if isinstance(event, sluice.Retraction) else text_of(event), "text")

    return await run(tx, order, send if streamed else None)


with app:
    report("worker", "started")
    threading.Event().wait()
