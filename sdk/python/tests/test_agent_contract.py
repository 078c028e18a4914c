"""The rules of docs/contract.md in every adapter, through its real client for OpenAI and a local server."""

import ast
import asyncio
import email.utils
import json
import os
import queue
import threading
import time
import uuid
from dataclasses import dataclass, field
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import agents
import pytest
from conftest import MAX_WAIT_SECONDS, fetch, until
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langchain_openai import ChatOpenAI
from langgraph.checkpoint.memory import InMemorySaver
from openai import AsyncOpenAI
from pydantic_ai import Agent
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider
from test_agent_functions import add, app, count_of, paused, submit  # noqa: F401
from test_agent_hazards import UNDONE
from test_agents import meanwhile, think

import sluice
from sluice import langchain, openai_agents, pydantic_ai
from sluice._agents import run as agent_runs
from sluice._agents.outages import wait_asked_by

# ruff: noqa: F811

NOT_MADE_AGAIN = "Not made again. You made this very call earlier, and this is what it returned then."


@dataclass
class Failure:
    """A turn in which the provider fails. With no status it closes the connection."""

    status: int | None
    headers: dict = field(default_factory=dict)


@dataclass
class Cut:
    text: str
    lost: bool = False  # with the connection, and not at a limit


class Provider(ThreadingHTTPServer):
    """Plays a script, as in test_agents.py, for all the agents that ask."""

    def __init__(self, *script):
        super().__init__(("127.0.0.1", 0), Completions)
        self.script, self.requests, self.times = list(script), [], []
        self.address = {"base_url": f"http://127.0.0.1:{self.server_port}/v1", "api_key": "unused", "max_retries": 0}
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def __exit__(self, *error):
        self.shutdown()
        super().__exit__(*error)

    def results(self):
        """Returns the tool results in the latest request."""
        return [message["content"] for message in self.requests[-1]["messages"] if message["role"] == "tool"]


class Completions(BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.requests.append(request)
        self.server.times.append(time.monotonic())
        turn = think(self.server.script.pop(0)) if self.server.script else Failure(400)
        if isinstance(turn, Failure):
            return turn.status and self.reply(turn.status, '{"error": {"message": "no"}}', turn.headers)
        message, ending = {"role": "assistant", "content": getattr(turn, "text", turn)}, "stop"
        if isinstance(turn, list):
            texts = [(name, given if isinstance(given, str) else json.dumps(given)) for name, given in turn]
            functions = enumerate({"name": name, "arguments": text} for name, text in texts)
            calls = [{"index": n, "id": uuid.uuid4().hex, "type": "function", "function": one} for n, one in functions]
            message, ending = {"role": "assistant", "content": None, "tool_calls": calls}, "tool_calls"
        choice = {"index": 0, "finish_reason": "length" if isinstance(turn, Cut) else ending}
        lost = {"Content-Length": 9999} if getattr(turn, "lost", False) else {}
        choice |= {"finish_reason": None} if lost else {}
        choice["delta" if request.get("stream") else "message"] = message
        whole = {"id": uuid.uuid4().hex, "model": "clerk", "created": 1, "object": "chat.completion"}
        body = json.dumps({**whole, "choices": [choice]})
        if request.get("stream"):
            return self.reply(200, f"data: {body}\n\n", {"Content-Type": "text/event-stream", **lost})
        self.reply(200, body, {})

    def reply(self, status, body, headers):
        self.send_response(status)
        for name, value in {"Content-Type": "application/json", **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())


class Adapter:
    """`workflow` returns a function of a `tx`, which runs an agent and returns its answer."""

    def __init__(self, client, provider):
        self.client, self.address = client, provider.address

    def workflow(self, *functions, plain=(), approved=(), **settings):
        def blocking(tx):
            return self.answer(self.run(tx, self.agent(functions, plain, approved), **settings))

        async def awaiting(tx):
            return self.answer(await self.run(tx, self.agent(functions, plain, approved), **settings))

        return awaiting if self.is_async else blocking

    def delegating(self, *functions, **settings):
        """Returns a tool that runs another agent."""
        inner = self.workflow(*functions, **settings)

        def blocking(tx, task: str) -> str:
            return inner(tx)

        async def awaiting(tx, task: str) -> str:
            return await inner(tx)

        ask = awaiting if self.is_async else blocking
        ask.__name__ = "ask"
        return ask


class PydanticAI(Adapter):
    is_async = True

    def agent(self, functions, plain=(), approved=()):
        model = OpenAIChatModel("clerk", provider=OpenAIProvider(openai_client=AsyncOpenAI(**self.address)))
        tools = [*pydantic_ai.tools(*functions), *pydantic_ai.tools(*approved, requires_approval=True)]
        return Agent(model, tools=[*tools, *plain, *pydantic_ai.catalog_tools(self.client, CATALOG)])

    def run(self, tx, agent, **settings):
        return (pydantic_ai.run if self.is_async else pydantic_ai.run_sync)(tx, agent, "Go.", **settings)

    def answer(self, result):
        return result.output

    def run_without_tx(self, agent):
        return asyncio.run(agent.run("Go.")).output


class LangChain(Adapter):
    is_async = True

    def agent(self, functions, plain=(), approved=()):
        stack = [langchain.SluiceMiddleware(self.client, CATALOG)]
        stack += [HumanInTheLoopMiddleware({function.__name__: True}) for function in approved]
        tools = [*langchain.tools(*functions, *approved), *plain]
        return create_agent(ChatOpenAI(model="clerk", **self.address), tools, middleware=stack)

    def run(self, tx, agent, **settings):
        middleware = langchain.SluiceMiddleware()
        return (middleware.ainvoke if self.is_async else middleware.invoke)(tx, agent, {"messages": "Go."}, **settings)

    def answer(self, state):
        return str(state["messages"][-1].text)

    def run_without_tx(self, agent):
        return self.answer(agent.invoke({"messages": "Go."}))


class OpenAIAgents(Adapter):
    is_async = True

    def agent(self, functions, plain=(), approved=()):
        model = agents.OpenAIChatCompletionsModel("clerk", AsyncOpenAI(**self.address))
        tools = [*openai_agents.tools(*functions), *openai_agents.tools(*approved, needs_approval=True)]
        tools += [*map(agents.function_tool, plain), *openai_agents.SluiceRunner(self.client, CATALOG).tools]
        return agents.Agent(name="clerk", model=model, tools=tools)

    def run(self, tx, agent, **settings):
        runner = openai_agents.SluiceRunner()
        return (runner.run if self.is_async else runner.run_sync)(tx, agent, "Go.", **settings)

    def answer(self, result):
        return result.final_output

    def run_without_tx(self, agent):
        return asyncio.run(agents.Runner.run(agent, "Go.")).final_output


CATALOG = ["get", "put", "reserve", "charge", "book"]
KINDS = [(kind, is_async) for kind in (PydanticAI, LangChain, OpenAIAgents) for is_async in (False, True)]


@pytest.fixture
def provider():
    with Provider() as provider:
        yield provider


@pytest.fixture(params=KINDS, ids=lambda param: param[0].__name__ + "-async" * param[1])
def adapter(request, client, provider):
    kind, is_async = request.param
    adapter = kind(client, provider)
    adapter.is_async = is_async
    return adapter


@pytest.fixture
def play(app, provider):
    def play(workflow, *script, app=app):
        provider.script += script
        return asyncio.run(app.run_async(workflow)) if asyncio.iscoroutinefunction(workflow) else app.run(workflow)

    return play


def either(first, second):
    """Returns a workflow that catches the error of one agent, and runs another."""

    def blocking(tx):
        try:
            return first(tx)
        except sluice.SluiceError:
            return second(tx)

    async def awaiting(tx):
        try:
            return await first(tx)
        except sluice.SluiceError:
            return await second(tx)

    return awaiting if asyncio.iscoroutinefunction(first) else blocking


def adding(amount):
    return [("add", {"amount": amount})]


def hosting():
    return sluice.App(os.environ["FUNCTIONS_GATEWAYS"], connect_timeout=MAX_WAIT_SECONDS)


# Everything takes a tx.


def test_the_model_does_not_see_the_tx(adapter, provider, play, app, add):
    assert play(adapter.workflow(add), adding(2), "Added.").value == "Added."
    (shown,) = (tool["function"] for tool in provider.requests[0]["tools"] if tool["function"]["name"] == "add")
    assert (list(shown["parameters"]["properties"]), shown["description"]) == (["amount"], "Adds to the count.")
    assert (provider.results(), count_of(app, add)) == (["2"], 2)


def test_an_agent_without_a_tx_shows_the_new_line(adapter, provider, add):
    provider.script += [adding(1), "Sorry."]
    with pytest.raises(Exception, match=r"\(tx, agent, "):
        adapter.run_without_tx(adapter.agent([add]))


def test_an_old_call_of_an_adapter_shows_the_new_line():
    with pytest.raises(TypeError, match=r"middleware.invoke\(tx, agent, input\)"):
        langchain.SluiceMiddleware().invoke(object(), {"messages": "Go."})
    with pytest.raises(TypeError, match=r"runner.run\(tx, agent, input\)"):
        openai_agents.SluiceRunner().run_sync(agents.Agent(name="clerk"), "Go.")


def test_an_old_tool_is_not_made_a_message_for_the_model(adapter, play, order, add):
    def old() -> int:
        """Calls a function as it did when there was a current workflow."""
        return add(1)

    with pytest.raises(sluice.AbortedError, match=r"add\(tx"):
        play(adapter.workflow(plain=[old]), [("charge", order.text())], [("old", {})], "Sorry.")
    assert order.settled() == UNDONE


@pytest.fixture
def ship(app, order):
    parcels = app.records("parcels", dict)
    app.run(lambda tx: parcels.set(tx, order.id, {"shipped": False}))

    def ship(tx) -> None:
        parcels.set(tx, order.id, {**parcels.get(tx, order.id), "shipped": True})

    return ship


def test_a_tools_exception_ends_its_agent(adapter, play, app, order, ship):
    with pytest.raises(Exception, match="set would rewrite"):
        play(adapter.workflow(ship), [("charge", order.text())], [("ship", {})], "Done.")
    assert order.settled() == UNDONE


def test_a_models_bad_arguments_do_not_end_its_agent(adapter, play, app, add):
    play(adapter.workflow(add), adding("two"), adding(2), "Done.")
    assert count_of(app, add) == 2


def test_an_error_that_is_shown_to_a_model_still_ends_its_agent(client, provider, play, order, ship):
    adapter = OpenAIAgents(client, provider)
    agent = adapter.agent([])
    agent.tools += openai_agents.tools(ship, failure_error_function=lambda *_: "Sorry.")

    async def work(tx):
        await adapter.run(tx, agent)

    with pytest.raises(sluice.SluiceError, match="its call of ship raised"):
        play(work, [("charge", order.text())], [("ship", {})], "Done.")
    assert (provider.results()[-1], order.settled()) == ("Sorry.", UNDONE)


def test_a_bare_function_is_refused_as_a_tool(adapter, add):
    with pytest.raises(TypeError, match=r"use tools\("):
        adapter.agent([], plain=[add])


def test_an_agent_has_its_tx_to_itself_even_if_it_is_never_awaited(adapter, play, order):
    adapter.is_async = True

    async def forgetful(tx):
        await tx.call("charge", order.text())
        adapter.run(tx, adapter.agent([])).close()

    with pytest.raises(sluice.AbortedError, match="had not been awaited"):
        play(forgetful)
    assert order.settled() == UNDONE


def test_a_record_that_was_read_may_be_a_result(adapter, provider, play, app, order):
    carts = app.records("carts", dict)
    app.run(lambda tx: carts.set(tx, order.id, {"items": [{"sku": 1}]}))

    def look(tx) -> dict:
        return carts.get(tx, order.id)

    play(adapter.workflow(look), [("look", {})], "Seen.")
    assert ast.literal_eval(provider.results()[0]) == {"items": [{"sku": 1}]}


@pytest.mark.parametrize("inner", [PydanticAI, LangChain, OpenAIAgents])
def test_unadapted_agent_inside_an_adapted_one(adapter, client, provider, play, app, add, inner):
    clerk = inner(client, provider)

    def ask() -> str:
        """Asks a clerk, and hides its errors."""
        try:
            return clerk.run_without_tx(clerk.agent([add]))
        except Exception:
            return "The clerk is busy."

    with pytest.raises(sluice.AbortedError, match="needs a tx"):
        play(adapter.workflow(plain=[ask]), [("ask", {})], adding(1), "Added.", "Done.")
    assert count_of(app, add) == 0


@pytest.mark.parametrize("inner", [PydanticAI, LangChain, OpenAIAgents])
def test_an_agent_of_any_framework_may_be_given_a_tools_tx(adapter, client, provider, play, app, add, inner):
    clerk = inner(client, provider)
    clerk.is_async = False
    play(adapter.workflow(clerk.delegating(add)), [("ask", {"task": "Add."})], adding(1), "Added.", "Done.")
    assert count_of(app, add) == 1


@pytest.mark.parametrize("kind", [PydanticAI, LangChain, OpenAIAgents])
def test_a_whole_workflow_may_be_the_tool_of_an_agent_without_a_tx(client, provider, app, add, kind):
    def whole() -> int:
        """Commits alone."""
        return app.run(lambda tx: add(tx, 1)).value

    adapter, model = kind(client, provider), ChatOpenAI(model="clerk", **provider.address)
    provider.script += [[("whole", {})], "Added."]
    adapter.run_without_tx(create_agent(model, [whole]) if kind is LangChain else adapter.agent([], [whole]))
    assert count_of(app, add) == 1


def test_a_model_is_told_of_a_bad_key(adapter, provider, play, app):
    counts = app.records("counts", int)

    def count(tx, key: str) -> int:
        return counts.get(tx, key, 0)

    play(adapter.workflow(count), [("count", {"key": ""})], "None.")
    assert "cannot be a key" in provider.results()[0]


def test_a_calls_tx_ends_with_that_call(adapter, play, app, add):
    kept = []

    def keep(tx, turn: int) -> None:
        kept.append(tx)
        add(kept[0], 1)

    with pytest.raises(sluice.SluiceError, match="had returned"):
        play(adapter.workflow(keep), [("keep", {"turn": 1})], [("keep", {"turn": 2})], "Done.")
    assert count_of(app, add) == 0


def test_tool_that_fills_a_library_object_runs_in_a_repair(adapter, play, order):
    cart = queue.SimpleQueue()

    def fill() -> None:
        """Fills the cart."""
        cart.put("crate")

    script = [("fill", {})], [("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20"
    assert (play(adapter.workflow(plain=[fill]), *script).value, cart.qsize()) == ("20", 2)


# A tool, and an agent, happens whole or not at all.


def test_a_tool_that_refuses_keeps_no_write_and_may_be_called_again(adapter, provider, play, app, add):
    refusals = [sluice.Refused("not yet")]

    def try_to_add(tx) -> int:
        total = add(tx, 1)
        if refusals:
            raise refusals.pop()
        return total

    play(adapter.workflow(try_to_add), [("try_to_add", {})], [("try_to_add", {})], "Added.")
    assert "not yet" in provider.results()[0] and (provider.results()[1], count_of(app, add)) == ("1", 1)


def test_a_tool_that_raises_after_a_call_ends_the_workflow(adapter, provider, play, order):
    def pay(tx) -> None:
        tx.call("charge", order.text())
        raise sluice.Refused("the printer is jammed")

    with pytest.raises(sluice.Refused, match="jammed"):
        play(adapter.workflow(pay), [("pay", {})], "Sorry.")
    assert (len(provider.requests), order.settled()) == (1, UNDONE)


def test_a_final_no_is_not_made_a_message_for_the_model(adapter, play, order):
    def check(tx) -> None:
        raise sluice.Fail("this is fraud")

    with pytest.raises(sluice.Fail, match="fraud"):
        play(adapter.workflow(check), [("charge", order.text())], [("check", {})], "Done.")
    assert order.settled() == UNDONE


def test_an_unfinished_agent_keeps_no_write_and_may_be_run_again(adapter, play, app, add):
    agent = adapter.workflow(add)
    assert play(either(agent, agent), adding(1), Cut("Now I"), adding(1), "Added.").value == "Added."
    assert count_of(app, add) == 1


def test_the_words_of_an_unfinished_agent_are_withdrawn_though_its_caller_goes_on(adapter, play):
    screen = []

    def send(event):
        screen[:] = [] if isinstance(event, sluice.Retraction) else [*screen, repr(event)]

    def greet(tx) -> None:
        tx.provisional(send)("Hello.")

    first, second = adapter.workflow(greet, require=["charge"], on_event=send), adapter.workflow(on_event=send)
    play(either(first, second), [("greet", {})], "I have charged.", "Sorry.")
    assert [words in "".join(screen) for words in ("Hello.", "I have charged.", "Sorry.")] == [True, False, True]


def test_an_unfinished_agent_that_has_made_a_call_ends_the_workflow(adapter, play, order):
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        play(either(adapter.workflow(), adapter.workflow()), [("charge", order.text())], Cut("Now I"), "Never mind.")
    assert order.settled() == UNDONE


@pytest.mark.parametrize("streamed", [False, True])
def test_the_next_try_asks_again_only_for_the_response_that_failed(adapter, provider, submit, order, streamed):
    provider.script += [[("book", order.text())], "Done.", [("charge", order.text())], "Paid."]
    workflow = adapter.workflow(require=["charge"], on_event=[].append if streamed else None)
    assert (submit(workflow).result(MAX_WAIT_SECONDS), order.settled()) == ("Paid.", (10, ["charge()", "book()"]))


@pytest.mark.parametrize("answer", [True, "Not today."])
def test_a_nested_agent_pauses_for_a_person(adapter, provider, app, add, submit, order, answer):
    provider.script += [[("ask", {"task": "Add."})], [("charge", order.text())], adding(1), "Asked.", "Done."]
    handle = submit(adapter.workflow(adapter.delegating(approved=[add])))
    app.answer(paused(handle), answer)
    assert (handle.result(MAX_WAIT_SECONDS), count_of(app, add)) == ("Done.", answer is True)
    assert order.settled() == (10, ["charge()"])


def test_a_tool_pauses_with_its_own_tx(adapter, provider, app, submit, order):
    def colour(tx) -> str:
        return tx.pause("Which colour?")

    provider.script += [[("charge", order.text()), ("colour", {})], "Painted."]
    handle = submit(adapter.workflow(colour))
    app.answer(paused(handle), "red")
    assert (handle.result(MAX_WAIT_SECONDS), provider.results()[1]) == ("Painted.", "red")
    assert order.settled() == (10, ["charge()"])


def test_history_is_lost_after_an_approval_no_longer(provider, order):
    app, payments = hosting(), []
    gateway = f"http://{os.environ['FUNCTIONS_GATEWAYS'].split(',')[0]}/v1"

    @app.irreversible(approval=timedelta(hours=1), dedupe="none", resources=[], may_refuse=True)
    def pay_invoice(invoice: str) -> None:
        payments.append(invoice)

    middleware, config = langchain.SluiceMiddleware(), {"configurable": {"thread_id": "ada"}}
    model, tools = ChatOpenAI(model="clerk", **provider.address), langchain.tools(pay_invoice)
    agent = create_agent(model, tools, middleware=[middleware], checkpointer=InMemorySaver())

    @app.workflow(name="w" + order.id)
    def chat(tx) -> None:
        middleware.invoke(tx, agent, {"messages": "Pay."}, config)

    def waiting():
        pending = fetch(f"{gateway}/ListApprovals", b"{}").get("pending", [])
        return [approval["digest"] for approval in pending if approval["workflow"] == handle.id]

    provider.script += [[("pay_invoice", {"invoice": "17"})], "It is paid."]
    with app:
        handle = chat.start()
        until(waiting)
        fetch(
            f"{gateway}/Judge", json.dumps({"workflow": handle.id, "digest": waiting()[0], "kind": "APPROVE"}).encode()
        )
        handle.result(MAX_WAIT_SECONDS)
        until(lambda: payments and len(agent.get_state(config).values.get("messages", [])) == 4)
    assert payments == ["17"]


def test_an_agent_does_not_commit_on_a_failed_read_of_a_resource(adapter, play, order):
    app = hosting()
    opened = app.records("opened", int)

    @app.read(name="find" + order.id, resources=["order/{number}"])
    def find(number: str) -> int:
        raise LookupError("there is no such order")

    def open_order(tx) -> None:
        opened.set(tx, order.id, 1)

    script = [("find" + order.id, {"number": "1"})], [("open_order", {})], "Opened."
    with app:
        with pytest.raises(sluice.SluiceError, match="find" + order.id):
            play(adapter.workflow(find, open_order), *script, app=app)
        assert app.run(lambda tx: opened.get(tx, order.id)).value is None


# Tools without which an agent has not finished.


@pytest.mark.parametrize("calls", ["none", "one of them", "refused", "both", "through another agent"])
def test_an_agent_finishes_only_after_its_required_tools(adapter, play, app, add, order, calls):
    reserve = [("reserve", order.key(qty=11 if calls == "refused" else 1))]
    script = {
        "none": [],
        "one of them": [adding(1)],
        "through another agent": [[("ask", {"task": "Add."})], adding(1), "Added.", reserve],
    }.get(calls, [adding(1), reserve])
    workflow = adapter.workflow(add, adapter.delegating(add), require=[add, "reserve"])
    if calls in ("both", "through another agent"):
        play(workflow, *script, "Done.")
        assert (count_of(app, add), order.settled()) == (1, (9, []))
    else:
        with pytest.raises(sluice.SluiceError, match="did not finish: it is required to call.* reserve"):
            play(workflow, *script, "Done.")
        assert (count_of(app, add), order.settled()) == (0, (10, []))


# A model repeats a call.


@pytest.mark.parametrize("when", ["in one turn", "in two turns", "through a repair"])
def test_a_repeated_call_is_answered_and_not_made(adapter, provider, play, app, add, order, when):
    calls = [
        ("charge", order.text()),
        ("book", order.text()),
        ("reserve", {"key": order.id + "r", "qty": 6}),
        *adding(1),
    ]
    twice = [call for call in calls for _ in range(2)]
    script = [twice] if when == "in one turn" else [[call] for call in twice]
    if when == "through a repair":
        script += [[("get", order.key())], meanwhile(lambda: order.overwrite(20), "Stale.")]
    result = play(adapter.workflow(add), *script, "Done.")
    first, again = provider.results()[:8:2], list(map(json.loads, provider.results()[1:8:2]))
    returned = [text if text.startswith("Held") else json.loads(text) for text in first]
    assert again == [{"repeat": NOT_MADE_AGAIN, "result": value} for value in returned]
    assert (result.value, result.repairs) == ("Done.", when == "through a repair")
    assert (order.settled()[1], count_of(app, add)) == (["charge()", "book()"], 1)


@pytest.mark.parametrize("repeat", [False, True])
def test_a_function_is_called_again_only_if_it_declares_that(adapter, play, order, repeat):
    app, made = hosting(), []
    counts, options = (
        app.records("tallies", int),
        {"dedupe": "key", "key_lifetime": 86400, "resources": [], "repeat": repeat},
    )

    @app.reversible(name="hold" + order.id, undo=lambda *_: None, undo_leaves_trace=False, **options)
    def hold(seats: int) -> None:
        made.append("hold")

    @app.irreversible(name="mail" + order.id, never_refuses=True, **options)
    def mail(seats: int) -> None:
        made.append("mail")

    @app.transactional(repeat=repeat)
    def tally(tx, seats: int) -> int:
        counts.set(tx, order.id, counts.get(tx, order.id, 0) + seats)
        return counts.get(tx, order.id)

    calls = [(name, {"seats": 1}) for name in ("hold" + order.id, "mail" + order.id, "tally") for _ in range(2)]
    with app:
        play(adapter.workflow(hold, mail, tally), calls, "Done.", app=app)
        until(lambda: len(made) >= 2 * (1 + repeat))
        assert app.run(lambda tx: tally(tx, 0)).value == 1 + repeat
    assert sorted(made) == sorted(["hold", "mail"] * (1 + repeat))


def test_calls_are_compared_by_value(adapter, play, order):
    def pay(tx, cents: float, currency: str = "EUR") -> None:
        tx.call("charge", order.text(f"{cents} {currency}"), repeat=True)

    spellings = [{"cents": 5}, {"cents": 5.0}, {"currency": "EUR", "cents": "5"}, {"cents": 5, "currency": "USD"}]
    play(adapter.workflow(pay), *([("pay", arguments)] for arguments in spellings), "Paid.")
    assert order.settled() == (10, ["charge(5.0 EUR)", "charge(5.0 USD)"])


@pytest.mark.parametrize("repeat", [False, True])
def test_open_close_open_aborts_unless_its_tool_declares_repeat(adapter, play, app, order, repeat):
    doors = app.records("doors", str)

    @app.transactional(repeat=repeat)
    def turn(tx, to: str) -> None:
        doors.set(tx, order.id, to)

    turns = [[("turn", {"to": to})] for to in ("open", "closed", "open")]
    if repeat:
        play(adapter.workflow(turn), *turns, "Done.")
    else:
        with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
            play(adapter.workflow(turn), *turns, "Done.")
    assert app.run(lambda tx: doors.get(tx, order.id, None)).value == ("open" if repeat else None)


def test_a_tool_of_the_same_name_after_a_handoff_is_no_repeat(client, provider, play, order):
    def pay(tx) -> None:
        tx.call("charge", order.text())

    def ship(tx) -> None:
        tx.call("book", order.text())

    adapter = OpenAIAgents(client, provider)
    shipping = adapter.agent([]).clone(name="shipping", tools=openai_agents.tools(ship, name_override="confirm"))
    billing = shipping.clone(
        name="billing", tools=openai_agents.tools(pay, name_override="confirm"), handoffs=[shipping]
    )
    script = [("confirm", {})], [("transfer_to_shipping", {})], [("confirm", {})], "Done."
    play(lambda tx: openai_agents.SluiceRunner().run_sync(tx, billing, "Go.").final_output, *script)
    assert order.settled() == (10, ["charge()", "book()"])


def test_a_repeated_call_of_an_agent_as_a_tool_does_not_run_it(client, provider, play, order):
    clerk, ask = OpenAIAgents(client, provider).agent([]), [("ask", {"input": "Charge."})]
    boss = clerk.clone(name="boss", tools=[clerk.as_tool("ask", "Asks the clerk.")])

    def work(tx):
        return openai_agents.SluiceRunner().run_sync(tx, boss, "Go.", require=["charge"]).final_output

    play(work, ask, [("charge", order.text())], "Charged.", ask, "Done.")
    assert json.loads(provider.results()[1]) == {"repeat": NOT_MADE_AGAIN, "result": "Charged."}
    assert order.settled() == (10, ["charge()"])


def test_reads_and_a_records_own_put_run_again(adapter, provider, play, order):
    script = [[("put", order.key(value=value)), ("get", order.key())] for value in (5, 6, 5)]
    play(adapter.workflow(), *script, "Done.")
    assert (provider.results()[1::2], order.settled()) == (["5", "6", "5"], (5, []))


# The provider fails.


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(agent_runs, "FIRST_PAUSE_SECONDS", 0.001)


@pytest.mark.parametrize("streamed", [False, True])
def test_a_failing_provider_is_asked_again_while_the_charge_stands(adapter, play, order, impatient, streamed):
    workflow = adapter.workflow(on_event=[].append if streamed else None)
    result = play(workflow, [("charge", order.text())], *map(Failure, [408, 429, 500, 529, None]), "Done.")
    assert (result.value, result.attempts, order.settled()) == ("Done.", 1, (10, ["charge()"]))


def test_a_stream_that_breaks_is_retracted_and_its_workflow_tried_again(adapter, play, order):
    events, charge = [], [("charge", order.text())]
    result = play(adapter.workflow(on_event=events.append), charge, Cut("Now I", lost=True), charge, "Done.")
    assert (result.value, result.attempts, events.count(sluice.Retraction())) == ("Done.", 2, 1)
    assert order.settled() == (10, ["charge()", "refund()", "charge()"])


def test_retry_after_is_honoured(adapter, provider, play, impatient):
    play(adapter.workflow(), Failure(429, {"Retry-After": "0.3"}), "Done.")
    assert provider.times[1] - provider.times[0] >= 0.3


def test_a_request_that_can_never_succeed_is_not_made_again(adapter, provider, play):
    with pytest.raises(Exception, match="401"):
        play(adapter.workflow(), Failure(401), "Done.")
    assert len(provider.requests) == 1


def test_model_429_fails_for_good_no_longer(adapter, provider, app, order, monkeypatch):
    monkeypatch.setattr(agent_runs, "RETRY_SECONDS", 0)
    provider.script += [Failure(429), Failure(503), "Done."]
    handle = app.workflow(name="w" + order.id, tries=1)(adapter.workflow()).start()
    assert handle.result(MAX_WAIT_SECONDS) == "Done."


def test_a_caller_that_catches_an_outage_commits_no_charge(adapter, provider, app, order, monkeypatch):
    monkeypatch.setattr(agent_runs, "RETRY_SECONDS", 0)
    adapter.is_async = False
    provider.script += [[("charge", order.text())], Failure(None)]
    with pytest.raises(sluice.SluiceError, match="provider is failing"):
        app.run(either(adapter.workflow(), lambda tx: "Sorry."), max_attempts=1)
    assert order.settled() == UNDONE


BEDROCK = {"ResponseMetadata": {"HTTPStatusCode": 429, "HTTPHeaders": {"retry-after": "2"}}}


@pytest.mark.parametrize(
    ("name", "members", "wait"),
    [
        ("ThrottlingException", {"response": BEDROCK}, 2),
        ("ValidationException", {"response": {"ResponseMetadata": {"HTTPStatusCode": 400}}}, None),
        ("ConnectionClosedError", {}, 0),
        ("APIStatusError", {"status_code": 200, "body": {"type": "error", "error": {"type": "overloaded_error"}}}, 0),
        ("APIError", {"body": {"type": "server_error"}}, 0),
        ("BadRequestError", {"status_code": 400, "body": {"type": "api_error"}}, None),
    ],
)
def test_the_errors_of_other_providers_clients(name, members, wait):
    assert wait_asked_by(type(name, (Exception,), members)()) == wait


def test_retry_after_may_be_a_date_or_nonsense():
    def wait(header):
        error = Exception()
        error.status_code, error.headers = 503, {"retry-after": header}
        return wait_asked_by(error)

    assert 3000 < wait(email.utils.formatdate(time.time() + 3600, usegmt=True)) <= 3600
    assert list(map(wait, ["", "soon", "-1", "nan", "inf", "2"])) == [0, 0, 0, 0, 0, 2]
