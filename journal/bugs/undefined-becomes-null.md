# undefined-becomes-null: a TypeScript result of `undefined` arrived as `null`

## How it showed

It is what remained of [values-change](values-change.md). A read returned `limits.get(name)`. Its caller tested for `undefined`, was given `null`, and took that for a limit. Only the compiler could warn of it.

## Cause

JSON has one value for both. Refusing `undefined` would have refused every function that returns nothing.

## Fix

The SDK writes such a result as `null` with a space after it, and the gateway keeps that one spelling. It is still `null` to every other language, and it passes unchanged through an answer, an undo and an outcome, so no message has a new field. Replicas never read it, so it needs no level. A gateway of the previous release drops the space from a function's result, which then arrives as before.

## Tests

"a result of undefined arrives as undefined, and one of null as null" in sdk/typescript/test/records.test.ts. It replaces a test that pinned `null`.

## Cost

None.

## The attempt to break it

Both undefined and null were passed through a read, a reversible function and its undo, a transactional function and a step, across a pause, and through a submitted workflow's result, its status, and a second run of a committed id. Each arrived as itself, and undefined inside an array was refused. The fix held.

## Who found it

A developer found it, while fixing or attacking related code.
