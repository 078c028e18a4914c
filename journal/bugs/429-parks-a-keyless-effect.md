# 429-parks-a-keyless-effect: a list of retry statuses turns throttling into doubt

**Open.** Put 429 in the list.

## Who found it, and how it showed

A model that read the documents. With `dedupe = "none"` and `retry_statuses = [503]`, a 429 parked its effect.

## Cause

The list replaced the default, which has 429.

## What we tried

We first refused such a file. But the outside check's file and the nodes' own test file are both of that kind, and both mean only to add 503.
We then added 429 to every list. That [booked twice](unlisted-429-doubles-a-keyless-call.md) for somebody who had left it out on purpose, so we undid it. Parking is the lesser harm.

## Why no rule mends it

One author leaves 429 out by oversight, and another because the service sends it after acting. Their files and their services' answers are the same bytes. A resend is needed for the first, and books twice for the second.
With no key and no lookup, waiting shows nothing. To refuse the file would stop the second author's, which follows the documents of 0.3.0. That leaves parking, which is what happens.

## Tests

`TestA429HadNoEffectIfItsServiceOnlyAddsARetryStatus` is expected to fail.

**The attempt to break it,** by a model that had not written it. A file with an empty list of retry statuses met a 429 that came after the effect. It now books twice: unlisted-429-doubles-a-keyless-call.
