# An upgraded cluster could take no change while its tools were busy

## How it showed

A tester of the operator's tools found it, with real processes. After the upgrade, a file was refused without `resources = []` on an old tool. With it, the file was refused because effects were owed through that tool.

## Cause

A tool's terms are a digest of its keys, so a key that only states the default changed them.

## Fix

The gateway compares the two files without `dedupe` and an empty `resources`, whose meaning is in the terms anyway. From level 3, a route that agrees in that keeps its terms.
`sole_writer` still changes them, since balances that were remembered before it must not be trusted. `never_refuses_undo` and `may_refuse` do not.

## Tests

`TestAStatementThatChangesNothingMayBeAddedWhileEffectsAreOwed`.

## Cost

A route has a new field.

## The attempt to break it

The finder's script passed. The fix has a hole: a busy tool that already had a dedupe key of its own under 1ecd375 still cannot gain resources = []. See stating-with-own-dedupe. A half-upgraded cluster, with and without a home, took eight changes through old and new gateways while leaders were killed, and then finished its upgrade. Each of 3,625 committed mails went out once.
