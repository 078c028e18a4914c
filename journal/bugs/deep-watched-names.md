# deep-watched-names

## How it showed

Once an opaque tool had read under a first segment, an effect on a name of 250 segments there took 67 kB of every replica's state, for a name of 512 bytes.
A worker needed a tool whose resource has a `{name...}` hole, or a token that may offer functions. With those it could exhaust the replicas' memory. No answer was wrong.

## Cause

Under a watched segment every resource above a row had a row too, which remembered the last change below it.

## Fix

From level 3 only the first eight segments have such rows. What lies below a deeper name is found in an index that is not stored, and takes memory in proportion to the names themselves (`internal/txn/resources/deep.go`).
Its answers are exact, so no name is refused and no workflow waits for one that it does not overlap. At the switch of level the old rows go to the record cache, where the changes that they have summed up still count.

The list of watched first segments had no bound either, by reading. A worker could declare its function again and again with new ones, and every command searched that list.
It is now a set, and from level 3 all first segments are watched once it has 1,024.

## Tests

`TestDeepNamesUnderAWatchedSegmentTakeLittleState` has lost its mark. `TestATableAgreesWithListsAboutDeepNames` compares every answer with plain lists, across restarts and the switch of level.
There are also `TestTheIndexOfDeepNamesForgetsOldChanges` and `TestAWorkerCannotHaveEverMoreFirstSegmentsWatched`.

## Cost

A protocol level. A replica that starts reads the names in its record cache once. In a cluster with over 1,024 watched first segments, every resource that is owed an effect has a row of its own.

## The attempt to break it

A tester committed 6,902 reads of prefixes with 7 to 11 segments, and all replayed correctly.

## Who found it

A developer found it, while fixing or attacking related code.
