# validator-is-handed-a-float: 19.99 was charged as 1998 cents

**Fixed.** Found by a model that tested the clients and connectors from outside.

**How it showed.** A Python hint of `int` or `str` gave its before-validator a binary float. So `int(total * 100)` made 1998 of 19.99, and that charge committed.

**Cause.** The codec knew two kinds of place, exact and not, and made a float for every type but `Decimal`.

**Fix.** A float is made only where the type is a number. Everywhere else a validator gets a `Decimal`, also for a float that another SDK has marked. An agent framework's own tool is still validated by its framework, which parses floats.

**Test.** `test_a_validator_of_an_int_is_handed_a_decimal` in `sdk/python/tests/test_exact_values.py`, and the slow story `slow/clients/validator_is_handed_a_float.py`.

**Cost.** A validator that multiplied its input by a float now raises.

**The attempt to break it.** A tester loaded fractions as 28 types, such as enums, times and unions, beside 0.5.0's SDK. Only [a union of `float` and `Decimal`](untyped-rate-is-cast-to-an-integer.md) had become worse.
