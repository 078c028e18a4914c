# renamed-member-undoes-writes: a field's old name undid every write to it

## How it showed

A release renamed `qty` to `count`, and its type upgraded old records as it read them. Three workflows each sold 3 of 10, and each committed 7. A tester of the clients found it.

## Cause

`qty` was stored and was not in the type's dump, so it was taken for a newer worker's member and kept. The check that a record reads back as it was written came before that merge.

## Fix

All three SDKs load the merged document. If it reads as another value, they drop the top-level members that cause that, and keep the others. If that does not help, the write is refused.

## Tests

"The old name of a field does not undo a write" in sdk/python/tests/test_value_meaning.py and sdk/typescript/test/values.test.ts, and `TestATypeThatUnmarshalsItselfKeepsUnknownMembersAndDropsOldNames` in client.

## Cost

A record with unknown members is loaded once more when it is written.

## The attempt to break it

The finder's script passes in Python and TypeScript. In Go a type that reads an old name was written down to zero under omitempty, beside an unknown member. The old name was dropped, the unknown member was kept, and no write was undone.
