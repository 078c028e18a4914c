# backfill-of-a-list-is-not-stored: a committed member of a list's item is not stored

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A workflow read an order, and updated its lines, each with an explicit `currency="EUR"`, which is that field's default. It committed, in Python and TypeScript, and no stored line had a currency. This is new since 0.3.0.
A Go worker, a SQL report or a release with another default then reads something else. [Rule 4](../../docs/contract.md#4-a-record-is-json) writes the named members, "defaults included" for a `set`, which loses them too. The script passes at ae0300e5.

## Cause

`_items` in `_values/kept.py`, and `withStoredItems` in `values/kept.ts`, put back the whole stored JSON of an item that reads as it is written.
For an object outside a list the same code returns `written | stored`, which keeps a new member, though only at its first level.

## Fix

Stored text replaces only the members that it has. A written member that the stored JSON lacks is written, at every depth.

## Cost

An append writes the defaults of the list's old items too, as in 0.3.0.

## Tests

sdk/python/tests/test_kept.py, and "an item keeps its stored text" in sdk/typescript/test/fidelity.test.ts.
The script is internal/lab/repro/scripts/clients/backfill_of_a_list_is_not_stored.py.

**The attempt to break it,** by a model that had not written it. Items that lacked a default were stored unsorted, and rewritten through a type that sorts them in Python and TypeScript, and through a frozenset in Python. No item got another's member, and the set's defaults were stored.
