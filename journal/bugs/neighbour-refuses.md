# neighbour-refuses: sound workflows were refused because they shared a transaction

## How it showed

A tester of the connectors found it. A trigger wrote a history whose key was `(k, now())`. Of 60 workflows that updated one row, twenty at a time, 41 were refused for good with a duplicate key. One after another, all committed.

## Cause

The intents of one SQL transaction share its `now()` and its id. An error that came only from that was taken for the intent's own.

## Fix

A step's error makes a final refusal only if the transaction has accepted no intent before it. Otherwise the transaction commits what it has, and the next one judges the intent first.
That holds for plain tables too, unless [nothing in them depends on the time](postgres-backlog.md#a-backlog-that-did-not-drain). Only the driver changes, so the fix applies at every level.

## Tests

`TestWorkflowsDoNotDisturbEachOther`, in `internal/gateway/driver/pgdriver`, has such a history, and a unique column whose default is `now()`.

## Cost

A refusal that follows an acceptance ends its transaction, so it costs a `COMMIT`, and the refused intent is applied twice. A slow intent keeps its turn for the second time, or it might never be judged, so slow refusals can take more than their quarter of the lane.
Updates of one row with such a history take a transaction each.

## The attempt to break it

The finder's script now holds. In the three runs with faults, 521 workflows that broke a check constraint were mixed with 3,079 sound ones. Exactly the broken ones were refused, and every caller was told what the database showed. Keys made from now() were tried only by the finder's script.
