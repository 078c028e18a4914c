# long-number-becomes-a-string: a Pydantic model turned an untouched number into a string

## How it showed

A tester of the clients found it at 8371b97a. A workflow read a row whose `jsonb` had 0.33333333333333333333, changed another column, and put the row back in a model's `dict[str, Any]`. The commit stored that number as a string.

## Cause

The SDK reads a number that a `float` would round as a `Decimal`, and Pydantic spells every `Decimal` as a string. A field that is declared as a `Decimal` converts that back, but `Any` cannot.

## Fix

Such a `Decimal` is sent as a number if the field that holds it takes any JSON, and does not mention `Decimal`. A shorter one cannot have come from JSON, and is spelled as before. So is one in a field that has both `Any` and `Decimal` in its type, or that has a serializer, since its author has chosen a spelling.

## Tests

`sdk/python/tests/test_long_numbers.py`, and the finder's script.

## Cost

A program that puts a long `Decimal` of its own into such a field now sends a number, as it does from a plain dict. An id that an earlier SDK ran with such an input counts as having another input.

## The attempt to break it

The author tried, with extra members, nested dataclasses, root models, unions and serializers. Those cases are in the test.

A tester then passed rows from PostgreSQL back through a model's `Any`, with long fractions, `1e-400`, a long integer and nested arrays. All were stored unchanged, where 8371b97a changed four of the five. Nothing was found.
