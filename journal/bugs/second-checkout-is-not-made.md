# second-checkout-is-not-made: a meant call is answered as a repeat

**Fixed.** Found by a model that read the documents.

## How it showed

A model added a crate to a service's cart, checked out, added a pallet and checked out again. It was given the first result, and the workflow committed with the pallet unpaid.

## Cause

An adapter knew a service's call only by its arguments. It does not know a call's resources.

## Fix

Each commit lists the repeats that its run has skipped. The gateway refuses the commit if a resource of the first request's calls was changed between the two requests. One copy serves four adapters and MCP. See [the rules of repeats](../repeats-in-doubt.md).

## Cost

A true repeat aborts too, if the workflow has touched its resources in between. The abort comes only at the commit. A gateway of 0.3.0 ignores the list.

## Tests

"a call is no repeat once a tool has changed its resources" in sdk/python/tests/test_agent_repeats.py and sdk/typescript/test/repeats.test.ts failed before the fix. `aRepeatThatMayBeMeantDoesNotCommit` has the case for MCP.

**The attempt to break it,** by a model that had not written it. In three Python adapters a function read a service's cart and paid. Its repeat aborted after a change of the cart, and committed once after a mere read.

**A second attempt,** by another model. Had checkout read in a refused inner function, in tx.all and by a snapshot tool. The first two abort as they should, and the third drops the call: [checkout-after-a-snapshot-read-is-dropped](checkout-after-a-snapshot-read-is-dropped.md).
