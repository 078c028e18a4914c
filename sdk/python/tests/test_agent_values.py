"""A tool gets the values that its model wrote, and a conversation can be stored."""

import contextlib
import datetime
import re
import uuid
from decimal import Decimal
from typing import Any

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS
from langchain.agents import create_agent
from langchain.agents.middleware import after_model
from langchain_openai import ChatOpenAI
from langgraph.types import interrupt
from pydantic_ai import Agent
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel
from test_agent_contract import LangChain, OpenAIAgents, adapter, play, provider  # noqa: F401
from test_agent_functions import app, paused, submit  # noqa: F401
from test_agents import chat_model

import sluice
import sluice.pydantic_ai
from sluice._tx.held import as_history, explain, with_explanations
from sluice.langchain import SluiceMiddleware, tools

# ruff: noqa: F811

AMOUNTS = ["1.123456789012345678", "1.123456789012345679"]  # which are one float


@pytest.fixture
def sent(monkeypatch):
    """The JSON of each call's arguments."""
    texts, add = [], sluice._runs.run.Run.add
    monkeypatch.setattr(sluice._runs.run.Run, "add", lambda run, *call: texts.append(call[1]) or add(run, *call))
    return texts


@pytest.mark.parametrize("settings", [{}, {"on_event": lambda _: None}], ids=["whole", "streamed"])
def test_no_amount_is_rounded(adapter, play, settings):
    paid = []

    def pay(tx, amounts: list[Decimal], share: float) -> None:
        paid.extend([*map(str, amounts), share])

    text = f'{{"amounts": [{", ".join(AMOUNTS)}], "share": 0.33333333333333333333}}'
    play(adapter.workflow(pay, **settings), [("pay", text)], "Done.")
    assert paid == [*AMOUNTS, 1 / 3]


def test_an_amount_that_only_looks_rounded_is_taken_from_its_text(adapter, play):
    paid = []

    def pay(tx, amount: Decimal) -> None:
        paid.append(str(amount))

    play(adapter.workflow(pay), [("pay", '{"amount": 1.1234567890123457}')], "Done.")
    assert paid == ["1.1234567890123457"]


def test_a_model_whose_client_keeps_no_text_is_asked_for_an_amount_as_a_string(app):
    paid = []

    def pay(tx, amount: Decimal, share: float) -> None:
        paid.append(str(amount))

    amounts = float(AMOUNTS[0]), AMOUNTS[0], float("1.0000000000000000001"), "0.5", 7
    turns = [[("pay", {"amount": amount, "share": 0.5})] for amount in amounts]
    middleware = SluiceMiddleware()
    agent = create_agent(chat_model([*turns, "Done."]), tools(pay), middleware=[middleware])
    told = app.run(lambda tx: middleware.invoke(tx, agent, {"messages": "Pay."})["messages"][2].content).value
    assert paid == [AMOUNTS[0], "0.5", "7"]
    assert "write it as a string" in told


def test_nor_is_pydantic_ais_parsed_amount_believed(app):
    paid, amounts = [], [float("1.0000000000000000001"), "1.0000000000000000001"]

    def pay(tx, amount: Decimal) -> None:
        paid.append(str(amount))

    def respond(messages, _):
        calls = [ToolCallPart("pay", {"amount": amount}) for amount in amounts[len(messages) // 2 :][:1]]
        return ModelResponse(calls or [TextPart("Done.")], finish_reason="tool_call" if calls else "stop")

    agent = Agent(FunctionModel(respond), tools=sluice.pydantic_ai.tools(pay))
    app.run(lambda tx: sluice.pydantic_ai.run_sync(tx, agent, "Pay.").output)
    assert paid == amounts[1:]


def test_such_a_models_fraction_with_no_type_is_a_decimal(app):
    paid = []

    def pay(tx, invoice: dict) -> None:
        paid.append(invoice["amount"])

    middleware = SluiceMiddleware()
    model = chat_model([[("pay", {"invoice": {"amount": 11.06}})], "Done."])
    agent = create_agent(model, tools(pay), middleware=[middleware])
    app.run(lambda tx: bool(middleware.invoke(tx, agent, {"messages": "Pay."})))
    assert paid == [Decimal("11.06")]


def test_nor_for_a_tool_of_the_catalog_in_a_repair(adapter, play, order, sent):
    charges = [("charge", f'{{"order": "{order.id}", "cents": {amount}}}') for amount in AMOUNTS]
    script = [*charges, ("get", order.key())], lambda: order.overwrite(11) or "Done.", "Done."
    assert play(adapter.workflow(), *script).repairs == 1
    assert [text for text in sent if "cents" in text] == [f'{{"cents":{n},"order":"{order.id}"}}' for n in AMOUNTS] * 2


@pytest.mark.parametrize("given", [{}, {"phone": None}], ids=["omitted", "null"])
def test_a_null_is_sent_only_if_the_model_chose_it(adapter, play, app, order, sent, given):
    @app.configured
    def email(order: str, text: str = "hello", phone: str | None = None) -> None: ...

    play(adapter.workflow(email), [("email", {"order": order.id, **given})], "Done.")
    chosen = given and not isinstance(adapter, OpenAIAgents)  # whose strict mode lets no model omit an argument
    assert sent == [f'{{"order":"{order.id}",' + ('"phone":null,' if chosen else "") + '"text":"hello"}']


@pytest.mark.parametrize("kept", ["the conversation", "only a placeholder"])
def test_a_record_can_keep_a_conversation_with_a_held_call(adapter, provider, play, app, order, kept):
    chats, agent = app.records("conversations", list), adapter.workflow()

    def store(tx):
        (notice,) = provider.results()
        ref = next(word for word in notice.split() if "FIELD" in word).replace("FIELD", "reference")
        return chats.set(tx, order.id, [notice, ref] if kept == "the conversation" else [ref])

    async def awaiting(tx):
        await agent(tx)
        await store(tx)

    script = awaiting if adapter.is_async else lambda tx: agent(tx) and store(tx), [("book", order.text())], "Done."
    if kept == "the conversation":
        play(*script)
        assert app.run(lambda tx: chats.get(tx, order.id)).value[1] == "[result of held call 0.reference]"
    else:
        with pytest.raises(sluice.CallError, match="placeholder"):
            play(*script)


def test_a_models_fraction_is_a_float_only_where_a_type_says_so(adapter, play):
    got = []

    class Split(pydantic.BaseModel, strict=type(adapter).__name__.startswith(("Pydantic", "OpenAI"))):
        day: datetime.date  # which LangChain never takes in a strict model
        share: float

    def divide(tx, split: Split, loose: Any, price) -> None:
        got.extend([split.share, loose, str(price)])

    third = "0.33333333333333333333"
    text = f'{{"split": {{"day": "2027-01-01", "share": {third}}}, "loose": {third}, "price": 100.10}}'
    play(adapter.workflow(divide), [("divide", text)], "Done.")
    assert got == [1 / 3, Decimal(third), "100.10"]


def test_an_amount_keeps_its_scale(adapter, play):
    paid = []

    def pay(tx, amounts: list[Decimal]) -> None:
        paid.extend(map(str, amounts))

    play(adapter.workflow(pay), [("pay", '{"amounts": [10.50, 3.00, 7]}')], "Done.")
    assert paid == ["10.50", "3.00", "7"]


@pytest.mark.parametrize(("second", "calls"), [(["phone"], 1), (["fax"], None), ([], None), (["phone", "fax"], None)])
def test_calls_that_erase_other_members_are_no_repeats(adapter, play, app, order, sent, second, calls):
    @app.configured
    def email(order: str, phone: str | None = None, fax: str | None = None) -> None: ...

    turns = [[("email", {"order": order.id, **dict.fromkeys(names)})] for names in (["phone"], second)]
    calls = 1 if isinstance(adapter, OpenAIAgents) else calls  # whose strict mode sends no null
    with contextlib.nullcontext() if calls else pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(email), *turns, "Done.")
    assert len(sent) == (calls or 1)


@pytest.mark.parametrize("second", [{"coupon": None}, {}, {"note": None, "card": {"cvc": None}}], ids=str)
def test_a_charge_of_the_catalog_that_spells_other_nulls_is_not_made_twice(adapter, play, order, second):
    turns = [[("charge", {**order.text(), "card": {}, **nulls})] for nulls in ({"note": None}, second)]
    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(), *turns, "Done.")
    assert order.settled() == (10, ["charge()", "refund()"])


def test_a_tool_that_declares_repeat_erases_each_member(adapter, play, app, order, sent):
    @app.configured(repeat=True)
    def email(order: str, phone: str | None = None, fax: str | None = None) -> None: ...

    play(adapter.workflow(email), *([("email", {"order": order.id, name: None})] for name in ("phone", "fax")), "Done.")
    assert len(sent) == 2


def test_a_repeated_function_makes_no_second_record(adapter, play, app, order):
    lists = app.records("invoice_lists", list)

    def invoice(tx) -> None:
        lists.set(tx, f"{order.id}/{uuid.uuid4()}", list(lists.get(tx, order.id, [])))

    def note(tx) -> None:
        lists.set(tx, order.id, ["invoiced"])

    with pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        play(adapter.workflow(invoice, note), [("invoice", {})], [("note", {})], [("invoice", {})], "Done.")


@pytest.mark.parametrize("shape", [lambda ref: f"Booked as {ref}", lambda ref: {"booked": ref}], ids=["text", "object"])
def test_a_reference_within_a_tools_result_is_explained(adapter, provider, play, order, shape):
    def ship(tx):
        return shape(tx.call("book", order.text()).ref("reference"))

    play(adapter.workflow(ship), [("ship", {})], "Done.")
    (told,) = provider.results()
    assert ":0.reference}}" in told and ":0}} stands for its result" in told


def test_a_placeholder_beside_a_conversation_is_left_for_the_gateway_to_refuse():
    held = sluice.Placeholder("{{sluice:5f0c2a91be07:0}}")
    ref = held.ref("tracking")
    messages = [{"parts": [{"content": explain(held)}]}, {"parts": [{"content": ref}]}]
    (run,) = as_history([{"messages": messages, "tracking": ref}], [held])
    assert run["tracking"] == ref and "{{" not in str(run["messages"])
    assert as_history([messages, ref], [held]) == [run["messages"], ref]


def test_an_amount_keeps_its_scale_in_a_tools_only_model(adapter, play):
    paid = []

    class Invoice(pydantic.BaseModel):
        amount: Decimal

    def bill(tx, invoice: Invoice) -> None:
        paid.append(str(invoice.amount))

    text = '{"amount": 10.50}' if type(adapter).__name__ == "PydanticAI" else '{"invoice": {"amount": 10.50}}'
    play(adapter.workflow(bill), [("bill", text)], "Done.")
    assert paid == ["10.50"]


@pytest.mark.parametrize("beside", [None, Decimal("10.50")])
def test_a_placeholder_in_an_object_is_explained_whatever_is_beside_it(adapter, provider, play, order, beside):
    def ship(tx):
        return {"booking": tx.call("book", order.text()), "price": beside}

    play(adapter.workflow(ship), [("ship", {})], "Done.")
    assert ":0}} stands for its result" in provider.results()[0]


def test_a_tools_object_is_history_only_within_a_message():
    held = sluice.Placeholder("{{sluice:5f0c2a91be07:0}}")
    result = with_explanations({"tracking": held.ref("tracking")}, [held])
    assert "{{" not in str(as_history([{"parts": [{"content": result}]}], [held]))
    assert as_history([result], [held])[0]["tracking"] == held.ref("tracking")


def test_a_person_approves_the_amounts_that_the_tool_gets(adapter, provider, app, submit):
    paid, asked = [], []

    def pay(tx, amount: Decimal) -> None:
        paid.append(str(amount))

    provider.script += [[("pay", f'{{"amount": {amount}}}') for amount in AMOUNTS], "Done."]
    handle = submit(adapter.workflow(approved=[pay]))
    for _ in range(1 if type(adapter).__name__ == "LangChain" else 2):  # which asks once for a whole turn
        asked.append(paused(handle))
        app.answer(asked[-1], True)
    handle.result(MAX_WAIT_SECONDS)
    shown = re.findall(r"1\.\d+", str([status.question for status in asked]))
    assert list(dict.fromkeys(shown)) == paid == AMOUNTS


def test_an_approval_never_shows_the_digits_of_another_tools_call(adapter, provider, app, submit):
    paid = []

    def quote(tx, amount: Decimal) -> None: ...

    def pay(tx, amount: Decimal) -> None:
        paid.append(str(amount))

    calls = [(tool, f'{{"amount": {amount}}}') for tool, amount in zip(("quote", "pay"), AMOUNTS, strict=True)]
    provider.script += [calls, "Done."]
    handle = submit(adapter.workflow(quote, approved=[pay]))
    app.answer(asked := paused(handle), True)
    handle.result(MAX_WAIT_SECONDS)
    assert list(set(re.findall(r"1\.\d+", str(asked.question)))) == paid == AMOUNTS[1:]


@pytest.mark.parametrize(
    ("question", "shown"),
    [
        (lambda calls: calls[1], AMOUNTS[1:]),
        (lambda calls: {"calls": calls[::-1]}, AMOUNTS[::-1]),
        (lambda calls: (calls[1]["id"], calls[1]["args"]), AMOUNTS[1:]),
        (lambda calls: [call["args"] for call in calls], AMOUNTS),
        (lambda calls: {"pay": calls[1]["args"]}, None),
        (lambda calls: {"now": calls[1]["args"], "again": calls[1]["args"]}, None),
    ],
    ids=["one call", "reversed", "a tuple", "all", "either", "either twice"],
)
@pytest.mark.parametrize("adapter", [(LangChain, False)], indirect=True)
def test_a_question_says_which_of_two_calls_that_round_alike_it_means(adapter, provider, app, submit, question, shown):
    def pay(tx, amount: Decimal) -> None: ...

    @after_model
    def review(state, runtime):
        if calls := state["messages"][-1].tool_calls:
            interrupt(question(calls))

    provider.script += [[("pay", f'{{"amount": {amount}}}') for amount in AMOUNTS]]
    model = ChatOpenAI(model="clerk", **adapter.address)
    agent = create_agent(model, tools(pay), middleware=[SluiceMiddleware(), review])
    handle = submit(lambda tx: adapter.run(tx, agent) and None)
    if shown:
        assert re.findall(r"1\.\d+", str(paused(handle).question)) == shown
    else:
        with pytest.raises(sluice.SluiceError, match="differ only in digits"):
            handle.result(MAX_WAIT_SECONDS)
