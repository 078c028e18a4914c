"""What a model is told of a held call, and how a record keeps that."""

import re
from collections.abc import Sequence
from typing import Any

from .._types import Placeholder
from .._values.json import decode_stored, encode


def explain(placeholder: Placeholder) -> str:
    return (
        f"Held: this takes effect when you finish. In a later held call, {placeholder} stands for its result, "
        f"and {placeholder.ref('FIELD')} for one field of it."
    )


def as_history(document: Any, explained: Sequence[Placeholder]) -> Any:
    """Puts plain words for each placeholder whose explanation some JSON holds.

    That JSON is a conversation, which only tells of the placeholder. Anywhere else one stands for a value, and the
    gateway refuses the write.
    """
    if not explained:
        return document
    text = encode(document, ordered=True)
    for placeholder in explained:
        if explain(placeholder) in text:
            start = placeholder.removesuffix("}}")
            words = rf"[result of held call {start.rpartition(':')[2]}\1]"
            text = re.sub(re.escape(start) + r"((?:\.[\w-]+)*)}}", words, text)
    return decode_stored(text)
