# hidden-field-parks-a-mail: a result's hidden field parks the mail that quotes it

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A function's result has a private attribute or an optional excluded field. The quoted member is there, but the mail is parked. Only the protocol says so.

**Cause.** `_result_of` in `sluice/_app/functions.py` drops the whole result.

**A fix to try.** Keep the parts that can be sent.

**Test.** The slow story `slow/clients/hidden_field_parks_a_mail.py`.
