# write-ahead-fails-a-batch: one refused line failed a whole batch

## How it showed

A tester of recent fixes found it, in Python and TypeScript. A function called a nested function for each line of an order, and caught "sold out". The nested function called an `add` tool first, and changed the record afterwards.
If a refused line followed one that was taken, the whole workflow failed.

## Cause

Since the fix of [add-lost-inside-a-function](add-lost-inside-a-function.md), the first line's write was sent ahead of the second line's call. It then counted as an effect of the second nested function, and as a change that this function had made to the unit's writes.

## Fix

Every write counts as a call of the outermost function. The unit's summary of its writes numbers each record's writes, whether they have been sent or not, so sending one leaves the summary as it is.
A nested function that has itself changed a record still fails the outermost function, whose error then ends the workflow.

## Tests

"a refused line leaves the rest of its batch" in sdk/typescript/test/record_tools.test.ts, and `test_a_refused_line_leaves_the_rest_of_its_batch` in sdk/python/tests/record_tools.py. The tests that follow them show that a write which was sent ahead does not outlast its writer's error.

## Cost

The unit keeps the last state that it has sent of each record.

## The attempt to break it

A tester of recent fixes tried it, and compared it with dda6b0bf. Batches with refused lines kept the right stock in Python and TypeScript, also when the caller changed a record between the lines, and in TypeScript when the lines ran side by side. No wrong commit showed, and the fix is better than its bug. Two functions that committed at dda6b0bf still end with a nested function's caught error. In one, the nested function changes a record, has its call refused, and restores the record. In the other, in TypeScript, the caller changes a record both before and after it starts a call, and a nested function throws while that call is pending.
