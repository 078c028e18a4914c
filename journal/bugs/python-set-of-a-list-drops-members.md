# python-set-of-a-list-drops-members: an older worker erases a member of a list's item

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A newer worker committed `[{"item": "acid", "hazardous": true}]`. An older Python worker appended a line with `set`, and `hazardous` was gone.

## Cause

`set` refused to replace an object that had been read, and `update` looked for unknown members. Nothing looked into a record that is a list.

## Fix

`set` makes `update`'s check of each reading that it would replace, as Go and TypeScript did.

## Cost

A `set` of a list that was read loads that list once more.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. It failed only in Python.

**The attempt to break it,** by a model that had not written it. Replaced records that are lists, sets and tuples, and none was needlessly refused. Items that a Python validator filters out are still dropped by an append.
