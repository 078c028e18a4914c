# outdated-parts-fill-the-record: a large snapshot that is taken anew keeps its old parts too

**Fixed.** A model that tested the clients from outside suspected it.

## Cause

Each part of [a large snapshot's record](large-snapshot-asks-for-ever.md) was stored under the digest of its text, so none was ever replaced. Two takings of 2 MiB used all of a workflow's 4 MiB, and its later steps were not recorded.

## Fix

In all three SDKs a part's key is made of its step's key and its place. The step's record has a digest of the whole, so a mixture of two takings counts as no record.
A snapshot whose step gets another key, because an earlier answer has changed, still leaves its old record behind, as any step does.

## Tests

sdk/python/tests/test_parts.py. The clause of large-snapshot-asks-for-ever plays the new form in all three SDKs.

**The attempt to break it,** by a model that had not written it. A Python workflow took two snapshots of over 1 MiB of multi-byte text each, and paused twice while orders came. Both totals held and it committed. A snapshot that is taken anew was not tried.
