# decimal-scale: `Decimal("10.50")` arrives as 10.5

**Fixed.** Found by a model that ran a shipper's programs from outside.

## How it showed

Mails quoted amounts with one decimal, from a workflow's input and from a `numeric(12,2)` column.

## Cause

Python's SDK parsed a number into a float, and only then applied the type hint.

## Fix

Where a type has a `Decimal` and no float, the codec makes it from the number's text. Other numbers stay floats.

## Rejected

A subclass of `float` that remembers its text. It would reach code that has no hints.

## Cost

JSON whose type has a `Decimal` is parsed twice.

## Tests

`test_a_decimal_keeps_its_scale_and_other_numbers_stay_floats` in sdk/python/tests/test_long_numbers.py, which failed before the fix.

**The attempt to break it,** by a model that had not written it. Sent 10.50 by ten routes. It still becomes 10.5 as a step's result, and as a model's argument in three adapters.
