"""What a model is told of a held call, and how a record keeps that."""

import re
from collections import Counter
from collections.abc import Sequence, Set
from typing import Any

from .. import sluice_pb2 as pb
from .._runs.run import Entry
from .._types import Placeholder
from .._values.json import decode, encode
from .._values.parts import parts

NOTICE = "sluice_notice"  # the member that explains an object's references


def explain(placeholder: Placeholder) -> str:
    return (
        f"Held: this takes effect when you finish. In a later held call, {placeholder} stands for its result, "
        f"and {placeholder.ref('FIELD')} for one field of it."
    )


def held_in(result: Any, calls: Sequence[Entry]) -> list[Placeholder]:
    """Lists the held calls to which a tool's result refers, if that is a text or a dict."""
    if not isinstance(result, str | dict):
        return []
    text = " ".join(part for _, part in parts(result) if isinstance(part, str)) if calls else ""
    if "{{" not in text:
        return []
    answers = [entry.answer for entry in calls if entry.answer and entry.answer.kind == pb.Answer.HELD]
    held = [Placeholder(decode(answer.value_json)) for answer in answers]
    return [each for each in held if each in text or f"{each.removesuffix('}}')}." in text]


def with_explanations(result: Any, held: Sequence[Placeholder]) -> Any:
    if not (notice := " ".join(explain(each) for each in held if explain(each) not in str(result))):
        return result
    return f"{result}\n\n{notice}" if isinstance(result, str) else {**result, NOTICE: notice}


def as_history(document: Any, explained: Sequence[Placeholder], told: Set[Placeholder] = frozenset()) -> Any:
    """Puts plain words for a placeholder in its explanation, and in the other messages of a list that has that.

    Such a list is a conversation, which only tells of the placeholder. Anywhere else, even in a member beside the
    list, one stands for a value, and the gateway refuses the write. `told` has those that other messages explain.
    """
    if not (explained or told):
        return document
    if isinstance(document, str):
        for placeholder in {*told, *_explained_in(document, explained)}:
            start = placeholder.removesuffix("}}")
            words = rf"[result of held call {start.rpartition(':')[2]}\1]"
            document = re.sub(re.escape(start) + r"((?:\.[\w-]+)*)}}", words, document)
    if isinstance(document, dict):
        result = document.get("content")  # where Pydantic AI keeps a tool's result as an object
        own = _explained_in(str(result.get(NOTICE)), explained) if isinstance(result, dict) else []
        return {
            name: as_history(member, explained, {*told, *own} if name == "content" else told)
            for name, member in document.items()
        }
    if not isinstance(document, list):
        return document
    items = [(item, _explained_in(encode(item), explained)) for item in document]
    messages = Counter(held for item, own in items if not isinstance(item, list) for held in own)
    return [as_history(item, own, {*told, *(messages - Counter(own))}) for item, own in items]


def _explained_in(text: str, explained: Sequence[Placeholder]) -> list[Placeholder]:
    return [placeholder for placeholder in explained if explain(placeholder) in text]
