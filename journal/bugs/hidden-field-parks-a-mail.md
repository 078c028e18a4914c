# hidden-field-parks-a-mail: a result's hidden field parked the mail that quoted it

**Fixed.** Found by a model that tested the clients and connectors from outside.

**How it showed.** A Python function's result had a private attribute, or an optional excluded field. The quoted member was there, but the mail was parked.

**Cause.** A held call's result was dumped by the rule for values that must come back whole, so all of it was dropped.

**Fix.** It is only ever quoted, so private attributes and excluded fields are left out. Any other part with no JSON, such as a NaN or a secret, becomes a mark. A gateway parks only a quote that would hold a mark.

**Test.** `test_a_held_result_keeps_what_can_be_quoted` in `sdk/python/tests/test_exact_values.py`, and the slow story `slow/clients/hidden_field_parks_a_mail.py`.

**Cost.** None for a result that has JSON.

**An attempt to break it** found the same bug in a function that `decides`, whose result took another path. That now falls back on the same rule. `test_a_quote_finds_its_part_of_a_deciding_result_that_has_a_hidden_field` in `sdk/python/tests/test_releases.py` shows it.
