# validator-is-handed-a-float: 19.99 is charged as 1998 cents

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A Python hint of `int` or `str` gives its before-validator a binary float. So `int(total * 100)` makes 1998 of 19.99, and that charge commits.

**Cause.** `_is_exact` in `sluice/_values/decimals.py` takes any type for a float.

**A fix to try.** Convert only where the type is `number`.

**Test.** The slow story `slow/clients/validator_is_handed_a_float.py`.
