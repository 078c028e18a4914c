# has-after-a-tool-hides-a-set-copy: after a tool's change, `has` let an old object replace a copy

## How it showed

A tester of recent fixes found it, in TypeScript. A nested function set its changed copy of a record, a tool changed that record, and the caller called `has`. The caller could then set a value made from its old object, and the copy's change was lost.

## Cause

The fix of [set-after-a-copy-is-refused](set-after-a-copy-is-refused.md) notes an unread copy by its object, and the read behind `has` gave the record a new object.

## Fix

The note passes to the new object, so the `set` is refused until a `get`.

The tester also found that `Object.assign(fresh, old)` undoes a tool's change. That is a part of the open [second-read-lets-an-old-value-undo-an-add](second-read-lets-an-old-value-undo-an-add.md).

## Tests

"a call and `has` do not let an old object replace a copy" in sdk/typescript/test/record_tools.test.ts, with an add and with a statement.

## Cost

Such a function needs a `get` before its `set`, even if the new value owes nothing to the old object.

## The attempt to break it

A tester attacked the fix. (abb19baa) the tester ran 11 TypeScript workflows with a statement on a real server. The old object was refused after two rounds of a call and `has`, after parallel and nested uses of `has`, after a call on another record, and when it was set itself, changed in place or given to the nested function again. A `get` or a delete before the set committed. A `get` in another nested function also lets the caller's old value through, which the tester take for the known second-read-lets-an-old-value-undo-an-add. The tester found nothing new.
