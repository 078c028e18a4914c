# update-after-snapshot-loses-a-commit: `update` writes a snapshot's value over a newer commit

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A workflow read a balance of 100 in a snapshot. A deposit of 50 committed. The workflow called `update(balance=seen - 1)`, and committed 99. All three SDKs did so, while `set` was refused.

## Cause

`update` reads the record in order to merge its members. The gateway took that read for the program's own, although the program never saw the value.
A dropped `update`, TypeScript's `has`, and the rows that a search fetches beyond its limit made such reads too.

## Fix

An SDK's commit lists, in `unseen`, each record that it had fetched and that the program wrote with no reading. For those records the gateway counts no call of the collection's own tools as a reading.

## Rejected

- A check in each SDK. An SDK does not know which resources a tool with `isolation = "snapshot"` has covered.
- A mark on the hidden call. The program may be given the same answer later, from the SDK's cache, and an older gateway refuses an unknown argument.

## Cost

An `update` of a covered record needs a `get` first, even if its value has nothing to do with the snapshot. Both the worker and the gateway must be of this release.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. Three of them failed in each SDK before the fix.

**The attempt to break it,** by a model that had not written it. Set a snapshot's value in a transactional function, and searched afterwards. The search passed for a reading, and a commit was lost in Python and TypeScript.
