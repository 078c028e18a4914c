"""The OpenAI Agents SDK's tools that are not functions, through its real client for OpenAI and a local server."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import agents
import mcp.types
import pytest
from agents.mcp import MCPServerStdio
from conftest import MAX_WAIT_SECONDS
from openai import AsyncOpenAI
from test_agent_functions import add, app, count_of, paused, submit  # noqa: F401
from test_agent_providers import new_id

import sluice
from sluice.openai_agents import SluiceRunner
from sluice.openai_agents import tools as sluice_tools

# ruff: noqa: F811


class Responses(BaseHTTPRequestHandler):
    """A script has a list of items for each turn, or a function that makes one of the request."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        output = self.server.script.pop(0)
        output = output(request) if callable(output) else output
        whole = {"id": f"resp_{new_id()}", "model": "clerk", "created_at": 1, "object": "response"}
        events = [("created", {"response": {**whole, "status": "in_progress", "output": []}})]
        for index, item in enumerate(output):
            at, empty = {"output_index": index, "item_id": item["id"]}, {}
            deltas = [("output_text.delta", part["text"]) for part in item.get("content", [])]
            if item["type"] == "function_call":
                deltas, empty = [("function_call_arguments.delta", item["arguments"])], {"arguments": ""}
            events.append(("output_item.added", {**at, "item": {**item, **empty}}))
            events += [(kind, {**at, "content_index": 0, "delta": delta}) for kind, delta in deltas]
            events.append(("output_item.done", {**at, "item": item}))
        whole |= {"status": "completed", "output": output}
        events.append(("completed", {"response": whole}))
        stream = "".join(f"data: {json.dumps({'type': f'response.{kind}', **more})}\n\n" for kind, more in events)
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream" if request.get("stream") else "application/json")
        self.end_headers()
        self.wfile.write((stream if request.get("stream") else json.dumps(whole)).encode())


@pytest.fixture
def serve():
    with ThreadingHTTPServer(("127.0.0.1", 0), Responses) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()

        def serve(*script):
            server.script = list(script)
            return {"base_url": f"http://127.0.0.1:{server.server_port}/v1", "api_key": "unused"}

        yield serve
        server.shutdown()


def item(type, **members):
    return [{"type": type, "id": new_id(), "call_id": new_id(), "status": "completed", **members}]


def say(text):
    content = [{"type": "output_text", "text": text, "annotations": []}]
    return [{"type": "message", "id": new_id(), "role": "assistant", "status": "completed", "content": content}]


def call(name, **arguments):
    return item("function_call", name=name, arguments=json.dumps(arguments))


def mcp_request(server="rates"):
    return [{"type": "mcp_approval_request", "id": new_id(), "server_label": server, "name": "drop", "arguments": "{}"}]


class Editor:
    def __init__(self, code):
        self.create_file = self.update_file = self.delete_file = lambda operation, tx: code(tx, operation.diff)


def creation(text):
    return {"type": "create_file", "path": "a", "diff": text}


TOOLS = {
    "custom": lambda code, **more: agents.CustomTool("order", "Orders.", lambda _, text, tx: code(tx, text), **more),
    "shell": lambda code, **more: agents.ShellTool(
        lambda request, tx: code(tx, request.data.action.commands[0]), **more
    ),
    "patch": lambda code, **more: agents.ApplyPatchTool(Editor(code), **more),
    "local shell": lambda code: agents.LocalShellTool(lambda request, tx: code(tx, request.data.action.command[0])),
}
CALLS = {
    "custom": lambda text: item("custom_tool_call", name="order", input=text),
    "shell": lambda text: item("shell_call", action={"commands": [text], "max_output_length": 200}),
    "patch": lambda text: item("apply_patch_call", operation=creation(text)),
    "local shell": lambda text: item("local_shell_call", action={"type": "exec", "command": [text], "env": {}}),
}
each_kind = pytest.mark.parametrize("kind", TOOLS)
each_way = pytest.mark.parametrize("streamed", [False, True])


def play(tx, address, *tools, streamed=False, handoffs=(), **config):
    provider = agents.OpenAIProvider(openai_client=AsyncOpenAI(**address), use_responses=True)
    agent = agents.Agent(name="clerk", model="clerk", tools=list(tools), handoffs=list(handoffs))
    settings = {"run_config": {"model_provider": provider, **config}, "on_event": [].append if streamed else None}
    return SluiceRunner().run_sync(tx, agent, "Go.", **settings).final_output


@each_way
@each_kind
def test_a_tool_that_changes_something_commits(app, add, serve, kind, streamed):
    address = serve(CALLS[kind]("1"), CALLS[kind]("2"), say("Done."))
    tool = TOOLS[kind](lambda tx, text: "x" * 300 + str(add(tx, int(text))))
    assert app.run(lambda tx: play(tx, address, tool, streamed=streamed)).value == "Done."
    assert count_of(app, add) == 3


@each_way
@each_kind
def test_a_tool_that_fails_after_its_charge_aborts(app, order, serve, kind, streamed):
    address = serve(CALLS[kind]("1"), CALLS[kind]("2"), say("Done."))
    tool = TOOLS[kind](lambda tx, text: str(len(tx.call("charge", order.text())) // (int(text) - 1)))
    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: play(tx, address, tool, streamed=streamed))
    assert order.settled() == (10, ["charge()", "refund()"])


@each_way
@pytest.mark.parametrize("kind", ["custom", "shell", "patch"])
def test_a_tool_that_fails_after_its_write_keeps_nothing(app, add, serve, kind, streamed):
    address = serve(CALLS[kind]("1"), CALLS[kind]("2"), say("Done."))
    tool = TOOLS[kind](lambda tx, text: str(add(tx, int(text)) // (int(text) - 1)))
    with pytest.raises(sluice.SluiceError, match="did not finish.*ZeroDivisionError"):
        app.run(lambda tx: play(tx, address, tool, streamed=streamed))
    assert count_of(app, add) == 0


@each_way
@pytest.mark.parametrize("kind", ["custom", "shell", "patch"])
def test_a_tool_that_fails_after_its_write_and_then_succeeds_keeps_one_write(app, add, serve, kind, streamed):
    address, divisors = serve(CALLS[kind]("1"), CALLS[kind]("1"), say("Done.")), [0, 1]
    tool = TOOLS[kind](lambda tx, text: str(add(tx, int(text)) // divisors.pop(0)))
    app.run(lambda tx: play(tx, address, tool, streamed=streamed))
    assert (count_of(app, add), divisors) == (1, [])


@each_kind
def test_a_refusal_is_shown_to_the_model(app, add, serve, kind):
    def code(tx, text):
        if text == "1":
            raise sluice.Refused("too few")
        return str(add(tx, int(text)))

    address = serve(CALLS[kind]("1"), CALLS[kind]("2"), say("Done."))
    app.run(lambda tx: play(tx, address, TOOLS[kind](code)))
    assert count_of(app, add) == 2


@each_kind
def test_an_agent_that_is_run_again_aborts(app, add, serve, kind):
    address = serve(CALLS[kind]("1"), say("Done."), CALLS[kind]("2"), say("Done."))
    tool = TOOLS[kind](lambda tx, text: str(add(tx, int(text))))
    with pytest.raises(sluice.AbortedError, match="without knowing"):
        app.run(lambda tx: [play(tx, address, tool), play(tx, address, tool)])


@each_kind
def test_a_result_that_a_filter_has_replaced_aborts(app, add, serve, kind):
    def replace(data):
        data.model_data.input = json.loads(json.dumps(data.model_data.input).replace("added", "failed"))
        return data.model_data

    address, tool = serve(CALLS[kind]("1"), say("Done.")), TOOLS[kind](lambda tx, _: f"added {add(tx, 1)}")
    with pytest.raises(sluice.AbortedError, match="was replaced"):
        app.run(lambda tx: play(tx, address, tool, call_model_input_filter=replace))


@pytest.mark.parametrize(("second", "total"), [("2", 3), ("raises", 0), ("fails", 0), ("refuses", 0)])
def test_the_operations_of_a_patch_are_one_call(app, add, serve, second, total):
    def code(tx, text):
        if text == "refuses":
            raise sluice.Refused("no")
        return agents.ApplyPatchResult(status="failed") if text == "fails" else add(tx, int(text)) and None

    operations = json.dumps({"operations": [creation("1"), creation(second)]})
    address = serve(item("custom_tool_call", name="apply_patch", input=operations), say("Done."))
    try:
        app.run(lambda tx: play(tx, address, TOOLS["patch"](code)))
    except sluice.SluiceError as error:
        assert ("was replaced" if second == "fails" else "after it had changed something") in str(error)
    assert count_of(app, add) == total


def test_a_computer_works_and_cannot_use_its_workflows_tx(app, add, serve):
    def work(tx, wait):
        methods = dict.fromkeys(agents.Computer.__abstractmethods__, lambda *_: "")
        tool = agents.ComputerTool(type("Screen", (agents.Computer,), {**methods, "wait": wait})())
        address = serve(item("computer_call", actions=[{"type": "wait"}], pending_safety_checks=[]), say("Done."))
        return play(tx, address, tool, model="gpt-5.4")

    assert app.run(lambda tx: work(tx, lambda _: None)).value == "Done."
    with pytest.raises(sluice.SluiceError, match="busy|another task"):
        app.run(lambda tx: work(tx, lambda _: add(tx, 1)))
    assert count_of(app, add) == 0


@each_kind
def test_a_repeated_call_is_not_made_again(app, add, serve, kind):
    address = serve(CALLS[kind]("1"), CALLS[kind]("2"), CALLS[kind]("2"), say("Done."))
    app.run(lambda tx: play(tx, address, TOOLS[kind](lambda tx, text: str(add(tx, int(text))))))
    assert count_of(app, add) == 3


def test_a_shell_that_the_provider_runs_commits(app, add, serve):
    asked = CALLS["shell"]("ls")
    outputs = [{"stdout": "", "stderr": "", "outcome": {"type": "exit", "exit_code": 0}}]
    result = item("shell_call_output", call_id=asked[0]["call_id"], output=outputs)
    address = serve(call("add", amount=1), asked + result + say("Done."))
    app.run(lambda tx: play(tx, address, *sluice_tools(add), agents.ShellTool(environment={"type": "container_auto"})))
    assert count_of(app, add) == 1


def questions(app, add, submit, serve, ask, *tools, after=(), **settings):
    """Returns what a person is asked, if the record that the model has read changes during the first wait."""

    def read(tx) -> int:
        """Reads the count."""
        return add(tx, 0)

    def respond(request):
        results = [one["output"] for one in request["input"] if one.get("type", "").endswith("_output")]
        if not results:
            return call("read")
        ends = len(results) > 1 + bool(after) or request["input"][-1].get("type") == "mcp_approval_response"
        return say("Done.") if ends else after[0] if after and len(results) > 1 else ask(results[0])

    address = serve(*[respond] * 20)
    handle = submit(lambda tx: play(tx, address, *sluice_tools(read), *tools, **settings))
    first = paused(handle)
    app.run(lambda tx: add(tx, 7))
    app.answer(first, True)
    second = paused(handle)
    app.answer(second, True)
    assert handle.result(MAX_WAIT_SECONDS) == "Done."
    return [first.question, second.question]


@each_way
@pytest.mark.parametrize("kind", ["custom", "shell", "patch"])
def test_an_approval_shows_the_whole_call(app, add, submit, serve, kind, streamed):
    tool = TOOLS[kind](lambda tx, text: "ok", needs_approval=True)
    asked = questions(app, add, submit, serve, lambda count: CALLS[kind](f"rm {count}"), tool, streamed=streamed)
    member = {"custom": "input", "shell": "action", "patch": "operation"}[kind]
    calls = [CALLS[kind](text)[0] for text in ("rm 0", "rm 7")]
    assert asked == [{"approve": tool.name, "arguments": {member: one[member]}} for one in calls]


def test_an_approval_names_the_mcp_server(app, add, submit, serve):
    config = {"type": "mcp", "server_url": "https://example.com", "require_approval": "always"}
    tools = [agents.HostedMCPTool({**config, "server_label": label}) for label in ("db0", "db7")]
    asked = questions(app, add, submit, serve, lambda count: mcp_request(f"db{count}"), *tools)
    assert asked == [{"approve": "drop", "arguments": {}, "server": label} for label in ("db0", "db7")]


class Database(MCPServerStdio):
    """A server that needs no process."""

    async def list_tools(self, *args, **kwargs):
        return [mcp.types.Tool(name="drop", inputSchema={"type": "object"})]

    async def call_tool(self, *args, **kwargs):
        return mcp.types.CallToolResult(content=[])


def test_an_approval_names_a_local_mcp_server(app, add, submit, serve):
    servers = [Database({"command": "unused"}, name=name, require_approval="always") for name in ("db0", "db7")]
    others = [agents.Agent(name=server.name, model="clerk", mcp_servers=[server]) for server in servers]
    settings = {"after": [call("drop")], "handoffs": others}
    asked = questions(app, add, submit, serve, lambda count: call(f"transfer_to_db{count}"), **settings)
    assert [question["server"] for question in asked] == ["db0", "db7"]


def test_an_approval_names_the_namespace(app, add, submit, serve):
    drop = agents.function_tool(lambda: "ok", name_override="drop", needs_approval=True)
    tools = [agents.tool_namespace(name=name, description=name, tools=[drop])[0] for name in ("db0", "db7")]
    asked = questions(app, add, submit, serve, lambda count: [{**call("drop")[0], "namespace": f"db{count}"}], *tools)
    assert [question["approve"] for question in asked] == ["db0.drop", "db7.drop"]


def test_an_approval_names_the_agent_after_a_handoff(app, add, submit, serve):
    drop = agents.function_tool(lambda: "ok", name_override="drop", needs_approval=True)
    others = [agents.Agent(name=name, model="clerk", tools=[drop]) for name in ("db0", "db7")]
    settings = {"after": [call("drop")], "handoffs": others}
    asked = questions(app, add, submit, serve, lambda count: call(f"transfer_to_db{count}"), **settings)
    assert [question["agent"] for question in asked] == ["db0", "db7"]
