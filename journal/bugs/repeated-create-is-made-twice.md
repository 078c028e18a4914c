# repeated-create-is-made-twice: a model's repeat opens a second invoice

**Fixed.** Found by a model that was asked to break the fix of [repeated-deposit-is-made-twice](repeated-deposit-is-made-twice.md).

## How it showed

A model opened an invoice, put a note on the customer, and repeated its first call. Two invoices committed, in all four adapters, as in 0.3.0.

## Cause

A function that has not read what it wrote was taken for a setter, which may run again. But this one's key came from a step, and was new each time.

## Fix

If the second run writes a record that the first did not, the workflow aborts, and says that the call may be a repeat or a new one.

## Cost

"Open, close, open" aborts if the function also writes a log entry under a new id, unless it declares `repeat`. Only keys are compared, so an `update` of an unread record that adds a member with a new name each time is not caught.

## Tests

`test_a_repeated_function_makes_no_second_record` in sdk/python/tests/test_agent_values.py.
The script is internal/lab/repro/scripts/clients/repeated_create_is_made_twice.py.
