# quote-hides-a-bad-argument: a quote hides a bad argument until after the commit

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A letter has a bad address, and its text quotes the booking. The booking is made, and the mail is parked. Without the quote, the call fails before the commit.

**Cause.** `misfit` in `sluice/_values/signature.py` skips a whole parameter that holds a placeholder.

**A fix to try.** Excuse only errors at the placeholder, as TypeScript does.

**Test.** The slow story `slow/clients/quote_hides_a_bad_argument.py`.
