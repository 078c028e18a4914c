# A bufferable statement overtook an earlier effect with its ordering key

## How it showed

One workflow committed "shipped", an irreversible statement that waited behind a slow booking. The next committed "delivered", a bufferable statement with the same `order`. The row ended as "shipped".

## Cause

Ordering keys were kept only by the outbox and by intents' locks, and a statement in a lane was in neither.

## Fix

From level 3, a seal with such a statement waits until no effect with its key is owed, or is yet to be released by an intent. A seal that has the key and is not of the same lane waits for the
statement's verdict. A seal that waits claims the key, so that later ones cannot starve it. See `internal/txn/intents/order.go`.

Within one workflow the statement would have to wait for an effect that goes out only after the commit. That call now fails, as a deciding call does in the same place.
The error names the two safe ways: call the statement first, or give both tools one tier.

## Tests

`TestPGEdgeLaneKeepsAnOrderingKey`, which no longer accepts a refused file, and the script `lane_keeps_an_ordering_key`.

## Cost

Such a workflow commits later, and if the earlier effect is parked it waits until its deadline. Workflows with the same key wait behind it.

## The attempt to break it

With the rule switched off, the script and `TestPGEdgeLaneKeepsAnOrderingKey` both failed, and the script does so with an added home too. The port is stricter than the original, which accepted a refused file.
Deciding calls, two lanes, and intents from before the switch to level 3 were only read. Nothing was found.

## Who found it

A reviewer of delivery found it at 1ecd375.
