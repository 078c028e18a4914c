"""The `Decimal` that a fraction in JSON becomes.

A service answers `{"score": 0.8}`, and a workflow asks whether `score >= 0.8`. A plain `Decimal` says no, since it
compares itself with the float's binary value, 0.8000000000000000444. This one takes a float for the digits that it
prints, as JSON does. See journal/bugs/decimal-compares-wrong.md.
"""

import decimal
from collections.abc import Callable
from typing import Any


class _AsItsParent(type):
    """Libraries look a value's exact class up in a table. SQLAlchemy casts one that it lacks to a column's integer."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is decimal.Decimal

    def __hash__(cls) -> int:
        return hash(decimal.Decimal)


class Decimal(decimal.Decimal, metaclass=_AsItsParent):
    """Has its parent's name, because the names of a value's types are part of a workflow's input."""

    __slots__ = ()


def _comparison(inherited: Callable[..., Any]) -> Callable[..., Any]:
    def compare(self: Decimal, other: Any) -> Any:
        return inherited(self, decimal.Decimal(float.__repr__(other)) if isinstance(other, float) else other)

    return compare


def _arithmetic(inherited: Callable[..., Any]) -> Callable[..., Any]:
    def compute(*operands: Any, **options: Any) -> Any:
        result = inherited(*operands, **options)
        return Decimal(result) if type(result) is decimal.Decimal else result

    return compute


_OPERATORS = "add radd sub rsub mul rmul truediv rtruediv floordiv rfloordiv mod rmod pow rpow neg pos abs round"
_METHODS = "quantize normalize scaleb sqrt exp ln log10 copy_abs copy_negate to_integral to_integral_value"

for _name in "eq ne lt le gt ge".split():
    setattr(Decimal, f"__{_name}__", _comparison(getattr(decimal.Decimal, f"__{_name}__")))
for _name in [*(f"__{operator}__" for operator in _OPERATORS.split()), *_METHODS.split()]:
    setattr(Decimal, _name, _arithmetic(getattr(decimal.Decimal, _name)))
