# money-arrives-as-a-float: 100.10 less three times 11.06 came to 66.91999999999999

**Fixed.** Found by a model that moved an existing shop to Sluice.

**How it showed.** An untyped `tx.call` read a `numeric(14,2)` column, and the workflow computed with what it got.

**Cause.** Each SDK made a float of any number whose digits a float would print again. That keeps a number which is only written back, and not one that is computed with.

**Fix.** A fraction with no type is exact: see [exact-decimals](../exact-decimals.md).

The same cause parked a Python workflow whose step returned a model with a short `Decimal` in an `Any`. That was written as a string, would have come back as one, and so was refused at every try.

**Tests.** The script internal/lab/repro/scripts/shipper/money_arrives_as_a_float.py, sdk/python/tests/test_long_numbers.py, sdk/typescript/test/fractions.test.ts, and `TestAnUntypedAnswerHasNoFloat` in client.
