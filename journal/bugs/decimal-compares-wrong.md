# decimal-compares-wrong: an untyped fraction compares wrongly in TypeScript

**Open.** Found by a model that tested the clients and connectors from outside.

**How it showed.** `Decimal("0.8") >= 0.8` was false, and an untyped step's `Decimal("100")` came back as an `int`. An `ExactNumber` is never `===` to a number, and `0.00` is truthy. The comparisons worked in 0.4.0.

**Cause.** [An untyped fraction is exact](../exact-decimals.md), and a literal is a binary float.

**Python is fixed.** A fraction from JSON is a subclass of `Decimal` that takes a float for the digits that it prints, and so is what is computed from it. A step stores a whole `Decimal` as `100E0`. Trapping `FloatOperation` lost: that changes the program's own context, and leaves `==` silent.

What remains: `score in {0.8}` is false, since a hash cannot agree with both a float's and a `Decimal`'s. A function's untyped `Decimal("100")` is still an `int`, since Go could not read `100E0` into one.

**TypeScript is not.** Neither `===` nor truth can be overloaded, so only a plain number compares rightly. These designs were worked through, and none was built.

| design | why not |
| --- | --- |
| a number wherever it keeps the value, with its spelling noted by its container | 100.10 − 3 × 11.06 commits 66.91999999999999 again, where it now throws. `{ amount: row.amount }` has no container, so 10.50 is passed on as 10.5. `z.instanceof(ExactNumber)` has the outline of `z.any()`, and would be handed a number |
| a number only if it keeps the spelling too | The type depends on the value, and `0.00` stays truthy |
| a table of spellings for each run | It respells the program's own equal literals, and the arithmetic is as wrong |

The choice is between a silent comparison and silent arithmetic on money. `z.number()` or `z.coerce.string()` avoids both.

**Test.** `test_a_fraction_compares_with_a_float_by_its_digits` in `sdk/python/tests/test_exact_values.py`. The slow story `slow/clients/decimal_compares_wrong.py` still shows the rest.

**Cost.** An operation on such a `Decimal` is a call of a Python function. `type(x) is Decimal` is false.

**The attempt to break it.** A tester passed the subclass to SQLAlchemy, `sqlite3`, Pydantic, `pickle`, `statistics` and LangGraph, beside 0.5.0's SDK. That found [a wrong value](untyped-rate-is-cast-to-an-integer.md).
