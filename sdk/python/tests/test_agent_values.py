"""A tool gets the values that its model wrote, and a conversation can be stored."""

from decimal import Decimal

import pytest
from test_agent_contract import OpenAIAgents, adapter, play, provider  # noqa: F401
from test_agent_functions import app  # noqa: F401

import sluice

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
