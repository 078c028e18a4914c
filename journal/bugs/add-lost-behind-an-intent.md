# add-lost-behind-an-intent: a committed add was dropped, if another add had changed the shape of its record

## How it showed

A tester of the core found it. A added to `stats.views` of a record that lacked `stats`, and awaited its deciding call. B added to `stats` and committed. A then committed too, and its add was dropped without a word.

## Cause

A newcomer may pass the intents on a record if no add has a bound. But such an add is also refused when its field is no integer, and one add can make it so for another.

## Fix

From protocol level 3 that shortcut is not taken if a newcomer's field is above or below one of the intents' (`reshapes` in `txn/intents/locks.go`). The full check then has it wait for the verdict.

## Tests

`TestAnAddWaitsForAnIntentThatAddsAboveOrBelowItsField` in `internal/txn`. In the finder's script B is now refused, with both kinds of store.

## Cost

Such an add waits for the other's verdict.

## The attempt to break it

The finder's script passed with both kinds of store, also when the second add was a debit, and when it was to a field below the first one's. Nothing was found.
