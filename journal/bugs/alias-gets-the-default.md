# alias-gets-the-default: a field that was given by its alias got its default

## How it showed

A Python function took a model with `alias_generator=to_camel`. Its caller gave `{"isInsured": true}`, and the function ran with `is_insured=False`. The same happened to a dict that a Python caller passed for the model, and to a record that another program had written so.
It began as an unconfirmed lead, and the author of this fix confirmed it with the test below.

## Cause

Since [values-change](values-change.md), JSON is written and loaded by the fields' own names. A model ignores a member that it does not know, and its schema allows one.

## Fix

After loading, the SDK looks for a field that is missing and whose alias is there, in models, dataclasses and TypedDicts at any depth. It adds that value under the field's name, and loads the JSON again.
Having Pydantic load by both would let the alias win. Then a stale member of a record would undo a write, and a model whose aliases are each other's names would come back swapped. So the name wins, and an alias that is another field's name does not count.
A required field that is given only by its alias is refused, as before.

## Tests

`test_a_field_that_is_given_by_its_alias_does_not_get_its_default` and the test after it, in sdk/python/tests/test_value_meaning.py.

## Cost

A value whose type has aliases is parsed and walked once more. A search still compares only the member that has the field's name.

## The attempt to break it

Aliases arrive in plain and nested models, in all five kinds of call, and are refused under extra="forbid". They still get the default in the second class of a union, in a list that a validator filters or sorts, and under a key that its type lower-cases (alias-missed-in-a-union).

## Who found it

A tester of recent fixes suspected it, and a developer showed it.
