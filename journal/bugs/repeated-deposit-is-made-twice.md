# repeated-deposit-is-made-twice: a repeat is made again after any change of its record

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A model called `deposit(account, 10, cheque=7)`, set a note on the account, and repeated the deposit. All four adapters committed 20.

## Cause

A function ran again as soon as a record that it wrote held something else. Whether it builds on its own write was asked only otherwise.

## Fix

That question comes first. A function that reads what it writes never runs again, and the workflow aborts if its records have changed. See [the rules of repeats](../repeats-in-doubt.md).

## Cost

"Open, close, open" now aborts if the function reads the record first. Such a setter should declare `repeat`.

## Tests

"a deposit is not made again" in sdk/python/tests/test_agent_repeats.py and sdk/typescript/test/repeats.test.ts. Both failed before the fix.

**The attempt to break it,** by a model that had not written it. Repeated a function that reads a customer and writes an invoice under a new id, after a note on the customer. All four adapters committed two invoices.
