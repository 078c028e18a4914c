# deque-loses-its-maxlen: a stored `deque` came back with no bound

## How it showed

A tester suspected it, and a developer confirmed it. A Python record with `deque(maxlen=2)` was stored as a list, and was read back as a deque that grows for ever.

## Cause

The SDK refuses a value that would come back as another, and compared two deques with `==`, which ignores `maxlen`.

## Fix

It compares their `maxlen`, and their items as it does those of a list. The error says to set the bound in a validator or in `__post_init__`.

## Tests

`test_a_deque_keeps_its_maxlen_or_is_refused` in sdk/python/tests/test_value_meaning.py.

## Cost

Such a value is now refused, as a record, an argument or a result, until its type restores the bound.

## The attempt to break it

A bound from __post_init__ and an unbounded deque are stored. A bound from a default factory, or one beside Field(max_length), is refused as documented.
