# in-doubt-is-resent-under-a-lookup: a booking is made twice after its broker says that it cannot tell

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. A broker answered with the sign `in_doubt`. The lookup found nothing, and the booking was sent again.

## Cause

Only the loop for keys read that sign.

## Fix

`finalResult` ends a delivery for keys, lookups, calls with neither, and stores that decide.

## Tests

`TestTheSignOfDoubtEndsEveryKindOfDelivery`.

## What it cost

Such a call is parked even if a lookup would have found it. If its gateway dies before it reports, the answer is a lost one, and the next relay goes by the lookup.

**The attempt to break it,** by a model that had not written it. The default sign, a 500 with Stripe-Should-Retry: false, parked its call after one request, under a lookup with short keys and under a key.
