# nested-list-blocks-the-worker: a nested call with 3,000 records lost the worker's lease

## How it showed

A tester of recent fixes found it, after the fix of [nested-function-gets-a-copy](nested-function-gets-a-copy.md). In TypeScript the call's schema named one member of each record, and the call blocked the worker for 18 seconds.

## Cause

The whole input was walked once for each record of which the schema had made another value.

## Fix

The input is walked once, and one check at the end covers all the copies.

## Tests

"a nested call does not walk through its list of records once for each of them" in sdk/typescript/test/records.test.ts.

## Cost

None. Each nested call still walks through all of its caller's records, so a loop of such calls takes quadratic time.

## The attempt to break it

The first script's 3,000 records now take 0.3 s with either schema. Nothing was found.
