# null-quote-parks-a-mail: a quoted member is null, so the mail is parked

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A mail quotes a member of a booking's result that is null. The booking stands, and the mail is parked.

**Cause.** The call that quotes is checked only for the member's name, though its declaration says that it may be null.

**Test.** The slow story `slow/clients/null_quote_parks_a_mail.py`.
