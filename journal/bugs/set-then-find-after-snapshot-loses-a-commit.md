# set-then-find-after-snapshot-loses-a-commit: a search after a set passes for a reading

**Fixed.** Found by a model that was asked to break the fix of [update-after-snapshot-loses-a-commit](update-after-snapshot-loses-a-commit.md).

## How it showed

A snapshot read 100, and a deposit made that 150. A transactional function set 99, and then searched the collection. The 99 committed, as it did in 0.3.0.

## Cause

A write with no reading was reported as `unseen` only if its record had been fetched by then. The write was kept back, so the later search reached the gateway first, and counted as a reading although the SDK hid that row.

## Fix

In all three SDKs, a write with no reading is `unseen` whenever it is kept back. To decide when the write is sent would miss a search that is still unanswered.

## Cost

A commit names each record that a function has written without reading it. If such a write is dropped, and a snapshot has covered its record, the run cannot overwrite that record even after a `get`.

## Tests

The clause under this name in sdk/scenarios/contract_test.go, which all three SDKs play.
The script is internal/lab/repro/scripts/clients/set_then_find_after_snapshot_loses_a_commit.py.

**The attempt to break it,** by a model that had not written it. In Go, a set after a snapshot was refused with a later search, with a later get, with a search in a sibling of All, and with an earlier search that missed the record.
