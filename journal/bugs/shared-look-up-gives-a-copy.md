# shared-look-up-gives-a-copy: a change to the result of a shared look-up was lost

## How it showed

A tester of recent fixes found it, after the fix of [left-behind-read-ends-the-process](left-behind-read-ends-the-process.md). In TypeScript a nested function started a look-up whose promise was kept, and was refused.
Its caller awaited the same promise, and changed the record in place. Ten backorders were confirmed, and none was stored.

## Cause

Left-behind code is given copies, and nothing watched them. A promise, a cache or a loader can carry one to code that is not left behind.

## Fix

If such a copy has changed when the outermost function ends, that function throws a `TypeError`, which says to wait for the look-up and to read the record again.

Such a copy [could still go stale](left-behind-copy-goes-stale.md), so left-behind code is now given the record itself.

## Tests

"code that a failed nested function has left behind may read, and is given the records' own objects" in sdk/typescript/test/records.test.ts.

## Cost

Nobody can tell who has changed a copy, so the function also fails if the left-behind code did, or if the copy is then set. A look-up that only reads is not affected.
