# intent-guards-one-collection: a configuration could change under the second collection of a store's intent

## How it showed

A tester suspected it from the code, and a test then showed it. While an intent for an HTTP store was owed, `sluice config apply` could drop or change any of its collections but the first.

## Cause

`Effect.Route` named the collection of an intent's first step. The log's check of a new configuration, and the relay's check of a job's terms, both relied on it.

## Fix

Both use `Effect.Routes`, which names the collections of all the steps. The log does so from protocol level 3.

## Tests

`TestEveryCollectionOfAStoresIntentKeepsItsTerms`, in `internal/txn`.

## Cost

A change of rule, behind level 3.
