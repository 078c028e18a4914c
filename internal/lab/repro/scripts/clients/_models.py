"""A scripted server of OpenAI's chat completions, on loopback, and an agent of each Python framework that uses it."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FRAMEWORKS = ("pydantic_ai", "langchain", "openai_agents")


def serve(script):
    """`script` is given the messages. It returns a final answer, or a list of
    calls, each a tool and the text of its arguments."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            messages = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["messages"]
            turn = script(messages)
            message, reason = {"role": "assistant", "content": turn}, "stop"
            if not isinstance(turn, str):
                calls = [
                    dict(id=f"c{len(messages)}_{i}", type="function", function=dict(name=name, arguments=text))
                    for i, (name, text) in enumerate(turn)
                ]
                message, reason = {"role": "assistant", "content": None, "tool_calls": calls}, "tool_calls"
            usage = dict(prompt_tokens=1, completion_tokens=1, total_tokens=2)
            choice = dict(index=0, message=message, finish_reason=reason)
            body = json.dumps(
                dict(id="r", object="chat.completion", created=1, model="scripted", choices=[choice], usage=usage)
            ).encode()
            self.wfile.write(
                b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
            )

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/v1"


def run_agent(tx, framework, url, functions, prompt, **settings):
    """Runs an agent through its adapter, and returns its messages as JSON."""
    if framework == "pydantic_ai":
        from pydantic_ai import Agent
        from pydantic_ai.models.openai import OpenAIChatModel
        from pydantic_ai.providers.openai import OpenAIProvider

        from sluice.pydantic_ai import run_sync, tools

        model = OpenAIChatModel("scripted", provider=OpenAIProvider(base_url=url, api_key="none"))
        return json.loads(run_sync(tx, Agent(model, tools=tools(*functions)), prompt, **settings).all_messages_json())
    if framework == "langchain":
        from langchain.agents import create_agent
        from langchain_openai import ChatOpenAI

        from sluice.langchain import SluiceMiddleware, tools

        middleware = SluiceMiddleware()
        agent = create_agent(
            ChatOpenAI(model="scripted", base_url=url, api_key="none"), tools(*functions), middleware=[middleware]
        )
        return [
            message.model_dump(mode="json")
            for message in middleware.invoke(tx, agent, {"messages": prompt}, **settings)["messages"]
        ]
    import agents
    from openai import AsyncOpenAI

    from sluice.openai_agents import SluiceRunner, tools

    agents.set_tracing_disabled(True)
    model = agents.OpenAIChatCompletionsModel("scripted", AsyncOpenAI(base_url=url, api_key="none"))
    return (
        SluiceRunner()
        .run_sync(tx, agents.Agent(name="clerk", model=model, tools=tools(*functions)), prompt, **settings)
        .run.to_input_list()
    )


VERCEL = """import { App } from "sluice-runtime"; import { z } from "zod";
import { recorded, tools } from "sluice-runtime/ai"; import { generateText, stepCountIs } from "ai"; import { MockLanguageModelV3 } from "ai/test";
const app = new App({ gateways: [process.argv[2]] }), control = process.argv[3] === "True";
/** Runs an agent whose model makes one call, a tool and its arguments, in each turn, and then answers. */
function runAgent(tx, functions, calls) {
  const doGenerate = async ({ prompt }) => {
    const turn = prompt.filter(({ role }) => role === "tool").length, [toolName, input] = calls[turn] ?? [];
    const part = toolName ? { type: "tool-call", toolCallId: `c${turn}`, toolName, input: JSON.stringify(input) } : { type: "text", text: "Done." };
    return { content: [part], finishReason: { unified: toolName ? "tool-calls" : "stop" }, usage: { inputTokens: {}, outputTokens: {} }, warnings: [] };
  };
  return generateText(recorded(tx, { model: new MockLanguageModelV3({ doGenerate }), prompt: "Go.", tools: tools(...functions), stopWhen: stepCountIs(9) })).then(({ text }) => text);
}
"""
