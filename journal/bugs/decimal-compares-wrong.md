# decimal-compares-wrong: an untyped fraction compares wrongly

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** `Decimal("0.8") >= 0.8` is false, and an `ExactNumber` is never `===` to a number, with no error. `0.00` is truthy in TypeScript. An untyped `Decimal("100")` comes back as an `int`. The comparisons worked in 0.4.0.

**Cause.** [An untyped fraction is exact](../exact-decimals.md), and a literal is a binary float.

**Test.** The slow story `slow/clients/decimal_compares_wrong.py`.
