# Moving the records to another database needed no force

## How it showed

An operator pointed `runtime.records` at a second PostgreSQL service. The change was accepted, and workflows went on as if every collection were empty. A move from or to the embedded store was refused for that very reason.

## Cause

The log refuses to change a collection that has embedded records, remembered values or owed writes. A collection in PostgreSQL has none of those.

## Fix

From level 3, the gateway that takes the change compares the two services. If both the name and the URL differ, the change needs `--park-unroutable`. A database can still be renamed.
A new URL under the same name stays the operator's word that the same data is behind it, as for every service, since passwords and hosts must be able to change while workflows run.

## Tests

`TestMovingRecordsToAnotherDatabaseNeedsForce`.

## Cost

To change both the name and the URL of one database takes two changes.

## Who found it

A developer confirmed it with the test.

## The attempt to break it

On a real cluster with no database behind it, a move to another service or from a service to another URL was refused, and an added service, a rename, a new URL under the same name and a forced move were accepted.
