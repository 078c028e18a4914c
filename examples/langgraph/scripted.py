"""Stands in for a model when no key is set. Like one, it knows only what the conversation says."""

import json
import re
import time
import uuid

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.outputs import ChatGeneration, ChatResult

THINKING_SECONDS = 0.02
TASK = re.compile(r"order (\d+): (\d+) of (\S+) from (\S+), for (\S+)\.")


class ScriptedClerk(BaseChatModel):
    @property
    def _llm_type(self) -> str:
        return "scripted"

    def bind_tools(self, tools, **kwargs):
        return self

    def _generate(self, messages, stop=None, run_manager=None, **kwargs) -> ChatResult:
        time.sleep(THINKING_SECONDS)
        return ChatResult(generations=[ChatGeneration(message=reply(messages))])


def reply(messages) -> AIMessage:
    task = next(message for message in messages if isinstance(message, HumanMessage))
    order, qty, sku, site, customer = TASK.search(task.text).groups()
    order, qty = int(order), int(qty)
    answers = {message.name: message.text for message in messages if isinstance(message, ToolMessage)}
    if "get_stock" not in answers:
        return calls(get_stock={"site": site, "sku": sku})
    stock = json.loads(answers["get_stock"])["qty"]
    if "reserve" not in answers:
        return calls(reserve={"site": site, "sku": sku, "qty": qty})
    if "refused" in answers["reserve"]:
        return calls(abort_workflow={"reason": "sold out"})
    if "send_mail" not in answers:
        return calls(
            add_order={"id": order, "qty": qty, "stock_before": stock},
            send_mail={"to": customer, "order": order, "text": f"{qty} shipped, {stock - qty} left."},
        )
    return AIMessage(f"Shipped {qty}, leaving {stock - qty}.", response_metadata={"finish_reason": "stop"})


def calls(**arguments_by_tool) -> AIMessage:
    asked = [{"name": tool, "args": args, "id": uuid.uuid4().hex} for tool, args in arguments_by_tool.items()]
    return AIMessage("", tool_calls=asked)
