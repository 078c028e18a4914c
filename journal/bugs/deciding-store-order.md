# Readers of a store that decides committed in the wrong order

## How it showed

Two workflows read a price from a store that decides, on either side of another program's write, and each printed a label. The first verdict was slow, so the label ended with the old price.

## Cause

An intent gets its epoch when its verdict arrives, and effects go out in epoch order. Readers of one record, and effects on one resource, did not wait for each other's intents.

## Fix

From level 3, a seal waits for an intent that has read another value of one of its records. That alone is not enough: another program can change two records together, and so order two workflows that share none.
So an intent that has read a store or a balance also keeps others from committing effects that must be ordered with its own (`orderLocksOf`).

## Tests

`TestKnownLimitReadersOfAStoreThatDecidesCommitInTheWrongOrder` in `internal/node`, and the scripts `intent_read_an_earlier_value` and `intent_keeps_its_effects_in_order`.

## Cost

Such workflows take turns for the length of a verdict if they share an ordering key, or a resource on which their effects do not commute. Readers of the same value do not.

## The attempt to break it

Scripts were run in which the later workflow shares only an ordering key (kept as `intent_keeps_its_ordering_key`), has a narrower resource, a lane or a deciding call, or seals after the switch to level 3, and in which only one of the two effects is ordered. It waited for the intent each time. The test lost only its mark.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
