# deferred-check-aborts-the-parent: a parent always aborted if its child's schema made a date and called a function

## How it showed

A tester of recent fixes found it, after the fix of [fan-out-blocks-the-worker](fan-out-blocks-the-worker.md). In TypeScript a child's schema made a `Date` of a day, and had a refinement that called a transactional function. The parent submitted the child and returned, and aborted because its function had returned.

## Cause

The second parse waited for the clock beside the parent, and made its call once the parent's run had been sealed.

## Fix

Only a synchronous schema's check is deferred. In a workflow an asynchronous schema is parsed again at once, before `submit` returns, as a schema that adds no time is.
Deferring the parse outside the workflow was tried first. The parent committed, but each refused call printed a misleading message.

## Tests

"a parent commits though the schema of its child makes a date and calls a transactional function" in sdk/typescript/test/durable.test.ts.

## Cost

If an asynchronous schema has a default of the exact time, `submit` may miss it. The parent then commits, and the child fails with the error that names the field, since each of its runs makes the whole check.

## The attempt to break it

A developer who did not write the fix had parents submit dated children on a real cluster, with and without a pause, and with dda6b0bf as the control. The children's schemas called a transactional function in a refinement or a transform, waited for a timer, or were synchronous. Each parent committed, and each child had its own input.
An asynchronous schema with a random default fails the parent. One with a default of `Date.now()` showed the cost above in three of four runs, and failed the parent in the fourth. Nothing new was found.
