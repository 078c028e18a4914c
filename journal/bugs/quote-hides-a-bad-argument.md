# quote-hides-a-bad-argument: a quote hid a bad argument until after the commit

**Fixed.** Found by a model that tested the clients and connectors from outside.

**How it showed.** A letter had a bad address, and its text quoted the booking. The booking was made, and the mail was parked. Without the quote, the call failed before the commit.

**Cause.** Python skipped the check of a whole parameter that held a placeholder.

**Fix.** Every parameter is loaded, and `_values/quotes.py` excuses only an error at a placeholder's own place. In a union, one choice must have no other error. Pydantic runs a model's after-validator only if its fields have passed, so a placeholder in an `int` field still hides that one.

**Test.** `test_a_quote_excuses_only_its_own_place` in `sdk/python/tests/test_exact_values.py`, and the slow story `slow/clients/quote_hides_a_bad_argument.py`.

**Cost.** A validator of a whole model or list that objects to a placeholder's text now fails the call.

**The attempt to break it.** A tester put a quote in about 25 shapes of argument, beside 0.5.0's SDK. Two sound calls had become refusals, and pass again: a model whose default is made from the quoted field, and a parameter whose validator raises an `IndexError` at the quote (`test_a_quote_excuses_what_follows_from_its_own_error`). Such an error within a model has no place, so it still fails the call before the commit. So does a quote as a key that is no `str`.
