"""The frameworks' real clients for OpenAI, against a local server. Their random ids must not defeat the record."""

import contextlib
import json
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import agents
import pytest
from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from openai import AsyncOpenAI

import sluice
from sluice.langchain import SluiceMiddleware
from sluice.openai_agents import SluiceRunner


class Clerk(BaseHTTPRequestHandler):
    """A model that books, reads the record, and says what it holds. The first time, the record changes meanwhile."""

    def do_POST(self):
        request, order = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.order
        chat = "messages" in request
        items = request["messages" if chat else "input"]
        results = [
            item.get("output") or item["content"] for item in items if "output" in item or "tool_call_id" in item
        ]
        self.server.asked.append(len(results))
        if results[1:] == ["10"]:
            order.overwrite(20)
        calls = [("book", order.text()), ("get", order.key())][len(results) :][:1]
        calls = [{"name": name, "arguments": json.dumps(arguments)} for name, arguments in calls]
        if self.server.repeated_name and not results:
            calls[0]["arguments"] = calls[0]["arguments"][:-1] + ', "text": "again"}'
        text = "" if calls else results[1]
        answer = completion(calls, text, self.server.ending) if chat else response(calls, text)
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps({"id": f"resp_{new_id()}", "model": request["model"], **answer}).encode())


def new_id():
    return uuid.uuid4().hex


def completion(calls, text, ending):
    message = {"role": "assistant", "content": text}
    message["tool_calls"] = [{"id": new_id(), "type": "function", "function": call} for call in calls]
    choice = {"index": 0, "message": message, "finish_reason": "tool_calls" if calls else ending}
    usage = {"prompt_tokens": 1, "completion_tokens": 1, "total_tokens": 2}
    return {"created": int(time.time()), "choices": [choice], "usage": usage}


def response(calls, text):
    content = [{"type": "output_text", "text": text, "annotations": []}]
    message = {"type": "message", "id": f"msg_{new_id()}", "role": "assistant", "status": "completed"}
    output = [{"type": "function_call", "id": f"fc_{new_id()}", "call_id": new_id(), **call} for call in calls]
    return {"created_at": time.time(), "status": "completed", "output": output or [{**message, "content": content}]}


def with_langchain(client, id, url, responses):
    middleware = SluiceMiddleware(client)
    model = ChatOpenAI(model="gpt-5-mini", base_url=url, api_key="unused", use_responses_api=responses)
    return middleware.invoke(create_agent(model, middleware=[middleware]), {"messages": "Go."}, id=id)["messages"][
        -1
    ].text


def with_agents(client, id, url, responses):
    runner = SluiceRunner(client)
    provider = agents.OpenAIProvider(openai_client=AsyncOpenAI(base_url=url, api_key="unused"), use_responses=responses)
    agent = agents.Agent(name="clerk", model="gpt-5-mini", tools=runner.tools)
    return runner.run_sync(agent, "Go.", id=id, run_config={"model_provider": provider}).final_output


@pytest.fixture
def server(order):
    with ThreadingHTTPServer(("127.0.0.1", 0), Clerk) as server:
        server.order, server.asked, server.ending = order, [], "stop"
        server.repeated_name = False
        server.url = f"http://127.0.0.1:{server.server_port}/v1"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("responses", [False, True])
@pytest.mark.parametrize("run", [with_langchain, with_agents])
def test_a_repair_repeats_only_the_last_request(client, order, server, monkeypatch, run, responses):
    # As it does for OpenAI's own address, the Agents SDK then puts a random prompt_cache_key in each run's requests.
    for model in (agents.OpenAIResponsesModel, agents.OpenAIChatCompletionsModel):
        monkeypatch.setattr(model, "_supports_default_prompt_cache_key", lambda _: True)
    assert run(client, order.id, server.url, responses) == "20"
    assert (server.asked, order.settled()) == ([0, 1, 2, 2], (20, ["book()"]))


@pytest.mark.parametrize("run", [with_langchain, with_agents])
def test_an_answer_that_is_cut_short_does_not_commit(client, order, server, run):
    server.ending = "length"
    with pytest.raises(sluice.SluiceError, match="cut short"):
        run(client, order.id, server.url, responses=False)
    assert order.settled() == (20, [])


@pytest.mark.parametrize("responses", [False, True])
@pytest.mark.parametrize("run", [with_langchain, with_agents])
def test_a_call_with_a_repeated_name_is_never_made(client, order, server, run, responses):
    server.repeated_name = True
    with contextlib.suppress(sluice.SluiceError):
        run(client, order.id, server.url, responses)
    assert order.settled()[1] == []
