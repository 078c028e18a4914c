# A renewal whose answer had no id cost a purchase its good hold

## How it showed

A venue answered a renewal with a success that had no id. The relay reported it as a new hold. The outbox then undoes the old one, and the purchase, which needs the id, is parked unsent.

## Cause

The gateway checks a workflow's own hold for the values that its purchase needs. Nothing checked a renewal's.

## Fix

The relay reports such an answer as in doubt. The purchase keeps its old hold, and asks for another when that expires. Renewals exist only from level 3.

## Tests

`TestARenewalWhoseAnswerLacksItsIDGivesThePurchaseNoHold` in `internal/gateway/relay`.

## Cost

None. The hold that has no id cannot be undone, and is left to expire.

## The attempt to break it

A tester found two gaps, which are [renewal-unusable-hold](renewal-unusable-hold.md).

## Who found it

A developer found it, while fixing or attacking related code.
