# A retried write crashed every gateway

## How it showed

A tester found it, with real processes. A write was owed to an HTTP store, which was given `decide` with `--park-unroutable`. The retry of the parked write ended each gateway in turn, and again at each restart.

## Cause

A retry gives an effect the present terms, and nothing checked that its collection was still of the same kind. The collection of a store that decides has no template for a write.

## Fix

A write, or the load for a deferred one, is parked again unless its collection has a `store` request. The reason says what the operator can do. A developer found three more cases by reading. An intent for an HTTP store is not sent to a service that has become a database, or to a collection that has become one of accounts. And a hold's renewal no longer looks for the request of a purchase that has become a record tool.

## Tests

`TestARetryIsNotSentToAStoreOfAnotherKind`. The cases of the accounts and of the renewal have no test.

## Cost

None. The checks apply at every protocol level, since none of these requests could be made.

## The attempt to break it

A tester attacked the fix. The finder's cases for a store that decides and for embedded records pass, and no gateway ended. Nothing new was tried.
