# 429-parks-a-keyless-effect: a list of retry statuses turns throttling into doubt

**Fixed.** Found by a model that read the documents.

With `dedupe = "none"` and `retry_statuses = [503]`, a 429 parked its effect.

**Cause.** The list replaced the default, which has 429. One author leaves it out by oversight, and another because the service sends it after acting. Their files were the same.

**Fix.** Such a file is refused until it says which: 429 in the list, or `in_doubt.status = [429]`. We had once added 429 to every list, which [booked twice](unlisted-429-doubles-a-keyless-call.md).

**Test.** `TestAKeylessServiceMustSayWhatA429Means`.
