"""Finds the calls whose arguments a question quotes. LangChain has rounded those, so two calls may look alike.

a model asks for quote(1.123456789012345671) and pay(1.123456789012345679)     a person must be shown the second
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from ..calls import Call

Place = tuple[object, ...]


class AmbiguousQuote(Exception):
    """Nothing says whose digits a question should show."""


def with_digits(question: Any, exact: dict[Call, Any]) -> Any:
    """Returns a question with the `exact` arguments of each call that it quotes. The calls are in the model's order."""
    lists: dict[tuple[Place, tuple[Call, ...]], list[Place]] = defaultdict(list)
    for place, calls in _quotes(question, (), [], tuple(exact)):
        lists[tuple(step for step in place if not isinstance(step, int)), calls].append(place)
    shown: dict[Place, Any] = {}
    for (_, calls), places in lists.items():
        if all(exact[call] == exact[calls[0]] for call in calls):
            shown |= dict.fromkeys(places, exact[calls[0]])
        elif len(places) == len(calls):  # the question lists them all
            shown |= {place: exact[call] for place, call in zip(places, calls, strict=True)}
        else:
            raise AmbiguousQuote(
                f"a question quotes the arguments of one of {len(calls)} calls that differ only in digits which "
                "LangChain has rounded away, so it could show another call's amount. Put the call's id beside them"
            )
    return _replaced(question, (), shown)


def _members(part: Any) -> dict[object, Any]:
    return part if isinstance(part, dict) else dict(enumerate(part)) if isinstance(part, list | tuple) else {}


def _quotes(
    part: Any, place: Place, labels: list[set[str]], calls: tuple[Call, ...]
) -> Iterator[tuple[Place, tuple[Call, ...]]]:
    """Yields each quote with the calls that it may be of. `labels` are the strings around `part`, the nearest first."""
    if alike := tuple(call for call in calls if isinstance(part, dict) and call.arguments == part):
        for words in labels:
            alike = tuple(call for call in alike if call.id in words) or alike
            alike = tuple(call for call in alike if call.tool in words) or alike
        yield place, alike
        return
    beside = {member for member in _members(part).values() if isinstance(member, str)}
    for step, member in _members(part).items():
        name = {step} if isinstance(step, str) else set()
        yield from _quotes(member, (*place, step), [name, beside, *labels], calls)


def _replaced(part: Any, place: Place, shown: dict[Place, Any]) -> Any:
    if place in shown:
        return shown[place]
    members = {step: _replaced(member, (*place, step), shown) for step, member in _members(part).items()}
    return members if isinstance(part, dict) else list(members.values()) if members else part
