"""Prints a worker's CPU time for an agent's run, with and without Sluice, for each adapter.

    SLUICE_BINARY=bin/sluice sdk/python/.venv/bin/python sdk/python/bench/adapters.py [--client] [FRAMEWORK]...

The model is scripted and costs next to nothing. In turn it calls a read, a reversible and an irreversible function,
which the same process runs. Ten runs are under way at once. `no_agent` makes those calls and steps with no framework,
so no adapter can add less than that takes.
"""

import argparse
import asyncio
import json
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import sluice
from sluice.testing import Cluster

AT_ONCE = 10
Run = Callable[[sluice.AsyncTx | None, int], Awaitable[object]]
app = sluice.App()


async def quote(order: str, pallets: int) -> dict[str, int]:
    """Asks for a price."""
    return {"cents": 500 * pallets, "days": 2}


async def charge(order: str, pallets: int) -> str:
    """Charges for an order."""
    return f"receipt of {order}"


async def email(order: str, pallets: int) -> None:
    """Confirms an order."""


async def refund(receipt: str, order: str, pallets: int) -> None:
    pass


PLAIN: list[Any] = [quote, charge, email]
HOSTED: list[Any] = [
    app.read(resources=[])(quote),
    app.reversible(undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=[])(charge),
    app.irreversible(never_refuses=True, dedupe="none", resources=[])(email),
]


def next_call(turns: str, turn: int) -> tuple[str, dict[str, Any]] | None:
    """The prompt is the number of turns. The last turn answers."""
    return (PLAIN[turn % 3].__name__, {"order": f"order-{turn}", "pallets": turn}) if turn < int(turns) - 1 else None


def openai_client() -> Any:
    """Returns OpenAI's client, with the script in place of the network."""
    import httpx2
    import openai

    def complete(request: httpx2.Request) -> httpx2.Response:
        messages = json.loads(request.content)["messages"]
        message: dict[str, Any] = {"role": "assistant", "content": "Done."}
        if call := next_call(messages[0]["content"], len(messages) // 2):
            function = {"name": call[0], "arguments": json.dumps(call[1])}
            calls = [{"id": f"c{len(messages)}", "type": "function", "function": function}]
            message = {"role": "assistant", "tool_calls": calls}
        choice = {"index": 0, "message": message, "finish_reason": "tool_calls" if call else "stop"}
        completion = {"id": "r", "object": "chat.completion", "created": 1, "model": "m", "choices": [choice]}
        return httpx2.Response(200, json=completion)

    network = httpx2.AsyncClient(transport=httpx2.MockTransport(complete))
    return openai.AsyncOpenAI(api_key="none", base_url="http://127.0.0.1:9", http_client=network)


@app.recorded(pure=True)
async def think(turns: int, turn: int) -> str:
    return json.dumps(next_call(str(turns), turn))


def no_agent(_: Any) -> Run:
    async def run(tx: sluice.AsyncTx | None, turns: int) -> None:
        for turn in range(turns):
            call = json.loads(await (think(tx, turns, turn) if tx else think.__wrapped__(turns, turn)))
            if call:
                await (HOSTED[turn % 3](tx, **call[1]) if tx else PLAIN[turn % 3](**call[1]))

    return run


def pydantic_ai(client: Any) -> Run:
    from pydantic_ai import Agent
    from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
    from pydantic_ai.models.function import FunctionModel
    from pydantic_ai.models.openai import OpenAIChatModel
    from pydantic_ai.providers.openai import OpenAIProvider

    from sluice.pydantic_ai import run, tools

    async def answer(messages: list[Any], _: object) -> ModelResponse:
        if call := next_call(messages[0].parts[-1].content, len(messages) // 2):
            return ModelResponse([ToolCallPart(*call)])
        return ModelResponse([TextPart("Done.")], finish_reason="stop")

    model = OpenAIChatModel("m", provider=OpenAIProvider(openai_client=client)) if client else FunctionModel(answer)
    plain, hosted = Agent(model, tools=PLAIN), Agent(model, tools=tools(*HOSTED))
    return lambda tx, turns: run(tx, hosted, str(turns)) if tx else plain.run(str(turns))


def langchain(client: Any) -> Run:
    from langchain.agents import create_agent
    from langchain_core.language_models import BaseChatModel
    from langchain_core.messages import AIMessage
    from langchain_core.outputs import ChatGeneration, ChatResult
    from langchain_openai import ChatOpenAI

    from sluice.langchain import SluiceMiddleware, tools

    class Scripted(BaseChatModel):
        _llm_type = property(lambda _: "scripted")

        def bind_tools(self, *_: Any, **__: Any) -> Any:
            return self

        def _generate(self, messages: Sequence[Any], *_: Any, **__: Any) -> ChatResult:
            turn = len(messages) // 2
            call = next_call(messages[0].content, turn)
            calls = [{"name": call[0], "args": call[1], "id": f"c{turn}"}] if call else []
            metadata = {"finish_reason": "tool_calls" if call else "stop"}
            message = AIMessage("" if call else "Done.", tool_calls=calls, response_metadata=metadata)
            return ChatResult(generations=[ChatGeneration(message=message)])

        async def _agenerate(self, messages: Sequence[Any], *_: Any, **__: Any) -> ChatResult:
            return self._generate(messages)

    model: Any = Scripted()
    if client:
        model = ChatOpenAI(model="m", api_key="none", root_async_client=client, async_client=client.chat.completions)
    middleware = SluiceMiddleware()
    plain: Any = create_agent(model, PLAIN)
    hosted = create_agent(model, tools(*HOSTED), middleware=[middleware])

    def run(tx: sluice.AsyncTx | None, turns: int) -> Awaitable[object]:
        state = {"messages": str(turns)}
        return middleware.ainvoke(tx, hosted, state) if tx else plain.ainvoke(state)

    return run


def openai_agents(client: Any) -> Run:
    import agents
    from openai.types.responses import ResponseFunctionToolCall, ResponseOutputMessage, ResponseOutputText

    from sluice.openai_agents import SluiceRunner, tools

    class Scripted(agents.Model):
        async def get_response(self, system_instructions: Any, input: Any, *_: Any, **__: Any) -> agents.ModelResponse:
            turn = len(input) // 2
            text = ResponseOutputText(text="Done.", type="output_text", annotations=[])
            item: Any = ResponseOutputMessage(
                id="m", content=[text], role="assistant", status="completed", type="message"
            )
            if call := next_call(input[0]["content"], turn):
                item = ResponseFunctionToolCall(
                    name=call[0], arguments=json.dumps(call[1]), call_id=f"c{turn}", type="function_call"
                )
            return agents.ModelResponse([item], agents.Usage(), None)

        def stream_response(self, *_: Any, **__: Any) -> Any:
            raise NotImplementedError("the benchmark does not stream")

    agents.set_tracing_disabled(True)
    runner = SluiceRunner()

    def model() -> agents.Model:
        return agents.OpenAIChatCompletionsModel("m", client) if client else Scripted()

    plain = agents.Agent(name="clerk", model=model(), tools=[agents.function_tool(each) for each in PLAIN])
    hosted = agents.Agent(name="clerk", model=model(), tools=[*tools(*HOSTED), *runner.tools])

    def run(tx: sluice.AsyncTx | None, turns: int) -> Awaitable[object]:
        if tx:
            return runner.run(tx, hosted, str(turns), max_turns=turns)
        return agents.Runner.run(plain, str(turns), max_turns=turns)

    return run


FRAMEWORKS = {make.__name__: make for make in (no_agent, pydantic_ai, langchain, openai_agents)}
runs: dict[str, Run] = {}


@app.workflow
async def agent(tx: sluice.AsyncTx, framework: str, turns: int) -> None:
    await runs[framework](tx, turns)


async def milliseconds(framework: str, turns: int, with_sluice: bool) -> float:
    async def one() -> None:
        if with_sluice:
            await (await agent.start_async(framework, turns)).result_async()
        else:
            await runs[framework](None, turns)

    rounds, began = max(1, 35 // turns), time.process_time()
    for _ in range(rounds):
        await asyncio.gather(*(one() for _ in range(AT_ONCE)))
    return 1000 * (time.process_time() - began) / (rounds * AT_ONCE)


async def compare(framework: str, client: Any) -> None:
    runs[framework] = FRAMEWORKS[framework](client)
    for with_sluice in (False, True):  # imports and caches
        await milliseconds(framework, 20, with_sluice)
    for turns in (2, 7, 35):
        pairs = [[await milliseconds(framework, turns, each) for each in (False, True)] for _ in range(3)]
        shown = ", ".join(f"{own:.1f} / {plain:.1f} ms = {own / plain:.2f}" for plain, own in pairs)
        print(f"{framework}, {turns} turns: {shown}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=list(FRAMEWORKS))
    parser.add_argument("--client", action="store_true", help="ask the script through OpenAI's client")
    options = parser.parse_args()

    async def measure(gateway: str) -> None:
        app._connect = lambda **more: sluice.Client(gateway, **more)  # type: ignore[assignment]
        async with app:
            for framework in options.frameworks:
                await compare(framework, openai_client() if options.client else None)

    with Cluster(real=HOSTED) as cluster:
        asyncio.run(measure(cluster.gateway))


if __name__ == "__main__":
    main()
