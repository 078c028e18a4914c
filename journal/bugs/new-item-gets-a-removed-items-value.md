# new-item-gets-a-removed-items-value: a new item is stored with a value of the one that it replaces

**Fixed.** Found by a model that was asked to break the fix of [typescript-append-alters-other-elements](typescript-append-alters-other-elements.md).

## How it showed

A type read the unknown state "cancelled" as "open". A program replaced that item with `{id: 9, state: "open"}`, which was stored as cancelled, in Python and TypeScript. To remove one of two times that read alike could keep the wrong one. That fix caused both.

## Cause

A changed item was matched by its place, and each single value that read alike was restored.

## Fix

Stored JSON is kept only for a list, an object or an item that is wholly unchanged, in a record that the code has read. Items that read alike are restored only if all of them stay, or all are stored alike.
The search for such parts enters an object only if that has just grown or just shrunk. All else is written as it is given. Go never restored anything.

## Rejected

To refuse the edit of an item whose stored text differs from what was read. That is so for most times that another language has written.

## Cost

An item that is edited is written as its type spells it, as in 0.3.0. So its time loses what the type cannot hold, and a state that the type does not know becomes the one that it read.
A new item that equals a removed one in every member is still taken for that one.

## Tests

"no item is given the stored value of another" in sdk/python/tests/test_long_numbers.py and sdk/typescript/test/fidelity.test.ts.
The script is internal/lab/repro/scripts/clients/new_item_gets_a_removed_items_value.py.

**The attempt to break it,** by a model that had not written it. In TypeScript, a list of Python's floats was reversed and another appended to, with the right values. An item that is written with an explicit default loses that member, in Python and TypeScript: see backfill-of-a-list-is-not-stored.
