# A workflow overwrote a row that another program inserted after a get had found none

## How it showed

A get found no row, another program inserted one with 70, and the workflow's upsert made that 1. More generally, the documents admitted that an absent row or a SQL read's predicate could change between its check and the `COMMIT`.

## Cause

An absent row has no lock, and it was checked only before the workflow's writes. So was a SQL read, unless the workflow ran code of the user's.

## Fix

Both are checked again once the writes hold their locks. After the user's code, and for every SQL read, that is done in another session, which does not see the workflow's own writes.
If that session finds a row which an earlier intent of the same transaction may have deleted, the transaction commits without this intent, and the next one judges it.

This also closes the general gap, with no table lock. At the last check all that the workflow read is true and all that it writes is locked, so it takes effect as of that moment. A program that inserts
the row later comes after it, and waits for the workflow's writes if it reads them with a lock. A program that reads without locks can miss them, as it can miss any other transaction's.

## Tests

`TestPGEdgeStatementDoesNotOverwriteARowThatAGetFoundAbsent`. `TestEdgesOfTheLane` has a statement that deletes, write skew over an absent row and over a predicate, and the earlier delete.

## Cost

A workflow that finds a row absent and runs the user's code is applied stepwise, with one more round trip. One with a SQL read and any write now starts a SQL transaction, which costs a `COMMIT`.

## The attempt to break it

Deletes, deferred keys and an earlier intent's writes were read, and the tests were run. The original test only lost its mark. Nothing was found.
A trigger's upsert and a deferred unique key were later run against another program's insert, and both intents were stale (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
