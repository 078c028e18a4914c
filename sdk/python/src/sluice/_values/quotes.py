"""Tells whether a placeholder is the only reason why an argument does not fit its hint.

A placeholder's value is known only after the commit, so it excuses an error at its own place. Any other error would
come again then, when it is too late: the booking is made, and the mail to a bad address is parked.
"""

from collections import defaultdict
from typing import Any

import pydantic

from .parts import members, parts

PLACEHOLDER = "{{sluice:"

Located = tuple[tuple[str | int, ...], Any]  # the rest of an error's location, and Pydantic's account of it


def is_excused(error: BaseException, document: Any) -> bool:
    """Takes what loading some JSON has raised."""
    quoted = {path[-1:] for path, part in parts(document) if _is_quote(part)}
    if not quoted:
        return False
    if isinstance(error, pydantic.ValidationError):
        causes = [each for each in error.errors() if each["type"] != "default_factory_not_called"]
        return _all_excused([(each["loc"], each) for each in causes], document)
    if _is_quote(document):  # which has no other place
        return True
    # A validator's `info.data` lacks a field that has failed.
    return PLACEHOLDER in str(error) or (isinstance(error, KeyError) and any(error.args == name for name in quoted))


def _all_excused(errors: list[Located], document: Any) -> bool:
    """A step of a location names a member, or else a choice of a union. It is enough that one choice would fit."""
    if _is_quote(document):
        return all(error["type"] not in ("extra_forbidden", "unexpected_keyword_argument") for _, error in errors)
    own = dict(members(document))
    by_step: defaultdict[str | int, list[Located]] = defaultdict(list)
    for location, error in errors:
        if not location:
            if not (_is_quote(error["input"]) or _is_quote(error.get("ctx", {}).get("tag"))):
                return False
        elif location[0] in own or len(location) > 1 or error["type"] != "missing":
            by_step[location[0]].append((location[1:], error))
        else:
            return False
    choices = [_all_excused(inner, document) for step, inner in by_step.items() if step not in own]
    fits = all(_all_excused(inner, own[step]) for step, inner in by_step.items() if step in own)
    return fits and (not choices or any(choices))


def _is_quote(part: Any) -> bool:
    return isinstance(part, str) and PLACEHOLDER in part
