# deep-watched-names

## How it showed

**Open.** Once an opaque tool has read under a first segment, an effect on a name of 250 segments there takes 67 kB of every replica's state, for a name of 512 bytes.
A worker needs a tool whose resource has a `{name...}` hole, or a token that may offer functions. With those it can exhaust the replicas' memory. No answer is wrong.

## Cause

Under a watched segment every resource above a row has a row too, which remembers the last change below it (`internal/txn/resources/tree.go`).

## Fix

None yet, and none was built. The fix of [deep-names](deep-names.md) does not carry over, since these rows are stored and outlive their children.
To ask about a deep name at its sixteenth segment would be safe, but the stored rows would have to be converted at the switch of level. To refuse deep names would refuse what the documents allow.
Meanwhile, narrow such an argument in its schema, and give `--offers` only with `--resources`.

## Tests

`TestDeepNamesUnderAWatchedSegmentTakeLittleState`, which is expected to fail.

## Cost

None.
