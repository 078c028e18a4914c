# untyped-rate-is-cast-to-an-integer: SQLAlchemy rounded a rate of 0.80 to 1

**Fixed** before any release. Found by a model that tried to break [the fix for comparisons](decimal-compares-wrong.md).

**How it showed.** A session's function stored `cents * offer["rate"]`, where `offer` was a `dict[str, Any]`. A price of 1000 stayed 1000, and should have become 800. `sqlite3` refused such a number in spite of an adapter for `Decimal`. The hint `float | Decimal` gave a float for 10.50.

**Cause.** A fraction with no type had become a subclass of `Decimal`. These libraries look up a value's exact class. SQLAlchemy gives a value of an unknown class the type of the column beside it, and psycopg's dialect casts it to that.

**Fix.** The class is equal to its parent and has its hash, so every table of classes finds it. Pydantic compares classes by identity, so a place that is declared `Decimal` is handed the parent.

| option | verdict |
| --- | --- |
| register the class with each library | A list of known libraries, and SQLAlchemy's table is private |
| go back to a plain `Decimal` | `score >= 0.8` is then false for 0.8 |
| give the class its parent's module too | LangGraph would restore a plain one, so a comparison would change its answer after a pause |

**What is left.** LangGraph's checkpoints go by a class's module and name. By default they log a warning. Strict ones log that the class is blocked and give a `str`, unless it is allowed, as the changelog says. A program's own Pydantic model with `float | Decimal` makes a float of such a number.

**Tests.** `test_a_library_takes_a_fraction_for_a_decimal`, `test_a_union_with_a_float_keeps_a_decimal`, and the slow story `slow/assumptions/untyped_rate_is_cast_to_an_integer.py`.

**Cost.** To compare that class with another is a call of a Python function.
