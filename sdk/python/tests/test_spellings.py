"""An agent spells each message once. Its steps must still have the keys that 0.4.0 gave them, whatever hooks change."""

import json
from decimal import Decimal
from types import SimpleNamespace

import pytest
from langchain_core.load import dumpd
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from pydantic_ai.messages import (
    ModelMessagesTypeAdapter,
    ModelRequest,
    ModelResponse,
    ToolCallPart,
    ToolReturnPart,
    UserPromptPart,
)

from sluice._agents.langchain import messages as langchain
from sluice._agents.langchain.checkpoints import scratch_saver
from sluice._agents.pydantic import run as pydantic_ai
from sluice._agents.run import describe
from sluice._agents.spellings import Spellings

LOOKALIKES = [1, True, 1.0, "1", Decimal(1), [1], (1,), b"1", bytearray(b"1"), {"a": 1, "b": 2}, {"b": 2, "a": 1}, 1]


def with_langchain(arguments):
    def whole(messages):
        fields = [dumpd(message)["kwargs"] for message in messages]
        shown = [{name: each[name] for name in each if name not in ("id", "usage_metadata")} for each in fields]
        return json.dumps(shown, sort_keys=True)

    asking = AIMessage("", tool_calls=[{"id": "c", "name": "pay", "args": {}}])
    asking.tool_calls[0]["args"] = arguments
    messages = [HumanMessage("Zahl 5 €"), asking, ToolMessage("paid", tool_call_id="c")]
    return SimpleNamespace(messages=messages, contents=langchain.contents, spell=langchain.as_shown, whole=whole)


def with_pydantic_ai(arguments):
    def whole(messages):
        bare, dumped = pydantic_ai._without_bookkeeping, ModelMessagesTypeAdapter.dump_python(messages, mode="json")
        return describe([{**bare(message), "parts": list(map(bare, message["parts"]))} for message in dumped])

    messages = [
        ModelRequest([UserPromptPart("Zahl 5 €")]),
        ModelResponse([ToolCallPart("pay", arguments, "c")]),
        ModelRequest([ToolReturnPart("pay", {"paid": 5}, "c")]),
    ]
    return SimpleNamespace(messages=messages, contents=pydantic_ai._contents, spell=pydantic_ai._as_shown, whole=whole)


@pytest.mark.parametrize("framework", [with_langchain, with_pydantic_ai])
def test_a_message_that_is_changed_in_place_is_spelled_anew(framework):
    chat = framework(arguments := {})
    spellings = Spellings(chat.contents, chat.spell)
    for arguments["amount"] in LOOKALIKES:
        assert f"[{', '.join(spellings.of(chat.messages))}]" == chat.whole(chat.messages)


@pytest.mark.parametrize("framework", [with_langchain, with_pydantic_ai])
def test_a_message_that_stays_is_spelled_once(framework):
    chat, spelled = framework({"amount": 5}), []
    spellings = Spellings(chat.contents, spelled.append)
    for length in (1, 2, 3, 3):
        spellings.of(chat.messages[:length])
    assert spelled == chat.messages


def test_a_checkpoint_has_the_conversation_as_it_was_then():
    messages = with_langchain(arguments := {}).messages
    serdes = scratch_saver().serde, JsonPlusSerializer()
    stored = [[serde.dumps_typed(messages) for serde in serdes] for arguments["amount"] in LOOKALIKES]
    for ours, theirs in stored:
        assert repr(serdes[0].loads_typed(ours)) == repr(serdes[1].loads_typed(theirs))
